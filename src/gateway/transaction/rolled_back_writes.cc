#include "gateway/transaction/rolled_back_writes.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <storage/lmgr.h>
}

namespace nyala {
namespace {

constexpr size_t kMaxGroupBytes = 1 << 20;

}  // namespace

TableHandle reopen_table(Oid relation_id) {
  const bool is_usable = pg_call([&] {
    return ConditionalLockRelationOid(relation_id, AccessShareLock) &&
           is_nyala_relation(relation_id);
  });
  const PendingDefinition definition = get_transaction().get_ddl().get_definition(relation_id);
  return is_usable && !definition.is_changed ? open_stored_table(relation_id) : nullptr;
}

void RolledBackWrites::TimeSpan::add_span(TimeSpan other) {
  first = std::min(first, other.first);
  last = std::max(last, other.last);
}

void RolledBackWrites::record_read(OperationIndex operation_count, Timestamp timestamp,
                                   bool reveals_values) {
  const SubTransactionId subtransaction_id = GetCurrentSubTransactionId();
  if (subtransaction_id <= TopSubTransactionId || operation_count == 0 ||
      timestamp == kMaxTimestamp || !are_row_locks_checked()) {
    return;
  }
  if (reads_.empty() || reads_.back().subtransaction_id != subtransaction_id ||
      reads_.back().operation_count != operation_count) {
    reads_.push_back({subtransaction_id, operation_count});
  }
  reads_.back().all_times.add_span({timestamp, timestamp});
  if (reveals_values) reads_.back().value_times.add_span({timestamp, timestamp});
}

RolledBackWrites::Requirement RolledBackWrites::make_requirement(const WriteChunk& chunk,
                                                                 Reads reads) {
  const ChunkOptions& options = chunk.options;
  if (const Timestamp timestamp = options.read_timestamp;
      timestamp != kMaxTimestamp && are_row_locks_checked()) {
    reads.all_times.add_span({timestamp, timestamp});
    if (options.is_evaluated || options.has_condition)
      reads.value_times.add_span({timestamp, timestamp});
  }
  // One read cannot disagree with itself.
  if (!reads.value_times.last || reads.all_times.first == reads.all_times.last) return {};
  const bool has_several_value_reads = reads.value_times.first < reads.value_times.last;
  return {reads.all_times.first, has_several_value_reads ? reads.value_times.first : Timestamp(),
          reads.all_times.last};
}

void RolledBackWrites::add_write(const WriteChunk& chunk, Requirement requirement) {
  const size_t key_offset = encoded_keys_.size();
  if (chunk.spill_size_bytes == 0) {
    std::string encoded;
    for (const std::string& key :
         encode_keys(buffer_.load_batch(chunk)->rows, chunk.key_column_count)) {
      ByteWriter(encoded).write_string(key);
    }
    encoded_keys_.append_range(encoded);
  }
  writes_.push_back({chunk, key_offset, requirement});
  if (requirement.existence_time) has_checks_ = true;
}

void RolledBackWrites::add_subtransaction(SubTransactionId subtransaction_id) {
  const std::span<const WriteChunk> chunks = buffer_.get_chunks();
  const auto is_kept = [&](const WriteChunk& chunk) {
    return chunk.subtransaction_id < subtransaction_id;
  };
  const std::span undone(std::find_if(chunks.rbegin(), chunks.rend(), is_kept).base(),
                         chunks.end());
  if (undone.empty() || !is_atomic_commit_enabled()) return;
  const auto is_earlier = [&](const Reads& reads) {
    return reads.subtransaction_id < subtransaction_id;
  };
  const auto first_read = std::find_if(reads_.rbegin(), reads_.rend(), is_earlier).base();
  const size_t earlier_count = first_read - reads_.begin();
  std::ranges::sort(first_read, reads_.end(), {}, &Reads::operation_count);
  Reads merged{subtransaction_id, undone.front().first_operation};
  const auto merge_reads = [&](OperationIndex min_operation_count) {
    for (; reads_.size() > earlier_count && reads_.back().operation_count >= min_operation_count;
         reads_.pop_back()) {
      merged.all_times.add_span(reads_.back().all_times);
      merged.value_times.add_span(reads_.back().value_times);
    }
  };
  for (const WriteChunk& chunk : undone | std::views::reverse) {
    merge_reads(chunk.first_operation + 1);
    if (chunk.options.has_stored_table) add_write(chunk, make_requirement(chunk, merged));
  }
  // The reads also follow the writes of the enclosing subtransactions.
  merge_reads(0);
  if (merged.all_times.last) reads_.push_back(merged);
}

std::vector<std::string> RolledBackWrites::list_keys(const Write& write) {
  if (write.chunk.spill_size_bytes != 0) {
    return encode_keys(buffer_.load_batch(write.chunk)->rows, write.chunk.key_column_count);
  }
  ByteReader reader(std::string_view(encoded_keys_).substr(write.key_offset));
  std::vector<std::string> keys(write.chunk.row_count);
  for (std::string& key : keys) key = reader.read_string();
  return keys;
}

void RolledBackWrites::visit_keys(bool needs_requirement,
                                  absl::FunctionRef<void(const KeyGroup&)> visit_group) {
  if (!is_atomic_commit_enabled()) return;
  const auto flush_group = [&](KeyGroup& group) {
    if (group.keys.empty()) return;
    std::ranges::sort(group.keys);
    group.keys.erase(std::ranges::unique(group.keys).begin(), group.keys.end());
    visit_group(group);
    group.keys.clear();
    group.size_bytes = 0;
  };
  std::map<Oid, KeyGroup> groups;
  for (const Write& write : writes_) {
    if (needs_requirement && !write.requirement.existence_time) continue;
    pg_call([] { CHECK_FOR_INTERRUPTS(); });
    const auto [entry, is_new] =
        groups.try_emplace(write.chunk.relation_id, write.chunk.relation_id);
    KeyGroup& group = entry->second;
    if (is_new) group.table = reopen_table(group.relation_id);
    if (group.table == nullptr) continue;
    if (group.size_bytes >= kMaxGroupBytes ||
        (needs_requirement && group.requirement != write.requirement)) {
      flush_group(group);
    }
    group.requirement = write.requirement;
    for (std::string& key : list_keys(write)) {
      group.size_bytes += sizeof(std::string) + key.size();
      group.keys.push_back(std::move(key));
    }
  }
  for (auto& [relation_id, group] : groups) flush_group(group);
}

bool RolledBackWrites::is_confirmed_by_history(const KeyGroup& group, size_t stored_row_count) {
  const Requirement& requirement = group.requirement;
  for (const bool checks_all_writes : {false, true}) {
    ScanPlan plan{.keys = group.keys,
                  .aggregates = {{.kind = AggregateKind::kCount}},
                  .is_aggregation = true,
                  .absent_since =
                      checks_all_writes ? requirement.unchanged_since : requirement.existence_time,
                  .checks_all_writes = checks_all_writes};
    if (!plan.absent_since) continue;
    const Result<ScanResult> result = get_backend_client().collect_rows(
        group.table, std::move(plan), {.snapshot = Snapshot{requirement.last_read_time}});
    if (!result) {
      const ErrorCode code = result.error().code;
      if (code != ErrorCode::kConflict && code != ErrorCode::kSnapshotTooOld)
        throw_error(result.error());
      return false;
    }
    // Without an insertion, only a deletion changes the count.
    if (std::cmp_not_equal(result->batches.at(0).columns[0].get_int64(0), stored_row_count))
      return false;
  }
  return true;
}

void RolledBackWrites::append_checks(WriteBuffer& checks) {
  if (!has_checks_) return;
  absl::flat_hash_set<Oid> inserted_relation_ids;
  const auto record_insert = [&](const WriteChunk& chunk) {
    if (chunk.kind <= OperationKind::kUpsert) inserted_relation_ids.insert(chunk.relation_id);
  };
  std::ranges::for_each(buffer_.get_chunks(), record_insert);
  std::ranges::for_each(writes_, record_insert, &Write::chunk);
  visit_keys(/*needs_requirement=*/true, [&](const KeyGroup& group) {
    const auto append_check = [&](std::span<const std::string> keys, Timestamp unchanged_since,
                                  OutcomeSet outcomes) {
      if (keys.empty()) return;
      WriteSpec spec{.kind = OperationKind::kUpdate,
                     .unchanged_since = unchanged_since,
                     .checks_locks = true,
                     .checks_purged_keys = !outcomes.has_outcome(RowOutcome::kSkipped)};
      checks.set_stored_table(group.relation_id, group.table);
      checks
          .append_check(group.relation_id, ChunkRole::kLockCheck,
                        {std::move(spec), decode_keys(group.table->schema, keys)}, outcomes, 0)
          .options.is_rolled_back = true;
    };
    const Timestamp existence_time = group.requirement.existence_time;
    const auto stored_keys = try_find_existing_keys(group.table, group.keys, existence_time);
    if (!stored_keys) {
      // Unless the transaction has inserted any itself, its rows were stored ones.
      OutcomeSet outcomes{RowOutcome::kSkipped};
      if (inserted_relation_ids.contains(group.relation_id))
        outcomes.add_outcome(RowOutcome::kNotFound);
      return append_check(group.keys, existence_time, outcomes);
    }
    if (is_confirmed_by_history(group, stored_keys->size())) return;
    // These fail after any such change, and reserve the keys for a retry.
    std::vector<std::string> existing_keys;
    std::vector<std::string> absent_keys;
    for (const std::string& key : group.keys) {
      (stored_keys->contains(key) ? existing_keys : absent_keys).push_back(key);
    }
    append_check(existing_keys, existence_time, {RowOutcome::kSkipped});
    append_check(absent_keys, existence_time, {RowOutcome::kNotFound});
  });
}

void RolledBackWrites::append_locks() {
  visit_keys(/*needs_requirement=*/false, [&](const KeyGroup& group) {
    WriteBatch locks{{.kind = OperationKind::kUpdate, .locks_skipped_row = true},
                     decode_keys(group.table->schema, group.keys)};
    // A rollback must let a transaction commit after a statement has exceeded the limits.
    if (!buffer_.has_capacity(locks)) return;
    buffer_
        .append_check(group.relation_id, ChunkRole::kLockCheck, std::move(locks),
                      {RowOutcome::kSkipped, RowOutcome::kNotFound}, 0)
        .options.is_rolled_back = true;
  });
}

void RolledBackWrites::clear_writes() {
  reads_ = SpillVector<Reads>();
  writes_ = SpillVector<Write>();
  encoded_keys_ = SpillVector<char>();
  has_checks_ = false;
}

}  // namespace nyala
