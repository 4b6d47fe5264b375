#include "protocol/table_metadata.pb.h"

#include "gateway/ddl/table/table_dependencies.h"

#include <absl/container/flat_hash_map.h>

#include <map>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <access/transam.h>
#include <catalog/dependency.h>
#include <catalog/pg_constraint_d.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_namespace_d.h>
#include <catalog/pg_rewrite_d.h>
}

namespace nyala {
namespace {

/// The rows of pg_depend between objects that users have created.
class DependencyGraph {
 public:
  DependencyGraph()
      : rows_(read_catalog_rows<FormData_pg_depend>(DependRelationId, [](HeapTuple tuple) {
          const auto* row = static_cast<const FormData_pg_depend*>(GETSTRUCT(tuple));
          return row->refobjid >= FirstNormalObjectId && row->refclassid != NamespaceRelationId;
        })) {
    for (const FormData_pg_depend& row : rows_) {
      if (row.deptype == DEPENDENCY_NORMAL) continue;
      owners_[{row.classid, row.objid}] = {row.refclassid, row.refobjid, row.refobjsubid};
    }
  }

  const std::vector<FormData_pg_depend>& get_rows() const { return rows_; }

  /// Returns the object, or the column, that `object` is a part of and is dropped with.
  ObjectAddress find_owner(ObjectAddress object) const {
    while (true) {
      const auto owner = owners_.find({object.classId, object.objectId});
      if (owner == owners_.end() || owner->second.objectId == object.objectId) return object;
      object = owner->second;
    }
  }

 private:
  const std::vector<FormData_pg_depend> rows_;
  absl::flat_hash_map<std::pair<Oid, Oid>, ObjectAddress> owners_;
};

/// False also for a relation that its session has just dropped. Requires PostgreSQL mode.
bool is_permanent_object(const ObjectAddress& object) {
  if (object.classId != RelationRelationId) return true;
  const HeapTuple tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(object.objectId));
  return tuple != nullptr &&
         static_cast<Form_pg_class>(GETSTRUCT(tuple))->relpersistence != RELPERSISTENCE_TEMP;
}

/// Requires PostgreSQL mode.
const char* describe_object(const ObjectAddress& object) {
  return psprintf("%s %s", getObjectTypeDescription(&object, false),
                  getObjectIdentity(&object, false));
}

}  // namespace

void add_table_dependencies(pb::SqlObjectNames& objects) {
  const DependencyGraph graph;
  // A table's name, and the ID of a column or 0.
  using TablePart = std::pair<std::string, uint32_t>;
  // The oldest dependent object for each used part and each part that owns such objects.
  std::map<std::pair<TablePart, TablePart>, ObjectAddress> dependents;
  for (const FormData_pg_depend& row : graph.get_rows()) {
    if (row.deptype != DEPENDENCY_NORMAL) continue;
    const ObjectAddress target = graph.find_owner({row.refclassid, row.refobjid, row.refobjsubid});
    const ObjectAddress owner = graph.find_owner({row.classid, row.objid, 0});
    const bool is_part_of_table = owner.objectId == target.objectId;
    // A table's own constraints and the default of a serial column are dropped with the column.
    const bool is_part_of_column = is_part_of_table && (row.classid == ConstraintRelationId ||
                                                        owner.objectSubId == target.objectSubId);
    if (target.classId != RelationRelationId || is_part_of_column || !pg_call([&] {
          return is_nyala_relation(target.objectId) && is_permanent_object(owner);
        })) {
      continue;
    }
    const ObjectAddress dependent =
        row.classid == RewriteRelationId ? owner : ObjectAddress{row.classid, row.objid, 0};
    TablePart owner_part;
    if (owner.classId == RelationRelationId &&
        pg_call([&] { return is_nyala_relation(owner.objectId); })) {
      owner_part = {get_table_name(owner.objectId), get_column_id(owner.objectSubId).value};
    }
    const auto add_dependent = [&](uint32_t column_id) {
      ObjectAddress& oldest =
          dependents[{{get_table_name(target.objectId), column_id}, owner_part}];
      if (!OidIsValid(oldest.objectId) || dependent.objectId < oldest.objectId) oldest = dependent;
    };
    if (!is_part_of_table) add_dependent(0);
    if (target.objectSubId > 0) add_dependent(get_column_id(target.objectSubId).value);
  }
  for (const auto& [parts, dependent] : dependents) {
    const auto& [target, owner] = parts;
    pb::SqlObjectNames::Dependency& dependency = *objects.add_dependencies();
    dependency.set_table_name(target.first);
    dependency.set_column_id(target.second);
    dependency.set_owner_table_name(owner.first);
    dependency.set_owner_column_id(owner.second);
    dependency.set_object_description(pg_call([&] { return describe_object(dependent); }));
  }
}

}  // namespace nyala
