#include "interchange/text/csv_scanner.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "interchange/import/input_file.h"

namespace nyala {
namespace {

constexpr size_t kAbsent = std::string_view::npos;

bool is_field_end(char character, char delimiter) {
  return character == delimiter || character == '\n' || character == '\r';
}

size_t skip_padding(std::string_view text, size_t offset, char delimiter) {
  while (offset < text.size() && text[offset] == ' ' && delimiter != ' ') ++offset;
  return offset;
}

size_t find_closing_quote(std::string_view text, size_t opening_offset) {
  size_t offset = text.find('"', opening_offset + 1);
  while (offset != kAbsent && text.substr(offset).starts_with("\"\""))
    offset = text.find('"', offset + 2);
  return offset;
}

bool is_opening_quote(std::string_view text, size_t offset, char delimiter) {
  while (offset > 0 && text[offset - 1] == ' ' && delimiter != ' ') --offset;
  return offset == 0 || is_field_end(text[offset - 1], delimiter);
}

}  // namespace

Result<void> consume_csv_row(std::string_view& text, char delimiter, std::vector<CsvField>& fields,
                             bool has_quoting) {
  fields.clear();
  do {
    size_t end = skip_padding(text, 0, delimiter);
    if (has_quoting && end < text.size() && text[end] == '"') {
      const size_t closing_offset = find_closing_quote(text, end);
      if (closing_offset == kAbsent)
        return make_error(ErrorCode::kInvalidArgument, "a quote is not closed");
      fields.push_back({text.substr(end + 1, closing_offset - end - 1), true});
      end = skip_padding(text, closing_offset + 1, delimiter);
      if (end < text.size() && !is_field_end(text[end], delimiter)) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "the quoted value {} is followed by {:?} instead of {:?}; close every "
            "quote, and write a quote inside a quoted value as two quotes, or pass --quoting none",
            quote_excerpt(fields.back().text), text[end], delimiter);
      }
    } else {
      while (end < text.size() && !is_field_end(text[end], delimiter)) ++end;
      fields.push_back({text.substr(0, end)});
    }
    text.remove_prefix(end);
  } while (absl::ConsumePrefix(&text, {&delimiter, 1}));
  absl::ConsumePrefix(&text, "\r");
  absl::ConsumePrefix(&text, "\n");
  return {};
}

size_t find_csv_rows_end(std::string_view text, char delimiter, bool has_quoting) {
  if (!has_quoting) return text.find_last_of("\r\n") + 1;
  size_t rows_end = 0;
  for (size_t offset = 0; offset < text.size();) {
    const size_t quote_offset = std::min(text.find('"', offset), text.size());
    for (size_t end = quote_offset; end > offset; --end) {
      if (text[end - 1] != '\n' && text[end - 1] != '\r') continue;
      rows_end = end;
      break;
    }
    if (quote_offset == text.size()) break;
    offset = is_opening_quote(text, quote_offset, delimiter)
                 ? find_closing_quote(text, quote_offset)
                 : quote_offset;
    if (offset != kAbsent) ++offset;
  }
  return rows_end;
}

std::string_view get_field_value(const CsvField& field, std::string& buffer) {
  if (!field.is_quoted || !field.text.contains('"')) return field.text;
  return buffer = absl::StrReplaceAll(field.text, {{"\"\"", "\""}});
}

}  // namespace nyala
