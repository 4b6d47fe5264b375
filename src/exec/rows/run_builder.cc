#include "exec/rows/run_builder.h"

#include <cstring>
#include <numeric>

#include "exec/expression/operand_operations.h"

namespace nyala::exec {
namespace {

static_assert(kMaxRunRows - 1 <= UINT16_MAX && kRunPartitionCount - 1 == UINT8_MAX);

/// The reader of one partition would miss the cache for each string among more bytes than this.
constexpr size_t kMaxScatteredStringBytes = 64 << 10;

/// Returns the end of the copy. Most strings are short, and a call would take longer than they do.
[[gnu::always_inline]] inline char* copy_characters(std::string_view string, char* output) {
  const size_t size = string.size();
  const auto copy_ends = [&]<size_t kBytes> {
    std::memcpy(output, string.data(), kBytes);
    std::memcpy(output + size - kBytes, string.data() + size - kBytes, kBytes);
  };
  if (size >= 8 && size <= 16) {
    copy_ends.template operator()<8>();
  } else if (size > 16 && size <= 32) {
    copy_ends.template operator()<16>();
  } else {
    std::ranges::copy(string, output);
  }
  return output + size;
}

/// Gives the column its own copy of its strings, in the order of its rows.
void cluster_strings(ColumnArray& column, size_t row_count) {
  const std::span strings(reinterpret_cast<std::string_view*>(column.elements.get_data()),
                          row_count);
  size_t size_bytes = 0;
  for (const std::string_view string : strings) size_bytes += string.size();
  column.characters = PaddedArray<char>(size_bytes);
  char* next = column.characters.get_data();
  for (size_t row = 0; row < row_count; ++row) {
    prefetch_later_string(strings.data(), row, row_count);
    const std::string_view string = std::exchange(strings[row], {next, strings[row].size()});
    next = copy_characters(string, next);
  }
}

size_t get_element_bytes(bool is_wide) { return is_wide ? sizeof(Int128) : sizeof(int64_t); }

template <class T>
void resize_array(PaddedArray<T>& array, size_t used_count, size_t capacity) {
  PaddedArray<T> resized(capacity);
  std::copy_n(array.get_data(), used_count, resized.get_data());
  array = std::move(resized);
}

template <class Source, class Target>
void permute_elements(const void* source, const uint16_t* order, size_t row_count, void* target,
                      Source base = 0) {
  const auto* input = static_cast<const Source*>(source);
  auto* output = static_cast<Target*>(target);
  if (order == nullptr) {
    for (size_t row = 0; row < row_count; ++row) output[row] = input[row] - base;
    return;
  }
#pragma GCC unroll 4
  for (size_t row = 0; row < row_count; ++row) output[row] = input[order[row]] - base;
}

}  // namespace

RunBuilder::RunBuilder(std::span<const Type> types, std::span<const uint32_t> partition_key_indexes,
                       size_t max_row_count, size_t max_bytes)
    : key_indexes_(std::from_range, partition_key_indexes),
      max_row_count_(max_row_count),
      max_bytes_(max_bytes) {
  for (const Type type : types) {
    buffers_.emplace_back(type, get_physical_type(type) == PhysicalType::kBytes);
  }
}

bool RunBuilder::is_full() const {
  return row_count_ > 0 &&
         (row_count_ + kMaxBlockRows > max_row_count_ ||
          row_count_ * buffers_.size() * sizeof(int64_t) + string_bytes_ > max_bytes_);
}

size_t RunBuilder::get_size_bytes() const {
  size_t size_bytes = strings_.get_size_bytes() + arena_.get_size_bytes() + partitions_.capacity();
  for (const ColumnBuffer& buffer : buffers_) {
    size_bytes += buffer.elements.get_size_bytes() + buffer.null_flags.get_size_bytes();
  }
  return size_bytes;
}

void RunBuilder::reserve_rows(size_t row_count) {
  if (row_count <= capacity_) return;
  const size_t max_row_count =
      std::min(kMaxRunRows, max_bytes_ / (buffers_.size() * sizeof(int64_t) + 1) + kMaxBlockRows);
  capacity_ = std::max(row_count, std::min(4 * capacity_, max_row_count));
  for (ColumnBuffer& buffer : buffers_) {
    const size_t element_bytes = get_element_bytes(buffer.is_wide);
    resize_array(buffer.elements, row_count_ * element_bytes, capacity_ * element_bytes);
    resize_array(buffer.null_flags, buffer.has_nulls ? row_count_ : 0, capacity_);
  }
}

void RunBuilder::add_batch(std::span<const Operand> columns, size_t row_count,
                           const uint32_t* partitions) {
  const RowSet rows = RowSet::make_full(row_count);
  reserve_rows(row_count_ + row_count);
  for (size_t index = 0; index < columns.size(); ++index) {
    append_column(buffers_[index], columns[index], rows);
  }
  if (partitions != nullptr) {
    partitions_.append_range(std::span(partitions, row_count));
  } else if (!key_indexes_.empty()) {
    arena_.release_arrays();
    auto* keys = arena_.allocate_array<Operand>(key_indexes_.size());
    for (size_t index = 0; index < key_indexes_.size(); ++index) {
      std::construct_at(keys + index, columns[key_indexes_[index]]);
    }
    const uint64_t* hashes = hasher_.hash_keys({keys, key_indexes_.size()}, rows, arena_);
    partitions_.resize(row_count_ + row_count);
    uint8_t* output = &partitions_[row_count_];
    // The multiplier differs from those of the hash tables that later hold one partition.
    for (size_t row = 0; row < row_count; ++row) {
      output[row] = (hashes[row] * 0xa076'1d64'78bd'642f) >> 56;
    }
  }
  row_count_ += row_count;
}

void RunBuilder::append_column(ColumnBuffer& buffer, const Operand& values, const RowSet& rows) {
  const size_t row_count = rows.get_batch_size();
  const RowSet valid_rows = find_valid_rows(values, rows);
  const RowSet null_rows = subtract_rows(rows, valid_rows);
  if (!buffer.has_nulls && !null_rows.is_empty()) {
    buffer.has_nulls = true;
    std::fill_n(buffer.null_flags.get_data(), row_count_, 0);
  }
  if (buffer.has_nulls) {
    std::fill_n(&buffer.null_flags[row_count_], row_count, 0);
    blend_integers(make_integer_constant(1), null_rows, {&buffer.null_flags[row_count_], 1});
  }
  if (values.has_strings()) {
    append_strings(buffer, values, valid_rows);
    const auto* strings = reinterpret_cast<std::string_view*>(buffer.elements.get_data());
    for (const std::string_view string : std::span(strings + row_count_, row_count)) {
      string_bytes_ += string.size();
    }
    return;
  }
  if (!values.is_packed() && !buffer.is_wide) widen_integers(buffer);
  if (buffer.is_wide) {
    Int128* output = reinterpret_cast<Int128*>(buffer.elements.get_data()) + row_count_;
    for (size_t row = 0; row < row_count; ++row) {
      output[row] = values.is_null(row) ? 0 : values.get_wide_integer(row);
    }
    return;
  }
  const PackedOutput output{&buffer.elements[row_count_ * sizeof(int64_t)], sizeof(int64_t)};
  convert_integers(values, row_count, output);
  // An arbitrary element could be the bytes of another row or query.
  if (buffer.has_nulls) blend_integers(make_integer_constant(0), null_rows, output);
  if (values.layout == Layout::kIntegers) {
    buffer.bounds.include_bounds(find_bounds(values, valid_rows));
  }
}

void RunBuilder::append_strings(ColumnBuffer& buffer, const Operand& values,
                                const RowSet& valid_rows) {
  auto* output = reinterpret_cast<std::string_view*>(buffer.elements.get_data()) + row_count_;
  const size_t row_count = valid_rows.get_batch_size();
  const auto copy_string = [&](std::string_view string) {
    char* copy = strings_.allocate_characters(string.size());
    copy_characters(string, copy);
    return std::string_view(copy, string.size());
  };
  if (values.null_bitmap != nullptr) std::fill_n(output, row_count, "");
  const std::span entries = values.dictionary.entries;
  if (values.layout != Layout::kDictionary || 2 * entries.size() > row_count) {
    return valid_rows.for_each_row(
        [&](size_t row) { output[row] = copy_string(values.get_string(row)); });
  }
  // The rows with one code share a copy of a short string. Sharing a long one would hide the memory
  // that a sort or the wire format needs.
  std::vector<std::string_view> copies(entries.size());
  visit_packed(values, [&](auto get_code) {
    valid_rows.for_each_row([&](size_t row) {
      const int64_t code = get_code(row);
      if (copies[code].data() == nullptr || copies[code].size() > kMaxShortStringBytes) {
        copies[code] = copy_string(entries[code]);
      }
      output[row] = copies[code];
    });
  });
}

void RunBuilder::widen_integers(ColumnBuffer& buffer) const {
  PaddedArray<char> wide(capacity_ * sizeof(Int128));
  permute_elements<int64_t, Int128>(buffer.elements.get_data(), nullptr, row_count_,
                                    wide.get_data());
  buffer.elements = std::move(wide);
  buffer.is_wide = true;
}

RunPointer RunBuilder::take_run() {
  RowRun::PartitionOffsets offsets{};
  uint16_t* order = nullptr;
  if (partitions_.empty()) {
    offsets[1] = row_count_;
  } else {
    for (const uint8_t partition : partitions_) ++offsets[partition + 1];
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  if (!partitions_.empty()) {
    arena_.release_arrays();
    order = arena_.allocate_array<uint16_t>(row_count_);
    RowRun::PartitionOffsets next_rows = offsets;
    for (size_t row = 0; row < row_count_; ++row) order[next_rows[partitions_[row]]++] = row;
  }
  std::vector<ColumnArray> columns;
  columns.reserve(buffers_.size());
  for (ColumnBuffer& buffer : buffers_) columns.push_back(take_column(buffer, order));
  ScratchArena strings = std::exchange(strings_, {});
  if (order != nullptr && strings.get_size_bytes() > kMaxScatteredStringBytes) {
    for (ColumnArray& column : columns) {
      if (column.layout == Layout::kStrings) cluster_strings(column, row_count_);
    }
    strings = {};
  }
  row_count_ = 0;
  string_bytes_ = 0;
  partitions_.clear();
  return std::make_shared<const RowRun>(offsets, std::move(columns), std::move(strings));
}

ColumnArray RunBuilder::take_column(ColumnBuffer& buffer, const uint16_t* order) const {
  const bool has_strings = get_physical_type(buffer.type) == PhysicalType::kBytes;
  ColumnArray column = ColumnArray::allocate(
      buffer.type, buffer.bounds, buffer.is_wide && !has_strings, buffer.has_nulls, row_count_);
  char* const source = buffer.elements.get_data();
  if (buffer.has_nulls) {
    permute_elements<uint8_t, uint8_t>(buffer.null_flags.get_data(), order, row_count_,
                                       column.null_flags.get_data());
  }
  if (buffer.has_nulls && column.layout == Layout::kIntegers) {
    auto* integers = reinterpret_cast<int64_t*>(source);
    for (size_t row = 0; row < row_count_; ++row) {
      integers[row] |= column.bounds.min & -int64_t{buffer.null_flags[row]};
    }
  }
  if (buffer.is_wide) {
    permute_elements<UInt128, UInt128>(source, order, row_count_, column.elements.get_data());
  } else if (column.width != 0) {
    visit_width(column.width, [&]<class Element>(Element) {
      permute_elements<uint64_t, Element>(source, order, row_count_, column.elements.get_data(),
                                          column.base);
    });
  }
  buffer.has_nulls = false;
  buffer.bounds = {};
  return column;
}

std::vector<RunPointer> gather_runs(std::span<const ColumnArray> columns,
                                    std::span<const Type> types, std::span<const uint32_t> rows,
                                    ScratchArena& arena, const uint32_t* partitions) {
  std::vector<RunPointer> runs;
  RunBuilder builder(types, {});
  std::vector<Operand> operands(columns.size());
  for (size_t first = 0; first < rows.size(); first += kMaxBlockRows) {
    const std::span batch = rows.subspan(first, std::min(rows.size() - first, kMaxBlockRows));
    arena.release_arrays();
    for (size_t index = 0; index < columns.size(); ++index) {
      operands[index] = columns[index].gather_rows(batch, arena);
    }
    builder.add_batch(operands, batch.size(), partitions != nullptr ? partitions + first : nullptr);
    if (builder.is_full() || first + batch.size() == rows.size())
      runs.push_back(builder.take_run());
  }
  return runs;
}

}  // namespace nyala::exec
