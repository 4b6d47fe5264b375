#include "exec/exchange/text_packing.h"

#include <algorithm>
#include <array>
#include <utility>

namespace nyala::exec {
namespace {

/// A shorter text does not repay its alphabet.
constexpr size_t kMinPackedBytes = 128;
constexpr size_t kMaxAlphabetSize = 64;
/// The characters of a group take as many bytes as one takes bits.
constexpr size_t kGroupSize = 8;

/// Calls `visit` with the bits per character, as a constant.
template <class Visit>
void visit_bit_width(size_t alphabet_size, Visit visit) {
  if (alphabet_size <= 16) return visit(std::integral_constant<size_t, 4>());
  if (alphabet_size <= 32) return visit(std::integral_constant<size_t, 5>());
  visit(std::integral_constant<size_t, 6>());
}

}  // namespace

void write_packed_text(std::string_view text, TextCoding coding, ByteWriter& writer) {
  std::array<uint8_t, 256> codes{};
  std::array<char, 257> alphabet{};
  size_t alphabet_size = 0;
  if (coding == TextCoding::kPacked && text.size() >= kMinPackedBytes) {
#pragma GCC unroll 8
    for (const uint8_t byte : text) codes[byte] = 1;
    for (size_t byte = 0; byte < codes.size(); ++byte) {
      alphabet[alphabet_size] = static_cast<char>(byte);
      alphabet_size += std::exchange(codes[byte], static_cast<uint8_t>(alphabet_size));
    }
  }
  if (alphabet_size > kMaxAlphabetSize) alphabet_size = 0;
  writer.write_string({alphabet.data(), alphabet_size});
  const size_t group_count = alphabet_size == 0 ? 0 : text.size() / kGroupSize;
  visit_bit_width(alphabet_size, [&](auto bit_width) {
    writer.write_in_place(group_count * bit_width + sizeof(uint64_t), [&](char* output) {
      const auto* input = reinterpret_cast<const uint8_t*>(text.data());
      for (size_t count = group_count; count > 0; --count, input += kGroupSize) {
        uint64_t word = 0;
#pragma GCC unroll 8
        for (size_t index = 0; index < kGroupSize; ++index) {
          word |= uint64_t{codes[input[index]]} << (index * bit_width);
        }
        std::memcpy(std::exchange(output, output + bit_width), &word, sizeof word);
      }
      return output;
    });
  });
  writer.write_raw(text.substr(group_count * kGroupSize));
}

std::string_view read_packed_text(ByteReader& reader, size_t size_bytes, std::string& buffer) {
  const std::string_view listed_alphabet = reader.read_string();
  if (listed_alphabet.empty()) return reader.read_raw(size_bytes);
  std::array<char, kMaxAlphabetSize> alphabet{};
  listed_alphabet.copy(alphabet.data(), alphabet.size());
  const size_t group_count = size_bytes / kGroupSize;
  visit_bit_width(listed_alphabet.size(), [&](auto bit_width) {
    const char* groups = reader.read_raw(group_count * bit_width).data();
    if (reader.has_failed()) return;
    buffer.resize_and_overwrite(group_count * kGroupSize, [=](char* output, size_t) {
      const char* input = groups;
      for (size_t count = group_count; count > 0; --count, input += bit_width) {
        uint64_t word = load_unaligned<uint32_t>(input) |
                        uint64_t{load_unaligned<uint32_t>(input + bit_width - 4)}
                            << (8 * (bit_width - 4));
#pragma GCC unroll 8
        for (size_t index = 0; index < kGroupSize; ++index, word >>= bit_width) {
          *output++ = alphabet[word % (1U << bit_width)];
        }
      }
      return group_count * kGroupSize;
    });
  });
  return buffer.append(reader.read_raw(size_bytes % kGroupSize));
}

}  // namespace nyala::exec
