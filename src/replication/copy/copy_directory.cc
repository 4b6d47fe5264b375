#include "replication/copy/copy_directory.h"

#include <algorithm>

#include "common/bytes.h"

namespace nyala {
namespace {

/// Dirty pages are written steadily, so that WAL syncs do not queue behind a whole file.
constexpr uint64_t kSyncIntervalBytes = 4 << 20;

}  // namespace

Result<uint64_t> hash_file_range(const File& file, uint64_t offset, uint64_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  RETURN_IF_ERROR(file.read_bytes(offset, bytes));
  return hash_bytes(bytes);
}

Result<CopyDirectory> CopyDirectory::open_directory(FileSystem& file_system, std::string path,
                                                    std::vector<CheckpointFile> files) {
  RETURN_IF_ERROR(file_system.create_directories(path));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(path));
  for (const std::string& name : names) {
    if (std::ranges::contains(files, name, &CheckpointFile::name)) continue;
    RETURN_IF_ERROR(file_system.remove_path(fmt::format("{}/{}", path, name)));
  }
  CopyDirectory directory;
  directory.path_ = std::move(path);
  directory.files_ = std::move(files);
  for (uint32_t index = 0; index < directory.files_.size(); ++index) {
    const bool exists = std::ranges::binary_search(names, directory.files_[index].name);
    RETURN_IF_ERROR(directory.open_file(file_system, index, exists));
  }
  return directory;
}

Result<void> CopyDirectory::open_file(FileSystem& file_system, uint32_t file_index, bool exists) {
  auto& [name, file, size_bytes] = files_[file_index];
  ASSIGN_OR_RETURN(file, file_system.open_file(fmt::format("{}/{}", path_, name),
                                               exists ? OpenMode::kReadWrite : OpenMode::kCreate));
  ASSIGN_OR_RETURN(const uint64_t existing_bytes, file->get_size());
  if (existing_bytes > size_bytes) RETURN_IF_ERROR(file->resize_file(size_bytes));
  const uint64_t present_bytes = std::min(existing_bytes, size_bytes);
  if (present_bytes > 0) initial_ranges_.push_back({file_index, 0, present_bytes, true});
  if (present_bytes < size_bytes) {
    initial_ranges_.push_back({file_index, present_bytes, size_bytes - present_bytes});
  }
  return {};
}

Result<uint64_t> CopyDirectory::hash_range(const FileRange& range) const {
  return hash_file_range(*files_[range.file_index].file, range.offset, range.size_bytes);
}

Result<void> CopyDirectory::write_chunk(uint32_t file_index, uint64_t offset,
                                        std::string_view chunk) const {
  const auto& [name, file, size_bytes] = files_[file_index];
  RETURN_IF_ERROR(file->write_bytes(offset, chunk));
  const uint64_t end = offset + chunk.size();
  if (end < size_bytes && end / kSyncIntervalBytes == offset / kSyncIntervalBytes) return {};
  return file->sync_data();
}

Result<void> CopyDirectory::sync_files(FileSystem& file_system) const {
  for (const CheckpointFile& file : files_) RETURN_IF_ERROR(file.file->sync_data());
  return file_system.sync_directory(path_);
}

}  // namespace nyala
