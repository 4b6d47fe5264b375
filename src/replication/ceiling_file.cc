#include "replication/ceiling_file.h"

#include "common/bytes.h"

namespace nyala {
namespace {

constexpr uint64_t kFormatVersion = 1;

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

}  // namespace

Result<CeilingFile> CeilingFile::open_file(FileSystem& file_system, const std::string& directory) {
  const std::string path = directory + "/ceiling";
  auto file = file_system.open_file(path, OpenMode::kReadWrite);
  if (!file && file.error().code == ErrorCode::kNotFound) {
    file = file_system.open_file(path, OpenMode::kCreate);
  }
  CeilingFile result;
  ASSIGN_OR_RETURN(result.file_, std::move(file));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, result.file_->get_size());
  if (size_bytes < kDiskBlockBytes) {
    RETURN_IF_ERROR(result.file_->resize_file(kDiskBlockBytes));
    RETURN_IF_ERROR(result.file_->sync_data());
  }
  RETURN_IF_ERROR(file_system.sync_directory(directory));

  CeilingRecord record;
  RETURN_IF_ERROR(result.file_->read_bytes(0, {reinterpret_cast<char*>(&record), sizeof record}));
  if (record == CeilingRecord{}) return result;
  if (record.checksum != record.compute_checksum()) {
    return make_error(ErrorCode::kCorruption, "checksum mismatch: path={}", path);
  }
  if (record.format_version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "{} has format version {}; the maximum is {}", path,
                      record.format_version, kFormatVersion);
  }
  result.recovered_ceiling_ = {record.ceiling};
  return result;
}

void CeilingFile::write_ceiling(Timestamp ceiling,
                                std::move_only_function<void(Result<void>)> on_durable) {
  CeilingRecord record{kFormatVersion, ceiling.value};
  record.checksum = record.compute_checksum();
  std::string block(kDiskBlockBytes, '\0');
  std::memcpy(block.data(), &record, sizeof record);
  file_->write_durably(0, SharedBytes(std::move(block)), std::move(on_durable));
}

}  // namespace nyala
