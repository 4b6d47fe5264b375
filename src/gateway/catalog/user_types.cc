#include "gateway/catalog/user_types.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "gateway/catalog/enum_values.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <access/genam.h>
#include <access/transam.h>
#include <catalog/pg_constraint.h>
#include <catalog/pg_depend.h>
#include <parser/parse_coerce.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

/// Returns the text of pg_get_constraintdef, which would read the catalog at the transaction's
/// snapshot. Requires PostgreSQL mode.
const char* format_domain_constraint(const DomainConstraint& constraint) {
  if (constraint.condition == nullptr) return "NOT NULL";
  const Datum tree = CStringGetTextDatum(nodeToString(constraint.condition));
  return psprintf("CHECK (%s)", TextDatumGetCString(DirectFunctionCall2(
                                    pg_get_expr, tree, ObjectIdGetDatum(InvalidOid))));
}

}  // namespace

List* list_dependents(Oid class_id, Oid object_id) {
  std::array<ScanKeyData, 2> keys{};
  ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ, class_id);
  ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ, object_id);
  List* rows = NIL;
  const Relation catalog = table_open(DependRelationId, AccessShareLock);
  const SysScanDesc scan =
      systable_beginscan(catalog, DependReferenceIndexId, true, nullptr, keys.size(), keys.data());
  while (const HeapTuple tuple = systable_getnext(scan))
    rows = lappend(rows, GETSTRUCT(heap_copytuple(tuple)));
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  return rows;
}

List* list_domain_constraints(Oid type_id) {
  if (get_typtype(type_id) != TYPTYPE_DOMAIN) return NIL;
  check_stack_depth();
  List* constraints =
      list_domain_constraints(GetSysCacheOid1(TYPEOID, Anum_pg_type_typbasetype, type_id));
  ScanKeyData key;
  ScanKeyInit(&key, Anum_pg_constraint_contypid, BTEqualStrategyNumber, F_OIDEQ, type_id);
  const Relation catalog = table_open(ConstraintRelationId, AccessShareLock);
  const SysScanDesc scan =
      systable_beginscan(catalog, ConstraintTypidIndexId, true, nullptr, 1, &key);
  while (const HeapTuple tuple = systable_getnext(scan)) {
    const auto* row = static_cast<Form_pg_constraint>(GETSTRUCT(tuple));
    bool is_null = false;
    const Datum tree =
        heap_getattr(tuple, Anum_pg_constraint_conbin, RelationGetDescr(catalog), &is_null);
    auto* constraint = palloc_object(DomainConstraint);
    *constraint = {row->oid, pstrdup(NameStr(row->conname)), row->convalidated,
                   is_null ? nullptr : static_cast<Node*>(stringToNode(TextDatumGetCString(tree)))};
    constraints = lappend(constraints, constraint);
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
  list_sort(constraints, [](const ListCell* left, const ListCell* right) {
    return strcmp(static_cast<DomainConstraint*>(lfirst(left))->name,
                  static_cast<DomainConstraint*>(lfirst(right))->name);
  });
  return constraints;
}

bool walk_domain_checks(Node* node, bool (*walker)(Node*, void*)) {
  if (!IsA(node, CoerceToDomain)) return false;
  foreach_ptr(DomainConstraint, constraint, list_domain_constraints(exprType(node))) {
    if (walker(constraint->condition, nullptr)) return true;
  }
  return false;
}

Node* make_domain_null(const FormData_pg_attribute& attribute) {
  if (attribute.attisdropped || get_base_type(attribute.atttypid) == attribute.atttypid)
    return nullptr;
  return coerce_null_to_domain(attribute.atttypid, attribute.atttypmod, attribute.attcollation,
                               attribute.attlen, attribute.attbyval);
}

List* list_type_users(Oid type_id) {
  check_stack_depth();
  List* relation_ids = NIL;
  foreach_ptr(FormData_pg_depend, row, list_dependents(TypeRelationId, type_id)) {
    if (row->classid == TypeRelationId) {
      relation_ids = list_concat_unique_oid(relation_ids, list_type_users(row->objid));
    } else if (row->classid == RelationRelationId && is_nyala_relation(row->objid)) {
      relation_ids = list_append_unique_oid(relation_ids, row->objid);
    }
  }
  return relation_ids;
}

std::vector<std::string> list_type_signatures(Oid type_id) {
  if (type_id < FirstNormalObjectId) return {};
  const auto* type = pg_call([&] {
    check_stack_depth();
    return static_cast<Form_pg_type>(GETSTRUCT(SearchSysCacheCopy1(TYPEOID, type_id)));
  });
  if (type->typtype == TYPTYPE_BASE) return list_type_signatures(type->typelem);
  const char* name = pg_call([&] { return format_type_be(type_id); });
  std::vector<std::string> signatures = list_type_signatures(type->typbasetype);
  if (type->typtype == TYPTYPE_DOMAIN) {
    std::vector<std::string> parts = {
        pg_call([&] { return format_type_with_typemod(type->typbasetype, type->typtypmod); })};
    const List* constraints = pg_call([&] { return list_domain_constraints(type_id); });
    foreach_ptr(DomainConstraint, constraint, constraints) {
      if (!constraint->is_validated) continue;
      parts.emplace_back(pg_call([&] { return format_domain_constraint(*constraint); }));
    }
    std::sort(parts.begin() + 1, parts.end());
    signatures.push_back(fmt::format("domain {} AS {}", name, fmt::join(parts, " ")));
    return signatures;
  }
  signatures.push_back(fmt::format("enum type {}", name));
  for (const EnumValue& value : list_enum_values(type_id)) {
    signatures.push_back(
        fmt::format("value {} of enum type {}", quote_sql_literal(value.label), name));
    if (value.stored_text != value.label)
      signatures.back() += ", renamed from " + quote_sql_literal(value.stored_text);
  }
  return signatures;
}

}  // namespace nyala
