#include "wal/wal_format.h"

#include <algorithm>
#include <cstddef>

namespace nyala {
namespace {

constexpr uint32_t kBatchMagic = 0x4c57594e;  // "NYWL"

/// Most records fit, and so take one read.
constexpr uint64_t kFirstReadBytes = 1024;

uint64_t compute_checksum(const BatchHeader& header, uint64_t seed = 0) {
  return hash_bytes({reinterpret_cast<const char*>(&header), offsetof(BatchHeader, checksum)},
                    seed);
}

}  // namespace

bool BatchHeader::has_key(uint64_t file_key) const {
  return keyed_checksum == compute_checksum(*this, file_key);
}

uint64_t LogFile::get_key() const {
  return hash_bytes(std::string_view(path).substr(path.rfind('/') + 1));
}

void finish_batch(std::string& batch, uint64_t file_key, uint64_t salt, WalPosition position,
                  WalPosition start_position) {
  BatchHeader header{kBatchMagic, kWalFormatVersion, salt, position, start_position, batch.size()};
  header.checksum = compute_checksum(header);
  header.keyed_checksum = compute_checksum(header, file_key);
  std::memcpy(batch.data(), &header, sizeof header);
  batch.resize(round_to_blocks(batch.size()));
}

std::optional<BatchHeader> parse_batch_header(std::string_view bytes) {
  const auto header = ByteReader(bytes).read_fixed<BatchHeader>();
  if (header.magic != kBatchMagic || header.checksum != compute_checksum(header) ||
      header.size_bytes < header.get_header_bytes()) {
    return std::nullopt;
  }
  return header;
}

void write_record(std::string& output, uint64_t seed, std::string_view prefix,
                  std::string_view suffix) {
  const size_t header_offset = output.size();
  // The padding of the batch would otherwise copy a large record again.
  output.reserve(
      round_to_blocks(header_offset + kRecordHeaderBytes + prefix.size() + suffix.size()));
  output.append(kRecordHeaderBytes, '\0').append(prefix).append(suffix);
  const auto contents = std::string_view(output).substr(header_offset + kRecordHeaderBytes);
  const uint32_t header[] = {static_cast<uint32_t>(contents.size()),
                             static_cast<uint32_t>(hash_bytes(contents, seed))};
  static_assert(sizeof header == kRecordHeaderBytes);
  std::memcpy(output.data() + header_offset, header, sizeof header);
}

std::string_view parse_record(ByteReader& reader, uint64_t seed) {
  const auto size = reader.read_fixed<uint32_t>();
  const auto checksum = reader.read_fixed<uint32_t>();
  const std::string_view contents = reader.read_raw(size);
  if (checksum != static_cast<uint32_t>(hash_bytes(contents, seed))) reader.mark_failed();
  return contents;
}

Result<SharedBytes> read_record(const RecordLocation& location) {
  const LogFile& log_file = *location.log_file;
  const uint64_t available_bytes = log_file.size_bytes - location.offset;
  std::string bytes(std::min(kFirstReadBytes, available_bytes), '\0');
  RETURN_IF_ERROR(log_file.file->read_bytes(location.offset, bytes));
  const size_t read_size = bytes.size();
  bytes.resize(
      std::min(kRecordHeaderBytes + ByteReader(bytes).read_fixed<uint32_t>(), available_bytes));
  if (bytes.size() > read_size) {
    RETURN_IF_ERROR(log_file.file->read_bytes(location.offset + read_size,
                                              std::span(bytes).subspan(read_size)));
  }
  const SharedBytes buffer(std::move(bytes));
  ByteReader reader(buffer.get_view());
  const std::string_view contents = parse_record(reader, location.seed);
  if (reader.has_failed()) {
    return make_error(ErrorCode::kCorruption, "read_record: checksum mismatch: path={} offset={}",
                      log_file.path, location.offset);
  }
  return buffer.make_slice(contents);
}

Result<std::shared_ptr<LogFile>> open_log_file(FileSystem& file_system, std::string path) {
  ASSIGN_OR_RETURN(std::shared_ptr<File> file, file_system.open_file(path, OpenMode::kReadWrite));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
  return std::make_shared<LogFile>(std::move(path), std::move(file), size_bytes);
}

Result<std::string> read_log_file(const LogFile& log_file, uint64_t max_bytes) {
  std::string bytes(std::min(max_bytes, log_file.size_bytes), '\0');
  RETURN_IF_ERROR(log_file.file->read_bytes(0, bytes));
  return bytes;
}

}  // namespace nyala
