#include "gateway/ddl/statement/sequence_statements.h"

#include <absl/strings/match.h>

#include <string_view>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/logged_statement.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/dependent_rules.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/sequence/sequence_values.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/namespace.h>
#include <commands/defrem.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
}

namespace nyala {
namespace {

bool has_option(const AlterSeqStmt* statement, std::string_view name) {
  foreach_node(DefElem, option, statement->options) {
    if (option->defname == name) return true;
  }
  return false;
}

/// Requires IsTransactionBlock, which is also true for a message or pipeline with several
/// statements.
bool is_explicit_transaction_block() {
  EndImplicitTransactionBlock();
  const bool is_explicit = IsTransactionBlock();
  BeginImplicitTransactionBlock();
  return is_explicit;
}

/// True if the transaction ends with the client's current request, which is therefore atomic.
bool commits_with_request() {
  if (get_transaction().is_retriable()) return true;
  // The portal of a simple query has the message's own text, and that of Execute a copy.
  if (ActivePortal == nullptr || ActivePortal->sourceText != debug_query_string) return false;
  if (!IsTransactionBlock()) return true;
  // A later statement of the message could make the block explicit.
  return !is_explicit_transaction_block() &&
         !absl::StrContainsIgnoreCase(debug_query_string, "begin") &&
         !absl::StrContainsIgnoreCase(debug_query_string, "transaction");
}

/// Keeps other gateways from returning values of the old ID after the restart has returned.
void lock_restarted_sequence(Oid sequence_id) {
  if (is_catalog_worker() || commits_with_request()) return;
  const OpenRelation sequence(sequence_id, NoLock);
  if (sequence.get_relation()->rd_createSubid != InvalidSubTransactionId) return;
  acquire_sequence_lock(sequence_id, get_cluster_sequence_id(sequence.get_relation()));
}

}  // namespace

void create_sequence(CreateSeqStmt* statement, const RunStatement& run_statement) {
  const bool is_present = OidIsValid(find_created_relation(statement->sequence));
  run_statement();
  if (is_present) return;
  const Oid sequence_id = find_created_relation(statement->sequence);
  assign_sequence_id(sequence_id, get_statement_id());
  pg_call([&] { report_sequence_owner(sequence_id); });
}

void alter_sequence(AlterSeqStmt* statement, const RunStatement& run_original_statement) {
  const auto report_owner = [&] {
    if (!has_option(statement, "owned_by")) return;
    pg_call([&] {
      CommandCounterIncrement();
      report_sequence_owner(RangeVarGetRelid(statement->sequence, NoLock, true));
    });
  };
  const auto run_statement = [&] {
    report_owner();
    run_original_statement();
    report_owner();
  };
  if (list_length(statement->options) == 1 && has_option(statement, "owned_by")) {
    return run_statement();
  }
  const bool is_restart = has_option(statement, "restart");
  if (!is_restart) {
    const Oid id = pg_call([&] { return RangeVarGetRelid(statement->sequence, NoLock, true); });
    if (OidIsValid(id) && !is_catalog_worker()) record_committed_direction(id);
    // PostgreSQL would compare the new bounds with this gateway's last value, so the statement
    // could fail on some gateways only. A restart that keeps the ID just discards the block.
    statement->options = pg_call(
        [&] { return lappend(statement->options, makeDefElem(pstrdup("restart"), nullptr, -1)); });
  }
  run_statement();
  const Oid sequence_id = pg_call([&] {
    CommandCounterIncrement();
    return RangeVarGetRelid(statement->sequence, NoLock, true);
  });
  if (!is_restart || !OidIsValid(sequence_id)) return;
  lock_restarted_sequence(sequence_id);
  assign_sequence_id(sequence_id, get_statement_id());
}

void replay_nonblocking_restart(const AlterSeqStmt* statement) {
  const Oid sequence_id =
      pg_call([&] { return RangeVarGetRelid(statement->sequence, RowExclusiveLock, false); });
  assign_sequence_id(sequence_id, get_statement_id(), pg_call([&] {
                       return defGetInt64(linitial_node(DefElem, statement->options));
                     }));
}

void restart_owned_sequences(const TruncateStmt* statement) {
  foreach_node(RangeVar, name, statement->relations) {
    List* sequence_ids =
        pg_call([&] { return getOwnedSequences(RangeVarGetRelid(name, NoLock, false)); });
    foreach_oid(sequence_id, sequence_ids) {
      execute_sql(fmt::format("ALTER SEQUENCE {} RESTART", get_relation_sql(sequence_id)));
    }
  }
}

}  // namespace nyala
