#include "gateway/write/pipeline/pipelined_writes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "gateway/catalog/catalog_check.h"
#include "gateway/context/backend_context.h"
#include "gateway/ddl/replay/replay_conflict.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/write/executor/write_node.h"
#include "gateway/write/pipeline/held_replies.h"
#include "gateway/write/planner/function_calls.h"
#include "gateway/write/retry/client_protocol.h"
#include "gateway/write/retry/conflict_errors.h"

extern "C" {
#include <tcop/pquery.h>
}

namespace nyala {
namespace {

constexpr size_t kMaxDeferredRows = 65'536;
/// Below the size from which a commit stages its rows.
constexpr size_t kMaxDeferredBytes = 8 << 20;

/// Consecutive statements with one WriteSpec. If there are several, the keys are distinct.
struct StatementGroup {
  Oid relation_id = InvalidOid;
  Oid user_id = InvalidOid;
  /// Of the last statement.
  WriteOrigin origin;
  BatchBuilder rows;
  bool needs_prediction = false;
  /// Empty until another statement tries to join.
  absl::flat_hash_set<std::string> keys;
  /// The index of each statement's first row, and the number of rows.
  std::vector<uint32_t> row_offsets{0};
  /// A statement has RETURNING.
  bool has_results = false;

  size_t get_statement_count() const { return row_offsets.size() - 1; }
};

}  // namespace

struct PipelinedWrites {
  std::vector<StatementGroup> groups;
  size_t row_count = 0;
  size_t size_bytes = 0;
  /// No statement of the transaction precedes the groups, not even BEGIN.
  bool begins_transaction = false;
  /// The next message is Sync, and the groups are the whole transaction that it commits.
  bool awaits_commit = false;
};

namespace {

PipelinedWrites& get_pipeline() { return get_transaction_context().pipelined_writes.get_state(); }

bool has_group() { return get_transaction().has_deferred_writes(); }

/// After false, `group` accepts no more statements.
bool try_join_group(StatementGroup& group, const StatementWrites& writes, const BatchBuilder& rows,
                    bool needs_prediction) {
  const auto get_type = [](const Column& column) { return column.get_type(); };
  const ColumnBatch& group_rows = group.rows.batch.rows;
  if (group.relation_id != RelationGetRelid(writes.get_relation()) ||
      group.user_id != writes.get_user_id() || group.rows.batch.spec != rows.batch.spec ||
      group.rows.options.is_plain_insert != rows.options.is_plain_insert ||
      group.needs_prediction != needs_prediction || group.rows.is_full() ||
      !std::ranges::equal(group_rows.columns, rows.batch.rows.columns, {}, get_type, get_type)) {
    return false;
  }
  const auto add_keys = [&](const ColumnBatch& batch) {
    for (std::string& key : encode_keys(batch, writes.get_schema().key_columns.size()))
      group.keys.insert(std::move(key));
  };
  if (group.keys.empty()) add_keys(group_rows);
  add_keys(rows.batch.rows);
  return group.keys.size() == group_rows.row_count + rows.batch.rows.row_count;
}

void append_statement(StatementGroup& group, const BatchBuilder& rows) {
  ColumnBatch& destination = group.rows.batch.rows;
  const ColumnBatch& source = rows.batch.rows;
  for (size_t index = 0; index < source.columns.size(); ++index) {
    for (size_t row = 0; row < source.row_count; ++row) {
      destination.columns[index].append_value(source.columns[index].get_value(row));
    }
  }
  destination.row_count += source.row_count;
  group.rows.size_bytes += rows.size_bytes;
}

bool is_row_error(const SqlError& error) {
  const int category = ERRCODE_TO_CATEGORY(error.sqlstate);
  return category == ERRCODE_DATA_EXCEPTION || category == ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION ||
         category == ERRCODE_PROGRAM_LIMIT_EXCEEDED;
}

/// Sends the replies of the statements in [begin_index, end_index), whose rows `is_row_applied`
/// describes. Returns the row count of the last.
uint64_t release_statements(const StatementGroup& group, size_t begin_index, size_t end_index,
                            const std::vector<bool>& is_row_applied) {
  const auto find_first_row = [&](size_t index) {
    return is_row_applied.begin() + (group.row_offsets[index] - group.row_offsets[begin_index]);
  };
  uint64_t row_count = 0;
  pg_call([&] {
    for (size_t index = begin_index; index < end_index; ++index) {
      row_count = std::count(find_first_row(index), find_first_row(index + 1), true);
      release_completion(row_count);
    }
  });
  return row_count;
}

/// Resolves the statements in [begin_index, end_index), and returns the row count of the last. A
/// bisection finds the one that fails.
uint64_t resolve_statements(const StatementGroup& group, Relation relation, size_t begin_index,
                            size_t end_index) {
  const uint32_t first_row = group.row_offsets[begin_index];
  std::vector<uint32_t> rows(group.row_offsets[end_index] - first_row);
  std::iota(rows.begin(), rows.end(), first_row);
  StatementWrites writes(relation, group.origin, group.user_id);
  BatchBuilder builder(writes.get_schema(), group.rows.batch.spec, group.rows.options);
  builder.batch.rows = select_rows(group.rows.batch.rows, rows);
  const WriteBuffer& buffer = get_transaction().get_writes();
  const uint64_t buffered_row_count = buffer.get_row_count();
  std::vector<bool> is_row_applied;
  try {
    is_row_applied = writes.buffer_validated_rows(std::move(builder), group.needs_prediction);
  } catch (const SqlError& error) {
    if (end_index - begin_index == 1 || !is_row_error(error) ||
        buffer.get_row_count() != buffered_row_count) {
      throw;
    }
    const size_t middle_index = std::midpoint(begin_index, end_index);
    resolve_statements(group, relation, begin_index, middle_index);
    return resolve_statements(group, relation, middle_index, end_index);
  }
  if (group.has_results) pg_call(confirm_deferred_results);
  return release_statements(group, begin_index, end_index, is_row_applied);
}

/// Commits the transaction, which consists of `groups`, and sends their replies. Returns false,
/// without an effect, if a statement may fail.
bool try_commit_groups(std::span<const StatementGroup> groups) {
  for (const StatementGroup& group : groups) {
    const OpenRelation relation(group.relation_id, NoLock);
    StatementWrites(relation.get_relation(), group.origin, group.user_id, /*is_immediate=*/true)
        .buffer_validated_rows(group.rows, /*needs_prediction=*/false);
  }
  const std::optional<std::vector<RowOutcome>> outcomes = get_transaction().commit_blind_writes();
  if (!outcomes) return false;
  for (std::span remaining_outcomes(*outcomes); const StatementGroup& group : groups) {
    const size_t row_count = group.rows.batch.rows.row_count;
    release_statements(
        group, 0, group.get_statement_count(),
        {std::from_range, remaining_outcomes.first(row_count) | std::views::transform(is_applied)});
    remaining_outcomes = remaining_outcomes.subspan(row_count);
  }
  return true;
}

/// Returns the row count of the last statement, unless it commits them.
uint64_t resolve_groups(bool can_commit) {
  const std::vector<StatementGroup> groups = std::exchange(get_pipeline(), {}).groups;
  get_transaction().set_has_deferred_writes(false);
  uint64_t row_count = 0;
  try {
    if (can_commit && try_commit_groups(groups)) return 0;
    for (const StatementGroup& group : groups) {
      const OpenRelation relation(group.relation_id, NoLock);
      row_count =
          resolve_statements(group, relation.get_relation(), 0, group.get_statement_count());
    }
  } catch (...) {
    pg_call(discard_held_replies);
    throw;
  }
  return row_count;
}

void resolve_converting_conflicts(bool is_committing) {
  check_discarded_replies();
  if (!has_group()) return;
  const bool can_commit = is_committing && get_pipeline().awaits_commit;
  convert_replay_conflict(
      [&] { convert_conflict_error([&] { cpp_call([&] { resolve_groups(can_commit); }); }); });
}

}  // namespace

std::optional<uint64_t> defer_statement(const StatementWrites& writes, BatchBuilder& rows,
                                        bool needs_prediction) {
  if (writes.get_table() == nullptr || !is_atomic_commit_enabled() ||
      get_transaction().get_ddl().has_changes()) {
    return std::nullopt;
  }
  const NextMessage next_message = pg_call(poll_next_message);
  if (next_message != NextMessage::kStatement && !has_group()) return std::nullopt;
  PipelinedWrites& pipeline = get_pipeline();
  // From a pipeline's second statement on, PostgreSQL is in an implicit block.
  if (!has_group())
    pipeline = {.begins_transaction = !IsTransactionBlock() && !get_transaction().has_changes()};
  const size_t row_count = rows.batch.rows.row_count;
  pipeline.row_count += row_count;
  pipeline.size_bytes += rows.size_bytes;
  if (has_group() && try_join_group(pipeline.groups.back(), writes, rows, needs_prediction)) {
    append_statement(pipeline.groups.back(), rows);
  } else {
    pipeline.size_bytes += sizeof(StatementGroup) + rows.batch.spec.program.size() +
                           rows.batch.rows.columns.size() * sizeof(Column);
    pipeline.groups.emplace_back(RelationGetRelid(writes.get_relation()), writes.get_user_id(),
                                 WriteOrigin(), std::move(rows), needs_prediction);
  }
  StatementGroup& group = pipeline.groups.back();
  group.origin = {writes.get_command_id(), writes.get_subtransaction_id()};
  group.has_results |= ActivePortal->strategy == PORTAL_ONE_RETURNING;
  group.row_offsets.push_back(group.rows.batch.rows.row_count);
  get_transaction().set_has_deferred_writes(true);
  hold_completion(resolve_pipelined_writes);
  pipeline.awaits_commit = next_message == NextMessage::kSync && pipeline.begins_transaction;
  const bool awaits_statement = next_message == NextMessage::kStatement &&
                                pipeline.row_count < kMaxDeferredRows &&
                                pipeline.size_bytes < kMaxDeferredBytes;
  return pipeline.awaits_commit || awaits_statement ? row_count
                                                    : resolve_groups(/*can_commit=*/false);
}

void resolve_pipelined_writes() { resolve_converting_conflicts(/*is_committing=*/false); }

void commit_pipelined_writes() { resolve_converting_conflicts(/*is_committing=*/true); }

bool can_defer_statement(const PlannedStmt* planned) {
  return is_deferrable_write(planned->planTree) && !IsolationUsesXactSnapshot() &&
         is_executed_by_message(planned);
}

PlannedStmt* resolve_before_planning(const PlannerCall& call, NextPlanner plan_next) {
  // The planner can call functions. A write without a cached plan may still join the group.
  if (has_group() && (call.query->commandType == CMD_SELECT || may_run_queries(call.query))) {
    resolve_pipelined_writes();
  }
  return plan_next(call);
}

void resolve_before_start(const ExecutorStartCall& call) {
  check_discarded_replies();
  if (has_group() && !can_defer_statement(call.query->plannedstmt)) resolve_pipelined_writes();
}

void resolve_before_run(const ExecutorRunCall& call) { resolve_before_start({call.query, 0}); }

void resolve_before_utility(const UtilityCall&) { resolve_pipelined_writes(); }

}  // namespace nyala
