// Divides a text file into chunks of whole records.
#pragma once

#include <arrow/io/type_fwd.h>

#include <memory>
#include <optional>
#include <string>

#include "interchange/import/input_file.h"

namespace nyala {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

/// Counts LF, CRLF and CR.
int64_t count_line_breaks(std::string_view text);

struct TextChunk {
  /// Ends with a line break.
  std::string text;
  int64_t first_line_number = 1;
  bool is_last = false;
};

/// Returns the size of the complete records at the start of a text.
using RecordEndFinder = std::function<size_t(std::string_view)>;

/// Decompresses a file whose name ends in .gz, converts it to UTF-8 and drops a byte order mark.
class TextChunkReader {
 public:
  static Result<TextChunkReader> open_file(const TextSource& source);

  /// Returns the start of the unread text: about 1 MiB, which may end inside a record. If the file
  /// ends within it, it ends with a line break.
  Result<std::string_view> peek_text();
  /// Requires at most the size of the text that peek_text returned.
  void skip_bytes(size_t size_bytes);

  /// Returns nothing at the end of the file.
  Result<std::optional<TextChunk>> read_chunk(const RecordEndFinder& find_records_end);
  /// Consumes the reader. `decode_chunk` may run on any thread.
  BlockReader make_block_reader(
      RecordEndFinder find_records_end,
      std::function<Result<InputBatch>(const TextChunk&)> decode_chunk) &&;

 private:
  Result<void> fill_buffer(size_t size_bytes);

  std::shared_ptr<arrow::io::RandomAccessFile> file_;
  std::shared_ptr<arrow::io::InputStream> stream_;
  std::string buffer_;
  int64_t line_number_ = 1;
  bool is_at_end_ = false;
};

}  // namespace nyala
