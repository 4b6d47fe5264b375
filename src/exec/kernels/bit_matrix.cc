#include "exec/kernels/bit_matrix.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace nyala::exec {
namespace {

/// The bits that one byte can index.
using Chunk = std::array<uint64_t, kMatrixChunkBits / kWordBits>;
constexpr size_t kChunkWords = Chunk().size();

/// A chunk's header is kRawChunk, or a count of bit indexes, plus kClearBits if they are clear.
constexpr uint8_t kClearBits = sizeof(Chunk);
constexpr uint8_t kRawChunk = 2 * kClearBits;
/// Coding more indexes takes longer than sending the bytes that they save.
constexpr size_t kMaxIndexCount = 6;

char* encode_chunk(Chunk chunk, char* output) {
  const size_t set_count = count_set_bits(chunk.data(), kChunkWords);
  const size_t index_count = std::min(set_count, kMatrixChunkBits - set_count);
  if (index_count > kMaxIndexCount) {
    *output++ = kRawChunk;
    std::memcpy(output, chunk.data(), sizeof chunk);
    return output + sizeof chunk;
  }
  const bool is_inverted = index_count != set_count;
  *output++ = static_cast<char>(index_count + (is_inverted ? kClearBits : 0));
  for (uint64_t& word : chunk) word = is_inverted ? ~word : word;
  for_each_set_bit(chunk.data(), kChunkWords,
                   [&](size_t bit) { *output++ = static_cast<char>(bit); });
  return output;
}

Chunk read_chunk(ByteReader& reader) {
  const auto header = reader.read_fixed<uint8_t>();
  if (header == kRawChunk) return reader.read_fixed<Chunk>();
  if (header > kRawChunk) reader.mark_failed();
  Chunk chunk{};
  for (const char bit : reader.read_raw(header % kClearBits)) {
    set_bit(chunk.data(), static_cast<uint8_t>(bit));
  }
  for (uint64_t& word : chunk) word = header >= kClearBits ? ~word : word;
  return chunk;
}

/// Copies one chunk, or the last remaining_count words. A constant count needs no call.
void copy_chunk(const uint64_t* source, size_t remaining_count, uint64_t* target) {
  if (remaining_count >= kChunkWords) {
    std::memcpy(target, source, sizeof(Chunk));
  } else {
    std::copy_n(source, remaining_count, target);
  }
}

size_t count_chunks(size_t word_count) { return (word_count + kChunkWords - 1) / kChunkWords; }

/// True if most chunks of a sample need no raw words. Otherwise copying all words is much faster.
bool is_worth_encoding(std::span<const uint64_t> words) {
  constexpr size_t kSampleStride = 7 * kChunkWords;
  size_t sample_count = 0;
  size_t raw_count = 0;
  for (size_t first = 0; first + kChunkWords <= words.size(); first += kSampleStride) {
    const size_t set_count = count_set_bits(&words[first], kChunkWords);
    raw_count += std::min(set_count, kMatrixChunkBits - set_count) > kMaxIndexCount ? 1 : 0;
    ++sample_count;
  }
  return 3 * raw_count < sample_count;
}

}  // namespace

BitMatrix trim_bit_matrix(const BitMatrix& matrix) {
  size_t first_word = matrix.get_row_words();
  size_t end_word = 0;
  for (size_t row = 1; row < matrix.get_row_count(); ++row) {
    const uint64_t* words = matrix.get_row(row);
    first_word = std::find_if(words, words + first_word, std::identity()) - words;
    for (size_t index = matrix.get_row_words(); index > end_word; --index) {
      if (words[index - 1] != 0) end_word = index;
    }
  }
  if (end_word == 0) return {};
  const size_t row_words = end_word - first_word;
  BitMatrix trimmed{.domain = {matrix.domain.min + static_cast<int64_t>(first_word),
                               matrix.domain.min + static_cast<int64_t>(end_word - 1)}};
  trimmed.words.reserve(row_words * matrix.get_row_count());
  trimmed.words.resize(row_words);
  for (size_t row = 1; row < matrix.get_row_count(); ++row) {
    trimmed.words.append_range(std::span(matrix.get_row(row) + first_word, row_words));
  }
  return trimmed;
}

void write_bit_matrix(ByteWriter& writer, const BitMatrix& matrix) {
  writer.write_varint(encode_zigzag(matrix.domain.min));
  writer.write_varint(matrix.get_row_words());
  writer.write_varint(matrix.get_row_count() - 1);
  const std::span words = std::span(matrix.words).subspan(matrix.get_row_words());
  const bool has_chunks = is_worth_encoding(words);
  writer.write_fixed<uint8_t>(has_chunks);
  if (!has_chunks) return writer.write_array(words);
  writer.write_in_place(count_chunks(words.size()) * (1 + sizeof(Chunk)), [&](char* output) {
    for (size_t first = 0; first < words.size(); first += kChunkWords) {
      Chunk chunk{};
      copy_chunk(&words[first], words.size() - first, chunk.data());
      output = encode_chunk(chunk, output);
    }
    return output;
  });
}

BitMatrix read_bit_matrix(ByteReader& reader, size_t max_group_count) {
  const int64_t first_word = decode_zigzag(reader.read_varint());
  const uint64_t row_words = reader.read_varint();
  const uint64_t group_count = reader.read_varint();
  const bool has_chunks = reader.read_fixed<uint8_t>() != 0;
  const UInt128 word_count = UInt128{row_words} * group_count;
  if (word_count == 0 || word_count > kChunkWords * reader.get_remaining().size() ||
      group_count > max_group_count || first_word < kMinInt64 / 2 || first_word > kMaxInt64 / 2) {
    reader.mark_failed();
    return {};
  }
  BitMatrix matrix{{first_word, first_word + static_cast<int64_t>(row_words) - 1},
                   std::vector<uint64_t>(row_words * (group_count + 1))};
  const std::span words = std::span(matrix.words).subspan(row_words);
  if (!has_chunks) {
    reader.read_raw(words.size_bytes())
        .copy(reinterpret_cast<char*>(words.data()), words.size_bytes());
    return matrix;
  }
  for (size_t first = 0; first < words.size(); first += kChunkWords) {
    copy_chunk(read_chunk(reader).data(), words.size() - first, &words[first]);
  }
  return matrix;
}

}  // namespace nyala::exec
