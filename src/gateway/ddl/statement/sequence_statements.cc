#include "gateway/ddl/statement/sequence_statements.h"

#include <string_view>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/logged_statement.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/dependent_rules.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/sequence/sequence_changes.h"
#include "gateway/sequence/sequence_values.h"
#include "gateway/transaction/request_boundary.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/namespace.h>
#include <commands/defrem.h>
#include <commands/tablecmds.h>
}

namespace nyala {
namespace {

bool has_option(const AlterSeqStmt* statement, std::string_view name) {
  foreach_node(DefElem, option, statement->options) {
    if (option->defname == name) return true;
  }
  return false;
}

/// Locks the relation as ALTER SEQUENCE does. Returns InvalidOid unless it is a sequence.
Oid lock_altered_sequence(const AlterSeqStmt* statement) {
  return pg_call([&] {
    const Oid id = RangeVarGetRelidExtended(statement->sequence, ShareRowExclusiveLock,
                                            RVR_MISSING_OK, RangeVarCallbackOwnsRelation, nullptr);
    return get_rel_relkind(id) == RELKIND_SEQUENCE ? id : InvalidOid;
  });
}

void check_bounds(const FormData_pg_sequence& parameters, int64_t last_value, bool is_exact) {
  const bool is_too_low = last_value < parameters.seqmin;
  if (!is_too_low && last_value <= parameters.seqmax) return;
  throw SqlError{.sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
                 .message = fmt::format("RESTART value ({}) cannot be {} ({})", last_value,
                                        is_too_low ? "less than MINVALUE" : "greater than MAXVALUE",
                                        is_too_low ? parameters.seqmin : parameters.seqmax),
                 .detail = is_exact ? "" : "That is the last value that a gateway has reserved.",
                 .hint = is_exact ? "" : "Add RESTART with a value that is not in use."};
}

/// Other gateways must not pass the new bounds before the commit. So this locks the counter, and
/// continues it under a new ID. `block` is this gateway's from before the change.
void narrow_bounds(Relation sequence, const std::optional<LocalBlock>& block) {
  // Such a sequence returns no value until a setval, which checks the bounds.
  if (!fetch_sequence_state(sequence))
    return record_sequence_change(sequence, /*needs_lock=*/false);
  record_sequence_change(sequence, /*needs_lock=*/true);
  SequenceState state = fetch_sequence_state(sequence).value();
  const bool has_last_block =
      block && state.is_called && block->last_reserved_value == state.last_value;
  if (has_last_block) state.last_value = block->last_returned_value;
  check_bounds(read_sequence_parameters(sequence), state.last_value,
               has_last_block || !state.is_called);
  schedule_restart(RelationGetRelid(sequence), state);
}

/// Runs an ALTER SEQUENCE without RESTART.
void change_parameters(AlterSeqStmt* statement, Relation sequence,
                       const RunStatement& run_statement) {
  // PostgreSQL would compare the new bounds with this gateway's last value, so the statement could
  // fail on some gateways only. A restart that keeps the ID just discards the block.
  statement->options = pg_call(
      [&] { return lappend(statement->options, makeDefElem(pstrdup("restart"), nullptr, -1)); });
  if (is_catalog_worker()) return run_statement();
  record_committed_direction(sequence);
  const FormData_pg_sequence former = read_sequence_parameters(sequence);
  const std::optional<LocalBlock> block = read_local_block(sequence);
  run_statement();
  const FormData_pg_sequence current = read_sequence_parameters(sequence);
  if (current.seqmin > former.seqmin || current.seqmax < former.seqmax)
    return narrow_bounds(sequence, block);
  record_sequence_change(sequence, /*needs_lock=*/false);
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
    pg_call([] { CommandCounterIncrement(); });
    report_owner();
  };
  if (list_length(statement->options) == 1 && has_option(statement, "owned_by")) {
    return run_statement();
  }
  const Oid sequence_id = lock_altered_sequence(statement);
  if (!OidIsValid(sequence_id)) return run_statement();
  const OpenRelation sequence(sequence_id, NoLock);
  if (!has_option(statement, "restart"))
    return change_parameters(statement, sequence.get_relation(), run_statement);
  run_statement();
  // Other gateways must not return values of the old ID after the restart has returned.
  if (!is_catalog_worker())
    record_sequence_change(sequence.get_relation(), !commits_with_request());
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
