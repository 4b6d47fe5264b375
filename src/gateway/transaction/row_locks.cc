#include "gateway/transaction/row_locks.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/data/hidden_key.h"
#include "exec/expression_builder.h"
#include "gateway/backend_client.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/row_checks.h"

namespace nyala {
namespace {

constexpr size_t kMaxGroupBytes = 1 << 20;

/// The encoded keys of rows of one relation that one subtransaction wrote first.
struct LockGroup {
  /// Of the group's first operation.
  const WriteChunk* chunk = nullptr;
  /// The outcome of their operation requires that these rows exist.
  std::vector<std::string> existing_keys;
  std::vector<std::string> upserted_keys;
  /// Of plain inserts, and of those for which an existing row is a conflict.
  std::vector<std::string> inserted_keys;
  std::vector<std::string> absent_keys;
  /// When those two were known to be absent. Another row may have one by the time of a later read.
  std::optional<Timestamp> absence_time;
  size_t size_bytes = 0;
};

/// With a `timestamp` of 0, it checks only whether the rows exist.
void append_lock_checks(WriteBuffer& buffer, LockGroup group, Timestamp timestamp) {
  if (group.chunk == nullptr) return;
  const WriteChunk& chunk = *group.chunk;
  const TableHandle& table = buffer.get_stored_table(chunk.relation_id);
  if (!timestamp) group.upserted_keys.clear();
  // A deleted row has no version, so the deletion of an upserted row shows only by its absence.
  const auto stored_keys = find_existing_keys(table, group.upserted_keys, timestamp);
  std::vector<std::string> new_keys;
  for (std::string& key : group.upserted_keys) {
    (stored_keys.contains(key) ? group.existing_keys : new_keys).push_back(std::move(key));
  }
  const auto append_check = [&](WriteBatch batch, OutcomeSet allowed_outcomes) {
    if (batch.rows.row_count == 0) return;
    WriteChunk& check =
        buffer.append_check(chunk.relation_id, ChunkRole::kLockCheck, std::move(batch),
                            allowed_outcomes, chunk.first_operation);
    check.discarded_by = chunk.discarded_by;
  };
  WriteSpec version_check{
      .kind = OperationKind::kUpdate, .unchanged_since = timestamp, .checks_locks = true};
  append_check({version_check, decode_keys(table->schema, group.existing_keys)},
               {RowOutcome::kSkipped});
  version_check.checks_purged_keys = static_cast<bool>(timestamp);
  append_check({version_check, decode_keys(table->schema, new_keys)}, {RowOutcome::kNotFound});
  version_check.unchanged_since = group.absence_time.value_or(timestamp);
  append_check({version_check, decode_keys(table->schema, group.absent_keys)},
               {RowOutcome::kNotFound});
  // The insert itself reports a row that still exists, as a duplicate key.
  version_check.inserted_by = version_check.unchanged_since;
  append_check({version_check, decode_keys(table->schema, group.inserted_keys)},
               {RowOutcome::kNotFound, RowOutcome::kSkipped});
}

}  // namespace

bool are_row_locks_checked() { return !IsolationUsesXactSnapshot() && is_atomic_commit_enabled(); }

std::optional<absl::flat_hash_set<std::string>> try_find_existing_keys(
    const TableHandle& table, std::vector<std::string> keys, Timestamp timestamp) {
  absl::flat_hash_set<std::string> existing_keys;
  if (keys.empty()) return existing_keys;
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  ScanPlan plan{.keys = std::move(keys)};
  for (const ColumnId id : table->schema.key_columns) {
    plan.projections.push_back(make_column_reference(*table->schema.find_column(id)));
  }
  Result<ScanResult> result =
      get_backend_client().collect_rows(table, std::move(plan), {.snapshot = Snapshot{timestamp}});
  if (!result && result.error().code == ErrorCode::kSnapshotTooOld) return std::nullopt;
  const ScanResult rows = get_or_throw(std::move(result));
  for (const ColumnBatch& batch : rows.batches) {
    for (size_t row = 0; row < batch.row_count; ++row) {
      std::string key;
      append_row_key(key, batch, batch.columns.size(), row);
      existing_keys.insert(std::move(key));
    }
  }
  return existing_keys;
}

absl::flat_hash_set<std::string> find_existing_keys(const TableHandle& table,
                                                    const std::vector<std::string>& keys,
                                                    Timestamp timestamp) {
  if (auto existing_keys = try_find_existing_keys(table, keys, timestamp))
    return *std::move(existing_keys);
  // Any of the rows may have existed. One that is absent at the commit is then a conflict.
  return {keys.begin(), keys.end()};
}

OperationIndex RowLocks::add_read(SpillVector<Read>& reads, Read read) {
  const auto first_later = std::ranges::upper_bound(reads, read.timestamp, {}, &Read::timestamp);
  const OperationIndex covered_count =
      first_later == reads.begin() ? 0 : first_later[-1].operation_count;
  if (covered_count >= read.operation_count) return covered_count;
  const auto first_kept = std::ranges::upper_bound(first_later, reads.end(), read.operation_count,
                                                   {}, &Read::operation_count);
  reads.insert(reads.erase(first_later, first_kept), read);
  return covered_count;
}

void RowLocks::append_checks(OperationIndex operation, OperationIndex operation_count,
                             Timestamp timestamp, WriteBuffer& checks) {
  std::map<Oid, LockGroup> groups;
  while (operation < operation_count) {
    pg_call([] { CHECK_FOR_INTERRUPTS(); });
    const WriteChunk& chunk = buffer_.find_chunk(operation);
    operation = chunk.first_operation + chunk.row_count;
    if (!chunk.options.has_stored_table) continue;
    const TableHandle& table = buffer_.get_stored_table(chunk.relation_id);
    const bool is_insert = chunk.kind == OperationKind::kInsert;
    // No other transaction can write a row whose key this one has generated.
    if (is_insert && has_hidden_key(table->schema)) continue;
    checks.set_stored_table(chunk.relation_id, table);
    LockGroup& group = groups[chunk.relation_id];
    const Timestamp absence_time = std::min(timestamp, chunk.options.read_timestamp);
    if (group.chunk != nullptr &&
        (group.chunk->subtransaction_id != chunk.subtransaction_id ||
         (is_insert && group.absence_time.value_or(absence_time) != absence_time) ||
         group.size_bytes >= kMaxGroupBytes)) {
      append_lock_checks(checks, std::exchange(group, {}), timestamp);
    }
    if (group.chunk == nullptr) group.chunk = &chunk;
    if (is_insert) group.absence_time = absence_time;
    // A tombstone makes an upsert skip a key that has no row.
    const bool may_insert = chunk.kind == OperationKind::kUpsert &&
                            (!chunk.options.is_lock_only || table->schema.version_column);
    std::vector<std::string>& keys = chunk.options.is_plain_insert          ? group.inserted_keys
                                     : chunk.kind == OperationKind::kInsert ? group.absent_keys
                                     : may_insert                           ? group.upserted_keys
                                                                            : group.existing_keys;
    const std::shared_ptr<const WriteBatch> batch = buffer_.load_batch(chunk);
    for (size_t row = 0; row < chunk.row_count; ++row) {
      if (!buffer_.is_first_operation_of_row(chunk.first_operation + row)) continue;
      std::string key;
      append_row_key(key, batch->rows, chunk.key_column_count, row);
      group.size_bytes += sizeof(std::string) + key.size();
      keys.push_back(std::move(key));
    }
  }
  for (auto& [relation_id, group] : groups) append_lock_checks(checks, std::move(group), timestamp);
}

void RowLocks::append_checks_since_first_read(OperationIndex operation_count, bool checks_versions,
                                              WriteBuffer& checks) {
  if (!are_row_locks_checked() || first_read_time_ == kMaxTimestamp) return;
  append_checks(0, operation_count, checks_versions ? first_read_time_ : Timestamp(), checks);
}

void RowLocks::protect_read(OperationIndex operation_count, Timestamp timestamp) {
  if (!are_row_locks_checked()) return;
  first_read_time_ = std::min(first_read_time_, timestamp);
  const OperationIndex operation = add_read(protected_reads_, {operation_count, timestamp});
  // A handler can catch an error, and the next read must then add the missing checks.
  absl::Cleanup forget_after_error = [this] { protected_reads_.clear(); };
  append_checks(operation, operation_count, timestamp, buffer_);
  std::move(forget_after_error).Cancel();
}

void RowLocks::record_checked_read(SubTransactionId subtransaction_id, Timestamp timestamp) {
  // What preceded the read for the first write involves no lock.
  first_read_time_ = buffer_.is_empty() ? timestamp : std::min(first_read_time_, timestamp);
  if (subtransaction_id <= TopSubTransactionId || buffer_.get_operation_count() == 0) return;
  Timestamp& least_timestamp =
      checked_reads_.try_emplace(subtransaction_id, timestamp).first->second;
  least_timestamp = std::min(least_timestamp, timestamp);
}

void RowLocks::protect_unchecked_reads() {
  for (const Read& read : unchecked_reads_) protect_read(read.operation_count, read.timestamp);
}

void RowLocks::discard_subtransaction(SubTransactionId subtransaction_id) {
  const OperationIndex operation_count = buffer_.get_operation_count();
  for (SpillVector<Read>* reads : {&protected_reads_, &unchecked_reads_}) {
    const auto last = std::ranges::lower_bound(*reads, operation_count, {}, &Read::operation_count);
    if (last == reads->end()) continue;
    last->operation_count = operation_count;
    reads->erase(last + 1, reads->end());
  }
  for (auto read = checked_reads_.lower_bound(subtransaction_id); read != checked_reads_.end();
       read = checked_reads_.erase(read)) {
    add_read(unchecked_reads_, {operation_count, read->second});
  }
}

void RowLocks::clear_locks() {
  protected_reads_.clear();
  unchecked_reads_.clear();
  checked_reads_.clear();
  first_read_time_ = kMaxTimestamp;
}

}  // namespace nyala
