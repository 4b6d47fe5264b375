// The syntax of CSV: RFC 4180 with any delimiter and line break, and spaces around quoted fields.
// Arrow's parser accepts text after a closing quote, so that one stray quote merges rows silently.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace nyala {

struct CsvField {
  /// Without the enclosing quotes. An inner quote of a quoted field is still doubled.
  std::string_view text;
  bool is_quoted = false;
};

/// Replaces `fields` with those of the first row of `text`, and removes that row and its line
/// break. Without `has_quoting`, a quote is an ordinary character.
Result<void> consume_csv_row(std::string_view& text, char delimiter, std::vector<CsvField>& fields,
                             bool has_quoting);

/// Returns the size of the complete rows at the start of `text`.
size_t find_csv_rows_end(std::string_view text, char delimiter, bool has_quoting);

/// Returns the value of `field`, which refers to `buffer` if a quote had to be unescaped.
std::string_view get_field_value(const CsvField& field, std::string& buffer);

}  // namespace nyala
