#include "replication/clock/clock_upper_bound_file.h"

#include "common/bytes.h"

namespace nyala {
namespace {

/// A file of version 1, or one with only zeros, may be copy-on-write.
constexpr uint64_t kFormatVersion = 2;

/// Lies within one sector, so a write of it is atomic.
struct ClockUpperBoundRecord {
  uint64_t format_version = 0;
  uint64_t clock_upper_bound = 0;
  uint64_t checksum = 0;

  uint64_t compute_checksum() const {
    return hash_bytes(
        {reinterpret_cast<const char*>(this), offsetof(ClockUpperBoundRecord, checksum)});
  }
  bool operator==(const ClockUpperBoundRecord&) const = default;
};

std::string encode_block(uint64_t format_version, Timestamp clock_upper_bound) {
  ClockUpperBoundRecord record{format_version, clock_upper_bound.value};
  record.checksum = record.compute_checksum();
  std::string block(kDiskBlockBytes, '\0');
  std::memcpy(block.data(), &record, sizeof record);
  return block;
}

/// Returns zeros if the file has no record.
Result<ClockUpperBoundRecord> read_record(const File& file, const std::string& path) {
  ClockUpperBoundRecord record;
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  if (size_bytes < kDiskBlockBytes) return record;
  RETURN_IF_ERROR(file.read_bytes(0, {reinterpret_cast<char*>(&record), sizeof record}));
  if (record == ClockUpperBoundRecord{}) return record;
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
Result<void> replace_file(FileSystem& file_system, const std::string& path,
                          Timestamp clock_upper_bound) {
  const std::string new_path = path + ".new";
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(new_path, OpenMode::kCreate));
  RETURN_IF_ERROR(file->resize_file(kDiskBlockBytes));
  RETURN_IF_ERROR(file->write_bytes(0, encode_block(kFormatVersion, clock_upper_bound)));
  RETURN_IF_ERROR(file->sync_data());
  return file_system.rename_file(new_path, path);
}

}  // namespace

Result<ClockUpperBoundFile> ClockUpperBoundFile::open_file(FileSystem& file_system,
                                                           const std::string& directory) {
  const std::string path = directory + "/ceiling";
  const auto old_file = file_system.open_file(path, OpenMode::kRead);
  ClockUpperBoundRecord record;
  if (old_file || old_file.error().code != ErrorCode::kNotFound) {
    RETURN_IF_ERROR(old_file);
    ASSIGN_OR_RETURN(record, read_record(**old_file, path));
  }
  ClockUpperBoundFile result;
  result.recovered_clock_upper_bound_ = {record.clock_upper_bound};
  result.format_version_ = kFormatVersion;
  if (record.format_version < kFormatVersion) {
    const Result<void> replaced =
        replace_file(file_system, path, result.recovered_clock_upper_bound_);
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

void ClockUpperBoundFile::write_clock_upper_bound(
    Timestamp clock_upper_bound, std::move_only_function<void(Result<void>)> on_durable) {
  file_->write_durably(0, SharedBytes(encode_block(format_version_, clock_upper_bound)),
                       std::move(on_durable));
}

}  // namespace nyala
