#include "tablet/producer_histories.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

RowOutcome summarize_outcomes(std::span<const RowOutcome> outcomes) {
  const auto is_accepted = [](RowOutcome outcome) {
    return is_applied(outcome) || outcome == RowOutcome::kSkipped ||
           outcome == RowOutcome::kNotFound;
  };
  if (!outcomes.empty() && !is_applied(outcomes.front()) &&
      std::ranges::count(outcomes, outcomes.front()) == std::ssize(outcomes)) {
    return outcomes.front();
  }
  return std::ranges::all_of(outcomes, is_accepted) ? RowOutcome::kSkipped : RowOutcome::kUnknown;
}

}  // namespace

ProducerHistories::Match ProducerHistories::match_write(const WriteIdentity& identity,
                                                        uint32_t now_seconds) const {
  const auto found = histories_.find({identity.client_id, identity.is_binding});
  if (found == histories_.end() || now_seconds > found->second.expiry_seconds) {
    return Match::kNoHistory;
  }
  const History& history = found->second;
  if (identity.sequence <= history.forgotten_sequence) return Match::kForgotten;
  const auto entry =
      std::ranges::lower_bound(history.entries, identity.sequence, {}, &Entry::sequence);
  if (entry == history.entries.end() || entry->sequence != identity.sequence) return Match::kAbsent;
  const uint64_t stored = entry->fingerprint;
  if (stored == identity.fingerprint || stored == identity.legacy_fingerprint)
    return Match::kSameRows;
  // The hash of version 0.3.0 also depends on batch boundaries and on the order of columns.
  const bool may_be_same_rows = identity.legacy_fingerprint != 0 &&
                                (stored % 2 == 1 || stored >> 32 == identity.fingerprint >> 32);
  return may_be_same_rows ? Match::kForgotten : Match::kOtherRows;
}

RowOutcome ProducerHistories::get_common_outcome(const WriteIdentity& identity) const {
  const History& history = histories_.at({identity.client_id, false});
  if (identity.sequence <= history.unrecorded_sequence) return RowOutcome::kUnknown;
  const auto entry =
      std::ranges::lower_bound(history.outcomes, std::pair(identity.sequence, RowOutcome{}));
  return entry != history.outcomes.end() && entry->first == identity.sequence
             ? entry->second
             : RowOutcome::kSkipped;
}

void ProducerHistories::record_write(const WriteIdentity& identity, uint64_t highest_sequence,
                                     uint32_t now_seconds, uint32_t expiry_seconds,
                                     std::span<const RowOutcome> outcomes) {
  const auto [found, is_new] = histories_.try_emplace({identity.client_id, identity.is_binding});
  History& history = found->second;
  binding_count_ += is_new && identity.is_binding;
  entry_capacity_ -= history.get_capacity();
  if (is_new || now_seconds > history.expiry_seconds) {
    history = {.forgotten_sequence = highest_sequence};
  }
  history.expiry_seconds = std::max(history.expiry_seconds, expiry_seconds);
  history.entries.insert(
      std::ranges::lower_bound(history.entries, identity.sequence, {}, &Entry::sequence),
      {identity.sequence, identity.fingerprint});
  if (const RowOutcome outcome = summarize_outcomes(outcomes); outcome != RowOutcome::kSkipped) {
    history.outcomes.emplace_back(identity.sequence, outcome);
  }
  trim_history(history, identity);
  entry_capacity_ += history.get_capacity();
}

void ProducerHistories::trim_history(History& history, const WriteIdentity& identity) {
  std::vector<Entry>& entries = history.entries;
  // A binding history has every sequence of its producer, and the others only those of one tablet.
  const size_t share_count =
      identity.is_binding ? std::min(histories_.size(), 2 * binding_count_) : histories_.size();
  const size_t max_count = std::max(kSharedEntryCount / share_count, kMinEntryCount);
  const size_t finished_count =
      std::ranges::lower_bound(entries, identity.lowest_unfinished_sequence, {}, &Entry::sequence) -
      entries.begin();
  // The second term bounds the entries of a producer that never finishes a write.
  const size_t removable_count =
      std::max(finished_count, entries.size() - std::min(entries.size(), 4 * kSharedEntryCount));
  // In batches, so that the cost per write is constant.
  if (removable_count <= max_count + max_count / 4) return;
  const auto first_kept = entries.begin() + static_cast<ptrdiff_t>(removable_count - max_count);
  history.forgotten_sequence = first_kept[-1].sequence;
  entries.erase(entries.begin(), first_kept);
  if (entries.size() < entries.capacity() / 4) entries.shrink_to_fit();
  std::erase_if(history.outcomes,
                [&](const auto& entry) { return entry.first <= history.forgotten_sequence; });
  history.outcomes.shrink_to_fit();
}

void ProducerHistories::remove_expired_histories(uint32_t now_seconds) {
  std::erase_if(histories_, [&](const auto& entry) {
    if (now_seconds <= entry.second.expiry_seconds) return false;
    entry_capacity_ -= entry.second.get_capacity();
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

std::map<ClientId, uint64_t> ProducerHistories::list_highest_sequences() const {
  std::map<ClientId, uint64_t> sequences;
  for (const auto& [key, history] : histories_) {
    if (!key.second) sequences[key.first] = history.entries.back().sequence;
  }
  return sequences;
}

size_t ProducerHistories::get_size_bytes() const {
  constexpr size_t kNodeBytes = sizeof(decltype(histories_)::value_type) + 4 * sizeof(void*);
  return histories_.size() * kNodeBytes + entry_capacity_ * sizeof(Entry);
}

void ProducerHistories::write_histories(ByteWriter& writer) const {
  writer.write_varint(histories_.size());
  for (const auto& [key, history] : histories_) {
    writer.write_fixed(key.first);
    writer.write_fixed<uint8_t>(key.second);
    writer.write_fixed(history.expiry_seconds);
    writer.write_varint(history.forgotten_sequence);
    writer.write_varint(history.entries.size());
    uint64_t previous_sequence = history.forgotten_sequence;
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
    uint64_t sequence = history.forgotten_sequence = reader.read_varint();
    history.entries.resize(reader.read_count());
    for (Entry& entry : history.entries) {
      entry.sequence = sequence += reader.read_varint();
      entry.fingerprint = reader.read_fixed<uint64_t>();
    }
    history.unrecorded_sequence = sequence;
    result.entry_capacity_ += history.entries.capacity();
    result.binding_count_ += found->first.second;
  }
  return result;
}

void ProducerHistories::write_outcomes(ByteWriter& writer) const {
  for (const History& history : histories_ | std::views::values) {
    writer.write_varint(history.unrecorded_sequence);
    writer.write_varint(history.outcomes.size());
    for (const auto& [sequence, outcome] : history.outcomes) {
      writer.write_varint(sequence);
      writer.write_fixed(outcome);
    }
  }
}

void ProducerHistories::read_outcomes(ByteReader& reader) {
  for (History& history : histories_ | std::views::values) {
    history.unrecorded_sequence = reader.read_varint();
    history.outcomes.resize(reader.read_count());
    for (auto& [sequence, outcome] : history.outcomes) {
      sequence = reader.read_varint();
      outcome = reader.read_fixed<RowOutcome>();
    }
    entry_capacity_ += history.outcomes.capacity();
  }
}

}  // namespace nyala
