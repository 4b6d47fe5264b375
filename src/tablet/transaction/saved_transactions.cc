#include "tablet/transaction/saved_transactions.h"

#include "protocol/transaction_fields.h"

namespace nyala {

/// The mark of a waiting owner has kNone, which other enumerations of messages exclude.
constexpr bool is_valid_value(MarkAction action) { return action <= get_last_value(action); }

void visit_fields(auto& codec, MessageOf<ChunkLocation> auto& value) {
  codec.code_fields(value.offset, value.size_bytes, value.checksum);
}
void visit_fields(auto& codec, MessageOf<TransactionBody::Chunk> auto& value) {
  codec.code_fields(value.schema_version, value.groups, value.location);
}
void visit_fields(auto& codec, MessageOf<TransactionBody> auto& value) {
  codec.code_fields(value.chunks, value.staged_chunk_count, value.first_sequence, value.file.index,
                    value.file.size_bytes, value.has_checked_rows, value.removes_tablet,
                    value.reports_row_outcomes, value.next_chunk_index, value.next_group_offset);
  if (codec.has_version(4)) codec.code_fields(value.next_row_index);
  if (codec.has_version(6)) {
    codec.code_fields(value.is_needed_by_replay);
  } else if constexpr (requires { value.is_needed_by_replay = true; }) {
    // In the logs of those versions, entries depend on every vote.
    value.is_needed_by_replay = true;
  }
}
void visit_fields(auto& codec, MessageOf<AbortedBody> auto& value) {
  codec.code_fields(value.coordinator_id, value.first_sequence, value.abort_index);
}
void visit_fields(auto& codec, MessageOf<Work> auto& value) {
  codec.code_fields(value.id, value.age, value.write_index, value.write_command,
                    value.reserved_keys, value.body, value.needs_verification);
  if (codec.has_version(3))
    codec.code_fields(value.locks_all_keys, value.applied_catalog_time, value.min_write_versions);
  if (codec.has_version(4)) codec.code_fields(value.write_outcomes);
  if (codec.has_version(10)) codec.code_fields(value.min_commit_time);
  if (codec.has_version(11)) codec.code_fields(value.prepare_time);
}
void visit_fields(auto& codec, MessageOf<TransactionRecord> auto& value) {
  codec.code_fields(value.sequence, value.attempt_time, value.expiry_time, value.last_index,
                    value.reply, value.participants, value.is_fenced, value.is_executing);
}
void visit_fields(auto& codec, MessageOf<MarkEviction> auto& value) {
  codec.code_fields(value.time, value.owner_id, value.other_time, value.holder_id,
                    value.holder_start_time, value.holder_end_time);
}
void visit_fields(auto& codec, MessageOf<RowMark> auto& value) {
  codec.code_fields(value.owner_id, value.timestamp, value.priority_end_time, value.action,
                    value.is_released, value.key_hashes);
}

void visit_fields(auto& codec, MessageOf<WriteBacklog> auto& value) {
  SavedTransactions::code_backlog(codec, value);
}

void SavedTransactions::code_backlog(auto& codec, auto& backlog) {
  codec.code_fields(backlog.commit_time_, backlog.commit_, backlog.writes_,
                    backlog.applied_row_count_, backlog.size_bytes_);
}

void SavedTransactions::code_table(auto& codec, auto& table) {
  auto& queue = table.queue_;
  codec.code_fields(table.max_commit_time_, table.close_time_, table.unpurged_count_,
                    table.records_, table.staged_bodies_, queue.prepared_, queue.ordered_,
                    queue.parked_, queue.reservations_);
  if (codec.has_version(11)) codec.code_fields(table.inherited_commits_);
  if (codec.has_version(13)) codec.code_fields(table.backlog_);
  if (codec.has_version(12)) {
    auto& intents = table.marks_.intents_;
    auto& summary = intents.summary_;
    codec.code_fields(intents.deletions_, intents.evicted_deletion_bits_, summary.deletion_bits,
                      summary.release_time, summary.update_bits, summary.earlier_update_bits,
                      summary.period_end_time);
  }
}

std::string SavedTransactions::encode_table(const TransactionTable& table) {
  std::string encoded;
  FieldEncoder encoder(encoded);
  code_table(encoder, table);
  encoder.code_fields(table.aborted_bodies_ ? *table.aborted_bodies_ : std::vector<AbortedBody>());
  if (!table.marks_.is_empty() || table.marks_.capacity_bytes_ != RowMarks::kMaxSizeBytes) {
    const std::vector<RowMark> mark_list(std::from_range, table.marks_.marks_);
    encoder.code_fields(mark_list, table.marks_.eviction_, table.marks_.capacity_bytes_);
  }
  return encoded;
}

Result<TransactionTable> SavedTransactions::decode_table(std::string_view encoded,
                                                         uint8_t format_version) {
  const SharedBytes input{std::string(encoded)};
  FieldDecoder decoder(input, format_version);
  TransactionTable table;
  code_table(decoder, table);
  auto aborted_bodies = std::make_shared<std::vector<AbortedBody>>();
  if (decoder.has_version(6)) decoder.code_fields(*aborted_bodies);
  if (!aborted_bodies->empty()) table.aborted_bodies_ = std::move(aborted_bodies);
  if (decoder.has_version(6) && !decoder.get_reader().is_at_end()) {
    std::vector<RowMark> mark_list;
    decoder.code_fields(mark_list, table.marks_.eviction_, table.marks_.capacity_bytes_);
    for (RowMark& mark : mark_list) table.marks_.add_mark(std::move(mark));
  }
  if (decoder.get_reader().has_failed() || !decoder.get_reader().is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_table: malformed transactions: size={}",
                      encoded.size());
  }
  WorkQueue& queue = table.queue_;
  queue.visit_work([&](const Work& work) { queue.memory_bytes_ += work.get_memory_bytes(); });
  return table;
}

}  // namespace nyala
