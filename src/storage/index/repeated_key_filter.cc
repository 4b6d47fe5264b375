#include "storage/index/repeated_key_filter.h"

namespace nyala::storage {

HashRange HashRange::make_next_range(double scale, uint64_t max_last) const {
  HashRange next{last + 1, max_last};
  const double width = scale * (static_cast<double>(last - first) + 1);
  if (width < static_cast<double>(next.last - next.first)) {
    next.last = next.first + static_cast<uint64_t>(width);
  }
  return next;
}

void RepeatedKeyFilter::add_key(const HashedKey& key, size_t max_key_count) {
  is_ascending_ = is_ascending_ && last_key_ < key.key;
  if (is_ascending_) last_key_ = key.key;
  if (!pass_range_.has_hash(key.hash)) return;
  if (!seen_hashes_.insert(key.hash).second) ++repeat_counts_[key.hash].count;
  // The keys of earlier passes can exceed a `max_key_count` that has fallen since.
  if (get_weighted_key_count() > max_key_count && seen_hashes_.size() > max_key_count / 8 + 1) {
    pass_range_.remove_last_quarter();
    const HashRange kept{result_start_, pass_range_.last};
    absl::erase_if(seen_hashes_, [&](uint64_t hash) { return !kept.has_hash(hash); });
    absl::erase_if(repeat_counts_, [&](const auto& entry) { return !kept.has_hash(entry.first); });
    // Otherwise the erased slots could make the tables grow.
    seen_hashes_.rehash(0);
    repeat_counts_.rehash(0);
  }
}

std::optional<HashRange> RepeatedKeyFilter::finish_pass(size_t max_key_count) {
  const double fullness =
      static_cast<double>(get_weighted_key_count() + 1) / static_cast<double>(max_key_count);
  seen_hashes_ = absl::flat_hash_set<uint64_t>();
  if (is_ascending_) return HashRange();
  const HashRange covered{result_start_, pass_range_.last};
  if (covered.last == UINT64_MAX) return covered;
  pass_range_ = pass_range_.make_next_range(std::max(1.0, 0.9 / fullness));
  return 4 * repeat_counts_.size() >= max_key_count ? std::optional(covered) : std::nullopt;
}

void RepeatedKeyFilter::reset_consumption() {
  for (auto& [hash, repeat_count] : repeat_counts_) repeat_count.consumed_count = 0;
}

void RepeatedKeyFilter::discard_result() {
  repeat_counts_ = decltype(repeat_counts_)();
  result_start_ = pass_range_.first;
}

size_t RepeatedKeyFilter::get_size_bytes() const {
  return seen_hashes_.capacity() * (sizeof(uint64_t) + 1) +
         repeat_counts_.capacity() * (sizeof(*repeat_counts_.begin()) + 1);
}

}  // namespace nyala::storage
