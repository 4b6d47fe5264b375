#include "gateway/ddl/statement/lock_statement.h"

#include <algorithm>

#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/statement/statement_policy.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/relation_locks.h"
#include "gateway/transaction/table_reads.h"
#include "gateway/transaction/view_privileges.h"

extern "C" {
#include <catalog/namespace.h>
#include <storage/lmgr.h>
#include <utils/acl.h>
}

namespace nyala {
namespace {

// These require C++ mode.

void acquire_ddl_turn(const LockStmt* statement, std::span<const Oid> relation_ids) {
  if (statement->nowait) {
    return run_with_local_settings([] {
      set_setting("lock_timeout", "1ms");
      begin_ddl();
    });
  }
  // This wait would otherwise delay all DDL of the gateway.
  for (const Oid relation_id : relation_ids) {
    LOCKTAG tag;
    SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation_id);
    pg_call([&] { WaitForLockers(tag, statement->mode, false); });
  }
  begin_ddl();
}

std::vector<Oid> list_named_relations(const LockStmt* statement) {
  std::vector<Oid> relation_ids;
  foreach_node(RangeVar, name, statement->relations) {
    relation_ids.push_back(pg_call([&] { return RangeVarGetRelid(name, NoLock, false); }));
    if (relation_ids.back() < FirstNormalObjectId)
      throw_unsupported("a system catalog cannot be locked against other gateways");
    // PostgreSQL's own check follows the wait for other DDL.
    pg_call([&] {
      if (!can_exclude_writers(relation_ids.back())) {
        aclcheck_error(ACLCHECK_NO_PRIV, get_relkind_objtype(get_rel_relkind(relation_ids.back())),
                       name->relname);
      }
    });
  }
  return relation_ids;
}

bool is_view(Oid relation_id) {
  return pg_call([&] { return get_rel_relkind(relation_id); }) == RELKIND_VIEW;
}

void lock_tables(std::span<const Oid> relation_ids) {
  std::vector<TableTablets> tables;
  for (const Oid id : relation_ids) {
    if (pg_call([&] { return is_nyala_relation(id); }) && get_table_id(id))
      tables.push_back({id, get_table_id(id)});
  }
  if (tables.empty()) return;
  record_change_without_effect(tables.front().relation_id);
  std::erase_if(tables,
                [](const auto& table) { return !is_locked_against_writes(table.relation_id); });
  get_transaction().get_reservation().reserve_tablets(tables);
  for (const TableTablets& table : tables) {
    require_unchanged_table(table.relation_id,
                            get_or_throw(open_cached_table(table.table_id, get_commit_timeout())));
  }
}

}  // namespace

void run_lock_statement(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  if (!IsA(call.get_statement(), LockStmt)) return run_next(call);
  const LockStmt* statement = castNode(LockStmt, call.get_statement());
  if (!cpp_call([&] { return needs_cluster_lock(statement); })) return run_next(call);
  RequireTransactionBlock(call.context == PROCESS_UTILITY_TOPLEVEL, "LOCK TABLE");
  cpp_call([&] {
    acquire_ddl_turn(statement, list_named_relations(statement));
    pg_call([&] { run_next(call); });
    std::vector<Oid> relation_ids = list_named_relations(statement);
    // The lock of a view extends to its tables, which earlier DDL may have locked too.
    if (std::ranges::any_of(relation_ids, is_view))
      relation_ids.append_range(list_locked_relations());
    lock_tables(relation_ids);
    release_idle_ddl_lock();
  });
}

}  // namespace nyala
