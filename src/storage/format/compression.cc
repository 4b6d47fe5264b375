#include "storage/format/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <memory>

#include "common/process/allocation_failure.h"

namespace nyala::storage {
namespace {

constexpr size_t kMinCompressedInputBytes = 64;
constexpr size_t kMaxCompressedInputBytes = size_t{1} << 30;
/// Bounds the allocation that a damaged size can cause. Neither library exceeds this ratio: a zstd
/// block of 128 KiB takes at least 4 bytes.
constexpr size_t kMaxCompressionRatio = size_t{1} << 15;
constexpr int kZstdLevel = 1;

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

std::string_view read_compressed(ByteReader& reader, std::string& scratch) {
  const auto compression = reader.read_fixed<Compression>();
  const std::string_view stored = reader.read_string();
  if (compression == Compression::kNone) return stored;
  const uint64_t size = reader.read_varint();
  bool is_valid = stored.size() < size && size <= kMaxCompressedInputBytes &&
                  size <= stored.size() * kMaxCompressionRatio;
  scratch.resize_and_overwrite(is_valid ? size : 0, [&](char* data, size_t) {
    is_valid = is_valid && decompress_bytes(compression, stored, data, size);
    return is_valid ? size : 0;
  });
  if (!is_valid) reader.mark_failed();
  return scratch;
}

}  // namespace nyala::storage
