#include "tablet/deduplication/producer_histories.h"

#include <algorithm>
#include <ranges>

#include "protocol/write_fingerprint.h"

namespace nyala {
namespace {

/// Returns none if all rows count as kSkipped.
RowOutcomes summarize_outcomes(std::span<const RowOutcome> outcomes) {
  if (outcomes.empty()) return {};
  if (!is_applied(outcomes.front()) && outcomes.front() != RowOutcome::kSkipped &&
      std::ranges::count(outcomes, outcomes.front()) == std::ssize(outcomes)) {
    return {outcomes.front()};
  }
  if (std::ranges::all_of(outcomes, is_delivered)) return {};
  RowOutcomes summary(outcomes.begin(), outcomes.end());
  std::ranges::replace_if(summary, is_applied, RowOutcome::kSkipped);
  return summary;
}

std::span<const RowOutcome> view_outcomes(std::string_view bytes) {
  return {reinterpret_cast<const RowOutcome*>(bytes.data()), bytes.size()};
}

RecordKind get_record_kind(bool is_binding) {
  return is_binding ? RecordKind::kBinding : RecordKind::kRows;
}

auto select_producer(const auto& histories, ClientId client_id) {
  return std::ranges::subrange(histories.lower_bound({client_id, false}),
                               histories.upper_bound({client_id, true}));
}

}  // namespace

size_t ProducerHistories::History::get_heap_bytes() const {
  return entries.capacity() * sizeof(Entry) + outcomes.capacity() * sizeof(outcomes[0]) +
         outcome_count;
}

uint64_t ProducerHistories::History::get_highest_sequence() const {
  return std::max(stored_sequence, entries.empty() ? 0 : entries.back().sequence);
}

void ProducerHistories::History::insert_entry(Entry entry,
                                              std::span<const RowOutcome> row_outcomes) {
  entries.insert(std::ranges::lower_bound(entries, entry.sequence, {}, &Entry::sequence), entry);
  if (row_outcomes.empty()) return;
  outcomes.emplace(std::ranges::lower_bound(outcomes | std::views::keys, entry.sequence).base(),
                   entry.sequence, RowOutcomes(row_outcomes.begin(), row_outcomes.end()));
  outcome_count += row_outcomes.size();
}

const RowOutcomes* ProducerHistories::History::find_outcomes(uint64_t sequence) const {
  const auto entry = std::ranges::lower_bound(outcomes | std::views::keys, sequence).base();
  return entry != outcomes.end() && entry->first == sequence ? &entry->second : nullptr;
}

ProducerHistories::Match ProducerHistories::match_write(const WriteIdentity& identity,
                                                        uint32_t now_seconds) const {
  const auto found = histories_.find({identity.client_id, identity.is_binding});
  if (found == histories_.end() || now_seconds > found->second.expiry_seconds) {
    return Match::kNoHistory;
  }
  const History& history = found->second;
  if (identity.sequence <= history.purged_sequence) return Match::kPurged;
  const auto entry =
      std::ranges::lower_bound(history.entries, identity.sequence, {}, &Entry::sequence);
  if (entry == history.entries.end() || entry->sequence != identity.sequence) return Match::kAbsent;
  const uint64_t stored = entry->fingerprint;
  if (stored == identity.fingerprint) return Match::kSameRows;
  // The logs of version 0.3.0 have only one fingerprint.
  if (identity.legacy_fingerprint == 0) return Match::kOtherRows;
  if (are_fingerprints_equivalent(stored, identity.fingerprint) ||
      are_fingerprints_equivalent(stored, identity.legacy_fingerprint)) {
    return Match::kSameRows;
  }
  return may_have_same_rows(stored, identity.fingerprint) ? Match::kPurged : Match::kOtherRows;
}

RowOutcomes ProducerHistories::get_outcomes(const WriteIdentity& identity) const {
  const History& history = histories_.at({identity.client_id, false});
  if (identity.sequence <= history.unrecorded_sequence) return {};
  const RowOutcomes* outcomes = history.find_outcomes(identity.sequence);
  if (outcomes == nullptr) return {RowOutcome::kSkipped};
  return outcomes->front() == RowOutcome::kUnknown ? RowOutcomes() : *outcomes;
}

void ProducerHistories::record_write(const WriteIdentity& identity, uint64_t highest_sequence,
                                     uint32_t now_seconds, uint32_t expiry_seconds,
                                     std::span<const RowOutcome> outcomes) {
  const auto [found, is_new] = histories_.try_emplace({identity.client_id, identity.is_binding});
  History& history = found->second;
  binding_count_ += is_new && identity.is_binding;
  heap_bytes_ -= history.get_heap_bytes();
  if (is_new || now_seconds > history.expiry_seconds) {
    history = {.creation_seconds = now_seconds, .purged_sequence = highest_sequence};
  }
  history.expiry_seconds = std::max(history.expiry_seconds, expiry_seconds);
  history.insert_entry({identity.sequence, identity.fingerprint}, summarize_outcomes(outcomes));
  heap_bytes_ += history.get_heap_bytes();
}

void ProducerHistories::remove_expired_histories(uint32_t now_seconds) {
  std::erase_if(histories_, [&](const auto& entry) {
    if (now_seconds <= entry.second.expiry_seconds) return false;
    heap_bytes_ -= entry.second.get_heap_bytes();
    binding_count_ -= entry.first.second;
    return true;
  });
}

void ProducerHistories::skip_time(uint32_t start_seconds, uint32_t end_seconds) {
  remove_expired_histories(start_seconds);
  for (auto& [key, history] : histories_) {
    history.expiry_seconds = std::min<uint64_t>(
        uint64_t{history.expiry_seconds} + (end_seconds - start_seconds), UINT32_MAX);
  }
}

std::vector<ClientId> ProducerHistories::list_producers() const {
  std::vector<ClientId> ids(std::from_range, histories_ | std::views::keys | std::views::keys);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

uint64_t ProducerHistories::get_highest_sequence(ClientId client_id) const {
  uint64_t sequence = 0;
  for (const auto& [key, history] : select_producer(histories_, client_id)) {
    sequence = std::max(sequence, history.get_highest_sequence());
  }
  return sequence;
}

uint32_t ProducerHistories::get_expiry_seconds(ClientId client_id) const {
  uint32_t expiry_seconds = 0;
  for (const auto& [key, history] : select_producer(histories_, client_id)) {
    expiry_seconds = std::max(expiry_seconds, history.expiry_seconds);
  }
  return expiry_seconds;
}

size_t ProducerHistories::get_size_bytes() const {
  constexpr size_t kNodeBytes = sizeof(decltype(histories_)::value_type) + 4 * sizeof(void*);
  return histories_.size() * kNodeBytes + heap_bytes_;
}

void ProducerHistories::write_histories(ByteWriter& writer) const {
  writer.write_varint(histories_.size());
  for (const auto& [key, history] : histories_) {
    writer.write_fixed(key.first);
    writer.write_fixed<uint8_t>(key.second);
    writer.write_fixed(history.expiry_seconds);
    writer.write_varint(history.purged_sequence);
    writer.write_varint(history.entries.size());
    uint64_t previous_sequence = history.purged_sequence;
    for (const Entry& entry : history.entries) {
      writer.write_varint(entry.sequence - std::exchange(previous_sequence, entry.sequence));
      writer.write_fixed(entry.fingerprint);
    }
  }
}

ProducerHistories ProducerHistories::read_histories(ByteReader& reader) {
  ProducerHistories result;
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    const auto client_id = reader.read_fixed<ClientId>();
    const auto [found, is_new] =
        result.histories_.try_emplace({client_id, reader.read_fixed<uint8_t>() != 0});
    if (!is_new) reader.mark_failed();
    History& history = found->second;
    history.expiry_seconds = reader.read_fixed<uint32_t>();
    uint64_t sequence = history.purged_sequence = reader.read_varint();
    history.entries.resize(reader.read_count());
    for (Entry& entry : history.entries) {
      entry.sequence = sequence += reader.read_varint();
      entry.fingerprint = reader.read_fixed<uint64_t>();
    }
    history.unrecorded_sequence = sequence;
    result.heap_bytes_ += history.get_heap_bytes();
    result.binding_count_ += found->first.second;
  }
  return result;
}

void ProducerHistories::write_outcomes(ByteWriter& writer) const {
  for (const History& history : histories_ | std::views::values) {
    writer.write_varint(history.unrecorded_sequence);
    writer.write_varint(history.outcomes.size());
    for (const auto& [sequence, outcomes] : history.outcomes) {
      writer.write_varint(sequence);
      if (outcomes.size() != 1) {
        writer.write_fixed(RowOutcome{});
        writer.write_varint(outcomes.size());
      }
      writer.write_array(std::span(outcomes.data(), outcomes.size()));
    }
  }
}

void ProducerHistories::read_outcomes(ByteReader& reader) {
  for (History& history : histories_ | std::views::values) {
    heap_bytes_ -= history.get_heap_bytes();
    history.unrecorded_sequence = reader.read_varint();
    history.outcomes.resize(reader.read_count());
    for (auto& [sequence, outcomes] : history.outcomes) {
      sequence = reader.read_varint();
      outcomes = {reader.read_fixed<RowOutcome>()};
      if (outcomes.front() == RowOutcome{}) {
        const auto row_outcomes = view_outcomes(reader.read_string());
        outcomes.assign(row_outcomes.begin(), row_outcomes.end());
      }
      if (outcomes.empty()) reader.mark_failed();
      history.outcome_count += outcomes.size();
    }
    heap_bytes_ += history.get_heap_bytes();
  }
}

void ProducerHistories::History::write_file_state(ByteWriter& writer, uint64_t sequence) const {
  writer.write_fixed(creation_seconds);
  writer.write_varint(sequence);
  writer.write_varint(expiring_sequence);
  writer.write_fixed(expiring_seconds);
}

void ProducerHistories::History::read_file_state(ByteReader& reader) {
  creation_seconds = reader.read_fixed<uint32_t>();
  stored_sequence = reader.read_varint();
  expiring_sequence = reader.read_varint();
  expiring_seconds = reader.read_fixed<int64_t>();
}

void ProducerHistories::write_file_states(ByteWriter& writer) const {
  for (const History& history : histories_ | std::views::values) {
    history.write_file_state(writer, history.stored_sequence);
  }
}

void ProducerHistories::read_file_states(ByteReader& reader) {
  for (History& history : histories_ | std::views::values) history.read_file_state(reader);
}

void ProducerHistories::forget_expired_entries(uint32_t now_seconds, uint32_t skipped_seconds) {
  for (History& history : histories_ | std::views::values) {
    if (int64_t{now_seconds} - skipped_seconds <= history.expiring_seconds) continue;
    const uint64_t sequence = std::max(history.purged_sequence, history.expiring_sequence);
    history.expiring_sequence = history.stored_sequence = history.get_highest_sequence();
    history.expiring_seconds = int64_t{history.expiry_seconds} - skipped_seconds;
    history.purged_sequence = sequence;
    std::erase_if(history.entries, [&](const Entry& entry) { return entry.sequence <= sequence; });
  }
}

void ProducerHistories::write_summary(ClientId client_id, ByteWriter& writer) const {
  const auto histories = select_producer(histories_, client_id);
  writer.write_varint(std::ranges::distance(histories));
  for (const auto& [key, history] : histories) {
    writer.write_fixed<uint8_t>(key.second);
    writer.write_fixed(history.expiry_seconds);
    writer.write_varint(history.purged_sequence);
    writer.write_varint(history.unrecorded_sequence);
    history.write_file_state(writer, history.get_highest_sequence());
  }
}

void ProducerHistories::read_summary(ClientId client_id, ByteReader& reader,
                                     absl::FunctionRef<uint32_t(uint32_t)> extend_expiry) {
  for (size_t count = reader.read_count(); count > 0; --count) {
    const bool is_binding = reader.read_fixed<uint8_t>() != 0;
    binding_count_ += is_binding;
    History& history = histories_[{client_id, is_binding}];
    history.expiry_seconds = extend_expiry(reader.read_fixed<uint32_t>());
    history.purged_sequence = reader.read_varint();
    history.unrecorded_sequence = reader.read_varint();
    history.read_file_state(reader);
  }
}

Result<void> ProducerHistories::write_entries(RecordFileWriter& writer) const {
  std::string value;
  for (const bool is_binding : {false, true}) {
    for (const auto& [key, history] : histories_) {
      if (key.second != is_binding) continue;
      for (const Entry& entry : history.entries) {
        value.clear();
        ByteWriter value_writer(value);
        value_writer.write_fixed(history.creation_seconds);
        value_writer.write_fixed(entry.fingerprint);
        if (const RowOutcomes* outcomes = history.find_outcomes(entry.sequence)) {
          value_writer.write_array(std::span(outcomes->data(), outcomes->size()));
        }
        RETURN_IF_ERROR(
            writer.append_record({get_record_kind(is_binding), key.first, entry.sequence}, value));
      }
    }
  }
  return {};
}

std::optional<RecordKey> ProducerHistories::find_missing_entry(
    const WriteIdentity& identity) const {
  const auto found = histories_.find({identity.client_id, identity.is_binding});
  if (found == histories_.end() || identity.sequence > found->second.stored_sequence ||
      match_write(identity, 0) != Match::kAbsent) {
    return std::nullopt;
  }
  return RecordKey{get_record_kind(identity.is_binding), identity.client_id, identity.sequence};
}

bool ProducerHistories::is_current_entry(const RecordKey& key, std::string_view value) const {
  const auto found = histories_.find({key.client_id, key.kind == RecordKind::kBinding});
  return found != histories_.end() && key.sequence > found->second.purged_sequence &&
         ByteReader(value).read_fixed<uint32_t>() == found->second.creation_seconds;
}

void ProducerHistories::load_entry(const RecordKey& key, std::string_view value) {
  if (!is_current_entry(key, value)) return;
  History& history = histories_.at({key.client_id, key.kind == RecordKind::kBinding});
  ByteReader reader(value);
  reader.read_fixed<uint32_t>();
  const Entry entry{key.sequence, reader.read_fixed<uint64_t>()};
  heap_bytes_ -= history.get_heap_bytes();
  history.insert_entry(entry, view_outcomes(reader.get_remaining()));
  heap_bytes_ += history.get_heap_bytes();
}

}  // namespace nyala
