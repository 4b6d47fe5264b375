#include "gateway/transaction/statement_marks.h"

#include <algorithm>
#include <ranges>

#include "client/write/row_selection.h"
#include "gateway/backend_client.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/commit.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/rolled_back_writes.h"
#include "gateway/transaction/write_errors.h"

extern "C" {
#include <common/pg_prng.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Tablets ignore the marks of a staged transaction, so a commit with marks stays well below 1 MiB.
constexpr size_t kMaxCommitBytes = 384 << 10;
/// A release needs one key per tablet, so a larger transaction sends a sample of about this size.
constexpr size_t kMaxReleasedKeyCount = 65'536;
/// Above the encoded size of a row without values, apart from its key.
constexpr size_t kRowOverheadBytes = 4;
/// A write time that is too early lets earlier marks of other gateways cause a conflict.
constexpr auto kMaxTimestampAge = 10ms;
/// A longer pause outlasts the initial priority of a mark, so the block probes its writes.
constexpr auto kMaxUnprobedIdleTime = 100ms;
/// So many marks follow a probe after such a pause, a wait for a mark or an aborted block.
constexpr int kProbedMarkCount = 64;
/// A probe covers the block's oldest writes, up to these limits.
constexpr size_t kMaxProbedChunkCount = 64;
constexpr size_t kMaxProbedBytes = 16 << 10;
constexpr size_t kMaxContendedRelationCount = 1024;
constexpr uint64_t kMinBackoffMicroseconds = 2000;
/// Above the initial priority of a mark, which each attempt renews on the tablets that accept it.
constexpr uint64_t kMaxBackoffMicroseconds = 128'000;

void visit_key_groups(std::span<const std::string> keys,
                      absl::FunctionRef<void(std::span<const std::string>)> visit_group) {
  while (!keys.empty()) {
    size_t key_count = 0;
    for (size_t size_bytes = 0; key_count < keys.size() && size_bytes < kMaxCommitBytes;)
      size_bytes += keys[key_count++].size() + kRowOverheadBytes;
    visit_group(keys.first(key_count));
    keys = keys.subspan(key_count);
  }
}

void append_marks(WriteBuffer& buffer, Oid relation_id, const TableHandle& table, WriteBatch batch,
                  OutcomeSet allowed_outcomes) {
  buffer.set_stored_table(relation_id, table);
  buffer.append_check(relation_id, ChunkRole::kLockCheck, std::move(batch), allowed_outcomes, 0)
      .options.is_rolled_back = true;
}

/// Appends a probe for each check that the commit of `writes` would have.
void append_probes(WriteBuffer& probes, WriteBuffer& writes, bool checks_upserts, bool can_wait) {
  size_t size_bytes = 0;
  for (const WriteChunk& chunk : writes.get_chunks() | std::views::take(kMaxProbedChunkCount)) {
    if (size_bytes >= kMaxProbedBytes) return;
    if (chunk.discarded_by || !(chunk.options.is_predicted || checks_upserts)) continue;
    const std::shared_ptr<const WriteBatch> batch = writes.load_batch(chunk);
    WriteSpec spec{.kind = OperationKind::kUpdate, .mark = batch->spec.mark};
    if (spec.mark.action != MarkAction::kCheck) continue;
    const TableHandle table = reopen_table(chunk.relation_id);
    if (table == nullptr) continue;
    spec.mark.action = MarkAction::kProbe;
    spec.mark.can_wait = can_wait;
    if (chunk.kind == OperationKind::kUpdate) spec.mark.intent = MarkIntent::kUpdate;
    if (chunk.kind == OperationKind::kDelete) spec.mark.intent = MarkIntent::kDelete;
    std::vector<std::string> keys;
    for (uint32_t row = 0; row < chunk.row_count && size_bytes < kMaxProbedBytes; ++row) {
      append_row_key(keys.emplace_back(), batch->rows, chunk.key_column_count, row);
      size_bytes += keys.back().size() + kRowOverheadBytes;
    }
    append_marks(probes, chunk.relation_id, table, {spec, decode_keys(table->schema, keys)},
                 kSuccessfulOutcomes);
  }
}

}  // namespace

WriteSpec StatementMarks::make_spec(MarkAction action, bool can_wait) {
  if (owner_id_ == 0) owner_id_ = pg_prng_uint64(&pg_global_prng_state);
  return {.kind = OperationKind::kUpdate,
          .mark = {.action = action, .can_wait = can_wait, .owner_id = owner_id_}};
}

void StatementMarks::record_commit(Timestamp timestamp) {
  if (!timestamp) return;
  record_snapshot(timestamp);
  if (std::exchange(has_unpublished_marks_, false))
    Registration::raise_value(get_shared_state().last_mark_timestamp, timestamp.value);
}

void StatementMarks::record_snapshot(Timestamp timestamp) {
  enable_probes_if_idle();
  issued_timestamp_ = std::max(issued_timestamp_, timestamp);
  receive_time_ = std::chrono::steady_clock::now();
}

void StatementMarks::record_intents(Oid relation_id, bool has_intents) {
  if (!has_intents) {
    contended_relation_ids_.erase(relation_id);
    return;
  }
  if (contended_relation_ids_.size() == kMaxContendedRelationCount) contended_relation_ids_.clear();
  contended_relation_ids_.insert(relation_id);
}

bool StatementMarks::send_marks(WriteBuffer& marks, std::optional<Duration> attempt_duration,
                                absl::FunctionRef<bool()> can_continue) {
  const auto deadline = std::chrono::steady_clock::now() + get_commit_timeout();
  for (uint64_t backoff = std::max(kMinBackoffMicroseconds, last_backoff_microseconds_ / 2);;
       backoff = std::min(backoff + backoff / 2, kMaxBackoffMicroseconds)) {
    if (!can_continue()) return false;
    has_unpublished_marks_ = true;
    const std::optional<CommitResult> result = commit_marks(marks, attempt_duration);
    if (!result) return false;
    if (!result->rejected_row) {
      record_commit(result->commit_timestamp);
      return true;
    }
    if (result->rejected_row->outcome != RowOutcome::kNotApplied ||
        std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    remaining_probe_count_ = kProbedMarkCount;
    last_backoff_microseconds_ = backoff;
    pg_usleep(static_cast<long>(pg_prng_uint64_range(&pg_global_prng_state, 0, backoff)));
    pg_call([] { CHECK_FOR_INTERRUPTS(); });
  }
}

void StatementMarks::enable_probes_if_idle() {
  if (has_checks_ && std::chrono::steady_clock::now() - receive_time_ >= kMaxUnprobedIdleTime)
    remaining_probe_count_ = kProbedMarkCount;
}

bool StatementMarks::probe_writes() {
  enable_probes_if_idle();
  GatewayTransaction& transaction = get_transaction();
  // A probe would end the reservation of a table.
  if (!has_checks_ || has_failed_probe_ || transaction.has_reserved_tables() ||
      remaining_probe_count_ == 0) {
    return true;
  }
  --remaining_probe_count_;
  // The second probe transfers the priority to the mark's owner, as a rejected commit does.
  for (const bool can_wait : {true, false}) {
    WriteBuffer probes;
    append_probes(probes, transaction.get_writes(), checks_upserts_, can_wait);
    if (probes.is_empty() || send_marks(probes, std::nullopt)) return true;
  }
  has_failed_probe_ = true;
  return false;
}

void StatementMarks::mark_keys(Oid relation_id, const TableHandle& table,
                               std::span<const std::string> keys, MarkAction action,
                               MarkIntent intent) {
  if (sent_.is_empty()) release_time_ = issued_timestamp_;
  visit_key_groups(keys, [&](std::span<const std::string> group) {
    WriteBatch batch{make_spec(action, /*can_wait=*/true), decode_keys(table->schema, group)};
    batch.spec.mark.intent = intent;
    batch.spec.mark.write_time = first_mark_time_;
    append_marks(sent_, relation_id, table, batch, kSuccessfulOutcomes);
    WriteBuffer marks;
    append_marks(marks, relation_id, table, std::move(batch), kSuccessfulOutcomes);
    if (!send_marks(marks, std::nullopt, [&] { return probe_writes(); })) {
      record_conflict();
      throw make_conflict_error();
    }
    if (!first_mark_time_) first_mark_time_ = issued_timestamp_;
  });
}

void StatementMarks::append_releases(WriteBuffer& writes) {
  WriteSpec spec =
      make_spec(has_rollback_ ? MarkAction::kRelease : MarkAction::kRemove, /*can_wait=*/false);
  spec.mark.write_time = release_time_;
  const auto stride = static_cast<uint32_t>(1 + sent_.get_row_count() / kMaxReleasedKeyCount);
  for (const WriteChunk& mark : sent_.get_checks()) {
    if (const TableHandle table = reopen_table(mark.relation_id)) {
      ++release_count_;
      std::vector<uint32_t> rows;
      for (uint32_t row = 0; row < mark.row_count; row += stride) rows.push_back(row);
      append_marks(writes, mark.relation_id, table,
                   {spec, select_rows(sent_.load_batch(mark)->rows, rows)}, kSuccessfulOutcomes);
    }
  }
  sent_.clear_writes();
}

bool StatementMarks::mark_rejected_key(Oid relation_id, const TableHandle& table,
                                       const std::string& key, RowOutcome outcome) {
  const bool is_duplicate = outcome == RowOutcome::kDuplicateKey;
  const MarkAction action = is_duplicate ? MarkAction::kMarkExistence : MarkAction::kMarkValues;
  WriteBuffer marks;
  append_marks(marks, relation_id, table,
               {make_spec(action, /*can_wait=*/false), decode_keys(table->schema, {&key, 1})},
               is_duplicate ? OutcomeSet{RowOutcome::kSkipped} : kSuccessfulOutcomes);
  return send_marks(marks, std::nullopt);
}

MarkRequest StatementMarks::make_check(const TableHandle& table, const ColumnBatch& rows,
                                       bool is_marked) {
  if (!is_marked) {
    has_unmarked_write_ = true;
    if (!has_checks_ && std::chrono::steady_clock::now() - receive_time_ > kMaxTimestampAge) {
      ScanPlan plan{.keys = std::vector<std::string>(1), .limit = 1};
      append_row_key(plan.keys->front(), rows, table->schema.key_columns.size(), 0);
      record_commit(
          get_or_throw(get_backend_client().collect_rows(table, std::move(plan), {})).timestamp);
    }
    issued_timestamp_ =
        std::max(issued_timestamp_, Timestamp{get_shared_state().last_mark_timestamp});
  }
  has_checks_ = true;
  MarkRequest check = make_spec(MarkAction::kCheck, /*can_wait=*/false).mark;
  check.write_time = issued_timestamp_;
  return check;
}

void StatementMarks::defer_marks(Oid relation_id, const TableHandle& table,
                                 std::span<const std::string> keys, MarkAction action,
                                 RowOutcome expected_outcome, Timestamp unchanged_since) {
  WriteSpec spec = make_spec(action, /*can_wait=*/false);
  spec.unchanged_since = unchanged_since;
  visit_key_groups(keys, [&](std::span<const std::string> group) {
    append_marks(deferred_, relation_id, table, {spec, decode_keys(table->schema, group)},
                 {expected_outcome});
  });
}

void StatementMarks::copy_deferred_mark(const WriteChunk& mark, WriteBuffer& destination) {
  if (const TableHandle table = reopen_table(mark.relation_id)) {
    append_marks(destination, mark.relation_id, table, *deferred_.load_batch(mark),
                 mark.options.allowed_outcomes);
  }
}

bool StatementMarks::send_deferred_range(size_t begin_index, size_t end_index,
                                         std::optional<Duration> attempt_duration) {
  const std::span<const WriteChunk> checks = deferred_.get_checks();
  for (size_t index = begin_index; index < end_index;) {
    WriteBuffer marks;
    do {
      copy_deferred_mark(checks[index++], marks);
    } while (index < end_index &&
             marks.get_total_bytes() + checks[index].size_bytes < kMaxCommitBytes);
    if (!marks.is_empty() && !send_marks(marks, attempt_duration)) return false;
  }
  return true;
}

bool StatementMarks::send_deferred_marks(std::optional<Duration> attempt_duration) {
  return send_deferred_range(0, deferred_.get_checks().size(), attempt_duration);
}

bool StatementMarks::flush_rolled_back_marks(WriteBuffer& writes,
                                             std::optional<Duration> attempt_duration) {
  // A separate commit would release the keys that the previous attempt has reserved.
  const bool fits_in_commit =
      writes.get_total_bytes() + deferred_.get_total_bytes() < kMaxCommitBytes;
  for (const auto& [begin_index, end_index] : std::exchange(rolled_back_ranges_, {})) {
    if (fits_in_commit) {
      has_unpublished_marks_ = true;
      for (size_t index = begin_index; index < end_index; ++index)
        copy_deferred_mark(deferred_.get_checks()[index], writes);
    } else if (!send_deferred_range(begin_index, end_index, attempt_duration)) {
      return false;
    }
  }
  return true;
}

void StatementMarks::discard_subtransaction(SubTransactionId subtransaction_id) {
  has_rollback_ = true;
  const std::span<const WriteChunk> checks = deferred_.get_checks();
  size_t index = checks.size();
  while (index > 0 && checks[index - 1].subtransaction_id >= subtransaction_id) --index;
  if (index == checks.size()) return;
  while (!rolled_back_ranges_.empty() && rolled_back_ranges_.back().second >= index) {
    index = std::min(index, rolled_back_ranges_.back().first);
    rolled_back_ranges_.pop_back();
  }
  rolled_back_ranges_.emplace_back(index, checks.size());
}

void StatementMarks::record_transaction_end(bool is_committed) {
  if (has_checks_) remaining_probe_count_ = is_committed ? 0 : kProbedMarkCount;
}

void StatementMarks::clear_marks() {
  has_checks_ = has_failed_probe_ = has_rollback_ = has_unmarked_write_ = checks_upserts_ = false;
  release_count_ = 0;
  first_mark_time_ = {};
  sent_.clear_writes();
  deferred_.clear_writes();
  rolled_back_ranges_.clear();
}

}  // namespace nyala
