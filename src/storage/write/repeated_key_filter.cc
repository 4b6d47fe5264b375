#include "storage/write/repeated_key_filter.h"

#include <algorithm>
#include <bit>

namespace nyala::storage {
namespace {

/// About 6% of distinct keys then share their bit with another.
constexpr size_t kMinBitsPerKey = 16;

std::span<char> view_bytes(std::vector<uint64_t>& hashes) {
  return {reinterpret_cast<char*>(hashes.data()), hashes.size() * sizeof(uint64_t)};
}

}  // namespace

void RepeatedKeyFilter::add_key(const HashedKey& key) {
  if (!partitions_.empty()) return add_to_partition(key.hash);
  is_ascending_ = is_ascending_ && (key_count_ == 0 || last_key_ < key.key);
  if (is_ascending_) last_key_ = key.key;
  if (++key_count_ <= max_key_count_) first_hashes_.push_back(key.hash);
}

void RepeatedKeyFilter::add_to_partition(uint64_t hash) {
  // The top bits are alike within a tablet, and the lowest select the bit in count_repeats.
  const uint64_t middle_bits = static_cast<uint32_t>(hash >> 16);
  Partition& partition = partitions_[middle_bits * partitions_.size() >> 32];
  partition.hashes.push_back(hash);
  if (partition.hashes.size() != extent_key_count_ || file_ == nullptr) return;
  const std::string_view bytes(view_bytes(partition.hashes));
  if (!file_->write_bytes(file_size_bytes_, bytes)) return;
  partition.extents.push_back({file_size_bytes_, hash_bytes(bytes)});
  file_size_bytes_ += bytes.size();
  partition.hashes.clear();
}

Result<void> RepeatedKeyFilter::visit_hashes(
    const Partition& partition, absl::FunctionRef<void(std::span<const uint64_t>)> visit) const {
  std::vector<uint64_t> hashes(extent_key_count_);
  for (const auto [offset, expected_checksum] : partition.extents) {
    RETURN_IF_ERROR(file_->read_bytes(offset, view_bytes(hashes)));
    const uint64_t checksum = hash_bytes(std::string_view(view_bytes(hashes)));
    if (checksum != expected_checksum) {
      return make_error(ErrorCode::kCorruption,
                        "visit_hashes: checksum mismatch: offset={} expected={:#x} actual={:#x}",
                        offset, expected_checksum, checksum);
    }
    visit(hashes);
  }
  visit(partition.hashes);
  return {};
}

// Bitmaps rule out most keys, several times as fast as a hash table that holds them all.
Result<void> RepeatedKeyFilter::count_repeats(const Partition& partition) {
  const size_t bit_count = std::bit_ceil(kMinBitsPerKey * std::min(key_count_, max_key_count_));
  std::vector<bool> is_seen(bit_count);
  std::vector<bool> is_shared(bit_count);
  RETURN_IF_ERROR(visit_hashes(partition, [&](std::span<const uint64_t> hashes) {
    for (const uint64_t hash : hashes) {
      const size_t bit = hash & (bit_count - 1);
      if (is_seen[bit]) is_shared[bit] = true;
      is_seen[bit] = true;
    }
  }));
  absl::flat_hash_map<uint64_t, uint32_t> counts;
  RETURN_IF_ERROR(visit_hashes(partition, [&](std::span<const uint64_t> hashes) {
    for (const uint64_t hash : hashes) {
      if (is_shared[hash & (bit_count - 1)]) ++counts[hash];
    }
  }));
  for (const auto& [hash, count] : counts) {
    if (count > 1) repeat_counts_.emplace(hash, count - 1);
  }
  return {};
}

Result<bool> RepeatedKeyFilter::finish_pass() {
  std::vector<uint64_t> first_hashes = std::exchange(first_hashes_, {});
  if (!is_ascending_ && partitions_.empty()) {
    if (key_count_ > max_key_count_) {
      partitions_.resize(key_count_ / max_key_count_ + 1);
      extent_key_count_ = max_key_count_ / partitions_.size() + 1;
      file_ = create_file_().value_or(nullptr);
      return true;
    }
    partitions_.push_back({.hashes = std::move(first_hashes)});
  }
  for (const Partition& partition : std::exchange(partitions_, {})) {
    RETURN_IF_ERROR(count_repeats(partition));
  }
  file_.reset();
  is_complete_ = true;
  return false;
}

size_t RepeatedKeyFilter::get_size_bytes() const {
  size_t size_bytes = first_hashes_.capacity() * sizeof(uint64_t) +
                      repeat_counts_.capacity() * (sizeof(*repeat_counts_.begin()) + 1);
  for (const Partition& partition : partitions_) {
    size_bytes += partition.hashes.capacity() * sizeof(uint64_t) +
                  partition.extents.capacity() * sizeof(Extent);
  }
  return size_bytes;
}

}  // namespace nyala::storage
