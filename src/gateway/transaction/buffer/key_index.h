// A hash map from encoded primary keys to numbers, for any number of keys.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace nyala {

/// Stores 128-bit hashes with a secret seed instead of keys; a collision among 2^40 keys has a
/// probability of 2^-49. A large table is mapped from a file, so the kernel can evict it.
/// Requires C++ mode.
class KeyIndex {
 public:
  KeyIndex() = default;
  ~KeyIndex() { clear_keys(); }
  KeyIndex(const KeyIndex&) = delete;
  KeyIndex& operator=(const KeyIndex&) = delete;

  /// Equal keys with different values of `scope` are distinct.
  std::optional<uint64_t> find_key(std::string_view key, uint32_t scope = 0) const;
  /// Adds the key with `value` unless it is present. Returns the stored value, which the caller may
  /// overwrite until the next call.
  uint64_t& insert_key(std::string_view key, uint64_t value, uint32_t scope = 0);
  void prefetch_key(std::string_view key) const;
  void clear_keys();

 private:
  /// `low` is zero in an empty slot, and odd otherwise.
  struct Slot {
    uint64_t high;
    uint64_t low;
    uint64_t value;
  };

  static Slot hash_key(std::string_view key, uint32_t scope);
  static size_t get_first_index(std::span<Slot> slots, const Slot& hash);
  static Slot& find_slot(std::span<Slot> slots, const Slot& hash);
  static void free_slots(std::span<Slot> slots);
  void grow_table();

  std::span<Slot> slots_;
  size_t key_count_ = 0;
};

}  // namespace nyala
