#include "storage/format/string_dictionary.h"

#include "storage/unique_id.h"

namespace nyala::storage {
namespace {

constexpr size_t kInitialCapacity = 16;
constexpr size_t kBucketsPerEntry = 8;
/// An entry, its fingerprint and its buckets, doubled for the replaced tables.
constexpr size_t kBytesPerEntry = 2 * (sizeof(std::string_view) + 16 + kBucketsPerEntry * 2);
/// Half of the account's limit is reserved for dictionaries below this size, so that columns of
/// unique values leave room for those with few.
constexpr size_t kSmallDictionaryBytes = 16 << 10;

}  // namespace

StringDictionary::Table::Table(size_t capacity)
    : capacity(capacity),
      entries(capacity + kVectorPaddingBytes / sizeof(std::string_view)),
      fingerprints(capacity),
      buckets(capacity * kBucketsPerEntry) {}

void StringDictionary::Table::add_entry(std::string_view value) {
  const size_t code = entry_count.load(std::memory_order_relaxed);
  entries[code] = value;
  size_t hash = (fingerprints[code] = Fingerprint(value)).get_hash();
  // The count precedes the bucket, so that whoever finds a code also sees a count above it.
  entry_count.store(code + 1, std::memory_order_release);
  const size_t mask = buckets.size() - 1;
  while (buckets[hash & mask].load(std::memory_order_relaxed) != 0) ++hash;
  buckets[hash & mask].store(static_cast<uint16_t>(code + 1), std::memory_order_release);
}

StringDictionary::StringDictionary(MemoryAccount& account)
    : id_(allocate_unique_id()), account_(account), charge_(account) {
  table_ = tables_.emplace_back(std::make_unique<Table>(kInitialCapacity)).get();
}

size_t StringDictionary::add_string(std::string_view value) {
  if (value.size() > kMaxEntryBytes || get_dictionary().entries.size() == kMaxEntryCount) {
    return kNoCode;
  }
  const StoreLock lock(mutex_);
  Table* table = tables_.back().get();
  const size_t entry_count = table->entry_count.load(std::memory_order_relaxed);
  if (const size_t code = table->find_code(value);
      code != kNoCode || entry_count == kMaxEntryCount) {
    return code;
  }
  const size_t limit_bytes =
      account_.get_limit_bytes() / (charge_.get_bytes() < kSmallDictionaryBytes ? 1 : 2);
  if (account_.get_bytes() >= limit_bytes) return kNoCode;
  if (entry_count == table->capacity) {
    const std::span entries(table->entries.data(), entry_count);
    table = tables_.emplace_back(std::make_unique<Table>(2 * entry_count)).get();
    for (const std::string_view entry : entries) table->add_entry(entry);
    table_.store(table, std::memory_order_release);
  }
  table->add_entry(arena_.store_string(value));
  charge_.set_bytes(arena_.get_size_bytes() + table->capacity * kBytesPerEntry);
  return entry_count;
}

Dictionary StringDictionary::get_dictionary() const {
  const Table& table = *table_.load(std::memory_order_acquire);
  return {id_, {table.entries.data(), table.entry_count.load(std::memory_order_acquire)}};
}

}  // namespace nyala::storage
