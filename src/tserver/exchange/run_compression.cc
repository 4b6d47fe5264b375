#include "tserver/exchange/run_compression.h"

#include "storage/format/compression.h"

namespace nyala {
namespace {

/// Replaces the format version, which is the first byte of an encoded run.
constexpr char kCompressedKind = 64;
/// The expanded copy must fit into InputLoader::kFetchBytes beside the response and the rows.
constexpr size_t kMaxExpandedBytes = 1 << 20;

}  // namespace

SharedBytes compress_run(SharedBytes encoded) {
  if (encoded.get_size() > kMaxExpandedBytes) return encoded;
  std::string compressed(1, kCompressedKind);
  ByteWriter writer(compressed);
  storage::write_compressed(writer, encoded.get_view(), storage::Compression::kZstd);
  return compressed.size() < encoded.get_size() ? SharedBytes(std::move(compressed)) : encoded;
}

Result<std::string_view> expand_run(std::string_view bytes, std::string& scratch) {
  if (!bytes.starts_with(kCompressedKind)) return bytes;
  ByteReader reader(bytes.substr(1));
  if (ByteReader copy = reader; storage::read_decompressed_size(copy) <= kMaxExpandedBytes) {
    const std::string_view encoded = storage::read_compressed(reader, scratch);
    if (!reader.has_failed() && reader.is_at_end()) return encoded;
  }
  return make_error(ErrorCode::kCorruption, "expand_run: malformed run: size_bytes={}",
                    bytes.size());
}

}  // namespace nyala
