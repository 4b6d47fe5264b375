#include "exec/group_index.h"

#include "exec/operand_operations.h"

namespace nyala::exec {
namespace {

/// The stored value of a NULL key. It is unlikely as a value, which would share its hash.
constexpr int64_t kNullPlaceholder = 0x5bd1'e995'7f4a'7c15;

uint64_t mix_hash(uint64_t hash, int64_t value) {
  const UInt128 product =
      UInt128{hash ^ static_cast<uint64_t>(value) ^ 0x2d35'8dcc'aa6c'78a5} * 0x9e37'79b9'7f4a'7c15;
  return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
}

/// The hash table uses the low bits, which one round of mixing leaves correlated for keys that
/// differ only in their high bits.
uint32_t finish_hash(uint64_t hash) { return (hash * 0xd6e8'feb8'6659'fd93) >> 32; }

/// One key of a batch and of the stored groups, in the same representation.
struct ProbeColumn {
  const int64_t* batch_values;
  const int64_t* group_values;
  const uint8_t* batch_null_flags;  ///< Null if neither side has a NULL.
  const uint8_t* group_null_flags;

  bool is_equal(size_t row, size_t other_row, bool is_stored) const {
    if (batch_values[row] != (is_stored ? group_values : batch_values)[other_row]) return false;
    return batch_null_flags == nullptr ||
           batch_null_flags[row] == (is_stored ? group_null_flags : batch_null_flags)[other_row];
  }
};

ProbeColumn make_probe_column(const Operand& key, const GroupIndex::KeyColumn& column,
                              size_t batch_size, ScratchArena& arena) {
  auto* values = arena.allocate_array<int64_t>(batch_size);
  convert_integers(key, batch_size, {values, sizeof(int64_t)});
  uint8_t* null_flags = nullptr;
  if (key.null_bitmap != nullptr || column.has_nulls) {
    null_flags = arena.allocate_array<uint8_t>(batch_size);
    std::fill_n(null_flags, batch_size, 0);
  }
  if (key.null_bitmap != nullptr) {
    RowSet null_rows = RowSet::make_full(batch_size);
    null_rows.keep_rows(key.null_bitmap);
    blend_integers(make_integer_constant(kNullPlaceholder), null_rows, {values, sizeof(int64_t)});
    blend_integers(make_integer_constant(1), null_rows, {null_flags, 1});
  }
  return {values, column.values.data(), null_flags, column.null_flags.data()};
}

}  // namespace

GroupIndex::GroupIndex(size_t key_count, size_t memory_limit_bytes)
    : columns_(key_count), budget_(memory_limit_bytes), dimensions_(key_count) {}

const uint32_t* GroupIndex::find_groups(std::span<const Operand> keys, const RowSet& rows,
                                        ScratchArena& arena) {
  const size_t row_count = rows.count_rows();
  budget_.add_rows(row_count);
  if (is_dense()) {
    if (grow_dimensions(keys, rows)) rebuild_index();
  } else if (budget_.is_retry_due()) {
    for (size_t index = 0; index < columns_.size(); ++index) {
      dimensions_[index] = {grow_domain({}, columns_[index].bounds), columns_[index].has_nulls};
    }
    grow_dimensions(keys, rows);
    rebuild_index();
  }
  auto* groups = arena.allocate_array<uint32_t>(rows.get_batch_size());
  if (is_dense()) {
    find_by_slot(keys, rows, groups, arena);
  } else {
    hash_table_.reserve_entries(group_count_ + row_count + 1);
    find_by_hash(keys, rows, groups, arena);
  }
  if (row_count < rows.get_batch_size())
    scale_integers(make_array_operand(groups), {}, rows, groups);
  return groups;
}

bool GroupIndex::grow_dimensions(std::span<const Operand> keys, const RowSet& rows) {
  bool has_changed = false;
  for (size_t index = 0; index < keys.size(); ++index) {
    const Operand& key = keys[index];
    Dimension& dimension = dimensions_[index];
    if (key.null_bitmap != nullptr && !dimension.has_null_digit) {
      dimension.has_null_digit = has_changed = true;
    }
    if (dimension.domain.contains_bounds(estimate_bounds(key))) continue;
    const Bounds bounds = find_bounds(key, find_valid_rows(key, rows));
    has_changed |= !dimension.domain.contains_bounds(bounds);
    dimension.domain = grow_domain(dimension.domain, bounds);
  }
  return has_changed;
}

void GroupIndex::rebuild_index() {
  const size_t max_slot_count = budget_.get_allowed_bytes(group_count_) / sizeof(uint32_t);
  UInt128 slot_count = 1;
  for (Dimension& dimension : dimensions_) {
    dimension.multiplier = static_cast<uint32_t>(slot_count);
    if (dimension.domain.is_empty()) continue;
    slot_count *= UInt128{dimension.domain.get_span()} + (dimension.has_null_digit ? 2 : 1);
    if (slot_count > max_slot_count) {
      budget_.record_refusal();
      if (is_dense()) rebuild_hash_table();
      return;
    }
  }
  rebuild_array(static_cast<size_t>(slot_count));
}

void GroupIndex::rebuild_array(size_t slot_count) {
  hash_table_ = {};

  slot_groups_.assign(slot_count, 0);
  for (uint32_t group = 1; group <= group_count_; ++group) {
    uint64_t slot = 0;
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (columns_[index].null_flags[group] != 0) continue;
      const uint64_t digit = static_cast<uint64_t>(columns_[index].values[group]) -
                             static_cast<uint64_t>(dimensions_[index].get_origin());
      slot += digit * dimensions_[index].multiplier;
    }
    slot_groups_[slot] = group;
  }
}

void GroupIndex::rebuild_hash_table() {
  slot_groups_ = std::vector<uint32_t>();
  hash_table_.reserve_entries(group_count_);
  for (uint32_t group = 1; group <= group_count_; ++group) {
    uint64_t hash = 0;
    for (const KeyColumn& column : columns_) hash = mix_hash(hash, column.values[group]);
    hash_table_.insert_new(finish_hash(hash), group);
  }
}

void GroupIndex::find_by_slot(std::span<const Operand> keys, const RowSet& rows, uint32_t* groups,
                              ScratchArena& arena) {
  const size_t batch_size = rows.get_batch_size();
  auto* slots = arena.allocate_array<uint32_t>(batch_size);
  for (size_t index = 0; index < keys.size(); ++index) {
    const Scaling scaling{dimensions_[index].get_origin(), dimensions_[index].multiplier,
                          index == 0 ? nullptr : slots};
    scale_integers(keys[index], scaling, find_valid_rows(keys[index], rows), slots);
  }
  look_up_indexes(make_array_operand(slots), slot_groups_, batch_size, groups);

  RowSet missing_rows = rows;
  keep_within_bounds(make_array_operand(groups), {0, 0}, missing_rows);
  auto* new_rows = arena.allocate_array<uint16_t>(batch_size);
  size_t new_count = 0;
  const size_t first_new_group = group_count_ + 1;
  missing_rows.for_each_row([&](size_t row) {
    uint32_t& group = slot_groups_[slots[row]];
    const bool is_new = group == 0;
    groups[row] = group = is_new ? first_new_group + new_count : group;
    new_rows[new_count] = row;
    new_count += is_new ? 1 : 0;
  });
  append_keys(keys, {new_rows, new_count});
}

void GroupIndex::find_by_hash(std::span<const Operand> keys, const RowSet& rows, uint32_t* groups,
                              ScratchArena& arena) {
  const size_t batch_size = rows.get_batch_size();
  const std::span probes(arena.allocate_array<ProbeColumn>(keys.size()), keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    probes[index] = make_probe_column(keys[index], columns_[index], batch_size, arena);
  }
  auto* hashes = arena.allocate_array<uint32_t>(batch_size + HashTable::kPrefetchDistance);
  std::fill_n(hashes + batch_size, HashTable::kPrefetchDistance, 0);
  for (size_t row = 0; row < batch_size; ++row) {
    uint64_t hash = 0;
    for (const ProbeColumn& probe : probes) hash = mix_hash(hash, probe.batch_values[row]);
    hashes[row] = finish_hash(hash);
  }

  // The keys of a group that is new in this batch are still in the row that added it.
  auto* new_rows = arena.allocate_array<uint16_t>(batch_size);
  const auto first_new_group = static_cast<uint32_t>(group_count_ + 1);
  uint32_t next_group = first_new_group;
  rows.for_each_row([&](size_t row) {
    hash_table_.prefetch_entry(hashes[row + HashTable::kPrefetchDistance]);
    groups[row] = hash_table_.find_or_insert(hashes[row], next_group, [&](uint32_t group) {
      const bool is_stored = group < first_new_group;
      const size_t other_row = is_stored ? group : new_rows[group - first_new_group];
      for (const ProbeColumn& probe : probes) {
        if (!probe.is_equal(row, other_row, is_stored)) return false;
      }
      return true;
    });
    if (groups[row] == next_group) new_rows[next_group++ - first_new_group] = row;
  });
  append_keys(keys, {new_rows, next_group - first_new_group});
}

void GroupIndex::append_keys(std::span<const Operand> keys, std::span<const uint16_t> new_rows) {
  if (new_rows.empty()) return;
  const size_t first_group = group_count_ + 1;
  group_count_ += new_rows.size();
  for (size_t index = 0; index < keys.size(); ++index) {
    const Operand& key = keys[index];
    KeyColumn& column = columns_[index];
    column.values.resize(group_count_ + 1, kNullPlaceholder);
    column.null_flags.resize(group_count_ + 1);
    visit_packed(key, [&](auto get_value) {
      Bounds bounds = column.bounds;
      int64_t* values = &column.values[first_group];
      for (size_t offset = 0; offset < new_rows.size(); ++offset) {
        if (key.is_null(new_rows[offset])) [[unlikely]] {
          column.null_flags[first_group + offset] = 1;
          column.has_nulls = true;
          continue;
        }
        values[offset] = get_value(new_rows[offset]);
        bounds.include_bounds({values[offset], values[offset]});
      }
      column.bounds = bounds;
    });
  }
}

size_t GroupIndex::get_size_bytes() const {
  size_t size_bytes = slot_groups_.capacity() * sizeof(uint32_t) + hash_table_.get_size_bytes();
  for (const KeyColumn& column : columns_) {
    size_bytes += column.values.capacity() * sizeof(int64_t) + column.null_flags.capacity();
  }
  return size_bytes;
}

}  // namespace nyala::exec
