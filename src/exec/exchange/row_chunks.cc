// The chunk format of RowTable, and ChunkReader. docs/internals/formats/exchange.md has the bytes.
#include <ranges>

#include "exec/exchange/row_table.h"
#include "exec/exchange/text_packing.h"

namespace nyala::exec {
namespace {

constexpr uint8_t kHasNulls = 1;
constexpr uint8_t kHasCodes = 2;
constexpr size_t kMaxPrefixBytes = 64;

/// Writes the byte width, the least element and each difference from it. Unlike write_integers, it
/// has a small cost per call, and widths that are not powers of two.
void write_packed(std::span<const int64_t> elements, ByteWriter& writer) {
  Bounds bounds;
  for (const int64_t element : elements) bounds.include_bounds({element, element});
  const size_t width = (std::bit_width(bounds.get_span()) + 7) / 8;
  writer.write_fixed(static_cast<uint8_t>(width));
  writer.write_varint(encode_zigzag(bounds.min));
  if (width == 0) return;
  writer.write_in_place(elements.size() * width + sizeof(uint64_t), [=](char* output) {
    for (const uint64_t element : elements) {
      const uint64_t difference = element - static_cast<uint64_t>(bounds.min);
      std::memcpy(std::exchange(output, output + width), &difference, sizeof difference);
    }
    return output;
  });
}

/// Writes `rows` of `source`. The arbitrary elements of NULLs do not widen the others.
void write_gathered(const std::vector<int64_t>& source, std::span<const uint32_t> rows,
                    const RowSet* null_rows, ByteWriter& writer) {
  int64_t elements[kMaxChunkRows];
  for (size_t index = 0; index < rows.size(); ++index) elements[index] = source[rows[index]];
  if (null_rows != nullptr) {
    const size_t valid_index =
        subtract_rows(RowSet::make_full(rows.size()), *null_rows).find_first_row();
    const int64_t substitute = valid_index < rows.size() ? elements[valid_index] : 0;
    null_rows->for_each_row([&](size_t index) { elements[index] = substitute; });
  }
  write_packed({elements, rows.size()}, writer);
}

/// Appends `count` elements to `target` and returns them. They are 0 if `reader` fails.
std::span<int64_t> read_packed(ByteReader& reader, size_t count, std::vector<int64_t>& target) {
  const size_t width = reader.read_fixed<uint8_t>();
  const auto base = static_cast<uint64_t>(decode_zigzag(reader.read_varint()));
  if (width > sizeof(uint64_t)) reader.mark_failed();
  const char* input = reader.read_raw(count * width).data();
  target.resize(target.size() + count, reader.has_failed() ? 0 : static_cast<int64_t>(base));
  const std::span elements = std::span(target).last(count);
  if (reader.has_failed() || width == 0) return elements;
  const uint64_t mask = ~uint64_t{0} >> (64 - 8 * width);
  // A load of 8 bytes must not pass the end of the input.
  const size_t unchecked_count = reader.get_remaining().size() >= sizeof(uint64_t)
                                     ? count
                                     : count - std::min(count, sizeof(uint64_t) / width);
  int64_t* __restrict output = elements.data();
  for (size_t index = 0; index < unchecked_count; ++index) {
    output[index] =
        static_cast<int64_t>(base + (load_unaligned<uint64_t>(input + index * width) & mask));
  }
  for (size_t index = unchecked_count; index < count; ++index) {
    uint64_t difference = 0;
    std::memcpy(&difference, input + index * width, width);
    output[index] = static_cast<int64_t>(base + difference);
  }
  return elements;
}

}  // namespace

void RowTable::write_chunk(std::span<const uint32_t> rows, TextCoding coding,
                           ByteWriter& writer) const {
  writer.write_varint(rows.size());
  for (const TableColumn& column : columns_) column.write_rows(rows, coding, writer);
}

void RowTable::TableColumn::write_rows(std::span<const uint32_t> rows, TextCoding coding,
                                       ByteWriter& writer) const {
  RowSet null_rows = RowSet::make_full(null_flags.empty() ? 0 : rows.size());
  null_rows.keep_rows_if([&](size_t index) { return null_flags[rows[index]] != 0; });
  const bool has_nulls = !null_rows.is_empty();
  writer.write_fixed<uint8_t>((has_nulls ? kHasNulls : 0) | (encoder ? kHasCodes : 0));
  if (has_nulls) {
    writer.write_raw({reinterpret_cast<const char*>(null_rows.get_words()), (rows.size() + 7) / 8});
  }
  if (encoder) return write_codes(rows, writer);
  if (get_physical_type(type) == PhysicalType::kBytes) return write_strings(rows, coding, writer);
  write_gathered(values, rows, has_nulls ? &null_rows : nullptr, writer);
  if (!extensions.empty())
    write_gathered(extensions, rows, has_nulls ? &null_rows : nullptr, writer);
}

void RowTable::TableColumn::write_strings(std::span<const uint32_t> rows, TextCoding coding,
                                          ByteWriter& writer) const {
  write_gathered(extensions, rows, nullptr, writer);
  const auto get_text = [&](size_t row) {
    return std::string_view(bytes.data() + values[row], extensions[row]);
  };
  size_t size_bytes = 0;
  std::string_view prefix;
  for (const std::string_view text : rows | std::views::transform(get_text)) {
    __builtin_prefetch(text.data());
    size_bytes += text.size();
    if (!text.empty() && coding == TextCoding::kPacked) prefix = text.substr(0, kMaxPrefixBytes);
  }
  for (const std::string_view text : rows | std::views::transform(get_text)) {
    if (prefix.empty()) break;
    if (!text.empty()) prefix = {prefix.begin(), std::ranges::mismatch(prefix, text).in1};
  }
  writer.write_string(prefix);
  suffixes.resize_and_overwrite(size_bytes, [&](char* output, size_t) {
    char* end = output;
    for (const std::string_view text : rows | std::views::transform(get_text)) {
      if (!text.empty()) end = copy_text(text.substr(prefix.size()), end);
    }
    return end - output;
  });
  write_packed_text(suffixes, coding, writer);
}

void RowTable::TableColumn::write_codes(std::span<const uint32_t> rows, ByteWriter& writer) const {
  // By code: 1 plus its position in the chunk's dictionary, or 0.
  uint16_t positions[kMaxDictionarySize];
  std::fill_n(positions, entries.size(), 0);
  uint16_t used_codes[kMaxDictionarySize];
  int64_t elements[kMaxChunkRows];
  uint16_t used_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto code = static_cast<uint16_t>(values[rows[index]]);
    if (positions[code] == 0) {
      used_codes[used_count] = code;
      positions[code] = ++used_count;
    }
    elements[index] = positions[code] - 1;
  }
  writer.write_varint(used_count);
  for (const uint16_t code : std::span(used_codes, used_count)) writer.write_string(entries[code]);
  write_packed({elements, rows.size()}, writer);
}

void RowTable::append_chunk(ByteReader& reader) {
  const uint64_t row_count = reader.read_varint();
  if (row_count == 0 || row_count > kMaxChunkRows) return reader.mark_failed();
  for (TableColumn& column : columns_) column.read_rows(row_count, reader);
  row_count_ += row_count;
}

void RowTable::TableColumn::read_rows(size_t row_count, ByteReader& reader) {
  const auto flags = reader.read_fixed<uint8_t>();
  const bool has_nulls = (flags & kHasNulls) != 0;
  const std::string_view bitmap = reader.read_raw(has_nulls ? (row_count + 7) / 8 : 0);
  if (reader.has_failed()) return;
  if (has_nulls || !null_flags.empty()) null_flags.resize(values.size() + row_count);
  if (has_nulls) {
    uint8_t* __restrict output = &null_flags[values.size()];
    for (size_t row = 0; row < row_count; ++row) output[row] = (bitmap[row / 8] >> (row % 8)) & 1;
  }
  const PhysicalType physical_type = get_physical_type(type);
  if (physical_type == PhysicalType::kBytes) {
    return (flags & kHasCodes) != 0 ? read_codes(row_count, reader)
                                    : read_strings(row_count, reader);
  }
  read_packed(reader, row_count, values);
  if (physical_type == PhysicalType::kInt128) read_packed(reader, row_count, extensions);
}

void RowTable::TableColumn::read_codes(size_t row_count, ByteReader& reader) {
  const size_t entry_count = reader.read_count();
  if (entry_count > row_count) return reader.mark_failed();
  // By position in the chunk's dictionary: the elements of `values` and `extensions`.
  int64_t entry_values[kMaxChunkRows];
  int64_t entry_sizes[kMaxChunkRows];
  for (size_t position = 0; position < entry_count; ++position) {
    const std::string_view entry = reader.read_string();
    entry_sizes[position] = std::ssize(entry);
    entry_values[position] = encoder ? encoder->get_pool().intern_string(entry)
                                     : std::ssize(bytes.append(entry)) - std::ssize(entry);
  }
  for (int64_t& value : read_packed(reader, row_count, values)) {
    if (static_cast<uint64_t>(value) >= entry_count) return reader.mark_failed();
    if (!encoder) extensions.push_back(entry_sizes[value]);
    value = entry_values[value];
  }
  if (encoder) update_dictionary();
}

void RowTable::TableColumn::read_strings(size_t row_count, ByteReader& reader) {
  if (encoder) remove_dictionary();
  const std::span<const int64_t> sizes = read_packed(reader, row_count, extensions);
  const std::string_view prefix = reader.read_string();
  size_t end_offset = bytes.size();
  size_t suffix_bytes = 0;
  for (const uint64_t size : sizes) {
    if (size > UINT32_MAX || (size != 0 && size < prefix.size())) return reader.mark_failed();
    values.push_back(static_cast<int64_t>(std::exchange(end_offset, end_offset + size)));
    suffix_bytes += size != 0 ? size - prefix.size() : 0;
  }
  const char* suffix = read_packed_text(reader, suffix_bytes, suffixes).data();
  if (reader.has_failed() || prefix.size() > kMaxPrefixBytes) return reader.mark_failed();
  bytes.resize_and_overwrite(end_offset, [&, offset = bytes.size()](char* output, size_t) {
    output += offset;
    for (const size_t size : sizes) {
      if (size == 0) continue;
      output = copy_text({suffix, size - prefix.size()}, copy_text(prefix, output));
      suffix += size - prefix.size();
    }
    return end_offset;
  });
}

Result<size_t> ChunkReader::read_block(RowTable& table) {
  const size_t first_row = table.get_row_count();
  if (first_row > UINT32_MAX - 2 * kMaxBlockRows) {
    return make_error(ErrorCode::kLimitExceeded, "a partition has too many rows: row_count={}",
                      first_row);
  }
  while (table.get_row_count() - first_row + kMaxChunkRows <= kMaxBlockRows) {
    if (reader_.is_at_end()) {
      if (next_list_index_ == chunk_lists_.size()) break;
      reader_ = ByteReader(chunk_lists_[next_list_index_++]);
      if (next_list_index_ < chunk_lists_.size()) {
        __builtin_prefetch(chunk_lists_[next_list_index_].data());
      }
    }
    table.append_chunk(reader_);
    if (reader_.has_failed()) {
      return make_error(ErrorCode::kCorruption, "a chunk of exchanged rows is malformed: row={}",
                        table.get_row_count());
    }
  }
  return table.get_row_count() - first_row;
}

}  // namespace nyala::exec
