#include "tablet/transaction/staging_directory.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace nyala {
namespace {

constexpr std::string_view kNamePrefix = "staged-";

}  // namespace

std::string StagingFile::get_name() const { return fmt::format("{}{}", kNamePrefix, index); }

Result<std::shared_ptr<File>> StagingDirectory::open_file(const StagingFile& file,
                                                          OpenMode mode) const {
  return file_system_->open_file(path_ + "/" + file.get_name(), mode);
}

Result<void> StagingDirectory::remove_file(const StagingFile& file) const {
  return file_system_->remove_path(path_ + "/" + file.get_name());
}

Result<ChunkLocation> StagingDirectory::append_chunk(StagingFile& file,
                                                     std::string_view bytes) const {
  ASSIGN_OR_RETURN(const auto handle, open_file(file, file.size_bytes == 0 ? OpenMode::kCreate
                                                                           : OpenMode::kReadWrite));
  RETURN_IF_ERROR(handle->write_bytes(file.size_bytes, bytes));
  const ChunkLocation location{file.size_bytes, bytes.size(), hash_bytes(bytes)};
  file.size_bytes += bytes.size();
  return location;
}

Result<SharedBytes> StagingDirectory::read_chunk(const StagingFile& file,
                                                 const ChunkLocation& location) const {
  ASSIGN_OR_RETURN(const auto handle, open_file(file, OpenMode::kRead));
  std::string bytes(location.size_bytes, '\0');
  RETURN_IF_ERROR(handle->read_bytes(location.offset, bytes));
  if (const uint64_t checksum = hash_bytes(bytes); checksum != location.checksum) {
    return make_error(ErrorCode::kCorruption,
                      "read_chunk: checksum mismatch: path={}/{} offset={} expected={:#x} "
                      "actual={:#x}",
                      path_, file.get_name(), location.offset, location.checksum, checksum);
  }
  return SharedBytes(std::move(bytes));
}

Result<void> StagingDirectory::sync_files(std::span<const StagingFile> files) const {
  if (files.empty()) return {};
  for (const StagingFile& file : files) {
    ASSIGN_OR_RETURN(const auto handle, open_file(file, OpenMode::kReadWrite));
    if (const Result<void> synced = handle->sync_data(); !synced) {
      *may_have_lost_writes_ = true;
      return add_context(synced.error(),
                         fmt::format("sync_files: path={}/{}", path_, file.get_name()));
    }
  }
  return file_system_->sync_directory(path_);
}

Result<void> StagingDirectory::remove_other_files(std::span<const StagingFile> kept_files,
                                                  LogIndex last_index) const {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_->list_directory(path_));
  for (const std::string& name : names) {
    LogIndex index;
    if (name.starts_with(kNamePrefix) &&
        absl::SimpleAtoi(name.substr(kNamePrefix.size()), &index.value) && index <= last_index &&
        !std::ranges::contains(kept_files, index, &StagingFile::index)) {
      RETURN_IF_ERROR(file_system_->remove_path(path_ + "/" + name));
    }
  }
  return {};
}

}  // namespace nyala
