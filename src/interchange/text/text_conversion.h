// Conversion of the columns of files, which may hold any type as text.
#pragma once

#include <memory>
#include <set>
#include <string_view>

#include "interchange/arrow/arrow_conversion.h"
#include "interchange/text/text_format.h"

namespace nyala {

/// Appends the value that `text` spells. Except for text and bytea, surrounding spaces are ignored
/// and an empty string is NULL.
class TextParser {
 public:
  TextParser(Type type, const TextFormat& format);
  Result<void> append_value(std::string_view text, Column& column) const;
  /// The result refers to `text` or to `storage`.
  Result<ValueView> parse_value(std::string_view text, std::string& storage) const;

 private:
  Result<ValueView> parse_bytes(std::string_view text, std::string& bytes) const;
  Result<Int128> parse_integer(std::string_view text) const;

  Type type_;
  TextFormat format_;
  IntegerRange range_;
};

/// Unlike convert_from_arrow, reads the spellings of `format`, and refuses to round a decimal or to
/// reinterpret a number as a time.
std::expected<Column, ConversionError> convert_input_column(
    const std::shared_ptr<arrow::Array>& array, Type type, const TextFormat& format);

/// As convert_from_arrow, except that it rejects a value which the cast would round or truncate.
/// For keys and filter operands, whose neighboring value would select other rows.
std::expected<Column, ConversionError> convert_without_rounding(
    const std::shared_ptr<arrow::Array>& array, Type type);

/// As convert_without_rounding, except that it converts as a SQL assignment does: it rounds a float
/// to the scale of a decimal and a timestamp to microseconds, and truncates a timestamp to its
/// date.
std::expected<Column, ConversionError> convert_assigned_values(
    const std::shared_ptr<arrow::Array>& array, Type type);

/// Finds the values of one column that only one convention can read.
class FormatDetector {
 public:
  /// Ignores an array that is not text.
  void observe_values(const arrow::Array& array, Type type);
  /// Returns the style of the column in a CSV file with `delimiter`.
  NumberStyle choose_number_style(char delimiter) const;
  /// Returns nothing if a value needs each order, or if those that need one may be outliers.
  std::optional<DateOrder> find_date_order() const;

 private:
  size_t decimal_point_count_ = 0;
  size_t decimal_comma_count_ = 0;
  size_t ambiguous_number_count_ = 0;
  size_t day_first_count_ = 0;
  size_t month_first_count_ = 0;
  size_t ambiguous_date_count_ = 0;
  /// The first few distinct days among the dates with one reading.
  std::set<int64_t> deciding_days_;
};

/// Returns PostgreSQL's text of a date, timestamp, bytea or uuid value that is not NULL.
std::string format_cell(const Column& column, size_t row);

}  // namespace nyala
