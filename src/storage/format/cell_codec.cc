#include "storage/format/cell_codec.h"

#include <numeric>
#include <optional>
#include <ranges>

#include "storage/format/integer_codec.h"
#include "storage/format/page_codec.h"
#include "storage/format/page_format.h"

namespace nyala::storage {
namespace {

/// The values of a kBytes page.
class EncodedStrings {
 public:
  /// Leaves `reader` at the indexes of the entries if has_indexes(), and else after the page.
  EncodedStrings(ByteReader& reader, size_t value_count) {
    const auto encoding = reader.read_fixed<StringEncoding>();
    has_indexes_ = encoding == StringEncoding::kDictionary;
    entry_count_ = has_indexes_ ? reader.read_varint() : value_count;
    if (entry_count_ > value_count || (!has_indexes_ && encoding != StringEncoding::kPlain)) {
      reader.mark_failed();
      entry_count_ = 0;
    }
    entries_ = reader.get_remaining();
    skip_integers(reader, entry_count_);
    skip_compressed(reader);
  }

  bool has_indexes() const { return has_indexes_; }

  /// Returns nullopt on malformed input.
  std::optional<std::string> read_entry(size_t index) const {
    if (index >= entry_count_) return std::nullopt;
    ByteReader reader(entries_);
    const std::vector<uint64_t> offsets = read_offsets(reader);
    const uint64_t size = offsets[index + 1] - offsets[index];
    std::string scratch;
    const ExpandedRange range = read_compressed_range(reader, offsets[index], size, scratch);
    if (reader.has_failed()) return std::nullopt;
    return std::string(range.bytes.substr(offsets[index] - range.offset, size));
  }

  /// Calls `visit(index)` for the entries that equal `value`, until it returns true. Returns false
  /// on malformed input.
  bool visit_equal_entries(std::string_view value, absl::FunctionRef<bool(size_t)> visit) const {
    ByteReader reader(entries_);
    const std::vector<int64_t> lengths = PackedIntegers(reader, entry_count_).get_values();
    std::string scratch;
    ByteReader bytes(read_compressed(reader, scratch));
    for (size_t index = 0; index < lengths.size(); ++index) {
      const std::string_view entry = bytes.read_raw(lengths[index]);
      // Neighboring keys share their first bytes.
      if (entry.size() != value.size() || (!entry.empty() && entry.back() != value.back()))
        continue;
      if (entry == value && visit(index)) break;
    }
    return !reader.has_failed() && !bytes.has_failed();
  }

  /// The same for strictly ascending entries. It expands only the parts that a binary search needs.
  bool visit_equal_sorted_entry(std::string_view value,
                                absl::FunctionRef<bool(size_t)> visit) const {
    ByteReader start(entries_);
    const std::vector<uint64_t> offsets = read_offsets(start);
    std::string scratch;
    for (size_t low = 0, high = entry_count_; low < high;) {
      const size_t middle = (low + high) / 2;
      ByteReader reader = start;
      const ExpandedRange range = read_compressed_range(
          reader, offsets[middle], offsets[middle + 1] - offsets[middle], scratch);
      if (reader.has_failed()) return false;
      const auto get_entry = [&](size_t index) {
        return range.bytes.substr(offsets[index] - range.offset,
                                  offsets[index + 1] - offsets[index]);
      };
      // The entries that are wholly within `range`.
      const size_t begin = find_partition_point(
          low, middle, [&](size_t index) { return offsets[index] < range.offset; });
      const size_t end = find_partition_point(middle, high, [&](size_t index) {
        return offsets[index + 1] <= range.offset + range.bytes.size();
      });
      const size_t bound =
          find_partition_point(begin, end, [&](size_t index) { return get_entry(index) < value; });
      if (bound < end && get_entry(bound) == value) {
        visit(bound);
        break;
      }
      if (bound > begin) low = bound;
      if (bound < end) high = bound;
    }
    return true;
  }

 private:
  /// Returns the first index in [begin, end) for which `is_before` is false, or `end`.
  static size_t find_partition_point(size_t begin, size_t end,
                                     absl::FunctionRef<bool(size_t)> is_before) {
    const auto indexes = std::views::iota(begin, end);
    return begin +
           static_cast<size_t>(std::ranges::partition_point(indexes, is_before) - indexes.begin());
  }

  /// Returns where each entry starts, and where the last one ends. They never descend.
  std::vector<uint64_t> read_offsets(ByteReader& reader) const {
    std::vector<uint32_t> lengths(entry_count_);
    const PackedIntegers packed(reader, entry_count_);
    packed.unpack_scaled(lengths.data(), packed.get_min(), packed.get_divisor());
    std::vector<uint64_t> offsets(entry_count_ + 1);
    std::inclusive_scan(lengths.begin(), lengths.end(), offsets.begin() + 1, std::plus(),
                        uint64_t{0});
    return offsets;
  }

  bool has_indexes_;
  size_t entry_count_;
  /// Starts with their lengths, which their bytes follow.
  std::string_view entries_;
};

/// Returns the page's row count.
size_t skip_page(ByteReader& reader, PhysicalType type) {
  const NullMask mask = read_null_mask(reader);
  if (type == PhysicalType::kDouble) reader.read_fixed<uint8_t>();
  if (type == PhysicalType::kInt128) skip_integers(reader, mask.value_count);
  if (type != PhysicalType::kBytes || EncodedStrings(reader, mask.value_count).has_indexes()) {
    skip_integers(reader, mask.value_count);
  }
  return mask.row_count;
}

Value read_double_cell(ByteReader& reader, size_t count, size_t index) {
  const auto encoding = reader.read_fixed<uint8_t>();
  const int64_t integer = read_integer_at(reader, count, index);
  if (encoding < kPowersOfTen.size()) return unscale_double(integer, encoding);
  if (encoding == kFloatBitsEncoding) {
    return double{std::bit_cast<float>(static_cast<int32_t>(integer))};
  }
  if (encoding != kDoubleBitsEncoding) reader.mark_failed();
  return std::bit_cast<double>(integer);
}

Value read_string_cell(ByteReader& reader, size_t count, size_t index) {
  const EncodedStrings strings(reader, count);
  if (strings.has_indexes()) index = read_integer_at(reader, count, index);
  std::optional<std::string> entry = strings.read_entry(index);
  if (entry) return *std::move(entry);
  reader.mark_failed();
  return {};
}

Value read_cell(ByteReader& reader, PhysicalType type, size_t row) {
  const NullMask mask = read_null_mask(reader);
  if (row >= mask.row_count) reader.mark_failed();
  if (reader.has_failed() || is_bit_set(mask.bitmap.data(), row)) return {};
  size_t index = row;
  if (const uint64_t* nulls = mask.get_bitmap()) {
    index -= std::popcount(nulls[row / 64] & ((uint64_t{1} << row % 64) - 1));
    for (size_t word = 0; word < row / 64; ++word) index -= std::popcount(nulls[word]);
  }
  switch (type) {
    case PhysicalType::kInt64:
      return read_integer_at(reader, mask.value_count, index);
    case PhysicalType::kDouble:
      return read_double_cell(reader, mask.value_count, index);
    case PhysicalType::kInt128: {
      const int64_t low = read_integer_at(reader, mask.value_count, index);
      return join_words(low, read_integer_at(reader, mask.value_count, index));
    }
    case PhysicalType::kBytes:
      return read_string_cell(reader, mask.value_count, index);
  }
  std::unreachable();
}

void visit_equal_strings(ByteReader& reader, size_t count, bool is_ascending,
                         std::string_view value, absl::FunctionRef<bool(size_t)> visit) {
  const EncodedStrings strings(reader, count);
  const auto visit_entry = [&](size_t index) {
    if (!strings.has_indexes()) return visit(index);
    // The entries of a dictionary are distinct.
    visit_equal_integers(reader, count, static_cast<int64_t>(index), visit);
    return true;
  };
  const bool is_well_formed = is_ascending ? strings.visit_equal_sorted_entry(value, visit_entry)
                                           : strings.visit_equal_entries(value, visit_entry);
  if (!is_well_formed) reader.mark_failed();
}

std::unexpected<Error> make_malformed_error(std::string_view base, std::string_view delta) {
  return make_error(ErrorCode::kCorruption, "malformed page: base_size={} delta_size={}",
                    base.size(), delta.size());
}

}  // namespace

Result<Value> decode_cell(std::string_view base, std::string_view delta, PhysicalType type,
                          size_t row) {
  std::string_view page = base;
  if (!delta.empty()) {
    ByteReader reader(delta);
    const size_t row_count = skip_page(reader, type);
    visit_equal_integers(reader, row_count, static_cast<int64_t>(row), [&](size_t index) {
      page = delta;
      row = index;
      return true;
    });
    if (reader.has_failed() || !reader.is_at_end()) return make_malformed_error(base, delta);
  }
  ByteReader reader(page);
  Value value = read_cell(reader, type, row);
  if (reader.has_failed()) return make_malformed_error(base, delta);
  return value;
}

Result<RowBitmap> decode_delta_rows(std::string_view delta, PhysicalType type) {
  RowBitmap rows{};
  if (delta.empty()) return rows;
  ByteReader reader(delta);
  const size_t row_count = skip_page(reader, type);
  for (const int64_t row : PackedIntegers(reader, row_count).get_values()) {
    if (static_cast<uint64_t>(row) >= kMaxBlockRows) return make_malformed_error({}, delta);
    set_bit(rows.data(), row);
  }
  if (reader.has_failed() || !reader.is_at_end()) return make_malformed_error({}, delta);
  return rows;
}

Result<void> visit_equal_cells(std::string_view base, std::string_view delta, PhysicalType type,
                               bool is_ascending, const ValueView& value,
                               absl::FunctionRef<bool(size_t)> visit) {
  ByteReader reader(base);
  const NullMask mask = read_null_mask(reader);
  const bool is_searchable = delta.empty() && mask.get_bitmap() == nullptr;
  if (is_searchable && type == PhysicalType::kInt64) {
    visit_equal_integers(reader, mask.row_count, std::get<int64_t>(value), visit);
  } else if (is_searchable && type == PhysicalType::kBytes) {
    visit_equal_strings(reader, mask.row_count, is_ascending, std::get<std::string_view>(value),
                        visit);
  } else {
    ASSIGN_OR_RETURN(Page page, decode_page(base, type, nullptr));
    if (!delta.empty()) RETURN_IF_ERROR(apply_delta(delta, type, page));
    for (size_t row = 0; row < page.get_row_count(); ++row) {
      if (is_same_value(page.get_value(row), value) && visit(row)) break;
    }
  }
  if (reader.has_failed()) return make_malformed_error(base, delta);
  return {};
}

}  // namespace nyala::storage
