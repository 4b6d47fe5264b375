#include "exec/aggregate/group_index.h"

#include "exec/expression/operand_operations.h"

namespace nyala::exec {
namespace {

/// The stored value of a NULL key. It is unlikely as a value, which would share its hash.
constexpr int64_t kNullPlaceholder = 0x5bd1'e995'7f4a'7c15;

/// One key of a batch and of the stored groups, in the same representation.
struct ProbeColumn {
  const int64_t* batch_values;
  const int64_t* group_values;
  const uint8_t* batch_null_flags;  ///< Null if neither side has a NULL.
  const uint8_t* group_null_flags;
};

/// The `Keys` of HashTable::probe_rows. The keys of a group that is new in this batch are still in
/// the row that added it.
template <size_t kColumnCount>
struct BatchKeys {
  HashTable& table;
  std::span<const ProbeColumn, kColumnCount> columns;
  uint32_t first_new_group;
  uint16_t* new_rows;
  uint32_t new_count = 0;

  uint32_t compute_hash(size_t row) const {
    uint64_t hash = 0;
    for (const ProbeColumn& column : columns) hash = mix_hash(hash, column.batch_values[row]);
    return finish_hash(hash);
  }
  uint32_t get_stored_group(uint32_t group) const { return group * (group < first_new_group); }
  void prefetch_key_contents(uint32_t) const {}
  [[gnu::always_inline]] void prefetch_key(uint32_t group) const {
    for (const ProbeColumn& column : columns) {
      __builtin_prefetch(column.group_values + get_stored_group(group));
    }
  }
  bool is_match(size_t row, uint32_t group) const {
    bool is_equal = group < first_new_group;
    group = get_stored_group(group);
    for (const ProbeColumn& column : columns) {
      is_equal &= column.batch_values[row] == column.group_values[group];
      if (column.batch_null_flags != nullptr) {
        is_equal &= column.batch_null_flags[row] == column.group_null_flags[group];
      }
    }
    return is_equal;
  }
  bool is_same_key(size_t row, size_t other_row) const {
    return std::ranges::all_of(columns, [&](const ProbeColumn& column) {
      return column.batch_values[row] == column.batch_values[other_row] &&
             (column.batch_null_flags == nullptr ||
              column.batch_null_flags[row] == column.batch_null_flags[other_row]);
    });
  }
  uint32_t find_or_add(size_t row, uint32_t hash) {
    const uint32_t next_group = first_new_group + new_count;
    const uint32_t group = table.find_or_insert(hash, next_group, [&](uint32_t candidate) {
      return candidate < first_new_group ? is_match(row, candidate)
                                         : is_same_key(row, new_rows[candidate - first_new_group]);
    });
    if (group == next_group) new_rows[new_count++] = row;
    return group;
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
      budget_.record_rejection();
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
  append_keys(keys, {new_rows, new_count}, arena);
}

void GroupIndex::find_by_hash(std::span<const Operand> keys, const RowSet& rows, uint32_t* groups,
                              ScratchArena& arena) {
  const size_t batch_size = rows.get_batch_size();
  const std::span probes(arena.allocate_array<ProbeColumn>(keys.size()), keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    probes[index] = make_probe_column(keys[index], columns_[index], batch_size, arena);
  }
  auto* new_rows = arena.allocate_array<uint16_t>(batch_size);
  const auto probe_columns = [&]<size_t kCount>(std::span<ProbeColumn, kCount> columns) {
    BatchKeys<kCount> batch_keys{hash_table_, columns, static_cast<uint32_t>(group_count_ + 1),
                                 new_rows};
    hash_table_.probe_rows(rows, batch_keys, groups);
    return batch_keys.new_count;
  };
  // A constant count unrolls the loops over the columns.
  const size_t new_count = probes.size() == 1   ? probe_columns(probes.first<1>())
                           : probes.size() == 2 ? probe_columns(probes.first<2>())
                                                : probe_columns(probes);
  append_keys(keys, {new_rows, new_count}, arena);
}

void GroupIndex::append_keys(std::span<const Operand> keys, std::span<const uint16_t> new_rows,
                             ScratchArena& arena) {
  if (new_rows.empty()) return;
  const RowSet all_rows = RowSet::make_full(new_rows.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    const Operand key = gather_rows(keys[index], new_rows, arena);
    KeyColumn& column = columns_[index];
    const ProbeColumn added = make_probe_column(key, column, new_rows.size(), arena);
    const RowSet valid_rows = find_valid_rows(key, all_rows);
    column.bounds.include_bounds(find_bounds(key, valid_rows));
    column.has_nulls |= valid_rows.count_rows() < new_rows.size();
    column.values.append_range(std::span(added.batch_values, new_rows.size()));
    if (column.has_nulls)
      column.null_flags.append_range(std::span(added.batch_null_flags, new_rows.size()));
    column.null_flags.resize(column.values.size());
  }
  group_count_ += new_rows.size();
}

size_t GroupIndex::get_size_bytes() const {
  size_t size_bytes = slot_groups_.capacity() * sizeof(uint32_t) + hash_table_.get_size_bytes();
  for (const KeyColumn& column : columns_) {
    size_bytes += column.values.capacity() * sizeof(int64_t) + column.null_flags.capacity();
  }
  return size_bytes;
}

}  // namespace nyala::exec
