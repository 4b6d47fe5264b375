#include "storage/format/compression.h"

#include <absl/container/inlined_vector.h>
#include <lz4.h>
#include <zstd.h>

#include <memory>
#include <span>

#include "common/process/allocation_failure.h"

namespace nyala::storage {
namespace {

constexpr size_t kMinCompressedInputBytes = 64;
constexpr size_t kMaxCompressedInputBytes = size_t{1} << 30;
/// Bounds the allocation that a damaged size can cause. Neither library exceeds this ratio: a zstd
/// block of 128 KiB takes at least 4 bytes.
constexpr size_t kMaxCompressionRatio = size_t{1} << 15;
constexpr int kZstdLevel = 1;
/// The size of a part of Compression::kParts before compression.
constexpr size_t kPartBytes = 16 << 10;
/// A larger page has long strings, whose repetitions a part would be too short for.
constexpr size_t kMaxSeekableBytes = 32 * kPartBytes;

/// Returns the compressed size, or 0 if it exceeds `capacity`.
size_t compress_bytes(Compression compression, std::string_view input, char* output,
                      size_t capacity) {
  if (compression == Compression::kLz4) {
    return LZ4_compress_default(input.data(), output, static_cast<int>(input.size()),
                                static_cast<int>(capacity));
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(
      repeat_allocation(ZSTD_createCCtx), ZSTD_freeCCtx);
  const size_t size =
      ZSTD_compressCCtx(context.get(), output, capacity, input.data(), input.size(), kZstdLevel);
  return ZSTD_isError(size) != 0 ? 0 : size;
}

/// Keeps the fields after a large string from doubling the output, which would copy it.
void reserve_output(ByteWriter& writer, size_t size_bytes) {
  constexpr size_t kTrailerBytes = 16 << 10;
  if (size_bytes < 16 * kTrailerBytes) return;
  writer.write_in_place(size_bytes + kTrailerBytes, [](char* output) { return output; });
}

/// Returns true if `input` expands to exactly `size` bytes.
bool decompress_bytes(Compression compression, std::string_view input, char* output, size_t size) {
  if (compression == Compression::kLz4) {
    return LZ4_decompress_safe(input.data(), output, static_cast<int>(input.size()),
                               static_cast<int>(size)) == static_cast<int>(size);
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(
      repeat_allocation(ZSTD_createDCtx), ZSTD_freeDCtx);
  return compression == Compression::kZstd &&
         ZSTD_decompressDCtx(context.get(), output, size, input.data(), input.size()) == size;
}

/// Bytes that decompress by themselves.
struct Part {
  Compression compression = Compression::kNone;
  std::string_view stored;
  /// After decompression.
  uint64_t size = 0;
};
using PartList = absl::InlinedVector<Part, 16>;

Part read_part(ByteReader& reader, Compression compression) {
  const std::string_view stored = reader.read_string();
  if (compression == Compression::kNone) return {compression, stored, stored.size()};
  const uint64_t size = reader.read_varint();
  if (size <= stored.size() || size > kMaxCompressedInputBytes ||
      size > stored.size() * kMaxCompressionRatio) {
    reader.mark_failed();
  }
  return {compression, stored, size};
}

/// Returns no part on malformed input.
PartList read_parts(ByteReader& reader) {
  PartList parts;
  if (const auto compression = reader.read_fixed<Compression>();
      compression != Compression::kParts) {
    parts.push_back(read_part(reader, compression));
  } else {
    uint64_t remaining_size = reader.read_varint();
    if (remaining_size > kMaxSeekableBytes) reader.mark_failed();
    for (; remaining_size != 0 && !reader.has_failed(); remaining_size -= parts.back().size) {
      parts.push_back(read_part(reader, reader.read_fixed<Compression>()));
      if (parts.back().size > remaining_size) reader.mark_failed();
    }
  }
  if (reader.has_failed()) parts.clear();
  return parts;
}

std::string_view expand_parts(ByteReader& reader, std::span<const Part> parts,
                              std::string& scratch) {
  if (parts.size() == 1 && parts[0].compression == Compression::kNone) return parts[0].stored;
  size_t size = 0;
  for (const Part& part : parts) size += part.size;
  scratch.resize_and_overwrite(size, [&](char* output, size_t) -> size_t {
    for (const auto& [compression, stored, part_size] : parts) {
      if (compression == Compression::kNone) {
        stored.copy(output, part_size);
      } else if (!decompress_bytes(compression, stored, output, part_size)) {
        reader.mark_failed();
        return 0;
      }
      output += part_size;
    }
    return size;
  });
  return scratch;
}

}  // namespace

void write_compressed(ByteWriter& writer, std::string_view bytes, Compression compression) {
  std::string compressed;
  if (compression != Compression::kNone && bytes.size() >= kMinCompressedInputBytes &&
      bytes.size() <= kMaxCompressedInputBytes) {
    compressed.resize_and_overwrite(bytes.size() - bytes.size() / 16, [&](char* data, size_t size) {
      return compress_bytes(compression, bytes, data, size);
    });
  }
  if (compressed.empty()) {
    compressed.shrink_to_fit();
    reserve_output(writer, bytes.size());
    writer.write_fixed(Compression::kNone);
    writer.write_string(bytes);
    return;
  }
  reserve_output(writer, compressed.size());
  writer.write_fixed(compression);
  writer.write_string(compressed);
  writer.write_varint(bytes.size());
}

void write_seekable(ByteWriter& writer, std::string_view bytes) {
  if (bytes.size() < 2 * kPartBytes || bytes.size() > kMaxSeekableBytes) {
    return write_compressed(writer, bytes, Compression::kZstd);
  }
  writer.write_fixed(Compression::kParts);
  writer.write_varint(bytes.size());
  for (size_t offset = 0; offset < bytes.size(); offset += kPartBytes) {
    write_compressed(writer, bytes.substr(offset, kPartBytes), Compression::kZstd);
  }
}

std::string_view read_compressed(ByteReader& reader, std::string& scratch) {
  return expand_parts(reader, read_parts(reader), scratch);
}

ExpandedRange read_compressed_range(ByteReader& reader, uint64_t offset, uint64_t size,
                                    std::string& scratch) {
  const PartList all_parts = read_parts(reader);
  std::span<const Part> parts = all_parts;
  const uint64_t absolute_offset = offset;
  for (; !parts.empty() && offset >= parts.front().size; parts = parts.subspan(1)) {
    offset -= parts.front().size;
  }
  size_t part_count = 0;
  for (uint64_t end = 0; part_count < parts.size() && end < offset + size; ++part_count) {
    end += parts[part_count].size;
  }
  const std::string_view bytes = expand_parts(reader, parts.first(part_count), scratch);
  if (offset <= bytes.size() && size <= bytes.size() - offset)
    return {absolute_offset - offset, bytes};
  reader.mark_failed();
  return {};
}

void skip_compressed(ByteReader& reader) { read_parts(reader); }

uint64_t read_decompressed_size(ByteReader& reader) {
  uint64_t size = 0;
  for (const Part& part : read_parts(reader)) size += part.size;
  return size;
}

}  // namespace nyala::storage
