#include "exec/aggregate/grouping.h"

#include "exec/expression/operand_operations.h"
#include "exec/plan/compiled_plan.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {
namespace {

/// Reads one key of group_count groups, and clears the bits of those that `filter` rejects.
void filter_groups(ByteReader& reader, const GroupKeyFilter& filter, size_t group_count,
                   std::span<uint64_t> accepted_groups) {
  absl::InlinedVector<int64_t, 8> accepted_codes;
  if (get_physical_type(filter.type) == PhysicalType::kBytes) {
    const auto get_string = [](const Value& value) -> std::string_view {
      return std::get<std::string>(value);
    };
    // The format is that of KeyEncoder::write_interned.
    const auto string_count = static_cast<int64_t>(reader.read_count());
    for (int64_t code = 1; code <= string_count; ++code) {
      if (std::ranges::contains(filter.accepted_values, reader.read_string(), get_string)) {
        accepted_codes.push_back(code);
      }
    }
  } else {
    for (const Value& value : filter.accepted_values) {
      accepted_codes.push_back(std::get<int64_t>(value));
    }
  }
  const Operand null_flags = read_integers(reader, group_count);
  const Operand codes = read_integers(reader, group_count);
  for (size_t index = 0; index < group_count; ++index) {
    if (null_flags.get_integer(index) != 0 ||
        !std::ranges::contains(accepted_codes, codes.get_integer(index))) {
      accepted_groups[index / kWordBits] &= ~(uint64_t{1} << index % kWordBits);
    }
  }
}

/// Writes an interned key with a pool of only the values of `groups`, which may repeat in it.
void write_key_strings(const KeyEncoder& encoder, const GroupIndex::KeyColumn& column,
                       std::span<const uint32_t> groups, ByteWriter& writer) {
  std::vector<int64_t> codes;
  int64_t string_count = 0;
  for (const uint32_t group : groups) {
    codes.push_back(column.null_flags[group] != 0 ? 0 : ++string_count);
  }
  writer.write_varint(string_count);
  for (const uint32_t group : groups) {
    if (column.null_flags[group] == 0)
      writer.write_string(encoder.get_string(column.values[group]));
  }
  write_group_integers(writer, groups, [&](uint32_t group) { return column.null_flags[group]; });
  write_integers(writer, codes);
}

}  // namespace

Grouping::Grouping(std::span<const Expression> keys, size_t memory_limit_bytes)
    : memory_limit_bytes_(memory_limit_bytes) {
  keys_.reserve(keys.size());
  for (const Expression& key : keys) {
    keys_.emplace_back(key.type, KeyEncoder(key.type));
    if (is_binned_key(key)) keys_.back().bins.emplace(key);
  }
  if (!keys_.empty()) index_.emplace(keys_.size(), memory_limit_bytes_);
}

size_t Grouping::get_size_bytes() const {
  size_t size_bytes = index_ ? index_->get_size_bytes() : 0;
  for (const Key& key : keys_) size_bytes += key.encoder.get_size_bytes();
  return size_bytes;
}

void Grouping::assign_rows(std::span<Operand> keys, const RowSet& rows, size_t max_partition_count,
                           ScratchArena& arena) {
  batch_keys_ = keys;
  batch_rows_ = &rows;
  arena_ = &arena;
  row_groups_ = nullptr;
  partition_rows(keys, rows, max_partition_count, partitions_, arena);
  if (partitions_.empty()) {
    find_row_groups();
  } else if (!partition_groups_.try_find_groups(keys, partitions_)) {
    find_partition_groups();
    partition_groups_.add_groups(partitions_);
  }
}

const uint32_t* Grouping::find_row_groups() {
  if (row_groups_ == nullptr) row_groups_ = find_groups(batch_keys_, *batch_rows_);
  return row_groups_;
}

const uint32_t* Grouping::find_groups(std::span<Operand> keys, const RowSet& rows) {
  if (!index_) {
    auto* groups = arena_->allocate_array<uint32_t>(rows.get_batch_size());
    scale_integers(make_integer_constant(1), {}, rows, groups);
    return groups;
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = keys_[index].encoder.encode_values(keys[index], rows, *arena_);
  }
  return index_->find_groups(keys, rows, *arena_);
}

/// Looks up the first row of each partition, as a batch of its own.
void Grouping::find_partition_groups() {
  const size_t count = partitions_.size();
  const std::span first_rows(arena_->allocate_array<uint16_t>(count), count);
  for (size_t index = 0; index < count; ++index) {
    first_rows[index] = partitions_[index].rows.find_first_row();
  }
  const std::span first_keys(arena_->allocate_array<Operand>(keys_.size()), keys_.size());
  for (size_t index = 0; index < keys_.size(); ++index) {
    std::construct_at(&first_keys[index], gather_rows(batch_keys_[index], first_rows, *arena_));
  }
  const uint32_t* groups = find_groups(first_keys, RowSet::make_full(count));
  for (RowPartition& partition : partitions_) partition.group = *groups++;
}

void Grouping::keep_groups(std::span<const uint32_t> groups) {
  std::vector<std::vector<int64_t>> codes(keys_.size());
  std::vector<std::vector<uint8_t>> null_flags(keys_.size());
  std::vector<SourceKey> source_keys;
  for (size_t index = 0; index < keys_.size(); ++index) {
    const GroupIndex::KeyColumn& column = index_->get_key_column(index);
    for (const uint32_t group : groups) {
      null_flags[index].push_back(column.null_flags[group]);
      codes[index].push_back(column.null_flags[group] != 0 ? 0 : column.values[group]);
    }
    keys_[index].encoder.keep_codes(codes[index]);
    source_keys.push_back({.null_flags = make_array_operand(null_flags[index].data()),
                           .codes = make_array_operand(codes[index].data())});
  }
  index_.emplace(keys_.size(), memory_limit_bytes_);
  partition_groups_.clear_groups();
  ByteReader unused_reader("");
  add_keys(source_keys, groups.size(), unused_reader);
}

void Grouping::keep_accepted_groups(size_t key_index, const GroupKeyFilter& filter,
                                    std::vector<uint32_t>& groups) const {
  const GroupIndex::KeyColumn& column = index_->get_key_column(key_index);
  std::erase_if(groups, [&](uint32_t group) {
    const int64_t code = column.values[group];
    const auto is_match = [&](const Value& value) {
      const auto* string = std::get_if<std::string>(&value);
      return string != nullptr ? *string == keys_[key_index].encoder.get_string(code)
                               : std::get<int64_t>(value) == code;
    };
    return column.null_flags[group] != 0 || std::ranges::none_of(filter.accepted_values, is_match);
  });
}

void Grouping::write_keys(std::span<const uint32_t> groups, ByteWriter& writer) const {
  if (!index_) return;
  writer.write_varint(groups.size());
  for (size_t index = 0; index < keys_.size(); ++index) {
    const GroupIndex::KeyColumn& column = index_->get_key_column(index);
    const KeyEncoder& encoder = keys_[index].encoder;
    if (encoder.get_interned_count() > 2 * groups.size()) {
      write_key_strings(encoder, column, groups, writer);
      continue;
    }
    encoder.write_interned(writer);
    if (!column.has_nulls) {
      write_constant_integers(writer, 0);
      write_group_integers(writer, groups, [&](uint32_t group) { return column.values[group]; });
      continue;
    }
    write_group_integers(writer, groups, [&](uint32_t group) { return column.null_flags[group]; });
    write_group_integers(writer, groups, [&](uint32_t group) {
      return column.null_flags[group] != 0 ? column.bounds.min : column.values[group];
    });
  }
}

void Grouping::take_keys(ByteWriter& writer) {
  if (!index_) return;
  writer.write_varint(get_group_count());
  for (size_t index = 0; index < keys_.size(); ++index) {
    const GroupIndex::KeyColumn& column = index_->get_key_column(index);
    std::exchange(keys_[index].encoder, KeyEncoder(keys_[index].type)).write_interned(writer);
    write_integers(writer, std::span(column.null_flags).subspan(1));
    std::vector<int64_t> values;
    if (column.has_nulls) {
      // The placeholder of a NULL would widen the array.
      values = column.values;
      for (size_t group = 1; group < values.size(); ++group) {
        if (column.null_flags[group] != 0) values[group] = column.bounds.min;
      }
    }
    write_integers(writer, std::span(column.has_nulls ? values : column.values).subspan(1));
  }
  index_.emplace(keys_.size(), memory_limit_bytes_);
  partition_groups_.clear_groups();
}

std::vector<uint32_t> Grouping::merge_keys(ByteReader& reader,
                                           std::span<const GroupKeyFilter> filters) {
  if (!index_ && filters.empty()) return {1};
  const size_t group_count = reader.read_count();
  std::vector<SourceKey> source_keys;
  for (Key& key : keys_) {
    source_keys.push_back({key.encoder.read_interned(reader), read_integers(reader, group_count),
                           read_integers(reader, group_count)});
  }
  if (filters.empty()) return add_keys(source_keys, group_count, reader);
  std::vector<uint64_t> accepted_groups(count_words(group_count), ~uint64_t{0});
  for (const GroupKeyFilter& filter : filters)
    filter_groups(reader, filter, group_count, accepted_groups);
  if (index_) return add_keys(source_keys, group_count, reader, accepted_groups.data());
  std::vector<uint32_t> groups(group_count);
  for (size_t index = 0; index < group_count; ++index) {
    groups[index] = is_bit_set(accepted_groups.data(), index) ? 1 : 0;
  }
  return groups;
}

std::vector<uint32_t> Grouping::add_keys(std::span<const SourceKey> source_keys, size_t group_count,
                                         ByteReader& reader, const uint64_t* accepted_groups) {
  std::vector<uint32_t> groups(group_count);
  index_->expect_rows(group_count);
  std::vector<Operand> keys(keys_.size());
  for_each_slice(groups.size(), [&](const Slice& slice) {
    RowSet rows = slice.rows;
    if (accepted_groups != nullptr) rows.keep_rows(accepted_groups + slice.first_index / kWordBits);
    if (rows.is_empty()) return;
    for (size_t index = 0; index < keys.size(); ++index) {
      const SourceKey& source = source_keys[index];
      RowSet valid_rows = rows;
      keep_within_bounds(slice.copy_integers(source.null_flags), {0, 0}, valid_rows);
      keys[index] = KeyEncoder::translate_codes(
          slice.copy_integers(source.codes), source.translation, valid_rows, reader, slice.arena);
      keys[index].null_bitmap = make_null_bitmap(rows, valid_rows, slice.arena);
    }
    if (reader.has_failed()) return;
    std::copy_n(index_->find_groups(keys, rows, slice.arena), rows.get_batch_size(),
                &groups[slice.first_index]);
  });
  return groups;
}

size_t Grouping::count_string_bytes(size_t key_index, std::span<const uint32_t> groups) const {
  const Key& key = keys_[key_index];
  if (get_physical_type(key.type) != PhysicalType::kBytes) return 0;
  const GroupIndex::KeyColumn& codes = index_->get_key_column(key_index);
  size_t size_bytes = 0;
  for (const uint32_t group : groups) {
    if (codes.null_flags[group] == 0)
      size_bytes += key.encoder.get_string(codes.values[group]).size();
  }
  return size_bytes;
}

void Grouping::append_keys(size_t key_index, std::span<const uint32_t> groups,
                           Column& column) const {
  const Key& key = keys_[key_index];
  const GroupIndex::KeyColumn& codes = index_->get_key_column(key_index);
  if (get_physical_type(key.type) == PhysicalType::kInt64 && !key.bins && !codes.has_nulls) {
    std::ranges::transform(groups, column.extend_int64(groups.size()).begin(),
                           [&](uint32_t group) { return codes.values[group]; });
    return;
  }
  for (const uint32_t group : groups) {
    if (codes.null_flags[group] != 0) {
      column.append_null();
    } else {
      const int64_t code = codes.values[group];
      key.encoder.append_decoded(key.bins ? key.bins->restore_timestamp(code) : code, column);
    }
  }
}

}  // namespace nyala::exec
