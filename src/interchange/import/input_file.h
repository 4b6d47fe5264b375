// CSV, JSON Lines and Parquet files as repeatable streams of Arrow record batches.
#pragma once

#include <arrow/io/type_fwd.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "interchange/arrow/arrow_conversion.h"
#include "interchange/ordered_tasks.h"
#include "interchange/progress.h"
#include "interchange/text/text_format.h"

namespace nyala {

enum class FileFormat : uint8_t { kCsv, kJsonLines, kParquet };

/// Returns `format` if it is set, and otherwise the format that the extension of `path` names.
Result<FileFormat> resolve_file_format(const std::string& path, std::optional<FileFormat> format);

/// Returns `name` trimmed, unquoted and in lower case, with underscores for spaces and hyphens.
std::string normalize_name(std::string_view name);

/// Returns the start of `text`, quoted and escaped for a message.
std::string quote_excerpt(std::string_view text);

struct InputBatch {
  /// Returns "line N" for a text file and "row N" otherwise.
  std::string describe_position(int64_t row) const;
  /// Returns that N, which no other row of the file has.
  int64_t get_position(int64_t row) const {
    return line_numbers.empty() ? first_row_number + row : line_numbers[row];
  }

  std::shared_ptr<arrow::RecordBatch> rows;
  int64_t first_row_number = 1;
  /// The line on which each row starts. Text files only.
  std::vector<int64_t> line_numbers;
  /// For each field, whether each row has it. Empty unless a JSON object lacks a key.
  std::vector<std::vector<bool>> presence;
  /// For each field, whether each row has a JSON string. Empty for other formats.
  std::vector<std::vector<bool>> is_json_string;
  /// The rows of a CSV file whose fields are all empty, and that `rows` has as NULLs.
  uint64_t null_row_count = 0;
};

/// A few MiB of a file.
struct InputBlock {
  /// May run on any thread.
  std::move_only_function<Result<InputBatch>()> decode_rows;
  /// The part of the file that has been read.
  double end_fraction = 1;
};

/// Returns the next block, or nothing at the end.
using BlockReader = std::move_only_function<Result<std::optional<InputBlock>>()>;

/// Holds no file descriptor.
struct InputFile {
  std::string path;
  FileFormat format = FileFormat::kCsv;
  /// Every field of a CSV or JSON file is text.
  std::shared_ptr<arrow::Schema> fields;
  /// This many fields at the end are text from the path: see path_partitions.h.
  int partition_field_count = 0;
  /// The fields in which a JSON file has a string.
  std::set<int> string_field_indexes;
  /// Of a Parquet or JSON file.
  uint64_t row_count = 0;
  /// Of a CSV file.
  char delimiter = ',';
  /// Starts a pass over the file.
  std::function<Result<BlockReader>()> open_reader;
};

/// Calls `open_file`, and makes every pass over its result fail once `path` has been replaced or
/// modified since before that call.
Result<InputFile> open_with_change_check(const std::string& path,
                                         const std::function<Result<InputFile>()>& open_file);

struct TextSource {
  std::string path;
  /// A name that iconv knows. Empty for UTF-8.
  std::string encoding;
};

struct CsvOptions {
  /// Detected if absent.
  std::optional<char> delimiter;
  /// Whether quotes enclose values. If absent they do, but a row of a file such as TSV is refused
  /// if its lines are also complete rows.
  std::optional<bool> has_quoting;
  /// If true, a row that repeats the header is data. Otherwise it is an error.
  std::optional<bool> is_repeated_header_data;
  /// Unquoted values that are NULL, besides the empty one.
  std::vector<std::string> null_values;
  /// Detected if absent.
  std::optional<int64_t> header_line_number;
  /// Whether a row of empty fields is a row of NULLs, or is skipped. If absent, it is skipped
  /// unless the table can have such a row. Then it is stored if the file has the form of an export,
  /// and otherwise an error.
  std::optional<bool> is_empty_row_null;
};

/// The table into which a CSV file is imported.
struct CsvTarget {
  std::vector<std::string> key_names;
  /// These two are empty if the table will be created.
  std::vector<std::string> column_names;
  std::vector<std::string> not_null_names;
};

Result<InputFile> open_csv_file(const TextSource& source, const CsvOptions& options,
                                const CsvTarget& target, const ProgressObserver& observer);
/// Reads the whole file to find its fields.
Result<InputFile> open_json_lines_file(const TextSource& source, const ProgressObserver& observer);
/// If `contents` is set, the result keeps it and reads it instead of `path`.
Result<InputFile> open_parquet_file(
    const std::string& path, std::shared_ptr<arrow::io::RandomAccessFile> contents = nullptr);

/// Decodes the blocks of `reader` and calls `transform` on each, in parallel. Passes the results to
/// `consume` on the calling thread, in file order. Stops at the first error in that order.
template <class Transform, class Consume>
Result<void> process_blocks(BlockReader reader, std::string_view stage,
                            const ProgressObserver& observer, const Transform& transform,
                            const Consume& consume, size_t task_count = get_default_task_count()) {
  using Output = std::invoke_result_t<Transform, const InputBatch&>::value_type;
  std::deque<double> end_fractions;
  OrderedTasks<Output> tasks(
      [&](Result<Output> output) -> Result<void> {
        RETURN_IF_ERROR(std::move(output).and_then(consume));
        const double end_fraction = end_fractions.front();
        end_fractions.pop_front();
        return observer.report_progress(stage, end_fraction);
      },
      task_count);
  Result<std::optional<InputBlock>> block = reader();
  for (; block && *block; block = reader()) {
    end_fractions.push_back((*block)->end_fraction);
    RETURN_IF_ERROR(
        tasks.start_task([&transform, decode_rows = std::move((*block)->decode_rows)] mutable {
          return decode_rows().and_then(transform);
        }));
  }
  RETURN_IF_ERROR(tasks.finish_tasks());
  return block.transform([](const auto&) {});
}

/// Runs process_blocks over `file`, and adds its path to an error.
template <class Transform, class Consume>
Result<void> process_file(const InputFile& file, std::string_view stage,
                          const ProgressObserver& observer, const Transform& transform,
                          const Consume& consume, size_t task_count = get_default_task_count()) {
  const Result<void> result = file.open_reader().and_then([&](BlockReader reader) {
    return process_blocks(std::move(reader), stage, observer, transform, consume, task_count);
  });
  return result ? result : add_context(result.error(), file.path);
}

}  // namespace nyala
