#include "interchange/import/input_file.h"

#include <sys/stat.h>

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <filesystem>
#include <tuple>

#include "interchange/files/file_access.h"

namespace nyala {
namespace {

/// The device, the inode, the size, and the seconds and nanoseconds of the modification time.
using FileVersion = std::tuple<dev_t, ino_t, off_t, time_t, int64_t>;

std::optional<FileVersion> read_file_version(const std::string& path) {
  if (is_object_uri(path)) {
    const Result<FileEntry> entry = get_file_entry(path);
    if (!entry) return std::nullopt;
    return FileVersion(0, 0, entry->size_bytes, 0, entry->modification_time);
  }
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return FileVersion(status.st_dev, status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

}  // namespace

Result<InputFile> open_with_change_check(const std::string& path,
                                         const std::function<Result<InputFile>()>& open_file) {
  // The check follows each read, and also replaces an error that the change has caused.
  const auto check_result =
      [path, version = read_file_version(path)]<class T>(Result<T> result) -> Result<T> {
    if (read_file_version(path) == version) return result;
    return make_error(ErrorCode::kConflict,
                      "the file was modified, replaced or removed while the command read it");
  };
  ASSIGN_OR_RETURN(InputFile file, check_result(open_file()));
  file.open_reader = [check_result,
                      open_reader = std::move(file.open_reader)] -> Result<BlockReader> {
    ASSIGN_OR_RETURN(BlockReader reader, check_result(open_reader()));
    return [check_result, reader = std::move(reader)] mutable { return check_result(reader()); };
  };
  return file;
}

Result<FileFormat> resolve_file_format(const std::string& path, std::optional<FileFormat> format) {
  if (format) return *format;
  std::filesystem::path name = absl::AsciiStrToLower(path);
  if (name.extension() == ".gz") name = name.stem();
  const std::string extension = name.extension();
  if (extension == ".csv" || extension == ".tsv" || extension == ".txt") return FileFormat::kCsv;
  if (extension == ".jsonl" || extension == ".ndjson" || extension == ".json")
    return FileFormat::kJsonLines;
  if (extension == ".parquet" || extension == ".pq") return FileFormat::kParquet;
  return make_error(ErrorCode::kInvalidArgument,
                    "the extension \"{}\" is not one of CSV, JSON Lines or Parquet; convert the "
                    "file, or pass --format",
                    extension);
}

std::string normalize_name(std::string_view name) {
  const std::string lower_case = absl::AsciiStrToLower(name);
  return absl::StrJoin(absl::StrSplit(lower_case, absl::ByAnyChar(" -\"\t\r\n"), absl::SkipEmpty()),
                       "_");
}

std::string quote_excerpt(std::string_view text) {
  constexpr size_t kMaxExcerptBytes = 120;
  return fmt::format("{:?}{}", text.substr(0, kMaxExcerptBytes),
                     text.size() > kMaxExcerptBytes ? "..." : "");
}

std::string InputBatch::describe_position(int64_t row) const {
  return fmt::format("{} {}", line_numbers.empty() ? "row" : "line", get_position(row));
}

}  // namespace nyala
