#include "tablet/deduplication/retry_records.h"

#include <algorithm>

namespace nyala {
namespace {

/// Expiry times are whole seconds since this instant, which 32 bits extend to the year 2156.
constexpr std::chrono::seconds kExpiryEpoch{1'577'836'800};
/// Cluster time can run 1% fast.
constexpr Duration kProducerRecordLifetime =
    kRestartableClientWindow + kRestartableClientWindow / 64;

/// A client keeps this many unfinished results at any age, because their commit timestamps do not
/// show the intervals that skip_time has excluded.
constexpr ptrdiff_t kMinResultCount = 256;
constexpr size_t kMaxSkippedIntervalCount = 16;

uint32_t convert_to_seconds(Timestamp timestamp) {
  const auto seconds =
      std::chrono::floor<std::chrono::seconds>(get_physical_time(timestamp)) - kExpiryEpoch;
  return static_cast<uint32_t>(std::clamp<int64_t>(seconds.count(), 0, UINT32_MAX));
}

/// A first_attempt in the future is rejected too, or its record would have no bounded lifetime.
bool is_within_retry_window(Timestamp first_attempt, Timestamp log_time) {
  return log_time <= add_duration(first_attempt, kRetryWindow) &&
         first_attempt <= add_duration(log_time, kRetryWindow);
}

TabletWriteResult make_applied_result(Timestamp commit_timestamp, RowOutcomes outcomes) {
  return {WriteStatus::kApplied, commit_timestamp, std::move(outcomes)};
}

size_t get_result_bytes(const RowOutcomes& outcomes) {
  return sizeof(uint64_t) + sizeof(Timestamp) + sizeof outcomes + outcomes.size();
}

}  // namespace

size_t RetryRecords::ResultWindow::get_size_bytes() const {
  size_t size_bytes = sizeof *this;
  for (const StoredResult& result : results) size_bytes += get_result_bytes(result.outcomes);
  return size_bytes;
}

bool RetryRecords::ClientRecord::is_expired(Timestamp log_time) const {
  return convert_to_seconds(log_time) > expiry_seconds;
}

uint64_t RetryRecords::ClientRecord::get_lowest_unfinished_sequence() const {
  return window ? window->lowest_unfinished_sequence : highest_sequence;
}

std::optional<TabletWriteResult> RetryRecords::ClientRecord::find_result(uint64_t sequence) const {
  if (sequence > highest_sequence) return std::nullopt;
  if (!window) {
    if (sequence != highest_sequence) return std::nullopt;
    return make_applied_result(commit_timestamp, {outcome});
  }
  const auto result =
      std::ranges::lower_bound(window->results, sequence, {}, &StoredResult::sequence);
  if (result == window->results.end() || result->sequence != sequence) return std::nullopt;
  return make_applied_result(result->commit_timestamp, result->outcomes);
}

void RetryRecords::ClientRecord::write_record(ByteWriter& writer) const {
  writer.write_fixed(expiry_seconds);
  writer.write_varint(highest_sequence);
  writer.write_varint(window ? window->results.size() : 0);
  if (!window) {
    writer.write_fixed(commit_timestamp);
    writer.write_fixed(outcome);
    return;
  }
  writer.write_varint(window->lowest_unfinished_sequence);
  for (const StoredResult& result : window->results) {
    writer.write_varint(result.sequence);
    writer.write_fixed(result.commit_timestamp);
    writer.write_varint(result.outcomes.size());
    writer.write_array(std::span(result.outcomes.data(), result.outcomes.size()));
  }
}

RetryRecords::ClientRecord RetryRecords::ClientRecord::read_record(ByteReader& reader) {
  ClientRecord record;
  record.expiry_seconds = reader.read_fixed<uint32_t>();
  record.highest_sequence = reader.read_varint();
  size_t result_count = reader.read_count();
  if (result_count == 0) {
    record.commit_timestamp = reader.read_fixed<Timestamp>();
    record.outcome = reader.read_fixed<RowOutcome>();
    return record;
  }
  record.window = std::make_unique<ResultWindow>(reader.read_varint());
  for (; result_count > 0 && !reader.has_failed(); --result_count) {
    StoredResult& result = record.window->results.emplace_back();
    result.sequence = reader.read_varint();
    result.commit_timestamp = reader.read_fixed<Timestamp>();
    const std::string_view bytes = reader.read_string();
    const auto* outcomes = reinterpret_cast<const RowOutcome*>(bytes.data());
    result.outcomes.assign(outcomes, outcomes + bytes.size());
  }
  return record;
}

std::optional<TabletWriteResult> RetryRecords::check_write(const WriteIdentity& identity,
                                                           Timestamp log_time,
                                                           bool is_never_rejected) const {
  std::optional<TabletWriteResult> result = check_records(identity, log_time, is_never_rejected);
  const bool is_recorded = result && (result->status == WriteStatus::kApplied ||
                                      result->status == WriteStatus::kAlreadyFinished ||
                                      result->status == WriteStatus::kSequenceReused);
  if (identity.is_report_only && !is_recorded) return TabletWriteResult{WriteStatus::kPurged};
  return result;
}

bool RetryRecords::has_kept_records(Timestamp first_attempt, Timestamp log_time) const {
  const uint32_t first_seconds = convert_to_seconds(first_attempt);
  uint64_t expiry_seconds = convert_to_seconds(add_duration(first_attempt, kRetryWindow));
  for (const auto [start_seconds, end_seconds] : skipped_intervals_) {
    if (end_seconds <= first_seconds || start_seconds > expiry_seconds) continue;
    expiry_seconds += end_seconds - std::max(start_seconds, first_seconds);
  }
  return first_attempt < log_time && convert_to_seconds(log_time) < expiry_seconds;
}

std::optional<TabletWriteResult> RetryRecords::check_records(const WriteIdentity& identity,
                                                             Timestamp log_time,
                                                             bool is_never_rejected) const {
  const auto entry = records_.find(identity.client_id);
  const ClientRecord* record =
      entry == records_.end() || entry->second.is_expired(log_time) ? nullptr : &entry->second;
  if (identity.fingerprint != 0) {
    if (auto result = check_history(identity, record, log_time, is_never_rejected)) return result;
    if (identity.is_binding) return std::nullopt;
  }
  if (record != nullptr) {
    if (auto result = record->find_result(identity.sequence)) return result;
  }
  const uint64_t highest_sequence = record != nullptr ? record->highest_sequence : 0;
  if (!is_within_retry_window(identity.first_attempt, log_time)) {
    const bool is_unapplied =
        identity.sequence > highest_sequence && has_kept_records(identity.first_attempt, log_time);
    return TabletWriteResult{is_unapplied ? WriteStatus::kRenewable : WriteStatus::kExpired};
  }
  if (identity.sequence <= highest_sequence) {
    const bool is_finished = identity.sequence < record->get_lowest_unfinished_sequence();
    return TabletWriteResult{is_finished ? WriteStatus::kAlreadyFinished : WriteStatus::kFenced};
  }
  if (identity.predecessor_sequence > highest_sequence) {
    return TabletWriteResult{WriteStatus::kOutOfOrder};
  }
  return std::nullopt;
}

std::optional<TabletWriteResult> RetryRecords::check_history(const WriteIdentity& identity,
                                                             const ClientRecord* record,
                                                             Timestamp log_time,
                                                             bool is_never_rejected) const {
  using enum ProducerHistories::Match;
  const auto match = histories_.match_write(identity, convert_to_seconds(log_time));
  if (match == kOtherRows) return TabletWriteResult{WriteStatus::kSequenceReused};
  if (identity.is_binding) {
    // Only a binding that is new has a commit timestamp.
    if (match == kSameRows) return make_applied_result({}, {});
    if (match == kPurged) return TabletWriteResult{WriteStatus::kPurged};
    return std::nullopt;
  }
  if (record == nullptr || identity.sequence > record->highest_sequence) return std::nullopt;
  if (match == kAbsent) return TabletWriteResult{WriteStatus::kFenced};
  if (match != kSameRows) return TabletWriteResult{WriteStatus::kPurged};
  if (auto result = record->find_result(identity.sequence)) return result;
  // kAlreadyFinished attributes the rows to an earlier submission. An attempt that is outside the
  // retry window may have applied them itself, and have lost its result since, unless only a step
  // of time has put it there.
  if (!is_within_retry_window(identity.first_attempt, log_time) &&
      !has_kept_records(identity.first_attempt, log_time)) {
    return TabletWriteResult{WriteStatus::kExpired};
  }
  RowOutcomes outcomes = histories_.get_outcomes(identity);
  if (outcomes.empty() && is_never_rejected) outcomes = {RowOutcome::kSkipped};
  if (outcomes.empty()) return TabletWriteResult{WriteStatus::kPurged};
  return TabletWriteResult{WriteStatus::kAlreadyFinished, log_time, std::move(outcomes)};
}

void RetryRecords::record_write(const WriteIdentity& identity, Timestamp log_time,
                                std::span<const RowOutcome> outcomes, Timestamp applied_time) {
  const uint32_t expiry_seconds = convert_to_seconds(
      add_duration(std::max({identity.first_attempt, log_time, applied_time}),
                   identity.is_restartable ? kProducerRecordLifetime : kRetryWindow));
  if (identity.is_binding) {
    return histories_.record_write(identity, 0, convert_to_seconds(log_time), expiry_seconds);
  }
  ClientRecord& record = records_[identity.client_id];
  if (record.is_expired(log_time)) {
    remove_window(record);
    record = {};
  }
  if (identity.fingerprint != 0) {
    histories_.record_write(identity, record.highest_sequence, convert_to_seconds(log_time),
                            expiry_seconds, outcomes);
  }
  if (outcomes.size() == 1 && identity.lowest_unfinished_sequence == identity.sequence) {
    remove_window(record);
    record.commit_timestamp = log_time;
    record.outcome = outcomes.front();
  } else {
    append_result(record, identity,
                  {identity.sequence, log_time, RowOutcomes(outcomes.begin(), outcomes.end())});
  }
  record.highest_sequence = identity.sequence;
  record.expiry_seconds = std::max(record.expiry_seconds, expiry_seconds);
  has_expiring_records_ |= !identity.is_restartable;
}

void RetryRecords::append_result(ClientRecord& record, const WriteIdentity& identity,
                                 StoredResult result) {
  if (!record.window) {
    record.window = std::make_unique<ResultWindow>(record.highest_sequence);
    if (record.highest_sequence != 0) {
      record.window->results.push_back(
          {record.highest_sequence, record.commit_timestamp, {record.outcome}});
    }
    window_bytes_ += record.window->get_size_bytes();
  }
  uint64_t& lowest_unfinished = record.window->lowest_unfinished_sequence;
  lowest_unfinished = std::max(lowest_unfinished, identity.lowest_unfinished_sequence);

  // A write's first_attempt is at most one retry window after its commit, so no retry is accepted
  // two windows after it. This bounds the results of a client that never finishes a write.
  const auto is_too_old = [&](const StoredResult& stored) {
    const Timestamp last_attempt = add_duration(stored.commit_timestamp, kRetryWindow);
    return add_duration(last_attempt, kRetryWindow) < result.commit_timestamp &&
           !has_kept_records(last_attempt, result.commit_timestamp);
  };
  auto& results = record.window->results;
  auto first_kept = results.begin();
  while (first_kept != results.end() &&
         (first_kept->sequence < lowest_unfinished ||
          (results.end() - first_kept > kMinResultCount && is_too_old(*first_kept)))) {
    lowest_unfinished = std::max(lowest_unfinished, first_kept->sequence + 1);
    window_bytes_ -= get_result_bytes(first_kept->outcomes);
    ++first_kept;
  }
  results.erase(results.begin(), first_kept);
  window_bytes_ += get_result_bytes(result.outcomes);
  results.push_back(std::move(result));
}

void RetryRecords::remove_window(ClientRecord& record) {
  if (record.window) window_bytes_ -= record.window->get_size_bytes();
  record.window.reset();
}

void RetryRecords::remove_expired_records(Timestamp log_time) {
  if (log_time < next_removal_time_) return;
  next_removal_time_ = add_duration(log_time, kRetryWindow / 4);
  const Timestamp expiry_horizon = add_duration(log_time, 2 * kRetryWindow);
  has_expiring_records_ = false;
  const size_t removed_count = absl::erase_if(records_, [&](auto& entry) {
    ClientRecord& record = entry.second;
    if (!record.is_expired(log_time)) {
      has_expiring_records_ |= record.is_expired(expiry_horizon);
      return false;
    }
    remove_window(record);
    return true;
  });
  // Erased slots would make the capacity, and so get_size_bytes, depend on the hash seed.
  if (removed_count > 0) records_.rehash(0);
  removal_seconds_ = convert_to_seconds(log_time);
  histories_.remove_expired_histories(removal_seconds_);
}

void RetryRecords::skip_time(Timestamp start, Timestamp end) {
  const uint64_t interval_seconds = convert_to_seconds(end) - convert_to_seconds(start);
  if (interval_seconds == 0) return;
  for (auto& [client_id, record] : records_) {
    if (record.is_expired(start)) continue;
    record.expiry_seconds =
        std::min<uint64_t>(record.expiry_seconds + interval_seconds, UINT32_MAX);
  }
  histories_.skip_time(convert_to_seconds(start), convert_to_seconds(end));
  skipped_seconds_ += interval_seconds;
  if (skipped_intervals_.size() >= kMaxSkippedIntervalCount) {
    skipped_intervals_.erase(skipped_intervals_.begin());
  }
  skipped_intervals_.push_back({convert_to_seconds(start), convert_to_seconds(end)});
}

size_t RetryRecords::get_size_bytes() const {
  return records_.capacity() * (sizeof(decltype(records_)::value_type) + 1) + window_bytes_ +
         histories_.get_size_bytes();
}

RetryRecords::Capture RetryRecords::capture_records() const {
  Capture capture;
  capture.histories_ = histories_;
  capture.skipped_intervals_ = skipped_intervals_;
  capture.skipped_seconds_ = skipped_seconds_;
  capture.file_expiry_seconds_ = file_expiry_seconds_;
  capture.records_.reserve(records_.size());
  for (const auto& [client_id, record] : records_) {
    capture.records_.emplace_back(
        client_id,
        ClientRecord{record.highest_sequence, record.commit_timestamp, record.expiry_seconds,
                     record.outcome,
                     record.window ? std::make_unique<ResultWindow>(*record.window) : nullptr});
  }
  return capture;
}

void RetryRecords::Capture::write_records(ByteWriter& writer) {
  // Sorted, because the table's iteration order differs between runs.
  std::ranges::sort(records_, {}, [](const auto& entry) { return entry.first; });
  // The histories take the place of a record of client ID 0, so older states are a special case.
  writer.write_varint(records_.size() + !histories_.is_empty());
  if (!histories_.is_empty()) {
    writer.write_fixed(ClientId{});
    histories_.write_histories(writer);
  }
  for (const auto& [client_id, record] : records_) {
    writer.write_fixed(client_id);
    record.write_record(writer);
  }
  histories_.write_outcomes(writer);
  writer.write_varint(skipped_intervals_.size());
  for (const SkippedInterval interval : skipped_intervals_) writer.write_fixed(interval);
  writer.write_fixed(skipped_seconds_);
  writer.write_fixed(file_expiry_seconds_);
  histories_.write_file_states(writer);
}

RetryRecords RetryRecords::read_records(ByteReader& reader) {
  RetryRecords records;
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    const auto client_id = reader.read_fixed<ClientId>();
    if (!client_id) {
      records.histories_ = ProducerHistories::read_histories(reader);
      continue;
    }
    const auto [entry, is_new] =
        records.records_.try_emplace(client_id, ClientRecord::read_record(reader));
    if (!is_new) reader.mark_failed();
    if (entry->second.window) records.window_bytes_ += entry->second.window->get_size_bytes();
  }
  // The states of version 0.3.0 end here.
  if (!reader.is_at_end()) {
    records.histories_.read_outcomes(reader);
    records.skipped_intervals_.resize(reader.read_count());
    for (SkippedInterval& interval : records.skipped_intervals_) {
      interval = reader.read_fixed<SkippedInterval>();
    }
  }
  if (!reader.is_at_end()) {
    records.skipped_seconds_ = reader.read_fixed<uint32_t>();
    records.file_expiry_seconds_ = reader.read_fixed<int64_t>();
    records.histories_.read_file_states(reader);
  }
  records.has_expiring_records_ = !records.records_.empty();
  return records;
}

}  // namespace nyala
