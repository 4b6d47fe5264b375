#include "exec/result/partial_format.h"

#include <cstring>

#include "exec/kernels/kernels.h"

namespace nyala::exec {
namespace {

void write_narrowed(ByteWriter& writer, const Operand& values, size_t count) {
  Bounds bounds = count == 0 ? Bounds{0, 0} : Bounds{};
  for_each_slice(count, [&](const Slice& slice) {
    bounds.include_bounds(find_bounds(slice.copy_integers(values), slice.rows));
  });
  const uint8_t width = bounds.min == bounds.max ? 0 : choose_width(bounds);
  writer.write_fixed(width);
  writer.write_varint(encode_zigzag(bounds.min));
  if (width == 0) return;
  writer.write_in_place(count * width + kVectorPaddingBytes, [&](char* output) {
    for_each_slice(count, [&](const Slice& slice) {
      convert_integers(slice.copy_integers(values), slice.rows.get_batch_size(),
                       {output + slice.first_index * width, width, bounds.min});
    });
    return output + count * width;
  });
}

}  // namespace

void write_integers(ByteWriter& writer, std::span<const int64_t> values) {
  write_narrowed(writer, make_array_operand(values.data()), values.size());
}

void write_integers(ByteWriter& writer, std::span<const uint8_t> values) {
  write_narrowed(writer, make_array_operand(values.data()), values.size());
}

void write_constant_integers(ByteWriter& writer, int64_t value) {
  writer.write_fixed<uint8_t>(0);
  writer.write_varint(encode_zigzag(value));
}

Operand read_integers(ByteReader& reader, size_t count) {
  Operand integers{.width = reader.read_fixed<uint8_t>(),
                   .base = decode_zigzag(reader.read_varint())};
  const bool is_valid_width =
      integers.width == 0 || (integers.width <= 8 && std::has_single_bit(integers.width));
  if (!is_valid_width || !is_valid_base(integers.base, integers.width)) reader.mark_failed();
  integers.data = reader.read_raw(count * integers.width).data();
  return reader.has_failed() ? Operand{} : integers;
}

Operand Slice::copy_integers(const Operand& integers) const {
  Operand slice = integers;
  if (integers.is_constant()) return slice;
  const size_t size_bytes = rows.get_batch_size() * integers.width;
  slice.data = std::memcpy(arena.allocate_bytes(size_bytes),
                           static_cast<const char*>(integers.data) + first_index * integers.width,
                           size_bytes);
  return slice;
}

Result<void> check_reader(const ByteReader& reader) {
  if (!reader.has_failed()) return {};
  return make_error(ErrorCode::kCorruption,
                    "a partial scan result is malformed or belongs to another plan: "
                    "expected_format_version={}",
                    kPartialFormatVersion);
}

}  // namespace nyala::exec
