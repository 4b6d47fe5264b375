#include "common/data/key_encoding.h"

#include <bit>
#include <cmath>
#include <limits>

#include "common/check.h"

namespace nyala {
namespace {

using Uint128 = unsigned __int128;

constexpr uint64_t kSignBit = uint64_t{1} << 63;
constexpr Uint128 kWideSignBit = Uint128{1} << 127;
constexpr std::string_view kTerminator("\0\0", 2);
constexpr std::string_view kEscapedZero("\0\1", 2);

uint64_t encode_ordered_double(double value) {
  if (std::isnan(value)) value = std::numeric_limits<double>::quiet_NaN();
  const auto bits = std::bit_cast<uint64_t>(value == 0 ? 0.0 : value);
  return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
}

void append_escaped(std::string& key, std::string_view bytes) {
  for (size_t zero; (zero = bytes.find('\0')) != bytes.npos; bytes.remove_prefix(zero + 1)) {
    key.append(bytes.substr(0, zero)).append(kEscapedZero);
  }
  key.append(bytes).append(kTerminator);
}

/// Returns the size of the first escaped string with its terminator, or 0 if it is malformed.
size_t measure_escaped(std::string_view key) {
  for (size_t zero = 0; (zero = key.find('\0', zero)) != key.npos; zero += 2) {
    const std::string_view sequence = key.substr(zero, 2);
    if (sequence != kEscapedZero) return sequence == kTerminator ? zero + 2 : 0;
  }
  return 0;
}

std::string_view decode_escaped(std::string_view encoded, std::string& scratch) {
  encoded.remove_suffix(kTerminator.size());
  if (!encoded.contains('\0')) return encoded;
  scratch.clear();
  for (size_t index = 0; index < encoded.size(); index += encoded[index] == '\0' ? 2 : 1) {
    scratch.push_back(encoded[index]);
  }
  return scratch;
}

}  // namespace

void append_key_column(std::string& key, const ValueView& value) {
  NYALA_CHECK(!is_null(value));
  ByteWriter writer(key);
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    writer.write_fixed(std::byteswap(static_cast<uint64_t>(*integer) ^ kSignBit));
  } else if (const auto* bytes = std::get_if<std::string_view>(&value)) {
    append_escaped(key, *bytes);
  } else if (const auto* real = std::get_if<double>(&value)) {
    writer.write_fixed(std::byteswap(encode_ordered_double(*real)));
  } else {
    writer.write_fixed(std::byteswap(static_cast<Uint128>(std::get<Int128>(value)) ^ kWideSignBit));
  }
}

std::string_view split_key_column(std::string_view& key, PhysicalType type) {
  const size_t size = type == PhysicalType::kBytes    ? measure_escaped(key)
                      : type == PhysicalType::kInt128 ? sizeof(Int128)
                                                      : sizeof(int64_t);
  if (size > key.size()) return {};
  const std::string_view encoded = key.substr(0, size);
  key.remove_prefix(size);
  return encoded;
}

ValueView decode_key_column(std::string_view encoded, PhysicalType type, std::string& scratch) {
  switch (type) {
    case PhysicalType::kInt64:
      return static_cast<int64_t>(std::byteswap(load_unaligned<uint64_t>(encoded.data())) ^
                                  kSignBit);
    case PhysicalType::kDouble: {
      const uint64_t ordered = std::byteswap(load_unaligned<uint64_t>(encoded.data()));
      return std::bit_cast<double>((ordered & kSignBit) != 0 ? ordered ^ kSignBit : ~ordered);
    }
    case PhysicalType::kInt128:
      return static_cast<Int128>(std::byteswap(load_unaligned<Uint128>(encoded.data())) ^
                                 kWideSignBit);
    case PhysicalType::kBytes:
      return decode_escaped(encoded, scratch);
  }
  std::unreachable();
}

std::string get_prefix_successor(std::string_view prefix) {
  std::string successor(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (!successor.empty()) ++successor.back();
  return successor;
}

}  // namespace nyala
