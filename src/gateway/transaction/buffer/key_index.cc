#include "gateway/transaction/buffer/key_index.h"

#include <bit>
#include <new>
#include <random>
#include <utility>

#include "common/bytes.h"
#include "gateway/transaction/buffer/buffer_file.h"

namespace nyala {
namespace {

constexpr size_t kInitialSlotCount = 16;
constexpr size_t kMaxHeapBytes = 128 << 20;

}  // namespace

KeyIndex::Slot KeyIndex::hash_key(std::string_view key, uint32_t scope) {
  static const auto [high_seed, low_seed] = [] {
    std::random_device device;
    std::uniform_int_distribution<uint64_t> distribution;
    return std::pair(distribution(device), distribution(device));
  }();
  const uint64_t scope_hash = scope * 0x9E3779B97F4A7C15;
  return {hash_bytes(key, high_seed) ^ scope_hash, hash_bytes(key, low_seed) | 1, 0};
}

// The leading bits select the slot, so growing reads and writes the tables sequentially.
size_t KeyIndex::get_first_index(std::span<Slot> slots, const Slot& hash) {
  return hash.high >> (std::countl_zero(slots.size()) + 1);
}

KeyIndex::Slot& KeyIndex::find_slot(std::span<Slot> slots, const Slot& hash) {
  for (size_t index = get_first_index(slots, hash);; index = (index + 1) & (slots.size() - 1)) {
    Slot& slot = slots[index];
    if (slot.low == 0 || (slot.low == hash.low && slot.high == hash.high)) return slot;
  }
}

void KeyIndex::free_slots(std::span<Slot> slots) {
  free_spillable_memory(slots.data(), slots.size_bytes(), kMaxHeapBytes);
}

void KeyIndex::grow_table() {
  const size_t slot_count = slots_.empty() ? kInitialSlotCount : slots_.size() * 2;
  void* memory = allocate_spillable_memory(slot_count * sizeof(Slot), kMaxHeapBytes);
  const std::span slots(static_cast<Slot*>(memory), slot_count);
  for (const Slot& slot : slots_) {
    if (slot.low != 0) find_slot(slots, slot) = slot;
  }
  free_slots(std::exchange(slots_, slots));
}

std::optional<uint64_t> KeyIndex::find_key(std::string_view key, uint32_t scope) const {
  if (slots_.empty()) return std::nullopt;
  const Slot slot = find_slot(slots_, hash_key(key, scope));
  return slot.low == 0 ? std::nullopt : std::optional(slot.value);
}

uint64_t& KeyIndex::insert_key(std::string_view key, uint64_t value, uint32_t scope) {
  if (key_count_ * 4 >= slots_.size() * 3) grow_table();
  const Slot hash = hash_key(key, scope);
  Slot& slot = find_slot(slots_, hash);
  if (slot.low == 0) {
    slot = {hash.high, hash.low, value};
    ++key_count_;
  }
  return slot.value;
}

void KeyIndex::prefetch_key(std::string_view key) const {
  if (!slots_.empty()) __builtin_prefetch(&slots_[get_first_index(slots_, hash_key(key, 0))]);
}

void KeyIndex::clear_keys() {
  free_slots(std::exchange(slots_, {}));
  key_count_ = 0;
}

}  // namespace nyala
