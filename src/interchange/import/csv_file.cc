// open_csv_file of input_file.h.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arrow/api.h>
#include <fmt/ranges.h>

#include "interchange/text/csv_scanner.h"
#include "interchange/text/text_chunk_reader.h"

namespace nyala {
namespace {

constexpr int kMaxHeaderRowNumber = 30;
/// What PostgreSQL and MySQL write for NULL in their text formats.
constexpr std::string_view kNullMarker = "\\N";

struct CsvHeader {
  char delimiter = ',';
  bool has_quoting = true;
  std::vector<std::string> names;
  std::vector<std::string> normalized_names;
  std::vector<bool> is_name_quoted;
  /// For each column, whether the start of the file has quoted values and no others, as in an
  /// export.
  std::vector<bool> is_always_quoted;
  /// True for "a, b, c", in which the spaces belong to the delimiter and not to the values.
  bool has_padding = false;
  int64_t line_number = 1;
  /// The offset of the first data row.
  size_t end_offset = 0;
};

std::optional<CsvHeader> find_header(std::string_view text, char delimiter, bool has_quoting,
                                     std::span<const std::string> key_names) {
  std::vector<CsvField> fields;
  std::string buffer;
  std::string_view rest = text;
  for (int row_number = 1; row_number <= kMaxHeaderRowNumber && !rest.empty(); ++row_number) {
    const size_t offset = text.size() - rest.size();
    if (!consume_csv_row(rest, delimiter, fields, has_quoting)) {
      // A title may have any quotes.
      rest = text.substr(std::min(text.find_first_of("\r\n", offset), text.size() - 1) + 1);
      continue;
    }
    CsvHeader header{.delimiter = delimiter,
                     .has_quoting = has_quoting,
                     .line_number = 1 + count_line_breaks(text.substr(0, offset)),
                     .end_offset = text.size() - rest.size()};
    for (const CsvField& field : fields) {
      header.names.emplace_back(get_field_value(field, buffer));
      header.normalized_names.push_back(normalize_name(field.text));
      header.is_name_quoted.push_back(field.is_quoted);
    }
    const auto has_name = [&](const std::string& name) {
      return std::ranges::contains(header.normalized_names, normalize_name(name));
    };
    if (!std::ranges::all_of(key_names, has_name)) continue;
    const auto is_padded = [](const CsvField& field) {
      return field.is_quoted ? *(field.text.data() - 2) == ' ' : field.text.starts_with(' ');
    };
    header.has_padding =
        fields.size() > 1 && std::all_of(fields.begin() + 1, fields.end(), is_padded);
    return header;
  }
  return std::nullopt;
}

bool is_blank(const CsvField& field) {
  return !field.is_quoted && absl::StripAsciiWhitespace(field.text).empty();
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

/// Returns CsvHeader::is_always_quoted. `text` follows the header, and may end inside a row.
std::vector<bool> find_quoted_columns(std::string_view text, const CsvHeader& header) {
  std::vector<bool> is_always_quoted(header.names.size());
  std::vector<bool> has_unquoted_value(header.names.size());
  std::vector<CsvField> fields;
  for (std::string_view rest = text;
       !rest.empty() && consume_csv_row(rest, header.delimiter, fields, header.has_quoting);
       text = rest) {
    if (fields.size() != header.names.size() ||
        has_ambiguous_quotes(text.substr(0, text.size() - rest.size()), header)) {
      continue;
    }
    for (size_t index = 0; index < fields.size(); ++index) {
      if (has_unquoted_value[index] || is_blank(fields[index])) continue;
      is_always_quoted[index] = fields[index].is_quoted;
      has_unquoted_value[index] = !fields[index].is_quoted;
    }
  }
  return is_always_quoted;
}

/// Parses one chunk into text columns, without its empty rows.
class CsvChunkDecoder {
 public:
  CsvChunkDecoder(const CsvHeader& header, const CsvOptions& options)
      : header_(header), options_(options), builders_(header.names.size()) {}

  Result<InputBatch> decode_rows(const TextChunk& chunk,
                                 const std::shared_ptr<arrow::Schema>& schema) {
    InputBatch batch;
    std::vector<CsvField> fields;
    int64_t line_number = chunk.first_line_number;
    for (std::string_view text = chunk.text; !text.empty();) {
      const char* row_start = text.data();
      Result<void> status = consume_csv_row(text, header_.delimiter, fields, header_.has_quoting);
      const std::string_view row(row_start, text.data());
      if (status && !std::ranges::all_of(fields, is_blank)) {
        status = append_row(row, fields);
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
    for (size_t index = 0; index < fields.size(); ++index) {
      const bool is_quoted_as_value = fields[index].is_quoted && header_.is_always_quoted[index] &&
                                      !header_.is_name_quoted[index];
      if (is_quoted_as_value ||
          normalize_name(fields[index].text) != header_.normalized_names[index])
        return false;
    }
    return true;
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

  const CsvHeader& header_;
  const CsvOptions& options_;
  std::vector<CsvField> header_fields_;
  std::vector<arrow::StringBuilder> builders_;
  std::string buffer_;
};

Result<CsvHeader> read_header(const TextSource& source, const CsvOptions& options,
                              std::span<const std::string> key_names) {
  ASSIGN_OR_RETURN(TextChunkReader reader, TextChunkReader::open_file(source));
  ASSIGN_OR_RETURN(const std::string_view text, reader.peek_text());
  // The first one applies to a file of one column.
  const std::string_view delimiters =
      absl::StrContainsIgnoreCase(source.path, ".tsv") ? "\t,;|" : ",;\t|";
  std::optional<CsvHeader> best_header;
  for (const char delimiter :
       options.delimiter ? std::string_view(&*options.delimiter, 1) : delimiters) {
    std::optional<CsvHeader> header =
        find_header(text, delimiter, options.has_quoting.value_or(true), key_names);
    if (header && (!best_header || header->line_number < best_header->line_number ||
                   (header->line_number == best_header->line_number &&
                    header->names.size() > best_header->names.size()))) {
      best_header = std::move(header);
    }
  }
  if (best_header) {
    best_header->is_always_quoted =
        find_quoted_columns(text.substr(best_header->end_offset), *best_header);
    return *std::move(best_header);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "none of the first {} rows is a header with the key columns {}; line 1 is "
                    "{}. --encoding selects an encoding other than UTF-8, and --delimiter an "
                    "unusual delimiter",
                    kMaxHeaderRowNumber, key_names,
                    quote_excerpt(text.substr(0, text.find_first_of("\r\n"))));
}

}  // namespace

Result<InputFile> open_csv_file(const TextSource& source, const CsvOptions& options,
                                std::span<const std::string> key_names,
                                const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(const CsvHeader header, read_header(source, options, key_names));
  if (header.line_number > 1) {
    observer.report_notice(fmt::format("{}: the header is on line {}; the lines above are skipped",
                                       source.path, header.line_number));
  }
  arrow::FieldVector field_list;
  for (const std::string& name : header.names)
    field_list.push_back(arrow::field(name, arrow::utf8()));
  const auto fields = arrow::schema(std::move(field_list));
  const auto open_reader = [=] -> Result<BlockReader> {
    ASSIGN_OR_RETURN(TextChunkReader reader, TextChunkReader::open_file(source));
    ASSIGN_OR_RETURN(const std::string_view text, reader.peek_text());
    reader.skip_bytes(std::min(header.end_offset, text.size()));
    return std::move(reader).make_block_reader(
        std::bind_back(find_csv_rows_end, header.delimiter, header.has_quoting),
        [=](const TextChunk& chunk) {
          return CsvChunkDecoder(header, options).decode_rows(chunk, fields);
        });
  };
  return InputFile{.path = source.path,
                   .format = FileFormat::kCsv,
                   .fields = fields,
                   .delimiter = header.delimiter,
                   .open_reader = open_reader};
}

}  // namespace nyala
