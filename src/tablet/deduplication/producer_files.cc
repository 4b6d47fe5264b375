#include "tablet/deduplication/producer_files.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

/// A merge leaves at least this much of the disk free.
constexpr uint64_t kMergeMarginBytes = 64 << 20;

}  // namespace

ProducerFiles::ProducerFiles(FileSystem& file_system, std::string directory,
                             std::vector<RecordFile> files)
    : file_system_(file_system),
      directory_(std::move(directory)),
      is_empty_(files.empty()),
      files_(std::move(files)),
      last_number_(files_.empty() ? 0 : files_.back().number) {}

std::vector<RecordFile> ProducerFiles::list_files() const {
  const std::scoped_lock lock(files_mutex_);
  return files_;
}

Result<RecordCursor> ProducerFiles::open_cursor(const RecordFile& file,
                                                const RecordKey& key) const {
  const std::string path = directory_ + "/" + file.get_name();
  Result<std::shared_ptr<File>> handle = file_system_.open_file(path, OpenMode::kRead);
  if (!handle && handle.error().code == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorruption, "producer records are missing: path={}", path);
  }
  RETURN_IF_ERROR(handle);
  return RecordCursor::open_cursor(*std::move(handle), file, key);
}

Result<std::optional<std::string>> ProducerFiles::find_record(const RecordKey& key) const {
  const std::scoped_lock lock(lookup_mutex_);
  const std::vector<RecordFile> files = list_files();
  for (const RecordFile& file : files | std::views::reverse) {
    ASSIGN_OR_RETURN(const RecordCursor cursor, open_cursor(file, key));
    if (!cursor.is_at_end() && cursor.get_key() == key) return std::string(cursor.get_value());
  }
  return std::nullopt;
}

Result<void> ProducerFiles::visit_records(RecordPredicate visit) const {
  return visit_files(list_files(), visit);
}

Result<void> ProducerFiles::visit_files(std::span<const RecordFile> files,
                                        RecordPredicate visit) const {
  std::vector<RecordCursor> cursors;
  for (const RecordFile& file : files | std::views::reverse) {
    ASSIGN_OR_RETURN(RecordCursor cursor, open_cursor(file, {}));
    cursors.push_back(std::move(cursor));
  }
  while (true) {
    std::erase_if(cursors, [](const RecordCursor& cursor) { return cursor.is_at_end(); });
    if (cursors.empty()) return {};
    // The first of equal keys is that of the newest file.
    const RecordCursor& next = *std::ranges::min_element(cursors, {}, &RecordCursor::get_key);
    const RecordKey key = next.get_key();
    ASSIGN_OR_RETURN(const bool continues, visit(key, next.get_value()));
    if (!continues) return {};
    for (RecordCursor& cursor : cursors) {
      if (cursor.get_key() == key) RETURN_IF_ERROR(cursor.advance_record());
    }
  }
}

Result<bool> ProducerFiles::scrub_files(size_t target_bytes) {
  auto& [number, key] = scrub_position_;
  for (size_t size_bytes = 0;;) {
    std::unique_lock lock(lookup_mutex_);
    const std::vector<RecordFile> files = list_files();
    const auto file = std::ranges::lower_bound(files, number, {}, &RecordFile::number);
    if (file == files.end()) return true;
    if (std::exchange(number, file->number) != file->number) key = {};
    ASSIGN_OR_RETURN(RecordCursor cursor, open_cursor(*file, key));
    lock.unlock();
    while (!cursor.is_at_end()) {
      key = cursor.get_key();
      if (size_bytes >= target_bytes) return false;
      size_bytes += sizeof key.sequence + cursor.get_value().size();
      RETURN_IF_ERROR(cursor.advance_record());
    }
    scrub_position_ = {number + 1, {}};
  }
}

Result<RecordFile> ProducerFiles::write_file(RecordSource write_records) {
  const uint64_t number = ++last_number_;
  const std::string path = directory_ + "/" + RecordFile{number}.get_name();
  // A file that a crash has left may have a second link, so it must not be overwritten.
  RETURN_IF_ERROR(file_system_.remove_path(path));
  Result<RecordFile> file = [&]() -> Result<RecordFile> {
    ASSIGN_OR_RETURN(std::shared_ptr<File> handle, file_system_.open_file(path, OpenMode::kCreate));
    RecordFileWriter writer(std::move(handle));
    RETURN_IF_ERROR(write_records(writer));
    ASSIGN_OR_RETURN(const RecordFile written, writer.finish_file(number));
    RETURN_IF_ERROR(file_system_.sync_directory(directory_));
    return written;
  }();
  if (!file) std::ignore = file_system_.remove_path(path);
  return file;
}

Result<void> ProducerFiles::add_file(RecordSource write_records) {
  ASSIGN_OR_RETURN(const RecordFile file, write_file(write_records));
  const std::scoped_lock lock(files_mutex_);
  files_.push_back(file);
  is_empty_ = false;
  return {};
}

Result<void> ProducerFiles::merge_files(RecordPredicate is_needed) {
  const std::vector<RecordFile> files = list_files();
  size_t first_index = files.size();
  uint64_t size_bytes = 0;
  while (first_index > 0 &&
         (size_bytes == 0 || files[first_index - 1].size_bytes <= 2 * size_bytes)) {
    size_bytes += files[--first_index].size_bytes;
  }
  if (files.size() - first_index < 2) return {};
  ASSIGN_OR_RETURN(const uint64_t free_bytes, file_system_.get_free_bytes(directory_));
  if (free_bytes < size_bytes + kMergeMarginBytes) return {};
  const auto write_records = [&](RecordFileWriter& writer) {
    return visit_files(std::span(files).subspan(first_index),
                       [&](const RecordKey& key, std::string_view value) -> Result<bool> {
                         ASSIGN_OR_RETURN(const bool is_kept, is_needed(key, value));
                         if (is_kept) RETURN_IF_ERROR(writer.append_record(key, value));
                         return true;
                       });
  };
  ASSIGN_OR_RETURN(const RecordFile merged, write_file(write_records));
  const std::scoped_lock lock(files_mutex_);
  files_.resize(first_index);
  files_.push_back(merged);
  return {};
}

void ProducerFiles::clear_files() {
  const std::scoped_lock lock(files_mutex_);
  files_.clear();
  is_empty_ = true;
}

Result<void> ProducerFiles::remove_other_files() {
  // A lookup that starts later reads only these.
  const std::vector<RecordFile> files = [this] {
    const std::scoped_lock lock(lookup_mutex_);
    return list_files();
  }();
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_directory(directory_));
  for (const std::string& name : names) {
    if (name.starts_with(kRecordFilePrefix) &&
        !std::ranges::contains(files, name, &RecordFile::get_name)) {
      RETURN_IF_ERROR(file_system_.remove_path(directory_ + "/" + name));
    }
  }
  return {};
}

void write_record_files(ByteWriter& writer, std::span<const RecordFile> files) {
  writer.write_varint(files.size());
  writer.write_array(files);
}

std::vector<RecordFile> read_record_files(ByteReader& reader) {
  std::vector<RecordFile> files(reader.read_count());
  for (RecordFile& file : files) file = reader.read_fixed<RecordFile>();
  return files;
}

}  // namespace nyala
