#include "tablet/producer_histories.h"

#include <algorithm>

namespace nyala {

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
  return entry->fingerprint == identity.fingerprint ? Match::kSameRows : Match::kOtherRows;
}

void ProducerHistories::record_write(const WriteIdentity& identity, uint64_t highest_sequence,
                                     uint32_t now_seconds, uint32_t expiry_seconds) {
  const auto [found, is_new] = histories_.try_emplace({identity.client_id, identity.is_binding});
  History& history = found->second;
  entry_capacity_ -= history.entries.capacity();
  if (is_new || now_seconds > history.expiry_seconds) {
    history = {.forgotten_sequence = highest_sequence};
  }
  history.expiry_seconds = std::max(history.expiry_seconds, expiry_seconds);
  history.entries.insert(
      std::ranges::lower_bound(history.entries, identity.sequence, {}, &Entry::sequence),
      {identity.sequence, identity.fingerprint});
  trim_history(history, identity.lowest_unfinished_sequence);
  entry_capacity_ += history.entries.capacity();
}

void ProducerHistories::trim_history(History& history, uint64_t lowest_unfinished_sequence) {
  std::vector<Entry>& entries = history.entries;
  const size_t max_count = std::max(kSharedEntryCount / histories_.size(), kMinEntryCount);
  const size_t finished_count =
      std::ranges::lower_bound(entries, lowest_unfinished_sequence, {}, &Entry::sequence) -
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
}

void ProducerHistories::remove_expired_histories(uint32_t now_seconds) {
  std::erase_if(histories_, [&](const auto& entry) {
    if (now_seconds <= entry.second.expiry_seconds) return false;
    entry_capacity_ -= entry.second.entries.capacity();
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
    result.entry_capacity_ += history.entries.capacity();
  }
  return result;
}

}  // namespace nyala
