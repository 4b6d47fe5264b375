// Moves the records of producers between memory and ProducerFiles. A producer that is in memory has
// its whole summary there, so the files are read only for the others, and for older entries.
#include <algorithm>

#include "tablet/deduplication/retry_records.h"

namespace nyala {
namespace {

/// Begins a producer's summary. Its histories and its ClientRecord, if it has one, follow.
struct SummaryHeader {
  int64_t get_unskipped_expiry() const { return int64_t{expiry_seconds} - skipped_seconds; }

  /// The latest of its parts.
  uint32_t expiry_seconds = 0;
  uint32_t skipped_seconds = 0;
};

ProducerHistories decode_histories(ClientId client_id, std::string_view summary) {
  ByteReader reader(summary);
  reader.read_fixed<SummaryHeader>();
  ProducerHistories histories;
  histories.read_summary(client_id, reader, [](uint32_t seconds) { return seconds; });
  return histories;
}

}  // namespace

size_t RetryRecords::get_producer_bytes() const {
  if (histories_.is_empty()) return 0;
  const size_t history_bytes = histories_.get_size_bytes();
  const size_t record_count = std::min(histories_.get_row_history_count(), records_.size());
  return history_bytes +
         (get_size_bytes() - history_bytes) / std::max<size_t>(records_.size(), 1) * record_count;
}

Result<void> RetryRecords::spill_producers(ProducerFiles& files) {
  histories_.forget_expired_entries(removal_seconds_, skipped_seconds_);
  const std::vector<ClientId> client_ids = histories_.list_producers();
  RETURN_IF_ERROR(files.add_file([&](RecordFileWriter& file) -> Result<void> {
    std::string summary;
    for (const ClientId client_id : client_ids) {
      const auto record = records_.find(client_id);
      const bool has_record = record != records_.end();
      const SummaryHeader header{std::max(histories_.get_expiry_seconds(client_id),
                                          has_record ? record->second.expiry_seconds : 0),
                                 skipped_seconds_};
      file_expiry_seconds_ = std::max(file_expiry_seconds_, header.get_unskipped_expiry());
      summary.clear();
      ByteWriter writer(summary);
      writer.write_fixed(header);
      histories_.write_summary(client_id, writer);
      if (has_record) record->second.write_record(writer);
      RETURN_IF_ERROR(file.append_record({RecordKind::kSummary, client_id}, summary));
    }
    return histories_.write_entries(file);
  }));
  for (const ClientId client_id : client_ids) {
    if (auto record = records_.extract(client_id)) remove_window(record.mapped());
  }
  records_.rehash(0);
  histories_ = {};
  return {};
}

std::move_only_function<Result<void>(ProducerFiles&)> RetryRecords::make_merge_task() const {
  return [now_seconds = int64_t{removal_seconds_} - skipped_seconds_](ProducerFiles& files) {
    const auto is_current = [&](std::string_view summary) {
      return now_seconds <= ByteReader(summary).read_fixed<SummaryHeader>().get_unskipped_expiry();
    };
    ClientId client_id;
    ProducerHistories histories;
    return files.merge_files([&](const RecordKey& key, std::string_view value) -> Result<bool> {
      // Any summary that a dropped one has overridden has expired too.
      if (key.kind == RecordKind::kSummary) return is_current(value);
      if (std::exchange(client_id, key.client_id) != key.client_id) {
        ASSIGN_OR_RETURN(const auto summary, files.find_record({RecordKind::kSummary, client_id}));
        histories = summary && is_current(*summary) ? decode_histories(client_id, *summary)
                                                    : ProducerHistories();
      }
      return histories.is_current_entry(key, value);
    });
  };
}

bool RetryRecords::has_only_expired_files() const {
  // A producer that was loaded and has written since still needs its entries.
  return histories_.is_empty() &&
         int64_t{removal_seconds_} - skipped_seconds_ > file_expiry_seconds_;
}

bool RetryRecords::is_loaded(ClientId client_id) const {
  return records_.contains(client_id) || histories_.get_expiry_seconds(client_id) != 0;
}

bool RetryRecords::needs_files(const WriteIdentity& identity) const {
  return !is_loaded(identity.client_id) || histories_.find_missing_entry(identity);
}

Result<void> RetryRecords::load_records(const WriteIdentity& identity, const ProducerFiles& files) {
  if (!is_loaded(identity.client_id)) {
    ASSIGN_OR_RETURN(const auto summary,
                     files.find_record({RecordKind::kSummary, identity.client_id}));
    if (summary) RETURN_IF_ERROR(load_summary(identity.client_id, *summary));
  }
  if (const std::optional<RecordKey> key = histories_.find_missing_entry(identity)) {
    ASSIGN_OR_RETURN(const auto entry, files.find_record(*key));
    if (entry) histories_.load_entry(*key, *entry);
  }
  return {};
}

Result<void> RetryRecords::load_summary(ClientId client_id, std::string_view summary) {
  ByteReader reader(summary);
  const auto header = reader.read_fixed<SummaryHeader>();
  const auto extend_seconds = [&](uint32_t expiry_seconds) {
    return extend_expiry(expiry_seconds, header.skipped_seconds);
  };
  histories_.read_summary(client_id, reader, extend_seconds);
  if (!reader.is_at_end()) {
    ClientRecord& record = records_[client_id] = ClientRecord::read_record(reader);
    record.expiry_seconds = extend_seconds(record.expiry_seconds);
    if (record.window) window_bytes_ += record.window->get_size_bytes();
  }
  if (!reader.has_failed()) return {};
  return make_error(ErrorCode::kCorruption, "malformed producer summary: client_id={}", client_id);
}

uint32_t RetryRecords::extend_expiry(uint32_t expiry_seconds,
                                     uint32_t earlier_skipped_seconds) const {
  uint32_t unlisted_seconds = skipped_seconds_ - earlier_skipped_seconds;
  auto interval = skipped_intervals_.end();
  while (unlisted_seconds > 0 && interval != skipped_intervals_.begin()) {
    --interval;
    unlisted_seconds -= std::min(unlisted_seconds, interval->end_seconds - interval->start_seconds);
  }
  // A record that had expired before an unlisted interval still expires before that one's end.
  uint64_t seconds = uint64_t{expiry_seconds} + unlisted_seconds;
  for (; interval != skipped_intervals_.end(); ++interval) {
    if (seconds >= interval->start_seconds) {
      seconds += interval->end_seconds - interval->start_seconds;
    }
  }
  return std::min<uint64_t>(seconds, UINT32_MAX);
}

Result<std::vector<std::pair<ClientId, uint64_t>>> RetryRecords::list_highest_sequences(
    const ProducerFiles& files) {
  std::vector<std::pair<ClientId, uint64_t>> sequences;
  RETURN_IF_ERROR(files.visit_records([&](const RecordKey& key, std::string_view value) {
    if (key.kind != RecordKind::kSummary) return false;
    sequences.emplace_back(
        key.client_id, decode_histories(key.client_id, value).get_highest_sequence(key.client_id));
    return true;
  }));
  return sequences;
}

}  // namespace nyala
