#include "gateway/ddl/checkpoint/temporary_rows.h"

#include <map>
#include <vector>

#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <catalog/pg_depend.h>
#include <catalog/pg_description_d.h>
#include <catalog/pg_enum_d.h>
#include <catalog/pg_inherits_d.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_partitioned_table_d.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_seclabel_d.h>
#include <catalog/pg_sequence_d.h>
#include <catalog/pg_shdepend_d.h>
}

namespace nyala {

TemporaryRows::TemporaryRows() {
  const auto add_schema = [&](HeapTuple tuple) {
    const auto& row = *static_cast<Form_pg_namespace>(GETSTRUCT(tuple));
    const std::string_view name = NameStr(row.nspname);
    if (name.starts_with("pg_temp_") || name.starts_with("pg_toast_temp_"))
      objects_.emplace(NamespaceRelationId, row.oid);
  };
  scan_catalog(NamespaceRelationId, add_schema, GetActiveSnapshot());
  if (objects_.empty()) return;
  add_dependent_objects();
  check_permanent_objects();
}

void TemporaryRows::add_dependent_objects() {
  std::map<ObjectKey, std::vector<ObjectKey>> dependents;
  const auto add_dependency = [&](HeapTuple tuple) {
    const auto& row = *static_cast<Form_pg_depend>(GETSTRUCT(tuple));
    dependents[{row.refclassid, row.refobjid}].emplace_back(row.classid, row.objid);
  };
  scan_catalog(DependRelationId, add_dependency, GetActiveSnapshot());
  for (std::vector<ObjectKey> stack(objects_.begin(), objects_.end()); !stack.empty();) {
    const ObjectKey object = stack.back();
    stack.pop_back();
    for (const ObjectKey& dependent : dependents[object]) {
      if (objects_.insert(dependent).second) stack.push_back(dependent);
    }
  }
}

void TemporaryRows::check_permanent_objects() const {
  const auto check_object = [&](const ObjectKey& object, Oid schema_id, const NameData& name) {
    if (objects_.contains(object) && !objects_.contains({NamespaceRelationId, schema_id}))
      elog(ERROR, "\"%s\" depends on a temporary object", NameStr(name));
  };
  const auto check_relation = [&](HeapTuple tuple) {
    const auto& row = *static_cast<Form_pg_class>(GETSTRUCT(tuple));
    check_object({RelationRelationId, row.oid}, row.relnamespace, row.relname);
  };
  const auto check_function = [&](HeapTuple tuple) {
    const auto& row = *static_cast<Form_pg_proc>(GETSTRUCT(tuple));
    check_object({ProcedureRelationId, row.oid}, row.pronamespace, row.proname);
  };
  scan_catalog(RelationRelationId, check_relation, GetActiveSnapshot());
  scan_catalog(ProcedureRelationId, check_function, GetActiveSnapshot());
}

bool TemporaryRows::contains_row(Relation catalog, HeapTuple tuple) const {
  const auto get_id = [&](AttrNumber number) {
    bool is_null = false;
    return DatumGetObjectId(heap_getattr(tuple, number, RelationGetDescr(catalog), &is_null));
  };
  // Except as listed, the first column of every catalog is the OID of the described object.
  switch (RelationGetRelid(catalog)) {
    case AttributeRelationId:
    case IndexRelationId:
    case InheritsRelationId:
    case PartitionedRelationId:
    case SequenceRelationId:
      return objects_.contains({RelationRelationId, get_id(1)});
    case DescriptionRelationId:
      return objects_.contains({get_id(Anum_pg_description_classoid), get_id(1)});
    case SecLabelRelationId:
      return objects_.contains({get_id(Anum_pg_seclabel_classoid), get_id(1)});
    case EnumRelationId:
      return objects_.contains({TypeRelationId, get_id(Anum_pg_enum_enumtypid)});
    case DependRelationId:
      return objects_.contains({get_id(Anum_pg_depend_classid), get_id(Anum_pg_depend_objid)});
    case SharedDependRelationId:
      return objects_.contains({get_id(Anum_pg_shdepend_classid), get_id(Anum_pg_shdepend_objid)});
    default:
      return objects_.contains({RelationGetRelid(catalog), get_id(1)});
  }
}

}  // namespace nyala
