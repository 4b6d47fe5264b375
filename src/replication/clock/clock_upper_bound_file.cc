#include "replication/clock/clock_upper_bound_file.h"

#include "common/bytes.h"

namespace nyala {
namespace {

/// A file of version 1, or one with only zeros, may be copy-on-write.
constexpr uint64_t kFormatVersion = 2;

/// Lies within one sector, so a write of it is atomic.
struct CeilingRecord {
  uint64_t format_version = 0;
  uint64_t ceiling = 0;
  uint64_t checksum = 0;

  uint64_t compute_checksum() const {
    return hash_bytes({reinterpret_cast<const char*>(this), offsetof(CeilingRecord, checksum)});
  }
  bool operator==(const CeilingRecord&) const = default;
};

std::string encode_block(uint64_t format_version, Timestamp ceiling) {
  CeilingRecord record{format_version, ceiling.value};
  record.checksum = record.compute_checksum();
  std::string block(kDiskBlockBytes, '\0');
  std::memcpy(block.data(), &record, sizeof record);
  return block;
}

/// Returns zeros if the file has no record.
Result<CeilingRecord> read_record(const File& file, const std::string& path) {
  CeilingRecord record;
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  if (size_bytes < kDiskBlockBytes) return record;
  RETURN_IF_ERROR(file.read_bytes(0, {reinterpret_cast<char*>(&record), sizeof record}));
  if (record == CeilingRecord{}) return record;
  if (record.checksum != record.compute_checksum()) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch: path={}", path);
  }
  if (record.format_version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "{} has format version {}; the maximum is {}", path,
                      record.format_version, kFormatVersion);
  }
  return record;
}

/// Only a file that is still empty can be made to overwrite in place, which resize_file does.
Result<void> replace_file(FileSystem& file_system, const std::string& path, Timestamp ceiling) {
  const std::string new_path = path + ".new";
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(new_path, OpenMode::kCreate));
  RETURN_IF_ERROR(file->resize_file(kDiskBlockBytes));
  RETURN_IF_ERROR(file->write_bytes(0, encode_block(kFormatVersion, ceiling)));
  RETURN_IF_ERROR(file->sync_data());
  return file_system.rename_file(new_path, path);
}

}  // namespace

Result<CeilingFile> CeilingFile::open_file(FileSystem& file_system, const std::string& directory) {
  const std::string path = directory + "/ceiling";
  const auto old_file = file_system.open_file(path, OpenMode::kRead);
  CeilingRecord record;
  if (old_file || old_file.error().code != ErrorCode::kNotFound) {
    RETURN_IF_ERROR(old_file);
    ASSIGN_OR_RETURN(record, read_record(**old_file, path));
  }
  CeilingFile result;
  result.recovered_ceiling_ = {record.ceiling};
  result.format_version_ = kFormatVersion;
  if (record.format_version < kFormatVersion) {
    const Result<void> replaced = replace_file(file_system, path, result.recovered_ceiling_);
    // A server must start on a full disk.
    if (!replaced && (!old_file || replaced.error().code != ErrorCode::kDiskFull)) {
      return std::unexpected(replaced.error());
    }
    if (!replaced) result.format_version_ = 1;
  }
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  ASSIGN_OR_RETURN(result.file_, file_system.open_file(path, OpenMode::kReadWrite));
  return result;
}

void CeilingFile::write_ceiling(Timestamp ceiling,
                                std::move_only_function<void(Result<void>)> on_durable) {
  file_->write_durably(0, SharedBytes(encode_block(format_version_, ceiling)),
                       std::move(on_durable));
}

}  // namespace nyala
