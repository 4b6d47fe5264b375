#include "storage/format/page_codec.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <vector>

#include "storage/format/compression.h"
#include "storage/format/integer_codec.h"
#include "storage/format/page_format.h"

namespace nyala::storage {
namespace {

/// The search for repeated strings ends if this many leading values are nearly all distinct.
constexpr size_t kDistinctSampleCount = 512;
/// A larger page always gets a dictionary, because even a few of its rows may share a long default.
constexpr size_t kMaxPlainStringBytes = 8 << 20;

/// Returns `get_value(row)` for each of the first `row_count` rows that is not NULL.
template <class GetValue>
auto collect_values(const Page& page, size_t row_count, GetValue get_value) {
  std::vector<decltype(get_value(0))> values(row_count);
  auto* output = values.data();
  page.visit_non_null_rows(row_count, [&](size_t row) { *output++ = get_value(row); });
  values.resize(output - values.data());
  return values;
}

std::vector<int64_t> collect_integers(const Page& page, size_t row_count) {
  return collect_values(page, row_count, [&](size_t row) { return page.get_int64(row); });
}

std::vector<int64_t> read_integer_vector(ByteReader& reader, size_t count) {
  return PackedIntegers(reader, count).get_values();
}

void write_null_mask(ByteWriter& writer, const Page& page, size_t row_count) {
  writer.write_varint(row_count);
  const auto* bitmap = reinterpret_cast<const char*>(page.get_null_bitmap());
  std::string bytes;
  if (bitmap != nullptr) bytes.assign(bitmap, (row_count + 7) / 8);
  write_compressed(writer, bytes, Compression::kLz4);
}

/// Returns a frame for `integers`. `may_multiply` allows it a multiplier.
IntegerFrame choose_frame_for(const PackedIntegers& integers, bool may_multiply) {
  const auto min = static_cast<int64_t>(integers.get_min());
  const uint64_t divisor = std::max<uint64_t>(integers.get_divisor(), 1);
  const uint64_t max_offset = std::numeric_limits<int64_t>::max() - integers.get_min();
  const uint64_t range = std::min(integers.get_max_element(), max_offset / divisor) * divisor;
  return choose_integer_frame(
      {min, static_cast<int64_t>(integers.get_min() + range), may_multiply ? divisor : 1}, 0);
}

void fill_frame(Page& page, IntegerFrame frame, const PackedIntegers& integers, size_t count) {
  const uint64_t offset = (integers.get_min() - frame.base) / frame.multiplier;
  const uint64_t step = integers.get_divisor() / frame.multiplier;
  page.fill_unsigned_elements(
      count, [&]<class Element>(Element* output) { integers.unpack_scaled(output, offset, step); });
}

Page read_integers(ByteReader& reader, const NullMask& mask) {
  const PackedIntegers integers(reader, mask.value_count);
  const IntegerFrame frame = choose_frame_for(integers, true);
  Page page = Page::create_uninitialized(frame, mask.row_count, mask.get_bitmap());
  fill_frame(page, frame, integers, mask.value_count);
  return page;
}

void write_doubles(ByteWriter& writer, const Page& page, size_t row_count) {
  if (page.get_kind() == PageKind::kScaledDouble) {
    writer.write_fixed(page.get_exponent());
    return write_integers(writer, collect_integers(page, row_count));
  }
  const std::vector<double> values =
      collect_values(page, row_count, [&](size_t row) { return page.get_double(row); });
  std::vector<int64_t> integers(values.size());
  uint8_t encoding = 0;
  while (encoding < kPowersOfTen.size() && !try_scale_doubles(values, encoding, integers))
    ++encoding;
  if (encoding == kPowersOfTen.size()) {
    const bool are_floats = std::ranges::all_of(values, [](double value) {
      return std::fabs(value) <= std::numeric_limits<float>::max() &&
             static_cast<float>(value) == value;
    });
    encoding = are_floats ? kFloatBitsEncoding : kDoubleBitsEncoding;
    std::ranges::transform(values, integers.begin(), [=](double value) -> int64_t {
      return are_floats ? std::bit_cast<int32_t>(static_cast<float>(value))
                        : std::bit_cast<int64_t>(value);
    });
  }
  writer.write_fixed(encoding);
  write_integers(writer, integers);
}

Page read_doubles(ByteReader& reader, const NullMask& mask) {
  const auto encoding = reader.read_fixed<uint8_t>();
  const PackedIntegers integers(reader, mask.value_count);
  if (const IntegerFrame frame = choose_frame_for(integers, false);
      encoding < kPowersOfTen.size() && frame.width < 8) {
    Page page = Page::create_uninitialized(frame, encoding, mask.row_count, mask.get_bitmap());
    fill_frame(page, frame, integers, mask.value_count);
    return page;
  }
  Page page = Page::create_uninitialized(PageKind::kDouble, mask.row_count, mask.get_bitmap());
  page.fill_elements<double>(mask.value_count, [&](double* output) {
    if (encoding < kPowersOfTen.size()) {
      integers.unpack_values(output,
                             [=](int64_t integer) { return unscale_double(integer, encoding); });
    } else if (encoding == kFloatBitsEncoding) {
      integers.unpack_values(output, [](int64_t integer) -> double {
        return std::bit_cast<float>(static_cast<int32_t>(integer));
      });
    } else {
      if (encoding != kDoubleBitsEncoding) reader.mark_failed();
      integers.unpack_values(output,
                             [](int64_t integer) { return std::bit_cast<double>(integer); });
    }
  });
  return page;
}

/// Writes signed low words and then high words, which are all zero for values that fit int64_t.
void write_wide_integers(ByteWriter& writer, std::span<const Int128> values) {
  std::vector<int64_t> low_words(values.size());
  std::vector<int64_t> high_words(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    low_words[index] = static_cast<int64_t>(values[index]);
    high_words[index] = static_cast<int64_t>((values[index] >> 64) + (low_words[index] < 0));
  }
  write_integers(writer, low_words);
  write_integers(writer, high_words);
}

Page read_wide_integers(ByteReader& reader, const NullMask& mask) {
  const std::vector<int64_t> low_words = read_integer_vector(reader, mask.value_count);
  const std::vector<int64_t> high_words = read_integer_vector(reader, mask.value_count);
  Page page = Page::create_uninitialized(PageKind::kInt128, mask.row_count, mask.get_bitmap());
  page.fill_elements<Int128>(mask.value_count, [&](Int128* output) {
    std::ranges::transform(low_words, high_words, output, join_words);
  });
  return page;
}

size_t sum_sizes(std::span<const std::string_view> values) {
  size_t size_bytes = 0;
  for (const std::string_view value : values) size_bytes += value.size();
  return size_bytes;
}

void write_string_list(ByteWriter& writer, std::span<const std::string_view> values) {
  std::vector<int64_t> lengths;
  lengths.reserve(values.size());
  for (const std::string_view value : values) lengths.push_back(static_cast<int64_t>(value.size()));
  write_integers(writer, lengths);
  if (values.size() == 1) return write_compressed(writer, values.front(), Compression::kZstd);
  std::string bytes;
  bytes.reserve(sum_sizes(values));
  for (const std::string_view value : values) bytes.append(value);
  write_seekable(writer, bytes);
}

std::vector<std::string_view> read_string_list(ByteReader& reader, size_t count,
                                               std::string& scratch) {
  const std::vector<int64_t> lengths = read_integer_vector(reader, count);
  ByteReader bytes(read_compressed(reader, scratch));
  std::vector<std::string_view> values(count);
  for (size_t index = 0; index < count; ++index) values[index] = bytes.read_raw(lengths[index]);
  if (bytes.has_failed() || !bytes.is_at_end()) reader.mark_failed();
  return values;
}

/// Distinct strings in order of first use, and the index of each value among them.
struct LocalDictionary {
  std::vector<std::string_view> entries;
  std::vector<int64_t> indexes;
};

LocalDictionary index_codes(const Page& page, size_t row_count) {
  LocalDictionary local;
  std::vector<int16_t> index_by_code(page.get_dictionary()->get_dictionary().entries.size(), -1);
  local.indexes = collect_values(page, row_count, [&](size_t row) -> int64_t {
    int16_t& index = index_by_code[page.get_code(row)];
    if (index < 0) {
      index = static_cast<int16_t>(local.entries.size());
      local.entries.push_back(page.get_string(row));
    }
    return index;
  });
  return local;
}

std::optional<LocalDictionary> index_strings(std::span<const std::string_view> values,
                                             bool is_exhaustive) {
  LocalDictionary local;
  absl::flat_hash_map<std::string_view, int64_t> index_by_value(kDistinctSampleCount);
  // The last repeated value, which spares the rows that share a long default its hashing.
  std::string_view repeated_value;
  int64_t repeated_index = -1;
  for (const std::string_view value : values) {
    if (repeated_index >= 0 && value.data() == repeated_value.data() &&
        value.size() == repeated_value.size()) {
      local.indexes.push_back(repeated_index);
      continue;
    }
    const auto [entry, is_new] = index_by_value.try_emplace(value, local.entries.size());
    if (is_new) {
      local.entries.push_back(value);
    } else {
      repeated_value = value;
      repeated_index = entry->second;
    }
    local.indexes.push_back(entry->second);
    if (!is_exhaustive && local.indexes.size() == kDistinctSampleCount &&
        local.entries.size() > kDistinctSampleCount * 31 / 32) {
      return std::nullopt;
    }
  }
  return local;
}

void write_strings(ByteWriter& writer, const Page& page, size_t row_count) {
  const auto collect_strings = [&] {
    return collect_values(page, row_count, [&](size_t row) { return page.get_string(row); });
  };
  std::optional<LocalDictionary> local;
  bool is_large = false;
  if (page.get_kind() == PageKind::kCode) {
    local = index_codes(page, row_count);
  } else {
    const std::vector<std::string_view> values = collect_strings();
    is_large = sum_sizes(values) > kMaxPlainStringBytes;
    local = index_strings(values, is_large);
  }
  if (!local || (!is_large && local->entries.size() > local->indexes.size() * 3 / 4)) {
    writer.write_fixed(StringEncoding::kPlain);
    return write_string_list(writer, collect_strings());
  }
  writer.write_fixed(StringEncoding::kDictionary);
  writer.write_varint(local->entries.size());
  write_string_list(writer, local->entries);
  write_integers(writer, local->indexes);
}

/// Returns nothing unless every string fits.
std::vector<uint16_t> intern_strings(std::span<const std::string_view> values,
                                     StringDictionary& dictionary) {
  std::vector<uint16_t> codes;
  for (const std::string_view value : values) {
    const size_t code = dictionary.intern_string(value);
    if (code == StringDictionary::kNoCode) return {};
    codes.push_back(static_cast<uint16_t>(code));
  }
  return codes;
}

/// Requires `codes`. An index of a damaged page may exceed them.
template <class Code>
void expand_codes(const PackedIntegers& indexes, std::span<const uint16_t> codes,
                  std::span<Code> output) {
  if constexpr (sizeof(Code) == 1) {
    if (ByteTable table; codes.size() <= table.size()) {
      table.fill(static_cast<uint8_t>(codes.back()));
      std::ranges::copy(codes, table.begin());
      indexes.unpack_scaled(output.data(), indexes.get_min(), indexes.get_divisor());
      return translate_bytes(output, table);
    }
  }
  std::array<uint16_t, kMaxBlockRows> unpacked;
  indexes.unpack_scaled(unpacked.data(), indexes.get_min(), indexes.get_divisor());
  for (size_t index = 0; index < output.size(); ++index) {
    output[index] = static_cast<Code>(codes[std::min<size_t>(unpacked[index], codes.size() - 1)]);
  }
}

/// `indexes` is null if there is one entry per value.
Page create_string_page(std::span<const std::string_view> entries, const PackedIntegers* indexes,
                        const NullMask& mask, StringDictionary* dictionary) {
  // An index of a damaged page may exceed the entries.
  const auto expand_entries = [&]<class Entry, class T>(std::span<const Entry> distinct,
                                                        T* output) {
    if (indexes == nullptr) return static_cast<void>(std::ranges::copy(distinct, output));
    indexes->unpack_values(output, [=, last = distinct.size() - 1](size_t index) {
      return static_cast<T>(distinct[std::min(index, last)]);
    });
  };
  if (dictionary != nullptr) {
    const std::vector<uint16_t> codes = intern_strings(entries, *dictionary);
    if (codes.size() == entries.size()) {
      Page page =
          Page::create_uninitialized(*dictionary, codes.empty() ? 0 : std::ranges::max(codes),
                                     mask.row_count, mask.get_bitmap());
      page.fill_unsigned_elements(mask.value_count, [&]<class Code>(Code* output) {
        if (indexes == nullptr || codes.empty()) return expand_entries(std::span(codes), output);
        expand_codes(*indexes, codes, std::span(output, mask.value_count));
      });
      return page;
    }
  }
  std::vector<std::string_view> values(mask.row_count);
  expand_entries(entries, values.data());
  for (size_t row = mask.row_count, source = mask.value_count; row > source; --row) {
    if (!is_bit_set(mask.bitmap.data(), row - 1)) values[row - 1] = values[--source];
  }
  return Page::create_strings(values, mask.get_bitmap());
}

Page read_strings(ByteReader& reader, const NullMask& mask, StringDictionary* dictionary) {
  const auto encoding = reader.read_fixed<StringEncoding>();
  const bool is_indexed = encoding == StringEncoding::kDictionary;
  const uint64_t entry_count = is_indexed ? reader.read_varint() : mask.value_count;
  if (entry_count > mask.value_count || (entry_count == 0 && mask.value_count != 0) ||
      (!is_indexed && encoding != StringEncoding::kPlain)) {
    reader.mark_failed();
    return {};
  }
  std::string scratch;
  const std::vector<std::string_view> entries = read_string_list(reader, entry_count, scratch);
  std::optional<PackedIntegers> indexes;
  if (is_indexed) indexes.emplace(reader, mask.value_count);
  if (reader.has_failed()) return {};
  return create_string_page(entries, indexes ? &*indexes : nullptr, mask, dictionary);
}

Page read_page(ByteReader& reader, PhysicalType type, StringDictionary* dictionary) {
  const NullMask mask = read_null_mask(reader);
  switch (type) {
    case PhysicalType::kInt64:
      return read_integers(reader, mask);
    case PhysicalType::kDouble:
      return read_doubles(reader, mask);
    case PhysicalType::kInt128:
      return read_wide_integers(reader, mask);
    case PhysicalType::kBytes:
      return read_strings(reader, mask, dictionary);
  }
  std::unreachable();
}

}  // namespace

void encode_page(std::string& output, const Page& page, size_t row_count) {
  ByteWriter writer(output);
  write_null_mask(writer, page, row_count);
  switch (page.get_kind()) {
    case PageKind::kInteger:
      return write_integers(writer, collect_integers(page, row_count));
    case PageKind::kScaledDouble:
    case PageKind::kDouble:
      return write_doubles(writer, page, row_count);
    case PageKind::kInt128:
      return write_wide_integers(writer, collect_values(page, row_count, [&](size_t row) {
                                   return page.get_int128(row);
                                 }));
    case PageKind::kCode:
    case PageKind::kString:
      return write_strings(writer, page, row_count);
  }
}

Result<Page> decode_page(std::string_view encoded, PhysicalType type,
                         StringDictionary* dictionary) {
  ByteReader reader(encoded);
  Page page = read_page(reader, type, dictionary);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_page: malformed page: size={}",
                      encoded.size());
  }
  return page;
}

void encode_delta(std::string& output, const Page& page, std::span<const int64_t> rows) {
  encode_page(output, page.select_rows(rows), rows.size());
  ByteWriter writer(output);
  write_integers(writer, rows);
}

Result<void> apply_delta(std::string_view encoded, PhysicalType type, Page& page) {
  ByteReader reader(encoded);
  const Page values = read_page(reader, type, page.get_dictionary());
  const std::vector<int64_t> rows =
      read_integer_vector(reader, values ? values.get_row_count() : 0);
  for (size_t index = 0; index < rows.size() && !reader.has_failed(); ++index) {
    const auto row = static_cast<size_t>(rows[index]);
    if (row < page.get_row_count()) {
      page.set_value(row, values.get_value(index));
    } else if (row == page.get_row_count() && row < kMaxBlockRows) {
      page.append_value(values.get_value(index));
    } else {
      reader.mark_failed();
    }
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "apply_delta: malformed delta: size={}",
                      encoded.size());
  }
  return {};
}

}  // namespace nyala::storage
