#include "interchange/import/local_import_record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

#include "common/bytes.h"
#include "interchange/import/file_converter.h"

#include "interchange/files/file_access.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;

std::unexpected<Error> describe_failure(const fs::path& path, int error_number = errno) {
  return make_error(ErrorCode::kIoError, "{}: {}", path.string(), std::strerror(error_number));
}

Result<fs::path> find_record_directory() {
  if (const char* state = std::getenv("XDG_STATE_HOME"); state != nullptr && *state != '\0')
    return fs::path(state) / "nyala/imports";
  if (const char* home = std::getenv("HOME")) return fs::path(home) / ".local/state/nyala/imports";
  return make_error(ErrorCode::kNotFound, "neither XDG_STATE_HOME nor HOME is set");
}

uint64_t hash_import(const Table& table, const auto& table_identity,
                     std::span<const InputFile> files) {
  std::string identity = fmt::format("{} {}", table.cluster_id, table_identity);
  for (const InputFile& file : files) {
    if (is_object_uri(file.path)) {
      const FileEntry entry = get_file_entry(file.path).value_or(FileEntry());
      identity += fmt::format(" {:?} {} {}", file.path, entry.size_bytes, entry.modification_time);
      continue;
    }
    std::error_code error;
    identity += fmt::format(" {:?} {} {}", fs::canonical(file.path, error).string(),
                            fs::file_size(file.path, error),
                            fs::last_write_time(file.path, error).time_since_epoch().count());
  }
  return hash_bytes(identity);
}

Result<void> sync_directory(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return describe_failure(path);
  const int error_number = fsync(descriptor) == 0 ? 0 : errno;
  close(descriptor);
  if (error_number != 0) return describe_failure(path, error_number);
  return {};
}

}  // namespace

Result<std::unique_ptr<ImportRecord>> LocalImportRecord::open_record(
    const Table& table, const TableLineage& history, std::span<const InputFile> files,
    bool may_create) {
  ASSIGN_OR_RETURN(const fs::path directory, find_record_directory());
  std::error_code error;
  if (may_create) fs::create_directories(directory, error);
  if (error) return describe_failure(directory, error.value());
  const uint64_t hash = hash_import(table, history.permanent_id, files);
  const uint64_t name_hash = hash_import(table, fmt::format("{:?}", table.name), files) | 1;
  if (auto record = find_record_by_name(directory, name_hash, table, history)) return record;
  bool has_running_writer = false;
  for (size_t index = 0;; ++index) {
    auto record = std::make_unique<LocalImportRecord>();
    record->path_ = directory / fmt::format("{:016x}.{}", hash, index);
    if (!may_create && index == 0 && !fs::exists(record->path_, error)) return nullptr;
    ASSIGN_OR_RETURN(const bool is_locked, record->lock_record());
    if (!is_locked) {
      Contents contents;
      has_running_writer |=
          pread(record->descriptor_, &contents, sizeof contents, 0) == sizeof contents &&
          contents.written_table_id != 0;
      continue;
    }
    record->has_running_writer_ = has_running_writer;
    RETURN_IF_ERROR(record->load_or_store_key());
    return record;
  }
}

std::unique_ptr<ImportRecord> LocalImportRecord::find_record_by_name(const fs::path& directory,
                                                                     uint64_t name_hash,
                                                                     const Table& table,
                                                                     const TableLineage& history) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    auto record = std::make_unique<LocalImportRecord>();
    record->path_ = entry->path();
    Contents& contents = record->contents_;
    const auto has_name_hash = [&] {
      return pread(record->descriptor_, &contents, sizeof contents, 0) == sizeof contents &&
             contents.name_hash == name_hash && contents.written_table_id != 0;
    };
    record->descriptor_ = open(record->path_.c_str(), O_RDWR | O_CLOEXEC);
    // The lock of an unrelated record would hide it from a concurrent repetition of its import.
    if (record->descriptor_ < 0 || !has_name_hash() || !record->lock_record().value_or(false) ||
        !has_name_hash())
      continue;
    // A table that still exists has only been renamed.
    const TableId written_id{contents.written_table_id};
    if (written_id != table.id && history.has_table(written_id)) continue;
    record->is_repetition_ = true;
    return record;
  }
  return nullptr;
}

LocalImportRecord::~LocalImportRecord() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<bool> LocalImportRecord::lock_record() {
  if (descriptor_ < 0)
    descriptor_ = open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor_ < 0) return describe_failure(path_);
  if (flock(descriptor_, LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return false;
    return describe_failure(path_);
  }
  struct stat status{};
  if (fstat(descriptor_, &status) != 0) return describe_failure(path_);
  return status.st_nlink > 0;  // Its import may have succeeded since the file was opened.
}

Result<void> LocalImportRecord::load_or_store_key() {
  const ssize_t read_bytes = pread(descriptor_, &contents_, sizeof contents_, 0);
  if (read_bytes < 0) return describe_failure(path_);
  is_repetition_ = read_bytes == sizeof contents_;
  if (!is_repetition_) contents_ = {generate_hidden_key()};
  return store_contents();
}

Result<void> LocalImportRecord::store_contents() {
  if (pwrite(descriptor_, &contents_, sizeof contents_, 0) != sizeof contents_ ||
      fsync(descriptor_) != 0)
    return describe_failure(path_);
  return sync_directory(path_.parent_path());
}

Result<void> LocalImportRecord::remove_record() {
  if (unlink(path_.c_str()) != 0) return describe_failure(path_);
  return sync_directory(path_.parent_path());
}

}  // namespace nyala
