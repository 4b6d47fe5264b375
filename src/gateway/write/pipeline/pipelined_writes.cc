#include "gateway/write/pipeline/pipelined_writes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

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

constexpr size_t kMaxGroupRows = 4096;
constexpr size_t kMaxGroupBytes = 4 << 20;

/// Its rows have distinct keys.
struct StatementGroup {
  Oid relation_id = InvalidOid;
  Oid user_id = InvalidOid;
  /// Of the last statement.
  WriteOrigin origin;
  BatchBuilder rows;
  absl::flat_hash_set<std::string> keys;
  /// The index of each statement's first row, and the number of rows.
  std::vector<uint32_t> row_offsets{0};
  /// A statement has RETURNING.
  bool has_results = false;
  /// Of the last statement that was resolved.
  uint64_t last_row_count = 0;
};

}  // namespace

struct PipelinedWrites {
  std::optional<StatementGroup> group;
};

namespace {

std::optional<StatementGroup>& get_group() {
  return get_transaction_context().pipelined_writes.get_state().group;
}

bool has_group() { return get_transaction().has_deferred_writes(); }

bool can_join_group(const StatementGroup& group, const StatementWrites& writes,
                    const BatchBuilder& rows, std::span<const std::string> keys) {
  const auto get_type = [](const Column& column) { return column.get_type(); };
  return group.relation_id == RelationGetRelid(writes.get_relation()) &&
         group.user_id == writes.get_user_id() && group.rows.batch.spec == rows.batch.spec &&
         group.rows.options.is_plain_insert == rows.options.is_plain_insert &&
         std::ranges::equal(group.rows.batch.rows.columns, rows.batch.rows.columns, {}, get_type,
                            get_type) &&
         std::ranges::none_of(keys, [&](const auto& key) { return group.keys.contains(key); });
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
  group.row_offsets.push_back(destination.row_count);
}

bool is_row_error(const SqlError& error) {
  const int category = ERRCODE_TO_CATEGORY(error.sqlstate);
  return category == ERRCODE_DATA_EXCEPTION || category == ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION ||
         category == ERRCODE_PROGRAM_LIMIT_EXCEEDED;
}

/// Resolves the statements in [begin_index, end_index). A bisection finds the one that fails.
void resolve_statements(StatementGroup& group, Relation relation, size_t begin_index,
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
    is_row_applied = writes.buffer_predicted_rows(std::move(builder));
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
  for (size_t index = begin_index; index < end_index; ++index) {
    group.last_row_count =
        std::count(is_row_applied.begin() + (group.row_offsets[index] - first_row),
                   is_row_applied.begin() + (group.row_offsets[index + 1] - first_row), true);
    pg_call([&] { release_completion(group.last_row_count); });
  }
}

/// Returns the row count of the last statement.
uint64_t resolve_group() {
  StatementGroup group = *std::exchange(get_group(), std::nullopt);
  get_transaction().set_has_deferred_writes(false);
  try {
    const OpenRelation relation(group.relation_id, NoLock);
    resolve_statements(group, relation.get_relation(), 0, group.row_offsets.size() - 1);
  } catch (...) {
    pg_call(discard_held_replies);
    throw;
  }
  return group.last_row_count;
}

}  // namespace

std::optional<uint64_t> defer_statement(const StatementWrites& writes, const BatchBuilder& rows) {
  const ColumnBatch& batch = rows.batch.rows;
  if (batch.row_count >= kMaxGroupRows || writes.get_table() == nullptr ||
      !is_atomic_commit_enabled() || get_transaction().get_ddl().has_changes()) {
    return std::nullopt;
  }
  const bool has_next_statement = pg_call(is_statement_next);
  if (!has_next_statement && !has_group()) return std::nullopt;
  std::vector<std::string> keys = encode_keys(batch, writes.get_schema().key_columns.size());
  std::ranges::sort(keys);
  if (std::ranges::adjacent_find(keys) != keys.end()) return std::nullopt;
  std::optional<StatementGroup>& group = get_group();
  if (has_group() && !can_join_group(*group, writes, rows, keys)) resolve_group();
  if (!has_group()) {
    group.emplace(RelationGetRelid(writes.get_relation()), writes.get_user_id(), WriteOrigin(),
                  BatchBuilder(writes.get_schema(), rows.batch.spec, rows.options));
  }
  group->origin = {writes.get_command_id(), writes.get_subtransaction_id()};
  group->has_results |= ActivePortal->strategy == PORTAL_ONE_RETURNING;
  group->keys.insert(std::move_iterator(keys.begin()), std::move_iterator(keys.end()));
  append_statement(*group, rows);
  get_transaction().set_has_deferred_writes(true);
  hold_completion(resolve_pipelined_writes);
  const bool is_full =
      group->keys.size() >= kMaxGroupRows || group->rows.size_bytes >= kMaxGroupBytes;
  return has_next_statement && !is_full ? batch.row_count : resolve_group();
}

void resolve_pipelined_writes() {
  check_discarded_replies();
  if (!has_group()) return;
  convert_replay_conflict([] { convert_conflict_error([] { cpp_call(resolve_group); }); });
}

bool can_defer_statement(const PlannedStmt* planned) {
  return is_deferrable_write(planned->planTree) && !IsolationUsesXactSnapshot() &&
         is_executed_by_message(planned);
}

// No rollback removes a named statement. Only the unnamed one is analyzed in its own context.
void resolve_before_preparing() {
  if (has_group() && CurrentMemoryContext == MessageContext) resolve_pipelined_writes();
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
