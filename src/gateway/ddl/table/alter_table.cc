// The statements that change existing tables. Table changes are derived by comparing the local
// catalog before and after the statement, so every spelling of a change has the same effect.
#include "protocol/catalog_change.pb.h"

#include <vector>

#include "gateway/catalog/range_column.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/catalog/user_types.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/index_statements.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/table/added_defaults.h"
#include "gateway/ddl/table/check_validation.h"
#include "gateway/ddl/table/table_options.h"
#include "gateway/ddl/table/table_rewrite.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/retention/retention_policy.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <catalog/heap.h>
#include <catalog/namespace.h>
#include <catalog/pg_proc.h>
#include <commands/tablecmds.h>
#include <optimizer/optimizer.h>
#include <parser/parse_coerce.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

struct TableDescription {
  Oid relation_id = InvalidOid;
  std::string name;
  Schema schema;
  /// Empty in the catalog worker, whose table changes are discarded.
  std::string sql_rules;
  std::set<ColumnId> indexed_columns;
};

TableDescription describe_table(Oid relation_id) {
  const OpenRelation table(relation_id, AccessShareLock);
  check_table_definition(table.get_relation());
  return {relation_id, get_table_name(relation_id),
          get_relation_table(table.get_relation())->schema,
          is_catalog_worker() ? "" : describe_sql_rules(table.get_relation()),
          list_indexed_columns(relation_id)};
}

pb::TableChange make_column_addition(const ColumnSchema& column) {
  if (!column.is_nullable && is_null(column.default_value)) {
    throw_unsupported(fmt::format("new NOT NULL column \"{}\" needs a default", column.name));
  }
  pb::TableChange change;
  pb::AddColumn& addition = *change.mutable_add_column();
  addition.set_name(column.name);
  addition.set_is_nullable(column.is_nullable);
  ByteWriter type_writer(*addition.mutable_type());
  write_type(type_writer, column.type);
  ByteWriter default_writer(*addition.mutable_default_value());
  write_value(default_writer, view_value(column.default_value));
  return change;
}

void record_differences(const TableDescription& before) {
  pg_call([] { CommandCounterIncrement(); });
  const TableDescription after = describe_table(before.relation_id);
  get_or_throw(validate_schema(after.schema));
  const auto record_change = [&](pb::TableChange change) {
    record_table_change(before.relation_id, before.name, std::move(change));
  };
  for (const ColumnSchema& old_column : before.schema.columns) {
    const ColumnSchema* column = after.schema.find_column(old_column.id);
    pb::TableChange change;
    if (column == nullptr) {
      change.set_drop_column(old_column.name);
    } else if (column->type != old_column.type ||
               (old_column.is_nullable && !column->is_nullable)) {
      throw SqlError{.message = fmt::format("column \"{}\" was changed without a table rewrite",
                                            column->name)};
    } else if (column->name != old_column.name) {
      change.mutable_rename_column()->set_name(old_column.name);
      change.mutable_rename_column()->set_new_name(column->name);
    } else if (column->is_nullable && !old_column.is_nullable) {
      change.set_make_column_nullable(column->name);
    } else {
      continue;
    }
    record_change(std::move(change));
  }
  for (const ColumnSchema& column : after.schema.columns) {
    if (before.schema.find_column(column.id) == nullptr)
      record_change(make_column_addition(column));
  }
  if (after.indexed_columns != before.indexed_columns)
    record_indexed_columns(before.relation_id, before.name, after.indexed_columns);
  if (after.sql_rules != before.sql_rules) {
    pb::TableChange change;
    *change.mutable_set_sql_rules() =
        read_relation_rules(OpenRelation(before.relation_id, NoLock).get_relation());
    record_change(std::move(change));
  }
  if (after.name != before.name) {
    pb::TableChange change;
    change.set_rename_table(after.name);
    record_change(std::move(change));
  }
  if (!is_catalog_worker()) check_added_defaults(before.relation_id, before.schema, after.schema);
}

bool is_mutable_function(Oid function_id, void*) {
  return function_id != F_NOW && function_id != F_TRANSACTION_TIMESTAMP &&
         func_volatile(function_id) != PROVOLATILE_IMMUTABLE;
}

bool has_mutable_function(Node* node, void*) {
  if (node == nullptr) return false;
  // A literal such as 'orders'::regclass holds an OID, which differs between gateways.
  if (IsA(node, Const) && exprType(node) != OIDOID && exprType(node) != INT4OID &&
      IsBinaryCoercible(exprType(node), OIDOID)) {
    return true;
  }
  return walk_domain_checks(node, has_mutable_function) ||
         check_functions_in_node(node, is_mutable_function, nullptr) ||
         expression_tree_walker(node, has_mutable_function, nullptr);
}

/// Every gateway evaluates the default when it replays the statement, and that must not fail. A
/// volatile one is instead evaluated for each row, which only a rewrite does.
bool has_replayable_default(const ColumnDef* column, bool is_rewrite) {
  Node* expression = find_added_default(column);
  return !has_user_function(expression) &&
         (!has_mutable_function(expression, nullptr) ||
          (is_rewrite &&
           contain_volatile_functions_after_planning(reinterpret_cast<Expr*>(expression))));
}

void check_added_column(const ColumnDef* column, bool is_rewrite) {
  if (!pg_call([&] { return has_replayable_default(column, is_rewrite); })) {
    throw_unsupported(
        "the default of a new column must be a constant, the current time or a volatile built-in "
        "function",
        "Add the column, then use ALTER COLUMN ... SET DEFAULT for new rows.");
  }
  foreach_node(Constraint, constraint, column->constraints) {
    constexpr std::array kSupportedTypes = {CONSTR_NULL,    CONSTR_NOTNULL, CONSTR_IDENTITY,
                                            CONSTR_PRIMARY, CONSTR_DEFAULT, CONSTR_CHECK};
    if (!std::ranges::contains(kSupportedTypes, constraint->contype)) {
      throw_unsupported(
          "a new column may have only NOT NULL, DEFAULT, CHECK, an identity and PRIMARY KEY");
    }
  }
}

void reject_range_column_change(Oid relation_id, const char* name, std::string_view verb) {
  const AttrNumber attribute = pg_call([&] { return get_attnum(relation_id, name); });
  if (attribute == InvalidAttrNumber || attribute != get_range_attribute(relation_id)) return;
  throw SqlError{
      .sqlstate = ERRCODE_INVALID_TABLE_DEFINITION,
      .message = fmt::format("cannot {} column \"{}\" because it is part of the partition key",
                             verb, name)};
}

void check_table_command(Oid relation_id, const AlterTableCmd* command, bool is_rewrite) {
  switch (command->subtype) {
    case AT_AddIdentity:
    case AT_ChangeOwner:
    case AT_ColumnDefault:
    case AT_DisableRowSecurity:
    case AT_DisableTrigAll:
    case AT_DisableTrigUser:
    case AT_DropConstraint:
    case AT_DropIdentity:
    case AT_DropNotNull:
    case AT_DropOids:
    case AT_EnableRowSecurity:
    case AT_EnableTrigAll:
    case AT_EnableTrigUser:
    case AT_ForceRowSecurity:
    case AT_NoForceRowSecurity:
    case AT_ResetOptions:
    case AT_SetCompression:
    case AT_SetIdentity:
    case AT_SetNotNull:
    case AT_SetOptions:
    case AT_SetStatistics:
    case AT_SetStorage:
    case AT_ValidateConstraint:
      return;
    case AT_DropColumn:
      return reject_range_column_change(relation_id, command->name, "drop");
    case AT_AlterColumnType:
      return reject_range_column_change(relation_id, command->name, "alter");
    case AT_AddColumn:
      return check_added_column(castNode(ColumnDef, command->def), is_rewrite);
    case AT_AddConstraint: {
      const Constraint* constraint = castNode(Constraint, command->def);
      if (constraint->contype == CONSTR_CHECK || constraint->contype == CONSTR_PRIMARY) return;
      if (constraint->contype == CONSTR_NOTNULL && !constraint->skip_validation) return;
      if (constraint->contype == CONSTR_UNIQUE || constraint->contype == CONSTR_EXCLUSION)
        reject_unique_constraint();
      if (constraint->contype == CONSTR_FOREIGN) {
        if (constraint->is_enforced) reject_foreign_key();
        return;
      }
      throw_unsupported("Nyala cannot add this constraint to an existing table",
                        "Omit NOT VALID, or use CHECK (... IS NOT NULL) NOT VALID.");
    }
    default:
      throw_unsupported("this form of ALTER TABLE is not supported by Nyala",
                        "Create a table with the new definition and copy the rows into it.");
  }
}

/// A replay has no rows, and must not evaluate a user's expression for them, which could fail.
/// Requires PostgreSQL mode.
void omit_row_expressions(AlterTableCmd* command) {
  const auto skip_validation = [](Constraint* constraint) {
    // The field initially_valid decides whether the catalog calls it validated.
    if (constraint->contype == CONSTR_CHECK) constraint->skip_validation = true;
  };
  if (command->subtype == AT_AddConstraint) {
    skip_validation(castNode(Constraint, command->def));
  } else if (command->subtype == AT_AddColumn) {
    foreach_node(Constraint, constraint, castNode(ColumnDef, command->def)->constraints) {
      skip_validation(constraint);
    }
  } else if (command->subtype == AT_AlterColumnType && get_replayed_statement() != nullptr &&
             get_replayed_statement()->is_table_rewrite) {
    A_Const* null_value = makeNode(A_Const);
    null_value->isnull = true;
    castNode(ColumnDef, command->def)->raw_default = reinterpret_cast<Node*>(null_value);
  }
}

/// Moves the defaults of added columns into SET DEFAULT commands, which PostgreSQL does not
/// evaluate. The rows of a rewritten table have their values. Requires PostgreSQL mode.
void postpone_added_defaults(Oid relation_id, AlterTableStmt* statement) {
  List* commands = NIL;
  foreach_node(AlterTableCmd, command, statement->cmds) {
    if (command->subtype != AT_AddColumn) continue;
    ColumnDef* column = castNode(ColumnDef, command->def);
    if (command->missing_ok && get_attnum(relation_id, column->colname) != InvalidAttrNumber)
      continue;
    foreach_node(Constraint, constraint, column->constraints) {
      if (constraint->contype != CONSTR_DEFAULT) continue;
      AlterTableCmd* change = makeNode(AlterTableCmd);
      change->subtype = AT_ColumnDefault;
      change->name = column->colname;
      change->def = constraint->raw_expr;
      commands = lappend(commands, change);
      column->constraints = foreach_delete_current(column->constraints, constraint);
    }
  }
  // The statement's own SET DEFAULT overrides them.
  statement->cmds = list_concat(commands, statement->cmds);
}

/// Such a command must follow a rewrite, whose rows get the defaults that ADD COLUMN has given.
/// PostgreSQL too runs it after the others.
bool affects_only_new_rows(const AlterTableCmd* command) {
  return (command->subtype == AT_ColumnDefault && command->def != nullptr) ||
         command->subtype == AT_AddIdentity || command->subtype == AT_SetIdentity;
}

int count_retention_options(List* option_list) {
  int count = 0;
  foreach_node(DefElem, option, option_list) count += is_retention_option(option) ? 1 : 0;
  return count;
}

void reset_table_options(Oid relation_id, List* option_list) {
  if (count_retention_options(option_list) != list_length(option_list)) {
    throw_unsupported(
        "range_interval, retention and retention_column are the only table options that can be "
        "reset");
  }
  const RetentionPolicy before =
      read_retention_policy(OpenRelation(relation_id, NoLock).get_relation());
  remove_table_options(relation_id, option_list);
  const RetentionPolicy after =
      read_retention_policy(OpenRelation(relation_id, NoLock).get_relation());
  // The retention would then drop ranges by another column.
  if (before.retention_column && !after.retention_column && after.retention)
    throw_unsupported("table option \"retention_column\" can be reset only with \"retention\"");
}

void set_table_options(Oid relation_id, List* option_list) {
  const TableOptions options = parse_table_options(option_list);
  std::vector<pb::TableChange> changes;
  if (options.history_window_ms != 0) {
    changes.emplace_back().set_set_history_window_ms(options.history_window_ms);
  }
  if (options.replication_factor != 0) {
    changes.emplace_back().set_set_replication_factor(options.replication_factor);
  }
  if (options.tablet_count != 0) changes.emplace_back().set_set_tablet_count(options.tablet_count);
  if (std::ssize(changes) + count_retention_options(option_list) != list_length(option_list)) {
    throw_unsupported(
        "history_window, replication_factor, tablets, range_interval, retention and "
        "retention_column are the only table options that can be changed");
  }
  store_table_options(relation_id, option_list);
  read_retention_policy(OpenRelation(relation_id, NoLock).get_relation());
  for (pb::TableChange& change : changes) {
    record_table_change(relation_id, get_table_name(relation_id), std::move(change));
  }
}

void run_table_commands(Oid relation_id, AlterTableStmt* statement,
                        const RunStatement& run_statement) {
  const bool is_rewrite = needs_table_rewrite(relation_id, statement->cmds);
  List* rewriting_commands = NIL;
  List* other_commands = NIL;
  foreach_node(AlterTableCmd, command, statement->cmds) {
    if (command->subtype == AT_SetRelOptions) {
      set_table_options(relation_id, castNode(List, command->def));
    } else if (command->subtype == AT_ResetRelOptions) {
      reset_table_options(relation_id, castNode(List, command->def));
    } else {
      // The version that logged the statement has accepted it, perhaps under other rules.
      if (!is_catalog_worker()) check_table_command(relation_id, command, is_rewrite);
      List*& commands =
          is_rewrite && !affects_only_new_rows(command) ? rewriting_commands : other_commands;
      commands = pg_call([&] { return lappend(commands, command); });
    }
  }
  const auto change_definition = [&] {
    // A rewrite, validate_new_checks or the default of an added column ensures each constraint.
    const NestedContext context;
    context->ddl.allows_empty_scans = true;
    is_catalog_worker() ? run_without_user_checks(relation_id, statement, run_statement)
                        : run_statement();
  };
  if (is_rewrite) {
    statement->cmds = rewriting_commands;
    rewrite_table(relation_id, rewriting_commands, change_definition);
  }
  if (other_commands == NIL) return;
  statement->cmds = other_commands;
  const TableDescription before = describe_table(relation_id);
  change_definition();
  record_differences(before);
}

/// Adds the tables that CASCADE reaches through foreign keys. Requires PostgreSQL mode.
void add_referencing_tables(TruncateStmt* statement) {
  List* relation_ids = NIL;
  foreach_node(RangeVar, name, statement->relations) {
    relation_ids = lappend_oid(relation_ids, RangeVarGetRelid(name, NoLock, false));
  }
  while (List* referencing_ids = heap_truncate_find_FKs(relation_ids)) {
    foreach_oid(id, referencing_ids) {
      statement->relations =
          lappend(statement->relations,
                  makeRangeVar(get_namespace_name(get_rel_namespace(id)), get_rel_name(id), -1));
    }
    relation_ids = list_concat(relation_ids, referencing_ids);
  }
}

}  // namespace

std::string make_table_name(std::string_view schema_name, std::string_view relation_name) {
  return schema_name == "public" ? std::string(relation_name)
                                 : fmt::format("{}.{}", schema_name, relation_name);
}

std::string get_table_name(Oid relation_id) {
  const std::string name = pg_call([&] { return get_rel_name(relation_id); });
  const std::string schema_name =
      pg_call([&] { return get_namespace_name(get_rel_namespace(relation_id)); });
  return make_table_name(schema_name, name);
}

void alter_table(AlterTableStmt* statement, const RunStatement& run_statement) {
  const Oid relation_id = pg_call(
      [&] { return AlterTableLookupRelation(statement, AlterTableGetLockLevel(statement->cmds)); });
  if (!pg_call([&] { return is_nyala_relation(relation_id); })) return run_statement();
  const auto run_commands = [&] { run_table_commands(relation_id, statement, run_statement); };
  if (!is_catalog_worker()) return validate_new_checks(relation_id, statement->cmds, run_commands);
  pg_call(
      [&] { foreach_node(AlterTableCmd, command, statement->cmds) omit_row_expressions(command); });
  if (needs_table_rewrite(relation_id, statement->cmds))
    pg_call([&] { postpone_added_defaults(relation_id, statement); });
  run_commands();
}

void truncate_tables(TruncateStmt* statement, const RunStatement& run_statement) {
  run_statement();
  if (statement->behavior == DROP_CASCADE) pg_call([&] { add_referencing_tables(statement); });
  foreach_node(RangeVar, name, statement->relations) {
    record_truncated_table(pg_call([&] { return RangeVarGetRelid(name, NoLock, false); }));
  }
}

void record_truncated_table(Oid relation_id) {
  pb::TableChange change;
  change.mutable_truncate_table();
  record_table_change(relation_id, get_table_name(relation_id), std::move(change));
  get_transaction().get_writes().discard_relation(relation_id);
}

void rename_objects(Node* statement, const RunStatement& run_statement) {
  List* relation_ids = pg_call([&]() -> List* {
    const auto* rename = IsA(statement, RenameStmt) ? castNode(RenameStmt, statement) : nullptr;
    if (rename != nullptr && rename->renameType == OBJECT_SCHEMA) {
      return list_nyala_relations(get_namespace_oid(rename->subname, false));
    }
    const RangeVar* name =
        rename != nullptr ? rename->relation : castNode(AlterObjectSchemaStmt, statement)->relation;
    const Oid id = name == nullptr ? InvalidOid : RangeVarGetRelid(name, NoLock, true);
    return is_nyala_relation(id) ? lappend_oid(NIL, id) : NIL;
  });
  std::vector<TableDescription> tables;
  foreach_oid(relation_id, relation_ids) tables.push_back(describe_table(relation_id));
  run_statement();
  for (const TableDescription& before : tables) record_differences(before);
}

void record_dropped_table(Oid relation_id) {
  // The transient relation of PostgreSQL's own rewrite has no table in the cluster.
  if (OidIsValid(OpenRelation(relation_id, NoLock).get_relation()->rd_rel->relrewrite)) return;
  pb::TableChange change;
  change.mutable_drop_table();
  record_table_change(relation_id, get_table_name(relation_id), std::move(change));
  get_transaction().get_writes().discard_relation(relation_id);
}

}  // namespace nyala
