#include "gateway/ddl/table/partition_definition.h"

#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/table/partition_columns.h"
#include "gateway/ddl/table/range_partitions.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
#include <commands/defrem.h>
#include <commands/tablecmds.h>
#include <commands/view.h>
#include <parser/parser.h>
#include <storage/lmgr.h>
#include <utils/acl.h>
}

namespace nyala {
namespace {

constexpr std::string_view kBoundsOption = "partition_bounds";

DefElem* find_bounds_option(List* options) {
  foreach_node(DefElem, option, options) {
    if (option->defname == kBoundsOption) return option;
  }
  return nullptr;
}

KeyRange parse_partition_range(DefElem* option, const ColumnSchema& range_column) {
  std::vector<KeyRange> ranges;
  run_with_rule_settings(
      [&] { ranges = parse_ranges(pg_call([&] { return defGetString(option); }), range_column); });
  if (ranges.size() != 1) {
    throw SqlError{.sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
                   .message = "view option \"partition_bounds\" must list exactly one range"};
  }
  return ranges.front();
}

/// The owner of a table need not own its partitions. After an error, the rollback resets the role.
void run_as_superuser(const std::function<void()>& function) {
  Oid role_id = InvalidOid;
  int security_context = 0;
  GetUserIdAndSecContext(&role_id, &security_context);
  SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security_context | SECURITY_LOCAL_USERID_CHANGE);
  function();
  SetUserIdAndSecContext(role_id, security_context);
}

/// Requires PostgreSQL mode.
RangeVar* make_qualified_name(Oid schema_id, const char* name) {
  return makeRangeVar(get_namespace_name(schema_id), pstrdup(name), -1);
}

/// Returns the clauses that select the rows of `table_id` within `bounds_option`. Requires the
/// settings of run_with_rule_settings.
std::string make_from_clause(Oid table_id, DefElem* bounds_option) {
  const ColumnSchema column =
      get_partition_column(OpenRelation(table_id, AccessShareLock).get_relation());
  return fmt::format("FROM {} {}", get_relation_sql(table_id),
                     make_range_filter(parse_partition_range(bounds_option, column), column));
}

Oid define_view(RangeVar* name, Oid table_id, DefElem* bounds_option) {
  Oid view_id = InvalidOid;
  run_with_rule_settings([&] {
    const std::string sql = "SELECT * " + make_from_clause(table_id, bounds_option);
    view_id = pg_call([&] {
      ViewStmt* statement = makeNode(ViewStmt);
      statement->view = name;
      statement->query = linitial_node(RawStmt, raw_parser(sql.c_str(), RAW_PARSE_DEFAULT))->stmt;
      statement->withCheckOption = LOCAL_CHECK_OPTION;
      const Oid id = DefineView(statement, sql.c_str(), 0, 0).objectId;
      CommandCounterIncrement();
      forward_defaults(id);
      return id;
    });
  });
  store_table_options(view_id, pg_call([&] { return lappend(NIL, bounds_option); }));
  return view_id;
}

bool is_partition_name(const RangeVar* name) {
  return OidIsValid(find_named_partition_parent(name));
}

/// Also locks their parent. Returns NIL if the role does not own it, so that the statement fails.
List* lock_partitions(const RangeVar* table_name) {
  return pg_call([&] {
    const Oid table_id = RangeVarGetRelid(table_name, NoLock, true);
    if (!is_nyala_relation(table_id) ||
        !object_ownercheck(RelationRelationId, table_id, GetUserId())) {
      return NIL;
    }
    List* view_ids = list_partitions(table_id);
    if (view_ids != NIL) lock_tables_and_partitions(lappend_oid(NIL, table_id), view_ids);
    return view_ids;
  });
}

void alter_columns(const AlterTableStmt* statement, const RunStatement& run_statement) {
  List* commands = NIL;
  foreach_node(AlterTableCmd, command, statement->cmds) {
    const AlterTableType type = command->subtype;
    if (type != AT_ChangeOwner && is_partition_name(statement->relation))
      reject_partition_change(statement->relation);
    if (type == AT_AddColumn || type == AT_DropColumn || type == AT_AlterColumnType)
      commands = pg_call([&] { return lappend(commands, copyObjectImpl(command)); });
  }
  const List* view_ids = commands != NIL ? lock_partitions(statement->relation) : NIL;
  foreach_oid(view_id, view_ids) pg_call([&] { detach_partition_query(view_id); });
  run_statement();
  foreach_oid(view_id, view_ids) {
    const Oid table_id = pg_call([&] {
      CommandCounterIncrement();
      return find_partition_parent(view_id);
    });
    run_as_superuser([&] {
      run_with_rule_settings([&] {
        const std::string from_clause =
            make_from_clause(table_id, find_bounds_option(list_stored_options(view_id)));
        pg_call(
            [&] { update_partition_columns(view_id, table_id, commands, from_clause.c_str()); });
      });
    });
  }
}

void rename_column(const RenameStmt* statement, const RunStatement& run_statement) {
  if (is_partition_name(statement->relation)) reject_partition_change(statement->relation);
  const List* view_ids = lock_partitions(statement->relation);
  run_statement();
  foreach_oid(view_id, view_ids) {
    run_as_superuser([&] {
      pg_call([&] {
        RenameStmt rename = *statement;
        rename.relation = make_qualified_name(get_rel_namespace(view_id), get_rel_name(view_id));
        renameatt(&rename);
      });
    });
  }
}

/// The lock of a partition must exclude the writers of its rows, which lock only its table.
void run_with_parent_lock(const RangeVar* name, const RunStatement& run_statement) {
  const Oid table_id = find_named_partition_parent(name);
  if (OidIsValid(table_id))
    pg_call(
        [&] { lock_owned_partitions(lappend_oid(NIL, RangeVarGetRelid(name, NoLock, false))); });
  // This checks the privileges.
  run_statement();
  if (OidIsValid(table_id)) pg_call([&] { LockRelationOid(table_id, AccessExclusiveLock); });
}

/// True if `statement` is known to drop `table_id`. Requires PostgreSQL mode.
bool drops_parent(Node* statement, Oid table_id) {
  if (IsA(statement, DropOwnedStmt)) {
    const HeapTuple table = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(table_id));
    foreach_node(RoleSpec, role, castNode(DropOwnedStmt, statement)->roles) {
      if (get_rolespec_oid(role, false) == static_cast<Form_pg_class>(GETSTRUCT(table))->relowner)
        return true;
    }
  }
  if (!IsA(statement, DropStmt)) return false;
  const DropStmt* drop = castNode(DropStmt, statement);
  // A partition depends on no other table.
  return drop->removeType == OBJECT_TABLE ||
         (drop->removeType == OBJECT_SCHEMA &&
          list_member(drop->objects, makeString(get_namespace_name(get_rel_namespace(table_id)))));
}

}  // namespace

Oid find_named_partition_parent(const RangeVar* name) {
  if (name == nullptr) return InvalidOid;
  return pg_call([&] { return find_partition_parent(RangeVarGetRelid(name, NoLock, true)); });
}

void lock_owned_partitions(const List* view_ids) {
  List* table_ids = NIL;
  List* owned_ids = NIL;
  foreach_oid(view_id, view_ids) {
    if (!object_ownercheck(RelationRelationId, view_id, GetUserId())) continue;
    table_ids = list_append_unique_oid(table_ids, find_partition_parent(view_id));
    owned_ids = lappend_oid(owned_ids, view_id);
  }
  lock_tables_and_partitions(table_ids, owned_ids);
}

std::string get_name_sql(const RangeVar* name) {
  return pg_call([&] { return quote_qualified_identifier(name->schemaname, name->relname); });
}

void reject_partition_change(const RangeVar* name) {
  throw_unsupported(
      fmt::format("the definition of partition \"{}\" cannot be changed", name->relname),
      "Alter its parent table. Only a partition's name, schema, owner and privileges are its own.");
}

std::string make_partition_sql(const RangeVar* name, Oid table_id, const std::string& bounds) {
  return fmt::format("CREATE VIEW {} WITH ({} = {}) AS TABLE {}", get_name_sql(name), kBoundsOption,
                     quote_sql_literal(bounds), get_relation_sql(table_id));
}

std::string read_partition_bounds(Oid partition_id) {
  DefElem* option = find_bounds_option(list_stored_options(partition_id));
  return pg_call([&] { return defGetString(option); });
}

KeyRange read_partition_range(Oid partition_id, const ColumnSchema& range_column) {
  return parse_partition_range(find_bounds_option(list_stored_options(partition_id)), range_column);
}

void create_view(ViewStmt* statement, const RunStatement& run_statement) {
  RangeVar* name = pg_call([&] {
    return make_qualified_name(RangeVarGetCreationNamespace(statement->view),
                               statement->view->relname);
  });
  if (statement->replace && is_partition_name(name)) reject_partition_change(name);
  DefElem* bounds_option = find_bounds_option(statement->options);
  if (bounds_option == nullptr) return run_statement();

  const List* tables = castNode(SelectStmt, statement->query)->fromClause;
  if (list_length(tables) != 1 || !IsA(linitial(tables), RangeVar) ||
      list_length(statement->options) != 1) {
    throw SqlError{.sqlstate = ERRCODE_INVALID_OBJECT_DEFINITION,
                   .message =
                       "a view with \"partition_bounds\" must select from one table, and have no "
                       "other option"};
  }
  const Oid table_id = lock_owned_table(linitial_node(RangeVar, tables));
  const Oid view_id = define_view(name, table_id, bounds_option);
  pg_call([&] { set_partition_parent(view_id, table_id); });
}

Oid lock_owned_table(const RangeVar* name) {
  return pg_call([&] {
    return RangeVarGetRelidExtended(name, AccessShareLock, 0, RangeVarCallbackOwnsRelation,
                                    nullptr);
  });
}

void alter_with_partitions(Node* statement, const RunStatement& run_statement) {
  if (IsA(statement, AlterTableStmt)) {
    const AlterTableStmt* change = castNode(AlterTableStmt, statement);
    return run_with_parent_lock(change->relation, [&] { alter_columns(change, run_statement); });
  }
  if (IsA(statement, AlterObjectSchemaStmt)) {
    return run_with_parent_lock(castNode(AlterObjectSchemaStmt, statement)->relation,
                                run_statement);
  }
  const RenameStmt* rename = castNode(RenameStmt, statement);
  if (rename->renameType == OBJECT_COLUMN || rename->renameType == OBJECT_ATTRIBUTE)
    return rename_column(rename, run_statement);
  run_with_parent_lock(rename->relation, run_statement);
}

void check_partition_drop(Node* statement, Oid view_id) {
  if (IsA(statement, DropStmt) && castNode(DropStmt, statement)->removeType == OBJECT_VIEW) return;
  if (pg_call([&] { return drops_parent(statement, find_partition_parent(view_id)); })) return;
  throw_unsupported(
      fmt::format("this statement cannot drop partition {}", get_relation_sql(view_id)),
      "Drop it first: DROP TABLE deletes its rows, and DROP VIEW keeps them.");
}

}  // namespace nyala
