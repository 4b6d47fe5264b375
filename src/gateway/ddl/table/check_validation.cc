#include "gateway/ddl/table/check_validation.h"

#include <algorithm>
#include <array>
#include <vector>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/table/table_query.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/relation_locks.h"
#include "gateway/transaction/table_reads.h"

extern "C" {
#include <catalog/indexing.h>
#include <catalog/pg_constraint.h>
#include <storage/lmgr.h>
#include <utils/fmgroids.h>
#include <utils/inval.h>
}

namespace nyala {
namespace {

/// Returns the OIDs of the validated CHECK constraints, in the order of their creation.
List* list_valid_checks(Oid relation_id) {
  ScanKeyData key;
  pg_call([&] {
    CommandCounterIncrement();
    ScanKeyInit(&key, Anum_pg_constraint_conrelid, BTEqualStrategyNumber, F_OIDEQ,
                ObjectIdGetDatum(relation_id));
  });
  List* check_ids = NIL;
  const auto add_check = [&](HeapTuple tuple) {
    const auto* row = static_cast<Form_pg_constraint>(GETSTRUCT(tuple));
    if (row->contype == CONSTRAINT_CHECK && row->convalidated)
      check_ids = lappend_oid(check_ids, row->oid);
  };
  scan_catalog(ConstraintRelationId, add_check, nullptr, ConstraintRelidTypidNameIndexId, &key);
  list_sort(check_ids, list_oid_cmp);
  return check_ids;
}

/// Requires PostgreSQL mode.
Expr* read_check_condition(Oid check_id) {
  const HeapTuple tuple = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(check_id));
  return static_cast<Expr*>(stringToNode(
      TextDatumGetCString(SysCacheGetAttrNotNull(CONSTROID, tuple, Anum_pg_constraint_conbin))));
}

bool is_builtin_check(Oid check_id) {
  return pg_call([&] {
    return is_builtin_expression(reinterpret_cast<Node*>(read_check_condition(check_id)));
  });
}

/// For these commands, a replay evaluates the constant parts of a condition, which must not fail.
void check_replayable_conditions(List* commands, List* check_ids) {
  bool plans_conditions = false;
  foreach_node(AlterTableCmd, command, commands) {
    plans_conditions |=
        command->subtype == AT_AlterColumnType || command->subtype == AT_ValidateConstraint;
  }
  if (!plans_conditions) return;
  foreach_oid(check_id, check_ids) {
    if (is_builtin_check(check_id)) continue;
    throw_unsupported(
        fmt::format("cannot revalidate constraint \"{}\", which calls a user-defined function",
                    pg_call([&] { return get_constraint_name(check_id); })),
        "Drop the constraint, and add it again in a separate ALTER TABLE.");
  }
}

/// Makes sure that every write either precedes the next scan, obeys the constraints, or fails the
/// commit.
void exclude_unchecked_writes(Oid relation_id) {
  const TableHandle table = open_table_for_scan(OpenRelation(relation_id, NoLock).get_relation());
  if (table == nullptr) return;
  // Another session may have added the constraint as NOT VALID, and still be waiting for this.
  get_or_throw(wait_for_applied_ddl(std::array{table->name}));
  // The transaction's snapshot can be older than such a constraint.
  if (IsolationUsesXactSnapshot()) pg_call([&] { LockRelationOid(relation_id, ShareLock); });
  if (!is_locked_against_writes(relation_id)) return;
  get_transaction().get_reservation().reserve_tablets({{{relation_id, table->id}}});
}

/// Requires PostgreSQL mode.
[[noreturn]] void raise_check_violation(Oid relation_id, Oid check_id) {
  const char* name = get_constraint_name(check_id);
  ereport(ERROR, errcode(ERRCODE_CHECK_VIOLATION),
          errmsg("check constraint \"%s\" of relation \"%s\" is violated by some row", name,
                 get_rel_name(relation_id)),
          errtableconstraint(table_open(relation_id, NoLock), name));
}

}  // namespace

void validate_new_checks(Oid relation_id, List* commands,
                         const std::function<void()>& alter_table) {
  const List* old_ids = list_valid_checks(relation_id);
  alter_table();
  const List* valid_ids = list_valid_checks(relation_id);
  List* new_ids = pg_call([&] { return list_difference_oid(valid_ids, old_ids); });
  if (new_ids == NIL) return;
  check_replayable_conditions(commands, new_ids);
  exclude_unchecked_writes(relation_id);
  const auto scan_rows = [&] {
    foreach_oid(check_id, new_ids) {
      Expr* violation = pg_call([&] { return make_notclause(read_check_condition(check_id)); });
      if (has_matching_row(relation_id, violation))
        pg_call([&] { raise_check_violation(relation_id, check_id); });
    }
  };
  if (!is_locked_against_writes(relation_id)) return scan_rows();
  run_ddl_scan(relation_id, &TableReadTimes::locked_time, scan_rows);
}

void set_check_validity(Oid check_id, bool is_valid) {
  const HeapTuple tuple = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(check_id));
  if (tuple == nullptr) return;
  auto* row = static_cast<Form_pg_constraint>(GETSTRUCT(tuple));
  row->convalidated = is_valid;
  const Relation catalog = table_open(ConstraintRelationId, RowExclusiveLock);
  CatalogTupleUpdate(catalog, &tuple->t_self, tuple);
  table_close(catalog, RowExclusiveLock);
  if (OidIsValid(row->conrelid)) CacheInvalidateRelcacheByRelid(row->conrelid);
  CommandCounterIncrement();
}

void run_without_user_checks(Oid relation_id, AlterTableStmt* statement,
                             const std::function<void()>& alter_table) {
  std::vector<Oid> check_ids;
  const List* valid_ids = list_valid_checks(relation_id);
  foreach_oid(check_id, valid_ids) {
    if (!is_builtin_check(check_id)) check_ids.push_back(check_id);
  }
  statement->cmds = pg_call([&] { return list_copy(statement->cmds); });
  for (const Oid check_id : check_ids) {
    pg_call([&] {
      set_check_validity(check_id, false);
      foreach_node(AlterTableCmd, command, statement->cmds) {
        if (command->subtype == AT_ValidateConstraint &&
            strcmp(command->name, get_constraint_name(check_id)) == 0) {
          statement->cmds = foreach_delete_current(statement->cmds, command);
        }
      }
    });
  }
  alter_table();
  pg_call([] { CommandCounterIncrement(); });
  for (const Oid check_id : check_ids) pg_call([&] { set_check_validity(check_id, true); });
}

}  // namespace nyala
