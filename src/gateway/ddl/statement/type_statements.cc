#include "protocol/catalog_change.pb.h"

#include "gateway/ddl/statement/type_statements.h"

#include <algorithm>

#include "gateway/catalog/enum_values.h"
#include "gateway/catalog/range_column.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/user_types.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/dependent_rules.h"
#include "gateway/ddl/statement/index_statements.h"
#include "gateway/ddl/table/check_validation.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_constraint.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_enum.h>
#include <optimizer/optimizer.h>
#include <parser/parse_type.h>
#include <utils/acl.h>
#include <utils/inval.h>
#include <utils/typcache.h>
}

namespace nyala {
namespace {

Oid get_type_id(List* names) {
  return pg_call([&] { return typenameTypeId(nullptr, makeTypeNameFromNameList(names)); });
}

/// A column of a Nyala table whose type a user has defined.
struct TypedColumn {
  Oid relation_id = InvalidOid;
  AttrNumber attribute = 0;
  const char* name = nullptr;
  /// Of the table's primary key, which is dropped with any column of its index.
  Oid key_constraint_id = InvalidOid;
};

/// Requires PostgreSQL mode. Takes no lock on the relation.
TypedColumn describe_column(Oid relation_id, AttrNumber attribute) {
  Oid constraint_id = InvalidOid;
  get_primary_key_attnos(relation_id, false, &constraint_id);
  return {relation_id, attribute, get_attname(relation_id, attribute, false), constraint_id};
}

std::vector<TypedColumn> list_typed_columns() {
  std::vector<TypedColumn> columns;
  const auto is_typed_column = [](HeapTuple tuple) {
    const auto* row = static_cast<Form_pg_depend>(GETSTRUCT(tuple));
    return row->refclassid == TypeRelationId && row->classid == RelationRelationId &&
           row->objsubid > 0 && is_nyala_relation(row->objid);
  };
  for (const auto& row : read_catalog_rows<FormData_pg_depend>(DependRelationId, is_typed_column)) {
    columns.push_back(
        pg_call([&] { return describe_column(row.objid, static_cast<AttrNumber>(row.objsubid)); }));
  }
  return columns;
}

/// False also if the whole table is dropped. Requires PostgreSQL mode.
bool is_dropped_column(const TypedColumn& column) {
  return is_nyala_relation(column.relation_id) &&
         get_attnum(column.relation_id, column.name) != column.attribute;
}

/// PostgreSQL prepares the condition for a validation, although the domain has no rows.
void replay_added_check(Oid type_id, Constraint* check, const RunStatement& run_statement) {
  const CommandId first_command_id = pg_call([] {
    CommandCounterIncrement();
    return GetCurrentCommandId(false);
  });
  check->skip_validation = true;
  run_statement();
  pg_call([] { CommandCounterIncrement(); });
  const auto is_added = [&](HeapTuple tuple) {
    return static_cast<Form_pg_constraint>(GETSTRUCT(tuple))->contypid == type_id &&
           is_written_since(tuple, first_command_id);
  };
  for (const auto& row : read_catalog_rows<FormData_pg_constraint>(ConstraintRelationId, is_added))
    pg_call([&] { set_check_validity(row.oid, true); });
}

}  // namespace

void alter_enum(const AlterEnumStmt* statement, const RunStatement& run_statement) {
  const Oid type_id = get_type_id(statement->typeName);
  if (statement->skipIfNewValExists &&
      std::ranges::contains(list_enum_values(type_id), std::string_view(statement->newVal),
                            &EnumValue::label))
    return run_statement();
  change_enum_values(type_id, run_statement);
  if (is_catalog_worker()) {
    // The value is committed in the cluster, so later entries of this transaction may use it.
    return AtEOXact_Enum();
  }
  if (statement->oldVal == nullptr) return;
  if (const List* relation_ids =
          pg_call([&] { return list_type_users(get_array_type(type_id)); })) {
    throw_unsupported(
        fmt::format("cannot rename an enum value, because table \"{}\" has an array of its type",
                    get_table_name(linitial_oid(relation_ids))),
        "Add the new value, and update the rows with array_replace.");
  }
}

void alter_domain(const AlterDomainStmt* statement, const RunStatement& run_statement) {
  const Oid type_id = get_type_id(statement->typeName);
  const List* relation_ids = pg_call([&] { return list_type_users(type_id); });
  // The subtypes are ADD CONSTRAINT, VALIDATE CONSTRAINT and SET NOT NULL.
  const bool checks_rows = statement->subtype == 'C'
                               ? !castNode(Constraint, statement->def)->skip_validation
                               : statement->subtype == 'V' || statement->subtype == 'O';
  if (checks_rows && relation_ids != NIL &&
      pg_call([&] { return object_ownercheck(TypeRelationId, type_id, GetUserId()); })) {
    throw_unsupported(
        fmt::format("Nyala cannot validate a domain constraint for the rows of table \"{}\"",
                    get_table_name(linitial_oid(relation_ids))),
        "CHECK ... NOT VALID, which applies to new values only, is supported.");
  }
  if (is_catalog_worker() && checks_rows && statement->subtype == 'C' &&
      castNode(Constraint, statement->def)->contype == CONSTR_CHECK) {
    replay_added_check(type_id, castNode(Constraint, statement->def), run_statement);
  } else {
    run_statement();
  }
  pg_call([&] {
    foreach_oid(relation_id, relation_ids) {
      // The cached plans of writes contain the domain's default, and omit it if it has no
      // constraint.
      CacheInvalidateRelcacheByRelid(relation_id);
      report_changed_rules(relation_id);
    }
    CommandCounterIncrement();
  });
}

void record_cascaded_column_drops(Node* statement, const RunStatement& run_statement) {
  // alter_table records the columns of its own table.
  const RangeVar* altered_table =
      IsA(statement, AlterTableStmt) ? castNode(AlterTableStmt, statement)->relation : nullptr;
  const bool can_cascade = IsA(statement, DropStmt)
                               ? castNode(DropStmt, statement)->behavior == DROP_CASCADE
                               : altered_table != nullptr || IsA(statement, DropOwnedStmt);
  if (!can_cascade) return run_statement();
  const Oid altered_id = altered_table == nullptr ? InvalidOid : pg_call([&] {
    return RangeVarGetRelid(altered_table, NoLock, true);
  });
  const std::vector<TypedColumn> columns = list_typed_columns();
  run_statement();
  pg_call([] { CommandCounterIncrement(); });
  for (const TypedColumn& column : columns) {
    if (column.relation_id == altered_id || !pg_call([&] { return is_dropped_column(column); }))
      continue;
    const std::string table_name = get_table_name(column.relation_id);
    const bool is_key =
        (OidIsValid(column.key_constraint_id) &&
         pg_call([&] { return get_constraint_name(column.key_constraint_id); }) == nullptr) ||
        column.attribute == get_range_attribute(column.relation_id);
    if (is_key || get_transaction().get_writes().has_writes(column.relation_id)) {
      throw_unsupported(fmt::format(
          "cannot drop column \"{}\" of table \"{}\" with its type, because {}", column.name,
          table_name, is_key ? "it is part of the key" : "this transaction has written the table"));
    }
    pb::TableChange change;
    change.set_drop_column(column.name);
    record_table_change(column.relation_id, table_name, std::move(change));
    // A dropped index may have had other columns too.
    record_indexed_columns(column.relation_id, table_name,
                           list_indexed_columns(column.relation_id));
    pg_call([&] { report_changed_rules(column.relation_id); });
  }
}

Node* find_domain_default(const ColumnDef* column) {
  foreach_node(Constraint, constraint, column->constraints) {
    if (constraint->contype == CONSTR_DEFAULT) return nullptr;
  }
  const Oid type_id = LookupTypeNameOid(nullptr, column->typeName, true);
  return OidIsValid(type_id) ? get_typdefault(type_id) : nullptr;
}

bool has_rewriting_domain(const ColumnDef* column) {
  const Oid type_id = LookupTypeNameOid(nullptr, column->typeName, true);
  if (!OidIsValid(type_id)) return false;
  auto* expression = reinterpret_cast<Expr*>(find_domain_default(column));
  return DomainHasConstraints(type_id) ||
         (expression != nullptr && contain_volatile_functions_after_planning(expression));
}

}  // namespace nyala
