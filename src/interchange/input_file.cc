#include "interchange/input_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <filesystem>

namespace nyala {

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
  return line_numbers.empty() ? fmt::format("row {}", first_row_number + row)
                              : fmt::format("line {}", line_numbers[row]);
}

}  // namespace nyala
