#include "storage/cache/key_location_cache.h"

#include <utility>

namespace nyala::storage {
namespace {

constexpr size_t kShardCount = 32;

}  // namespace

KeyLocationCache::KeyLocationCache(MemoryAccount& account) {
  while (shards_.size() < kShardCount) shards_.emplace_back(account);
}

std::optional<size_t> KeyLocationCache::find_row(const BlockKey& block_key) {
  const auto& [block_id, key] = block_key;
  Shard& shard = shards_[key.hash % kShardCount];
  const StoreLock lock(shard.mutex);
  if (shard.entries.empty()) return std::nullopt;
  Entry& entry = shard.get_entry(key.hash);
  if (entry.block_id != block_id || std::string_view(entry.key.data(), entry.key_size) != key.key)
    return std::nullopt;
  entry.has_hit = true;
  shard.usage.record_costly_use();
  return entry.row;
}

void KeyLocationCache::add_row(const BlockKey& block_key, size_t row, size_t size_bytes) {
  const auto& [block_id, key] = block_key;
  if (key.key.size() > kMaxKeyBytes) return;
  Shard& shard = shards_[key.hash % kShardCount];
  const StoreLock lock(shard.mutex);
  if (shard.entries.empty()) {
    shard.entries.resize(size_bytes / kShardCount / sizeof(Entry) + 1);
    shard.charge.set_bytes(shard.entries.size() * sizeof(Entry));
  }
  shard.usage.record_use();
  Entry& entry = shard.get_entry(key.hash);
  if (std::exchange(entry.has_hit, false)) return;
  entry = {block_id, static_cast<uint16_t>(row), static_cast<uint8_t>(key.key.size())};
  key.key.copy(entry.key.data(), entry.key.size());
}

bool KeyLocationCache::sweep_cache() {
  for (Shard& shard : shards_) {
    const StoreLock lock(shard.mutex);
    if (!shard.usage.advance_age()) continue;
    std::vector<Entry>().swap(shard.entries);
    shard.charge.set_bytes(0);
  }
  return true;
}

}  // namespace nyala::storage
