// open_csv_file of input_file.h.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <arrow/api.h>
#include <arrow/csv/chunker.h>
#include <arrow/csv/parser.h>
#include <fmt/ranges.h>

#include "interchange/input_file.h"
#include "interchange/text_chunk_reader.h"

namespace nyala {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr int kMaxHeaderRowNumber = 30;

struct CsvHeader {
  char delimiter = ',';
  std::vector<std::string> names;
  int64_t line_number = 1;
  /// The offset of the first data row.
  size_t end_offset = 0;

  /// True for "a, b, c", in which the spaces belong to the delimiter and not to the values.
  bool has_padding() const {
    return names.size() > 1 && std::all_of(names.begin() + 1, names.end(),
                                           [](const auto& name) { return name.starts_with(' '); });
  }
};

arrow::csv::ParseOptions make_parse_options(char delimiter) {
  arrow::csv::ParseOptions options;
  options.delimiter = delimiter;
  options.newlines_in_values = true;
  options.ignore_empty_lines = false;
  return options;
}

/// Calls `visit(row, text, is_quoted)` for each row.
void visit_column(const arrow::csv::BlockParser& parser, int column_index, auto visit) {
  size_t row = 0;
  std::ignore =
      parser.VisitColumn(column_index, [&](const uint8_t* data, uint32_t size, bool is_quoted) {
        visit(row++, std::string_view(reinterpret_cast<const char*>(data), size), is_quoted);
        return arrow::Status::OK();
      });
}

std::optional<CsvHeader> find_header(std::string_view text, char delimiter,
                                     std::span<const std::string> key_names) {
  size_t offset = 0;
  for (int row_number = 1; row_number <= kMaxHeaderRowNumber; ++row_number) {
    arrow::csv::BlockParser parser(make_parse_options(delimiter), /*num_cols=*/-1, /*first_row=*/-1,
                                   /*max_num_rows=*/1);
    uint32_t size_bytes = 0;
    if (!parser.Parse(text.substr(offset), &size_bytes).ok() || parser.num_rows() == 0) break;
    CsvHeader header{.delimiter = delimiter,
                     .line_number = 1 + count_line_breaks(text.substr(0, offset)),
                     .end_offset = offset + size_bytes};
    for (int index = 0; index < parser.num_cols(); ++index) {
      visit_column(parser, index,
                   [&](size_t, std::string_view name, bool) { header.names.emplace_back(name); });
    }
    const auto has_name = [&](const std::string& name) {
      return std::ranges::contains(header.names, normalize_name(name), normalize_name);
    };
    if (std::ranges::all_of(key_names, has_name)) return header;
    offset = header.end_offset;
  }
  return std::nullopt;
}

/// Parses one chunk into text columns, without its empty rows.
class CsvChunkDecoder {
 public:
  CsvChunkDecoder(const CsvHeader& header, const CsvOptions& options, const TextChunk& chunk)
      : header_(header), options_(options), chunk_(chunk) {}

  Result<InputBatch> decode_rows(const std::shared_ptr<arrow::Schema>& fields) {
    arrow::csv::ParseOptions parse_options = make_parse_options(header_.delimiter);
    parse_options.invalid_row_handler = [this](const auto& row) { return handle_invalid_row(row); };
    arrow::csv::BlockParser parser(parse_options, fields->num_fields(), /*first_row=*/-1,
                                   /*max_num_rows=*/INT32_MAX);
    uint32_t size_bytes = 0;
    const arrow::Status status = parser.ParseFinal(chunk_.text, &size_bytes);
    if (!status.ok()) return std::unexpected(row_error_.value_or(convert_status(status)));

    InputBatch batch{.line_numbers = locate_rows(parser)};
    arrow::ArrayVector columns;
    for (int index = 0; index < parser.num_cols(); ++index) {
      ASSIGN_OR_RETURN(columns.emplace_back(), convert_result(make_column(parser, index)));
    }
    batch.rows = arrow::RecordBatch::Make(fields, batch.line_numbers.size(), std::move(columns));
    return batch;
  }

 private:
  arrow::csv::InvalidRowResult handle_invalid_row(const arrow::csv::InvalidRow& row) {
    line_number_ += count_line_breaks({counted_end_, row.text.data()});
    counted_end_ = row.text.data();
    if (row.text.find_first_not_of(std::string{' ', '\t', header_.delimiter}) ==
        std::string_view::npos) {
      skipped_line_numbers_.insert(line_number_);
      return arrow::csv::InvalidRowResult::Skip;
    }
    row_error_ = {ErrorCode::kInvalidArgument,
                  fmt::format("line {}: the row has {} fields and the header has {}: {}; quote "
                              "a value that contains {:?}, and remove notes below the table",
                              line_number_, row.actual_columns, row.expected_columns,
                              quote_excerpt(row.text), header_.delimiter)};
    return arrow::csv::InvalidRowResult::Error;
  }

  /// Sets has_value_, and returns the line numbers of the rows that have one.
  std::vector<int64_t> locate_rows(const arrow::csv::BlockParser& parser) {
    has_value_.resize(parser.num_rows());
    std::vector<int64_t> line_counts(parser.num_rows(), 1);
    for (int index = 0; index < parser.num_cols(); ++index) {
      visit_column(parser, index, [&](size_t row, std::string_view text, bool is_quoted) {
        if (is_quoted) line_counts[row] += count_line_breaks(text);
        has_value_[row] = has_value_[row] || is_quoted || !absl::StripAsciiWhitespace(text).empty();
      });
    }
    std::vector<int64_t> line_numbers;
    int64_t line_number = chunk_.first_line_number;
    for (size_t row = 0; row < line_counts.size(); line_number += line_counts[row++]) {
      while (skipped_line_numbers_.contains(line_number)) ++line_number;
      if (has_value_[row]) line_numbers.push_back(line_number);
    }
    return line_numbers;
  }

  arrow::Result<std::shared_ptr<arrow::Array>> make_column(const arrow::csv::BlockParser& parser,
                                                           int column_index) const {
    int64_t size_bytes = 0;
    visit_column(parser, column_index,
                 [&](size_t, std::string_view text, bool) { size_bytes += text.size(); });
    arrow::StringBuilder builder;
    ARROW_RETURN_NOT_OK(builder.Reserve(parser.num_rows()));
    ARROW_RETURN_NOT_OK(builder.ReserveData(size_bytes));
    const bool has_padding = header_.has_padding();
    visit_column(parser, column_index, [&](size_t row, std::string_view text, bool is_quoted) {
      if (!has_value_[row]) return;
      if (has_padding && !is_quoted) text = absl::StripAsciiWhitespace(text);
      const bool is_null =
          !is_quoted && (text.empty() || std::ranges::contains(options_.null_values, text));
      // The parser does not recognize a quote that follows a space.
      if (has_padding && !is_quoted && text.size() > 1 && text.front() == '"' &&
          text.back() == '"') {
        builder.UnsafeAppend(
            absl::StrReplaceAll(text.substr(1, text.size() - 2), {{"\"\"", "\""}}));
      } else {
        is_null ? builder.UnsafeAppendNull() : builder.UnsafeAppend(text);
      }
    });
    return builder.Finish();
  }

  const CsvHeader& header_;
  const CsvOptions& options_;
  const TextChunk& chunk_;
  /// The last invalid row starts at counted_end_, on line line_number_.
  const char* counted_end_ = chunk_.text.data();
  int64_t line_number_ = chunk_.first_line_number;
  std::set<int64_t> skipped_line_numbers_;
  std::optional<Error> row_error_;
  std::vector<uint8_t> has_value_;
};

Result<CsvHeader> read_header(const std::string& path, const CsvOptions& options,
                              std::span<const std::string> key_names) {
  ASSIGN_OR_RETURN(TextChunkReader reader, TextChunkReader::open_file(path));
  ASSIGN_OR_RETURN(const std::string_view text, reader.peek_text());
  std::optional<CsvHeader> best_header;
  for (const char delimiter :
       options.delimiter ? std::string_view(&*options.delimiter, 1) : kDelimiters) {
    std::optional<CsvHeader> header = find_header(text, delimiter, key_names);
    if (header && (!best_header || header->line_number < best_header->line_number ||
                   (header->line_number == best_header->line_number &&
                    header->names.size() > best_header->names.size()))) {
      best_header = std::move(header);
    }
  }
  if (best_header) return *std::move(best_header);
  return make_error(ErrorCode::kInvalidArgument,
                    "none of the first {} rows is a header with the key columns {}; line 1 is "
                    "{}. The file must be UTF-8, and --delimiter selects an unusual delimiter",
                    kMaxHeaderRowNumber, key_names,
                    quote_excerpt(text.substr(0, text.find_first_of("\r\n"))));
}

}  // namespace

Result<InputFile> open_csv_file(const std::string& path, const CsvOptions& options,
                                std::span<const std::string> key_names,
                                const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(const CsvHeader header, read_header(path, options, key_names));
  if (header.line_number > 1) {
    observer.report_notice(fmt::format("{}: the header is on line {}; the lines above are skipped",
                                       path, header.line_number));
  }
  arrow::FieldVector field_list;
  for (const std::string& name : header.names)
    field_list.push_back(arrow::field(name, arrow::utf8()));
  const auto fields = arrow::schema(std::move(field_list));
  const auto open_reader = [=] -> Result<BlockReader> {
    ASSIGN_OR_RETURN(TextChunkReader reader, TextChunkReader::open_file(path));
    ASSIGN_OR_RETURN(const std::string_view text, reader.peek_text());
    reader.skip_bytes(std::min(header.end_offset, text.size()));
    return std::move(reader).make_block_reader(
        arrow::csv::MakeChunker(make_parse_options(header.delimiter)), [=](const TextChunk& chunk) {
          return CsvChunkDecoder(header, options, chunk).decode_rows(fields);
        });
  };
  // Locales that use the decimal comma separate fields with something else.
  return InputFile{
      .path = path,
      .format = FileFormat::kCsv,
      .fields = fields,
      .number_style = header.delimiter == ',' ? NumberStyle::kPlain : NumberStyle::kUnknown,
      .open_reader = open_reader};
}

}  // namespace nyala
