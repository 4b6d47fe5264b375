#include "exec/sort/splitters.h"

#include "common/random.h"

namespace nyala::exec {
namespace {

bool is_before(const RowOrder& order, uint32_t left, uint32_t right) {
  const std::weak_ordering result = order.compare_rows(left, right);
  return result < 0 || (result == 0 && left < right);
}

}  // namespace

Splitters::Splitters(const RowOrder& order, std::vector<uint32_t> rows)
    : order_(order), rows_(std::move(rows)), words_(rows_.size()) {
  if (!rows_.empty()) order.compute_first_words(rows_, words_.data());
}

std::vector<uint32_t> Splitters::choose_rows(const RowOrder& order, uint32_t row_count,
                                             size_t bucket_count) {
  constexpr size_t kSamplesPerBucket = 16;
  if (bucket_count == 1) return {};
  Random random(row_count);
  std::vector<uint32_t> sample(bucket_count * kSamplesPerBucket);
  for (uint32_t& row : sample) row = random.draw_below(row_count);
  std::ranges::sort(sample, std::bind_front(is_before, std::cref(order)));
  std::vector<uint32_t> rows;
  for (size_t bucket = 1; bucket < bucket_count; ++bucket) {
    rows.push_back(sample[bucket * kSamplesPerBucket]);
  }
  return rows;
}

uint32_t* Splitters::find_buckets(std::span<const uint32_t> rows, ScratchArena& arena) const {
  auto* buckets = arena.allocate_array<uint32_t>(rows.size());
  std::fill_n(buckets, rows.size(), 0);
  if (rows_.empty()) return buckets;
  auto* words = arena.allocate_array<uint64_t>(rows.size());
  order_.compute_first_words(rows, words);
  // The binary searches advance together, so that none waits for its previous load.
  for (size_t length = words_.size() + 1; length > 1; length -= length / 2) {
    const uint32_t half = length / 2;
    const uint64_t* middle_words = &words_[half - 1];
    for (size_t index = 0; index < rows.size(); ++index) {
      buckets[index] += half * (middle_words[buckets[index]] < words[index]);
    }
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    uint32_t& bucket = buckets[index];
    if (bucket == words_.size() || words_[bucket] != words[index]) continue;
    const auto precedes_row = [&](uint32_t splitter) {
      return is_before(order_, splitter, rows[index]);
    };
    const size_t end = std::ranges::upper_bound(words_, words[index]) - words_.begin();
    bucket = std::partition_point(&rows_[bucket], rows_.data() + end, precedes_row) - rows_.data();
  }
  return buckets;
}

}  // namespace nyala::exec
