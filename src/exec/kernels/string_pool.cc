#include "exec/kernels/string_pool.h"

#include "common/bytes.h"

namespace nyala::exec {
namespace {

/// Returns `size` <= 8 bytes, padded with zeros, without reading past them.
uint64_t load_padded(const char* bytes, size_t size) {
  if (size >= 4) {
    return load_unaligned<uint32_t>(bytes) | uint64_t{load_unaligned<uint32_t>(bytes + size - 4)}
                                                 << (8 * (size - 4));
  }
  if (size == 0) return 0;
  const auto load_byte = [&](size_t index) {
    return uint64_t{static_cast<uint8_t>(bytes[index])} << (8 * index);
  };
  return load_byte(0) | load_byte(size / 2) | load_byte(size - 1);
}

}  // namespace

[[gnu::always_inline]] inline StringPool::Record StringPool::make_record(std::string_view string) {
  constexpr size_t kWordBytes = sizeof(uint64_t);
  Record record{.size = static_cast<uint32_t>(string.size())};
  if (string.size() <= kWordBytes) {
    record.words[0] = load_padded(string.data(), string.size());
  } else {
    record.words[0] = load_unaligned<uint64_t>(string.data());
    if (!record.is_inline()) {
      record.hash = hash_bytes(string);
      return record;
    }
    record.words[1] = load_unaligned<uint64_t>(string.data() + string.size() - kWordBytes) >>
                      (8 * (2 * kWordBytes - string.size()));
  }
  record.hash = finish_hash(mix_hash(mix_hash(0, record.words[0]) + record.size, record.words[1]));
  return record;
}

[[gnu::always_inline]] inline bool StringPool::is_match(const Record& record,
                                                        std::string_view string,
                                                        uint32_t code) const {
  const Record& stored = records_[code];
  if (!record.is_inline()) return stored.words[0] == record.words[0] && get_string(code) == string;
  return ((stored.size ^ record.size) | (stored.words[0] ^ record.words[0]) |
          (stored.words[1] ^ record.words[1])) == 0;
}

[[gnu::always_inline]] inline uint32_t StringPool::intern_record(const Record& record,
                                                                 std::string_view string) {
  const auto new_code = static_cast<uint32_t>(records_.size());
  const uint32_t code = table_.find_or_insert(record.hash, new_code, [&](uint32_t candidate) {
    return is_match(record, string, candidate);
  });
  if (code == new_code) {
    records_.push_back(record);
    if (!record.is_inline()) {
      records_.back().words[1] = long_strings_.size();
      long_strings_.append(string);
    }
  }
  return code;
}

uint32_t StringPool::intern_string(std::string_view string) {
  table_.reserve_entries(records_.size());
  return intern_record(make_record(string), string);
}

/// The `Keys` of HashTable::probe_rows.
struct StringPool::BatchKeys {
  StringPool& pool;
  const std::string_view* strings;
  size_t batch_size;
  Record* records;  ///< Of the current 64 rows.

  uint32_t compute_hash(size_t row) const {
    prefetch_later_string(strings, row, batch_size);
    return (records[row % kWordBits] = make_record(strings[row])).hash;
  }
  [[gnu::always_inline]] void prefetch_key(uint32_t code) const {
    __builtin_prefetch(&pool.records_[code]);
  }
  [[gnu::always_inline]] void prefetch_key_contents(uint32_t code) const {
    if (pool.long_strings_.empty()) return;
    const std::string_view string = pool.get_string(code);
    __builtin_prefetch(string.data());
    __builtin_prefetch(string.data() + string.size());
  }
  bool is_match(size_t row, uint32_t code) const {
    return pool.is_match(records[row % kWordBits], strings[row], code);
  }
  uint32_t find_or_add(size_t row, uint32_t) const {
    return pool.intern_record(records[row % kWordBits], strings[row]);
  }
};

void StringPool::intern_rows(const std::string_view* strings, const RowSet& rows, uint32_t* codes) {
  Record records[kWordBits];
  BatchKeys keys{*this, strings, rows.get_batch_size(), records};
  table_.reserve_entries(records_.size() + rows.count_rows());
  table_.probe_rows(rows, keys, codes);
}

}  // namespace nyala::exec
