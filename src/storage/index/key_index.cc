#include "storage/index/key_index.h"

namespace nyala::storage {
namespace {

constexpr size_t kBloomBitsPerKey = 10;
constexpr int kBloomProbeCount = 5;

/// All of a key's bits are in one 64-bit word, so a probe is one cache miss.
struct BloomProbe {
  BloomProbe(uint64_t hash, size_t word_count) {
    offset = ((uint64_t{static_cast<uint32_t>(hash)} * word_count) >> 32) * sizeof(uint64_t);
    const uint64_t mixed = hash * 0x9e3779b97f4a7c15;
    for (int probe = 1; probe <= kBloomProbeCount; ++probe) {
      mask |= uint64_t{1} << ((mixed >> (64 - 6 * probe)) % 64);
    }
  }

  size_t offset = 0;
  uint64_t mask = 0;
};

}  // namespace

std::string build_bloom_filter(std::span<const uint64_t> hashes) {
  const size_t word_count = hashes.size() * kBloomBitsPerKey / 64 + 1;
  std::string filter(word_count * sizeof(uint64_t), '\0');
  for (const uint64_t hash : hashes) {
    const BloomProbe probe(hash, word_count);
    const uint64_t word = load_unaligned<uint64_t>(&filter[probe.offset]) | probe.mask;
    std::memcpy(&filter[probe.offset], &word, sizeof word);
  }
  return filter;
}

void prefetch_bloom_word(std::string_view bloom_filter, uint64_t hash) {
  __builtin_prefetch(bloom_filter.data() +
                     BloomProbe(hash, bloom_filter.size() / sizeof(uint64_t)).offset);
}

bool may_contain_hash(std::string_view bloom_filter, uint64_t hash) {
  if (bloom_filter.size() < sizeof(uint64_t)) return true;
  const BloomProbe probe(hash, bloom_filter.size() / sizeof(uint64_t));
  return (load_unaligned<uint64_t>(&bloom_filter[probe.offset]) & probe.mask) == probe.mask;
}

}  // namespace nyala::storage
