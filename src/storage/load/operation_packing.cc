#include "storage/load/operation_packing.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "common/data/row_operation.h"
#include "common/data/value_codec.h"
#include "storage/format/compression.h"
#include "storage/format/integer_codec.h"
#include "storage/format/numeric_frame.h"

namespace nyala::storage {
namespace {

/// A group has at most this many cells, or one row. So its fields stay in the processor's cache.
constexpr size_t kMaxGroupCellCount = 64 << 10;
/// A field gets no dictionary if this many leading strings are distinct.
constexpr size_t kDistinctSampleCount = 64;
constexpr uint8_t kDoubleBitsExponent = 255;

/// The values are part of the format.
enum CellKind : uint8_t { kNull, kInteger, kDouble, kWideInteger, kString, kCellKindCount };

/// One position of the rows of a group. Each list has the values of the cells of its kind.
struct Field {
  void clear_cells() {
    kinds.clear();
    integers.clear();
    doubles.clear();
    wide_words.clear();
    strings.clear();
  }

  void add_cell(const ValueView& value) {
    if (const auto* integer = std::get_if<int64_t>(&value)) {
      kinds.push_back(kInteger);
      integers.push_back(*integer);
    } else if (const auto* bytes = std::get_if<std::string_view>(&value)) {
      kinds.push_back(kString);
      strings.push_back(*bytes);
    } else if (const auto* number = std::get_if<double>(&value)) {
      kinds.push_back(kDouble);
      doubles.push_back(*number);
    } else if (const auto* wide = std::get_if<Int128>(&value)) {
      kinds.push_back(kWideInteger);
      wide_words.push_back(static_cast<int64_t>(*wide));
      wide_words.push_back(static_cast<int64_t>(*wide >> 64));
    } else {
      kinds.push_back(kNull);
    }
  }

  std::vector<int64_t> kinds;
  std::vector<int64_t> integers;
  std::vector<double> doubles;
  /// The low and the high word of each.
  std::vector<int64_t> wide_words;
  std::vector<std::string_view> strings;
};

size_t get_group_row_count(size_t field_count, size_t remaining_row_count) {
  return std::min(remaining_row_count, std::max<size_t>(kMaxGroupCellCount / field_count, 1));
}

/// True if the rows of the reader's run have a mask of negative zeros. Requires a current row.
bool has_key_masks(const OperationReader& reader) {
  ByteReader row(reader.get_encoded_row());
  row.read_string();
  ValueView value;
  for (size_t index = 0; index < reader.get_values().size(); ++index)
    value_codec::decode_value(row, value);
  // A mask of 0 reads as a NULL, and leaves the last value unread.
  return reader.get_negative_zero_mask() != 0 || !row.is_at_end();
}

/// Returns the bytes of `encoded_row` that precede its values.
std::string_view get_row_prefix(std::string_view encoded_row, bool has_mask) {
  ByteReader row(encoded_row);
  row.read_string();
  if (has_mask) row.read_varint();
  return {encoded_row.data(), row.get_remaining().data()};
}

class Packer {
 public:
  std::string pack_runs(std::string_view operations) {
    output_.clear();
    string_bytes_.clear();
    for (reader_.reset_input(operations); reader_.advance_run();) write_run();
    std::string packed;
    ByteWriter packed_writer(packed);
    write_compressed(packed_writer, string_bytes_, Compression::kZstd);
    // The caller keeps the result, so it must have no spare capacity.
    return std::string(packed += output_);
  }

 private:
  void write_run() {
    // The first field has the prefixes.
    const size_t field_count = reader_.get_spec().get_value_count() + 1;
    writer_.write_varint(reader_.get_encoded_spec().size());
    string_bytes_ += reader_.get_encoded_spec();
    writer_.write_varint(field_count);
    writer_.write_varint(reader_.get_remaining_row_count());
    if (fields_.size() < field_count) fields_.resize(field_count);
    const std::span fields = std::span(fields_).first(field_count);
    while (const size_t row_count =
               get_group_row_count(field_count, reader_.get_remaining_row_count())) {
      for (Field& field : fields) field.clear_cells();
      bool has_masks = false;
      for (size_t row = 0; row < row_count; ++row) {
        reader_.advance_row();
        if (row == 0) has_masks = has_key_masks(reader_);
        fields[0].strings.push_back(get_row_prefix(reader_.get_encoded_row(), has_masks));
        for (Field* field = fields.data(); const ValueView& value : reader_.get_values())
          (++field)->add_cell(value);
      }
      write_strings(fields[0].strings);
      for (const Field& field : fields.subspan(1)) write_field(field);
    }
  }

  void write_field(const Field& field) {
    write_integers(writer_, field.kinds);
    if (!field.integers.empty()) write_integers(writer_, field.integers);
    if (!field.doubles.empty()) write_doubles(field.doubles);
    if (!field.wide_words.empty()) {
      for (const size_t word_index : {0, 1}) {
        integers_.assign_range(field.wide_words | std::views::drop(word_index) |
                               std::views::stride(2));
        write_integers(writer_, integers_);
      }
    }
    if (!field.strings.empty()) write_strings(field.strings);
  }

  void write_doubles(std::span<const double> values) {
    integers_.resize(values.size());
    uint8_t exponent = 0;
    while (exponent < kPowersOfTen.size() && !try_scale_doubles(values, exponent, integers_))
      ++exponent;
    if (exponent == kPowersOfTen.size()) {
      exponent = kDoubleBitsExponent;
      std::memcpy(integers_.data(), values.data(), values.size_bytes());
    }
    writer_.write_fixed(exponent);
    write_integers(writer_, integers_);
  }

  void write_strings(std::span<const std::string_view> values) {
    index_by_string_.erase(index_by_string_.begin(), index_by_string_.end());
    distinct_strings_.clear();
    integers_.clear();
    for (const std::string_view value : values) {
      const auto [entry, is_new] = index_by_string_.try_emplace(value, distinct_strings_.size());
      if (is_new) distinct_strings_.push_back(value);
      integers_.push_back(entry->second);
      if (integers_.size() == kDistinctSampleCount && distinct_strings_.size() == integers_.size())
        break;
    }
    const bool has_dictionary = distinct_strings_.size() < integers_.size();
    const std::span<const std::string_view> stored = has_dictionary ? distinct_strings_ : values;
    writer_.write_varint(stored.size());
    if (has_dictionary) write_integers(writer_, integers_);
    integers_.clear();
    for (const std::string_view value : stored) {
      integers_.push_back(static_cast<int64_t>(value.size()));
      string_bytes_ += value;
    }
    write_integers(writer_, integers_);
  }

  OperationReader reader_;
  std::string output_;
  ByteWriter writer_{output_};
  /// The specs and the strings of all fields, which one call compresses.
  std::string string_bytes_;
  std::vector<Field> fields_;
  std::vector<int64_t> integers_;
  absl::flat_hash_map<std::string_view, int64_t> index_by_string_;
  std::vector<std::string_view> distinct_strings_;
};

class Unpacker {
 public:
  Unpacker(std::string_view packed, size_t size_bytes) : reader_(packed), size_bytes_(size_bytes) {}

  Result<std::string> unpack_runs() {
    if (ByteReader copy = reader_; read_decompressed_size(copy) > size_bytes_)
      reader_.mark_failed();
    string_reader_ = ByteReader(read_compressed(reader_, string_bytes_));
    output_.reserve(size_bytes_ + value_codec::kMaxFixedBytes);
    while (!reader_.is_at_end()) read_run();
    if (!reader_.has_failed() && !string_reader_.has_failed() && string_reader_.is_at_end() &&
        output_.size() == size_bytes_) {
      return std::move(output_);
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "malformed packed operations: expected_bytes={} unpacked_bytes={}",
                      size_bytes_, output_.size());
  }

 private:
  /// The encoded cells of one field that no row has taken yet.
  struct EncodedField {
    const char* bytes = nullptr;
    const uint32_t* sizes = nullptr;
  };

  /// Short cells are copied with this fixed size, which may exceed them.
  static constexpr size_t kCopyBytes = 16;

  size_t get_remaining_bytes() const { return size_bytes_ - std::min(size_bytes_, output_.size()); }

  void read_run() {
    ByteWriter writer(output_);
    writer.write_raw(string_reader_.read_raw(reader_.read_varint()));
    const uint64_t field_count = reader_.read_varint();
    uint64_t remaining_row_count = reader_.read_varint();
    writer.write_varint(remaining_row_count);
    // Each cell takes a byte.
    if (field_count == 0 || output_.size() > size_bytes_ ||
        remaining_row_count > get_remaining_bytes() / field_count) {
      return reader_.mark_failed();
    }
    while (remaining_row_count != 0 && !reader_.has_failed()) {
      const size_t row_count = get_group_row_count(field_count, remaining_row_count);
      read_group(field_count, row_count);
      remaining_row_count -= row_count;
    }
  }

  void read_group(size_t field_count, size_t row_count) {
    cell_bytes_.clear();
    cell_sizes_.resize(field_count * row_count);
    std::vector<size_t> offsets;
    for (size_t index = 0; index < field_count; ++index) {
      offsets.push_back(cell_bytes_.size());
      const std::span sizes = std::span(cell_sizes_).subspan(index * row_count, row_count);
      index == 0 ? read_prefixes(sizes) : read_field(sizes);
      if (cell_bytes_.size() > get_remaining_bytes()) reader_.mark_failed();
      if (reader_.has_failed()) return;
    }
    const size_t group_bytes = cell_bytes_.size();
    cell_bytes_.append(kCopyBytes, 0);
    std::vector<EncodedField> fields;
    for (size_t index = 0; index < field_count; ++index)
      fields.push_back({&cell_bytes_[offsets[index]], &cell_sizes_[index * row_count]});
    ByteWriter(output_).write_in_place(group_bytes + kCopyBytes, [&fields, row_count](char* end) {
      for (size_t row = 0; row < row_count; ++row) {
        for (EncodedField& field : std::span(fields)) {
          const size_t size = field.sizes[row];
          const char* const source = std::exchange(field.bytes, field.bytes + size);
          std::memcpy(end, source, kCopyBytes);
          if (size > kCopyBytes) std::memcpy(end, source, size);
          end += size;
        }
      }
      return end;
    });
  }

  void read_prefixes(std::span<uint32_t> sizes) {
    read_strings(sizes.size());
    if (reader_.has_failed()) return;
    for (const auto& [size, prefix] : std::views::zip(sizes, field_.strings)) {
      size = static_cast<uint32_t>(prefix.size());
      cell_bytes_ += prefix;
    }
  }

  void read_field(std::span<uint32_t> sizes) {
    read_integers(sizes.size(), field_.kinds);
    std::array<size_t, kCellKindCount> counts{};
    for (const CellKind kind : {kNull, kInteger, kString, kDouble, kWideInteger})
      counts[kind] = std::ranges::count(field_.kinds, kind);
    if (std::ranges::fold_left(counts, size_t{0}, std::plus()) != sizes.size())
      reader_.mark_failed();
    read_integers(counts[kInteger], field_.integers);
    read_doubles(counts[kDouble]);
    read_integers(counts[kWideInteger], field_.wide_words);
    read_integers(counts[kWideInteger], high_words_);
    const size_t string_size_bytes = read_strings(counts[kString]);
    if (reader_.has_failed()) return;
    ByteWriter(cell_bytes_)
        .write_in_place(sizes.size() * value_codec::kMaxFixedBytes + string_size_bytes,
                        [&](char* output) { return encode_cells(output, sizes); });
  }

  char* encode_cells(char* output, std::span<uint32_t> sizes) const {
    const int64_t* kind = field_.kinds.data();
    const int64_t* integer = field_.integers.data();
    const double* number = field_.doubles.data();
    const int64_t* low_word = field_.wide_words.data();
    const int64_t* high_word = high_words_.data();
    const std::string_view* bytes = field_.strings.data();
    for (uint32_t& size : sizes) {
      const char* const start = output;
      if (*kind == kInteger) {
        output = value_codec::encode_value(output, *integer++);
      } else if (*kind == kString) {
        output = value_codec::encode_value(output, *bytes++);
      } else if (*kind == kDouble) {
        output = value_codec::encode_value(output, *number++);
      } else if (*kind == kWideInteger) {
        output = value_codec::encode_value(
            output, std::bit_cast<Int128>(std::array{*low_word++, *high_word++}));
      } else {
        output = value_codec::encode_null(output);
      }
      size = static_cast<uint32_t>(output - start);
      ++kind;
    }
    return output;
  }

  void read_integers(size_t count, std::vector<int64_t>& values) {
    values.resize(count);
    if (count != 0) PackedIntegers(reader_, count).unpack_values(values.data(), std::identity());
  }

  void read_doubles(size_t count) {
    if (count == 0) return;
    const auto exponent = reader_.read_fixed<uint8_t>();
    field_.doubles.resize(count);
    const PackedIntegers integers(reader_, count);
    if (exponent < kPowersOfTen.size()) {
      return integers.unpack_values(field_.doubles.data(), [=](int64_t integer) {
        return unscale_double(integer, exponent);
      });
    }
    if (exponent != kDoubleBitsExponent) reader_.mark_failed();
    integers.unpack_values(field_.doubles.data(),
                           [](int64_t integer) { return std::bit_cast<double>(integer); });
  }

  /// Returns their total size, which is within the remaining one unless reader_ has failed.
  size_t read_strings(size_t count) {
    if (count == 0) return 0;
    const uint64_t stored_count = reader_.read_varint();
    if (stored_count == 0 || stored_count > count) reader_.mark_failed();
    if (reader_.has_failed()) return 0;
    read_integers(stored_count < count ? count : 0, string_indexes_);
    read_integers(stored_count, string_sizes_);
    stored_strings_.clear();
    for (const int64_t size : string_sizes_)
      stored_strings_.push_back(string_reader_.read_raw(size));
    field_.strings.resize(count);
    size_t total_bytes = 0;
    for (size_t row = 0; row < count; ++row) {
      const size_t index = stored_count < count ? string_indexes_[row] : row;
      if (index >= stored_count) reader_.mark_failed();
      field_.strings[row] = stored_strings_[std::min<size_t>(index, stored_count - 1)];
      total_bytes += field_.strings[row].size();
    }
    if (total_bytes > get_remaining_bytes()) reader_.mark_failed();
    return total_bytes;
  }

  ByteReader reader_;
  const size_t size_bytes_;
  std::string string_bytes_;
  ByteReader string_reader_{{}};
  std::string output_;
  /// The cells of the present group, field by field.
  std::string cell_bytes_;
  std::vector<uint32_t> cell_sizes_;
  /// Its wide_words are only the low ones.
  Field field_;
  std::vector<int64_t> high_words_;
  std::vector<int64_t> string_indexes_;
  std::vector<int64_t> string_sizes_;
  std::vector<std::string_view> stored_strings_;
};

}  // namespace

std::string pack_operations(std::string_view operations) {
  thread_local Packer packer;
  return packer.pack_runs(operations);
}

Result<std::string> unpack_operations(std::string_view packed, size_t size_bytes) {
  return Unpacker(packed, size_bytes).unpack_runs();
}

}  // namespace nyala::storage
