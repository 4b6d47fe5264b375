#include "interchange/text/text_chunk_reader.h"

#include <absl/strings/match.h>
#include <arrow/buffer.h>
#include <arrow/io/compressed.h>
#include <arrow/io/file.h>
#include <arrow/io/transform.h>
#include <arrow/util/compression.h>
#include <iconv.h>

#include <algorithm>

#include "interchange/files/file_access.h"

namespace nyala {
namespace {

constexpr size_t kChunkBytes = 1 << 20;
/// Leaves room for the largest row in hexadecimal.
constexpr size_t kMaxChunkBytes = 4 * kMaxRowBytes;
/// UTF-8 takes at most this many bytes for each byte of another encoding.
constexpr size_t kMaxExpansionFactor = 4;

Result<arrow::io::TransformInputStream::TransformFunc> make_decoder(const std::string& encoding) {
  const iconv_t descriptor = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<intptr_t>(descriptor) == -1)
    return make_error(ErrorCode::kInvalidArgument, "unknown encoding {:?}; see iconv -l", encoding);
  // `pending` holds a character that the previous input ended within.
  return [decoder = std::shared_ptr<void>(descriptor, iconv_close), encoding,
          pending = std::string()](const std::shared_ptr<arrow::Buffer>& input) mutable
             -> arrow::Result<std::shared_ptr<arrow::Buffer>> {
    pending += std::string_view(*input);
    std::string output(kMaxExpansionFactor * (pending.size() + 1), '\0');
    char* source = pending.data();
    char* target = output.data();
    size_t source_bytes = pending.size();
    size_t target_bytes = output.size();
    if (iconv(decoder.get(), &source, &source_bytes, &target, &target_bytes) == SIZE_MAX &&
        (errno != EINVAL || input->size() == 0)) {
      return arrow::Status::Invalid(fmt::format("the file is not {} text: it has the bytes {}",
                                                encoding, quote_excerpt({source, source_bytes})));
    }
    // Some decoders keep a letter until they know that no combining mark follows.
    if (input->size() == 0) iconv(decoder.get(), nullptr, nullptr, &target, &target_bytes);
    pending.erase(0, source - pending.data());
    output.resize(target - output.data());
    return arrow::Buffer::FromString(std::move(output));
  };
}

}  // namespace

int64_t count_line_breaks(std::string_view text) {
  int64_t count = std::ranges::count(text, '\n');
  for (size_t offset = text.find('\r'); offset != std::string_view::npos;
       offset = text.find('\r', offset + 1)) {
    count += !text.substr(offset).starts_with("\r\n");
  }
  return count;
}

Result<TextChunkReader> TextChunkReader::open_file(const TextSource& source) {
  TextChunkReader reader;
  ASSIGN_OR_RETURN(reader.file_, open_input_stream(source.path));
  reader.stream_ = reader.file_;
  if (absl::EndsWithIgnoreCase(source.path, ".gz")) {
    ASSIGN_OR_RETURN(const auto codec,
                     convert_result(arrow::util::Codec::Create(arrow::Compression::GZIP)));
    ASSIGN_OR_RETURN(reader.stream_, convert_result(arrow::io::CompressedInputStream::Make(
                                         codec.get(), reader.file_)));
  }
  if (!source.encoding.empty()) {
    ASSIGN_OR_RETURN(auto decoder, make_decoder(source.encoding));
    reader.stream_ =
        std::make_shared<arrow::io::TransformInputStream>(reader.stream_, std::move(decoder));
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
  if (is_at_end_ && !buffer_.empty() && !buffer_.ends_with('\n')) buffer_ += '\n';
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

Result<std::optional<TextChunk>> TextChunkReader::read_chunk(
    const RecordEndFinder& find_records_end) {
  for (size_t size_bytes = kChunkBytes; size_bytes <= kMaxChunkBytes; size_bytes *= 2) {
    RETURN_IF_ERROR(fill_buffer(size_bytes));
    if (buffer_.empty()) return std::nullopt;
    std::string_view text = buffer_;
    // The next byte may be the LF of the same line break.
    if (text.ends_with('\r')) text.remove_suffix(1);
    if (const size_t records_end = find_records_end(text); records_end > 0) {
      TextChunk chunk{buffer_.substr(0, records_end), line_number_};
      skip_bytes(chunk.text.size());
      RETURN_IF_ERROR(fill_buffer(1));
      chunk.is_last = buffer_.empty();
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
    RecordEndFinder find_records_end,
    std::function<Result<InputBatch>(const TextChunk&)> decode_chunk) && {
  return [reader = std::move(*this), find_records_end = std::move(find_records_end),
          decode_chunk = std::move(decode_chunk)] mutable -> Result<std::optional<InputBlock>> {
    ASSIGN_OR_RETURN(std::optional<TextChunk> chunk, reader.read_chunk(find_records_end));
    if (!chunk) return std::nullopt;
    return InputBlock{[decode_chunk, chunk = *std::move(chunk)] { return decode_chunk(chunk); },
                      static_cast<double>(reader.file_->Tell().ValueOr(0)) /
                          std::max<double>(reader.file_->GetSize().ValueOr(1), 1)};
  };
}

}  // namespace nyala
