#include "storage/string_dictionary.h"

#include "common/bytes.h"
#include "storage/unique_id.h"

namespace nyala::storage {
namespace {

constexpr size_t kInitialCapacity = 16;
constexpr size_t kBucketsPerEntry = 4;
/// An entry and its buckets, doubled for the replaced tables.
constexpr size_t kBytesPerEntry = 2 * (sizeof(std::string_view) + kBucketsPerEntry * 2);

}  // namespace

StringDictionary::Table::Table(size_t capacity)
    : capacity(capacity),
      entries(capacity + kVectorPaddingBytes / sizeof(std::string_view)),
      buckets(capacity * kBucketsPerEntry) {}

std::optional<uint16_t> StringDictionary::Table::find_code(std::string_view value,
                                                           size_t hash) const {
  for (;; ++hash) {
    const uint16_t bucket = buckets[hash & (buckets.size() - 1)].load(std::memory_order_acquire);
    if (bucket == 0) return std::nullopt;
    if (entries[bucket - 1] == value) return bucket - 1;
  }
}

void StringDictionary::Table::add_entry(std::string_view value, size_t hash) {
  const size_t code = entry_count.load(std::memory_order_relaxed);
  entries[code] = value;
  // The count precedes the bucket, so that whoever finds a code also sees a count above it.
  entry_count.store(code + 1, std::memory_order_release);
  const size_t mask = buckets.size() - 1;
  while (buckets[hash & mask].load(std::memory_order_relaxed) != 0) ++hash;
  buckets[hash & mask].store(static_cast<uint16_t>(code + 1), std::memory_order_release);
}

StringDictionary::StringDictionary(MemoryAccount& account)
    : id_(allocate_unique_id()), charge_(account) {
  table_ = tables_.emplace_back(std::make_unique<Table>(kInitialCapacity)).get();
}

std::optional<uint16_t> StringDictionary::intern_string(std::string_view value) {
  if (value.size() > kMaxEntryBytes) return std::nullopt;
  const size_t hash = hash_bytes(value);
  Table* table = table_.load(std::memory_order_acquire);
  if (const auto code = table->find_code(value, hash)) [[likely]] {
    return code;
  }
  if (table->entry_count.load(std::memory_order_relaxed) == kMaxEntryCount) return std::nullopt;

  const std::scoped_lock lock(mutex_);
  table = tables_.back().get();
  if (const auto code = table->find_code(value, hash)) return code;
  const size_t entry_count = table->entry_count.load(std::memory_order_relaxed);
  if (entry_count == kMaxEntryCount) return std::nullopt;
  if (entry_count == table->capacity) {
    const std::span entries(table->entries.data(), entry_count);
    table = tables_.emplace_back(std::make_unique<Table>(2 * entry_count)).get();
    for (const std::string_view entry : entries) table->add_entry(entry, hash_bytes(entry));
    table_.store(table, std::memory_order_release);
  }
  table->add_entry(arena_.store_string(value), hash);
  charge_.set_bytes(arena_.get_size_bytes() + table->capacity * kBytesPerEntry);
  return static_cast<uint16_t>(entry_count);
}

Dictionary StringDictionary::get_dictionary() const {
  const Table& table = *table_.load(std::memory_order_acquire);
  return {id_, {table.entries.data(), table.entry_count.load(std::memory_order_acquire)}};
}

}  // namespace nyala::storage
