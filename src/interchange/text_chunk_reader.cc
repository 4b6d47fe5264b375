#include "interchange/text_chunk_reader.h"

#include <absl/strings/match.h>
#include <arrow/buffer.h>
#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/util/compression.h>

#include <algorithm>

namespace nyala {
namespace {

constexpr size_t kChunkBytes = 1 << 20;
/// Leaves room for the largest row in hexadecimal.
constexpr size_t kMaxChunkBytes = 4 * kMaxRowBytes;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

}  // namespace

int64_t count_line_breaks(std::string_view text) {
  int64_t count = std::ranges::count(text, '\n');
  for (size_t offset = text.find('\r'); offset != std::string_view::npos;
       offset = text.find('\r', offset + 1)) {
    count += !text.substr(offset).starts_with("\r\n");
  }
  return count;
}

Result<TextChunkReader> TextChunkReader::open_file(const std::string& path) {
  TextChunkReader reader;
  ASSIGN_OR_RETURN(reader.file_, convert_result(arrow::io::ReadableFile::Open(path)));
  reader.stream_ = reader.file_;
  if (absl::EndsWithIgnoreCase(path, ".gz")) {
    ASSIGN_OR_RETURN(const auto codec,
                     convert_result(arrow::util::Codec::Create(arrow::Compression::GZIP)));
    ASSIGN_OR_RETURN(reader.stream_, convert_result(arrow::io::CompressedInputStream::Make(
                                         codec.get(), reader.file_)));
  }
  ASSIGN_OR_RETURN(const std::string_view text, reader.peek_text());
  if (text.starts_with(kByteOrderMark)) reader.skip_bytes(kByteOrderMark.size());
  return reader;
}

Result<void> TextChunkReader::fill_buffer(size_t size_bytes) {
  if (is_at_end_ || buffer_.size() >= size_bytes) return {};
  const size_t old_size = buffer_.size();
  buffer_.resize(size_bytes);
  ASSIGN_OR_RETURN(const int64_t read_bytes,
                   convert_result(stream_->Read(size_bytes - old_size, buffer_.data() + old_size)));
  buffer_.resize(old_size + read_bytes);
  is_at_end_ = buffer_.size() < size_bytes;
  if (is_at_end_ && !buffer_.ends_with('\n')) buffer_ += '\n';
  return {};
}

Result<std::string_view> TextChunkReader::peek_text() {
  RETURN_IF_ERROR(fill_buffer(kChunkBytes));
  return buffer_;
}

void TextChunkReader::skip_bytes(size_t size_bytes) {
  line_number_ += count_line_breaks(std::string_view(buffer_).substr(0, size_bytes));
  buffer_.erase(0, size_bytes);
}

Result<std::optional<TextChunk>> TextChunkReader::read_chunk(arrow::Chunker& chunker) {
  for (size_t size_bytes = kChunkBytes; size_bytes <= kMaxChunkBytes; size_bytes *= 2) {
    RETURN_IF_ERROR(fill_buffer(size_bytes));
    if (buffer_.empty()) return std::nullopt;
    std::string_view text = buffer_;
    // The next byte may be the LF of the same line break.
    if (text.ends_with('\r')) text.remove_suffix(1);
    std::shared_ptr<arrow::Buffer> records;
    std::shared_ptr<arrow::Buffer> remainder;
    RETURN_IF_ERROR(convert_result(
        chunker.Process(std::make_shared<arrow::Buffer>(text), &records, &remainder)));
    if (records->size() > 0) {
      TextChunk chunk{records->ToString(), line_number_};
      skip_bytes(chunk.text.size());
      return chunk;
    }
    if (is_at_end_) {
      return make_error(ErrorCode::kInvalidArgument, "line {}: a quote is not closed",
                        line_number_);
    }
  }
  return make_error(ErrorCode::kLimitExceeded,
                    "line {}: the row exceeds {} bytes, or a quote is not closed", line_number_,
                    kMaxChunkBytes);
}

BlockReader TextChunkReader::make_block_reader(
    std::unique_ptr<arrow::Chunker> chunker,
    std::function<Result<InputBatch>(const TextChunk&)> decode_chunk) && {
  return [reader = std::move(*this), chunker = std::move(chunker),
          decode_chunk = std::move(decode_chunk)] mutable -> Result<std::optional<InputBlock>> {
    ASSIGN_OR_RETURN(std::optional<TextChunk> chunk, reader.read_chunk(*chunker));
    if (!chunk) return std::nullopt;
    return InputBlock{[decode_chunk, chunk = *std::move(chunk)] { return decode_chunk(chunk); },
                      static_cast<double>(reader.file_->Tell().ValueOr(0)) /
                          std::max<double>(reader.file_->GetSize().ValueOr(1), 1)};
  };
}

}  // namespace nyala
