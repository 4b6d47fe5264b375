#include "tablet/load/load_files.h"

#include <algorithm>
#include <charconv>

namespace nyala {
namespace {

constexpr std::string_view kNamePrefix = "load-";
/// That of a LoadFileWriter's directory too.
constexpr std::string_view kTemporarySuffix = ".tmp";
/// A load leaves this much space to the WAL and to flushes.
constexpr uint64_t kDiskMarginBytes = 128 << 20;
/// Dirty pages are written steadily, so that WAL syncs do not queue behind a whole file.
constexpr uint64_t kSyncIntervalBytes = 4 << 20;
constexpr uint64_t kHashedChunkBytes = 256 << 10;

Timestamp parse_expiry(std::string_view name) {
  Timestamp expiry;
  std::from_chars(name.data() + kNamePrefix.size(), name.data() + name.size(), expiry.value);
  return expiry;
}

}  // namespace

std::string LoadFileId::get_name() const {
  return fmt::format("{}{}-{:016x}", kNamePrefix, expiry.value, nonce);
}

Result<void> LoadFiles::prepare_file(uint64_t size_bytes) {
  may_have_files_ = true;
  // A tablet that was created on a full disk has no directory until its first flush.
  RETURN_IF_ERROR(file_system_.create_directories(directory_));
  ASSIGN_OR_RETURN(const uint64_t free_bytes, file_system_.get_free_bytes(directory_));
  if (free_bytes >= kDiskMarginBytes && free_bytes - kDiskMarginBytes >= size_bytes) return {};
  return make_error(ErrorCode::kDiskFull, "no space for a load file: size_bytes={} free_bytes={}",
                    size_bytes, free_bytes);
}

Result<void> LoadFiles::write_chunk(LoadFileId id, uint64_t offset, std::string_view bytes) {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                   file_system_.open_file(get_path(id).append(kTemporarySuffix),
                                          offset == 0 ? OpenMode::kCreate : OpenMode::kReadWrite));
  RETURN_IF_ERROR(file->write_bytes(offset, bytes));
  if ((offset + bytes.size()) / kSyncIntervalBytes == offset / kSyncIntervalBytes) return {};
  return file->sync_data();
}

Result<void> LoadFiles::commit_copy(LoadFileId id, uint64_t hash) {
  const std::string temporary_path = get_path(id).append(kTemporarySuffix);
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                   file_system_.open_file(temporary_path, OpenMode::kReadWrite));
  RETURN_IF_ERROR(file->sync_data());
  ASSIGN_OR_RETURN(const uint64_t actual_hash, hash_file(*file));
  if (actual_hash != hash) {
    return make_error(ErrorCode::kCorruption,
                      "commit_copy: hash mismatch: path={} expected={:#x} actual={:#x}",
                      temporary_path, hash, actual_hash);
  }
  RETURN_IF_ERROR(file_system_.rename_file(temporary_path, get_path(id)));
  return file_system_.sync_directory(directory_);
}

Result<std::shared_ptr<File>> LoadFiles::open_file(LoadFileId id) const {
  return file_system_.open_file(get_path(id), OpenMode::kRead);
}

Result<uint64_t> LoadFiles::hash_file(const File& file) {
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  std::string chunk;
  std::string chunk_hashes;
  for (uint64_t offset = 0; offset < size_bytes; offset += chunk.size()) {
    chunk.resize(std::min(kHashedChunkBytes, size_bytes - offset));
    RETURN_IF_ERROR(file.read_bytes(offset, chunk));
    ByteWriter(chunk_hashes).write_fixed(hash_bytes(chunk));
  }
  return hash_bytes(chunk_hashes);
}

Result<std::vector<std::string>> LoadFiles::list_names() const {
  if (!may_have_files_) return {};
  Result<std::vector<std::string>> names = file_system_.list_directory(directory_);
  if (!names && names.error().code == ErrorCode::kNotFound) return {};
  RETURN_IF_ERROR(names);
  std::erase_if(*names, [](const std::string& name) { return !name.starts_with(kNamePrefix); });
  return names;
}

Result<std::vector<CheckpointFile>> LoadFiles::open_files() const {
  ASSIGN_OR_RETURN(std::vector<std::string> names, list_names());
  std::vector<CheckpointFile> files;
  for (std::string& name : names) {
    if (name.ends_with(kTemporarySuffix)) continue;
    auto opened = file_system_.open_file(directory_ + "/" + name, OpenMode::kRead);
    // It has just become obsolete.
    if (!opened && opened.error().code == ErrorCode::kNotFound) continue;
    ASSIGN_OR_RETURN(std::shared_ptr<File> file, std::move(opened));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
    files.push_back({std::move(name), std::move(file), size_bytes});
  }
  return files;
}

Result<void> LoadFiles::remove_file(LoadFileId id) {
  RETURN_IF_ERROR(file_system_.remove_path(get_path(id).append(kTemporarySuffix)));
  return file_system_.remove_path(get_path(id));
}

Result<void> LoadFiles::remove_obsolete_files(std::span<const LoadFileId> attached_files,
                                              Timestamp flushed_time) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_names());
  for (const std::string& name : names) {
    if (parse_expiry(name) <= flushed_time ||
        std::ranges::contains(attached_files, name, &LoadFileId::get_name)) {
      RETURN_IF_ERROR(file_system_.remove_path(directory_ + "/" + name));
    }
  }
  return {};
}

Result<void> LoadFiles::recover_files() {
  may_have_files_ = true;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, list_names());
  may_have_files_ = !names.empty();
  for (const std::string& name : names) {
    if (name.ends_with(kTemporarySuffix))
      RETURN_IF_ERROR(file_system_.remove_path(directory_ + "/" + name));
  }
  // The process may have stopped between naming a file and syncing the directory.
  return names.empty() ? Result<void>() : file_system_.sync_directory(directory_);
}

}  // namespace nyala
