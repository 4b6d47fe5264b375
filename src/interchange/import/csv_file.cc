// open_csv_file of input_file.h.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/api.h>

#include <mutex>

#include "interchange/import/csv_header.h"
#include "interchange/text/csv_scanner.h"
#include "interchange/text/text_chunk_reader.h"

namespace nyala {
namespace {

/// What PostgreSQL and MySQL write for NULL in their text formats.
constexpr std::string_view kNullMarker = "\\N";

/// The header, and what the rows at the start of the file say about it.
struct CsvLayout : CsvHeader {
  /// For each column, whether it has quoted values and no others, as in an export.
  std::vector<bool> is_always_quoted;
  std::vector<bool> has_unquoted_value;
  /// CsvOptions::is_empty_row_null, which is absent if such a row is ambiguous.
  std::optional<bool> is_empty_row_null;
  /// Many files end with an empty line, and an export of one column does so only if it has no
  /// value.
  bool is_last_empty_row_ambiguous = false;
};

bool has_header_text(std::span<const CsvField> fields, const CsvHeader& header) {
  return std::ranges::equal(fields, header.normalized_names, {},
                            [](const CsvField& field) { return normalize_name(field.text); });
}

/// True if `row` has several lines, each of which is a complete row unless quotes enclose values.
/// Files that are separated by commas or semicolons always have quoting.
bool has_ambiguous_quotes(std::string_view row, const CsvHeader& header) {
  if (header.delimiter == ',' || header.delimiter == ';' || !row.contains('"')) return false;
  size_t line_count = 0;
  for (const std::string_view line :
       absl::StrSplit(row, absl::ByAnyChar("\r\n"), absl::SkipWhitespace())) {
    if (std::ranges::count(line, header.delimiter) + 1 != std::ssize(header.names)) return false;
    ++line_count;
  }
  return line_count > 1;
}

bool can_store_null_row(const CsvHeader& header, const CsvTarget& target) {
  return target.key_names.empty() &&
         std::ranges::none_of(target.not_null_names, [&](const std::string& name) {
           return std::ranges::contains(header.normalized_names, normalize_name(name));
         });
}

/// `file_start` may end inside a row.
CsvLayout examine_rows(std::string_view file_start, const CsvHeader& header,
                       const CsvOptions& options, const CsvTarget& target) {
  CsvLayout layout{header, std::vector<bool>(header.names.size())};
  bool has_export_form = header.line_number == 1 && !header.has_padding &&
                         (header.delimiter == ',' || header.delimiter == '\t') &&
                         file_start[header.end_offset - 1] == '\n' &&
                         !file_start.substr(0, header.end_offset).ends_with("\r\n");
  std::vector<bool> has_unquoted_value(header.names.size());
  std::vector<CsvField> fields;
  for (std::string_view text = file_start.substr(header.end_offset), rest = text;
       !rest.empty() && consume_csv_row(rest, header.delimiter, fields, header.has_quoting);
       text = rest) {
    if (fields.size() != header.names.size() || has_header_text(fields, header) ||
        has_ambiguous_quotes(text.substr(0, text.size() - rest.size()), header)) {
      continue;
    }
    const bool is_complete = !rest.empty() || text.ends_with('\n');
    for (size_t index = 0; index < fields.size(); ++index) {
      const CsvField& field = fields[index];
      has_export_form &= !is_complete || field.is_quoted || field.text.empty() ||
                         resembles_typed_value(field.text);
      if (has_unquoted_value[index] || is_blank(field)) continue;
      layout.is_always_quoted[index] = field.is_quoted;
      has_unquoted_value[index] = !field.is_quoted;
    }
  }
  layout.is_empty_row_null = options.is_empty_row_null;
  if (!options.is_empty_row_null && !can_store_null_row(header, target)) {
    layout.is_empty_row_null = false;
  } else if (!options.is_empty_row_null && has_export_form) {
    layout.is_empty_row_null = true;
  }
  layout.is_last_empty_row_ambiguous = !options.is_empty_row_null && header.names.size() == 1 &&
                                       (has_unquoted_value[0] || layout.is_always_quoted[0]);
  layout.has_unquoted_value = std::move(has_unquoted_value);
  return layout;
}

/// Returns a reader of the rows after `header`.
Result<TextChunkReader> open_rows(const TextSource& source, const CsvHeader& header) {
  ASSIGN_OR_RETURN(TextChunkReader reader, TextChunkReader::open_file(source));
  ASSIGN_OR_RETURN(const std::string_view text, reader.peek_text());
  reader.skip_bytes(std::min(header.end_offset, text.size()));
  return reader;
}

RecordEndFinder make_row_end_finder(const CsvHeader& header) {
  return std::bind_back(find_csv_rows_end, header.delimiter, header.has_quoting);
}

/// The rows at the end of a file that all have the header's text. Thread-safe.
class HeaderTrailer {
 public:
  HeaderTrailer(TextSource source, CsvHeader header)
      : source_(std::move(source)), header_(std::move(header)) {}

  /// The first call reads the file. An invalid file has no trailer.
  int64_t get_first_line_number() {
    std::call_once(search_flag_,
                   [&] { first_line_number_ = find_first_line_number().value_or(INT64_MAX); });
    return first_line_number_;
  }

 private:
  Result<int64_t> find_first_line_number() const {
    ASSIGN_OR_RETURN(TextChunkReader reader, open_rows(source_, header_));
    int64_t first_line_number = 0;
    std::vector<CsvField> fields;
    while (true) {
      ASSIGN_OR_RETURN(const auto chunk, reader.read_chunk(make_row_end_finder(header_)));
      if (!chunk) return first_line_number;
      int64_t line_number = chunk->first_line_number;
      for (std::string_view text = chunk->text; !text.empty();) {
        const char* row_start = text.data();
        RETURN_IF_ERROR(consume_csv_row(text, header_.delimiter, fields, header_.has_quoting));
        line_number += count_line_breaks({row_start, text.data()});
        if (!has_header_text(fields, header_)) first_line_number = line_number;
      }
    }
  }

  const TextSource source_;
  const CsvHeader header_;
  std::once_flag search_flag_;
  int64_t first_line_number_ = 0;
};

/// Parses one chunk into text columns.
class CsvChunkDecoder {
 public:
  CsvChunkDecoder(const CsvLayout& header, const CsvOptions& options, HeaderTrailer& trailer)
      : header_(header), options_(options), trailer_(trailer), builders_(header.names.size()) {}

  Result<InputBatch> decode_rows(const TextChunk& chunk,
                                 const std::shared_ptr<arrow::Schema>& schema) {
    InputBatch batch;
    std::vector<CsvField> fields;
    int64_t line_number = chunk.first_line_number;
    for (std::string_view text = chunk.text; !text.empty();) {
      const char* row_start = text.data();
      Result<void> status = consume_csv_row(text, header_.delimiter, fields, header_.has_quoting);
      const std::string_view row(row_start, text.data());
      const bool is_empty = status && std::ranges::all_of(fields, is_blank);
      const bool is_skipped =
          is_empty && (fields.size() != builders_.size() || header_.is_empty_row_null == false);
      if (status && !is_skipped) {
        line_number_ = line_number;
        status = is_empty ? append_empty_row(fields, chunk.is_last && text.empty())
                          : append_row(row, fields);
        batch.null_row_count += is_empty;
        batch.line_numbers.push_back(line_number);
      }
      if (!status) return add_context(status.error(), fmt::format("line {}", line_number));
      line_number += count_line_breaks(row);
    }
    arrow::ArrayVector columns;
    for (arrow::StringBuilder& builder : builders_) {
      ASSIGN_OR_RETURN(columns.emplace_back(), convert_result(builder.Finish()));
    }
    batch.rows = arrow::RecordBatch::Make(schema, batch.line_numbers.size(), std::move(columns));
    return batch;
  }

 private:
  bool is_repeated_header(std::span<const CsvField> fields) const {
    if (!has_header_text(fields, header_)) return false;
    // See CsvFormat for the form in which an export has such a row.
    const bool has_export_form = !std::ranges::all_of(fields, &CsvField::is_quoted) ||
                                 (std::ranges::count(header_.is_name_quoted, false) == 1 &&
                                  line_number_ >= trailer_.get_first_line_number());
    for (size_t index = 0; has_export_form && index < fields.size(); ++index) {
      if (fields[index].is_quoted && !header_.has_unquoted_value[index] &&
          !header_.is_name_quoted[index]) {
        return false;
      }
    }
    return true;
  }

  Result<void> append_empty_row(std::span<const CsvField> fields, bool is_last) {
    if (!header_.is_empty_row_null || (is_last && header_.is_last_empty_row_ambiguous)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row is empty, and the table can have a row of NULLs; pass "
                        "--empty-rows skip or --empty-rows null");
    }
    for (size_t index = 0; index < fields.size(); ++index)
      RETURN_IF_ERROR(append_field(fields[index], index));
    return {};
  }

  bool may_merge_rows(std::string_view row, std::span<const CsvField> fields) const {
    if (options_.has_quoting.has_value() || !has_ambiguous_quotes(row, header_)) return false;
    const auto is_unquoted = [](const CsvField& field) {
      return !field.is_quoted && !is_blank(field);
    };
    if (std::ranges::none_of(fields, is_unquoted) &&
        std::ranges::count_if(fields, &CsvField::is_quoted) > 1) {
      return false;
    }
    for (size_t index = 0; index < fields.size(); ++index) {
      if (fields[index].is_quoted && !header_.is_always_quoted[index]) return true;
    }
    return false;
  }

  Result<void> append_row(std::string_view row, std::span<const CsvField> fields) {
    if (fields.size() != builders_.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row has {} fields and the header has {}: {}; quote a value that "
                        "contains {:?}, and remove notes below the table",
                        fields.size(), builders_.size(),
                        quote_excerpt(absl::StripTrailingAsciiWhitespace(row)), header_.delimiter);
    }
    if (row.starts_with(kByteOrderMark)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row repeats the header or the byte order mark, as in concatenated "
                        "files; remove it, or pass the files separately. If it is data, quote "
                        "its first value");
    }
    if (!options_.is_repeated_header_data.value_or(false) && is_repeated_header(fields)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the row repeats the header, as in concatenated files; remove it, or pass "
                        "the files separately. If it is data, pass --repeated-header data");
    }
    if (may_merge_rows(row, fields)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is one row if quotes enclose values, and several rows otherwise; pass "
                        "--quoting csv or --quoting none",
                        quote_excerpt(row));
    }
    for (size_t index = 0; index < fields.size(); ++index)
      RETURN_IF_ERROR(append_field(fields[index], index));
    return {};
  }

  Result<void> append_field(const CsvField& field, size_t index) {
    std::string_view value = get_field_value(field, buffer_);
    if (!field.is_quoted) {
      if (header_.has_padding) value = absl::StripAsciiWhitespace(value);
      if (value.empty() || std::ranges::contains(options_.null_values, value))
        return convert_result(builders_[index].AppendNull());
      if (value == kNullMarker) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "column {0:?} has the value {1}; if it means NULL, pass --null '{1}', and "
            "otherwise quote it",
            header_.names[index], kNullMarker);
      }
    }
    return convert_result(builders_[index].Append(value));
  }

  const CsvLayout& header_;
  const CsvOptions& options_;
  HeaderTrailer& trailer_;
  /// Of the current row.
  int64_t line_number_ = 0;
  std::vector<arrow::StringBuilder> builders_;
  std::string buffer_;
};

Result<CsvLayout> read_layout(const TextSource& source, const CsvOptions& options,
                              const CsvTarget& target) {
  ASSIGN_OR_RETURN(TextChunkReader reader, TextChunkReader::open_file(source));
  ASSIGN_OR_RETURN(const std::string_view text, reader.peek_text());
  std::string_view delimiters =
      absl::StrContainsIgnoreCase(source.path, ".tsv") ? "\t,;|" : ",;\t|";
  if (options.delimiter) delimiters = {&*options.delimiter, 1};
  ASSIGN_OR_RETURN(const CsvHeader header, find_csv_header(text, delimiters, options, target));
  return examine_rows(text, header, options, target);
}

}  // namespace

Result<InputFile> open_csv_file(const TextSource& source, const CsvOptions& options,
                                const CsvTarget& target, const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(const CsvLayout header, read_layout(source, options, target));
  if (header.line_number > 1) {
    observer.report_notice(fmt::format("{}: the header is on line {}; the lines above are skipped",
                                       source.path, header.line_number));
  }
  arrow::FieldVector field_list;
  for (const std::string& name : header.names)
    field_list.push_back(arrow::field(name, arrow::utf8()));
  const auto fields = arrow::schema(std::move(field_list));
  const auto trailer = std::make_shared<HeaderTrailer>(source, header);
  const auto open_reader = [=] -> Result<BlockReader> {
    ASSIGN_OR_RETURN(TextChunkReader reader, open_rows(source, header));
    return std::move(reader).make_block_reader(
        make_row_end_finder(header), [=](const TextChunk& chunk) {
          return CsvChunkDecoder(header, options, *trailer).decode_rows(chunk, fields);
        });
  };
  return InputFile{.path = source.path,
                   .format = FileFormat::kCsv,
                   .fields = fields,
                   .delimiter = header.delimiter,
                   .open_reader = open_reader};
}

}  // namespace nyala
