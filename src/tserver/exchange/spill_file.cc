#include "tserver/exchange/spill_file.h"

namespace nyala {

Result<std::shared_ptr<File>> SpillDirectory::create_file() {
  const std::scoped_lock lock(creation_mutex_);
  const std::string path = path_ + "/query-spill";
  ASSIGN_OR_RETURN(std::shared_ptr<File> file, file_system_.open_file(path, OpenMode::kCreate));
  RETURN_IF_ERROR(file_system_.remove_path(path));
  return file;
}

Result<void> SpillDirectory::reserve_bytes(uint64_t size_bytes) {
  ASSIGN_OR_RETURN(const uint64_t free_bytes, file_system_.get_free_bytes(path_));
  const uint64_t used_bytes = used_bytes_ += size_bytes;
  if (used_bytes + size_bytes + kReserveBytes <= free_bytes) return {};
  used_bytes_ -= size_bytes;
  return make_error(ErrorCode::kLimitExceeded,
                    "the queries' spill files exceed their quota: spilled_bytes={} free_bytes={}",
                    used_bytes, free_bytes);
}

Result<SpillFile::Extent> SpillFile::append_bytes(std::string_view bytes) {
  RETURN_IF_ERROR(directory_.reserve_bytes(bytes.size()));
  const Extent extent{std::exchange(size_bytes_, size_bytes_ + bytes.size()), bytes.size(),
                      hash_bytes(bytes)};
  if (!file_) {
    ASSIGN_OR_RETURN(file_, directory_.create_file());
  }
  RETURN_IF_ERROR(file_->write_bytes(extent.offset, bytes));
  return extent;
}

Result<std::string> SpillFile::read_extent(const Extent& extent) const {
  std::string bytes(extent.size_bytes, '\0');
  RETURN_IF_ERROR(file_->read_bytes(extent.offset, bytes));
  if (hash_bytes(bytes) == extent.checksum) return bytes;
  return make_error(ErrorCode::kCorruption, "a spill file has a wrong checksum: offset={}",
                    extent.offset);
}

}  // namespace nyala
