// Finds the header of a CSV file, and its delimiter.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "interchange/import/input_file.h"
#include "interchange/text/csv_scanner.h"

namespace nyala {

struct CsvHeader {
  char delimiter = ',';
  bool has_quoting = true;
  std::vector<std::string> names;
  std::vector<std::string> normalized_names;
  std::vector<bool> is_name_quoted;
  /// True for "a, b, c", in which the spaces belong to the delimiter and not to the values.
  bool has_padding = false;
  int64_t line_number = 1;
  /// The offset of the first data row.
  size_t end_offset = 0;
};

/// True for an unquoted field without characters other than white space.
bool is_blank(const CsvField& field);

/// True if `text` may be a value that an export does not quote, such as a number or a date.
bool resembles_typed_value(std::string_view text);

/// `text` is the start of the file. `delimiters` are those to try, the first of which applies to a
/// file of one column.
Result<CsvHeader> find_csv_header(std::string_view text, std::string_view delimiters,
                                  const CsvOptions& options, const CsvTarget& target);

}  // namespace nyala
