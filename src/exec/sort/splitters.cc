#include "exec/sort/splitters.h"

#include <numeric>

namespace nyala::exec {

uint32_t* find_buckets(const RowOrder& order, size_t splitter_count, std::span<const uint32_t> rows,
                       ScratchArena& arena) {
  std::vector<uint32_t> splitters(splitter_count);
  std::iota(splitters.begin(), splitters.end(), 0);
  std::vector<uint64_t> splitter_words(splitter_count);
  order.compute_first_words(splitters, splitter_words.data());
  auto* words = arena.allocate_array<uint64_t>(rows.size());
  order.compute_first_words(rows, words);

  auto* buckets = arena.allocate_array<uint32_t>(rows.size());
  std::fill_n(buckets, rows.size(), 0);
  // The binary searches advance together, so that none waits for its previous load.
  for (size_t length = splitter_count + 1; length > 1; length -= length / 2) {
    const uint32_t half = length / 2;
    const uint64_t* middle_words = &splitter_words[half - 1];
    for (size_t index = 0; index < rows.size(); ++index) {
      buckets[index] += half * (middle_words[buckets[index]] < words[index]);
    }
  }
  const auto is_before = [&](uint32_t left, uint32_t right) {
    return order.compare_rows(left, right) < 0;
  };
  for (size_t index = 0; index < rows.size(); ++index) {
    uint32_t& bucket = buckets[index];
    if (bucket == splitter_count || splitter_words[bucket] != words[index]) continue;
    const size_t end =
        std::ranges::upper_bound(splitter_words, words[index]) - splitter_words.begin();
    const auto [first_equal, end_equal] =
        std::equal_range(&splitters[bucket], splitters.data() + end, rows[index], is_before);
    bucket = (first_equal - splitters.data()) + index % (end_equal - first_equal + 1);
  }
  return buckets;
}

}  // namespace nyala::exec
