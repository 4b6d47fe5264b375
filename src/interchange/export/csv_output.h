// The CSV text that export writes, which import and PostgreSQL's COPY read back unchanged.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/sql_rules.h"
#include "common/data/column_batch.h"
#include "common/data/schema.h"

namespace nyala {

class CsvFormat {
 public:
  CsvFormat(const Schema& schema, const SqlRules& rules, char delimiter);

  /// Quotes a name only if necessary, so that a row of quoted values differs from the header.
  /// Requires a column.
  std::string format_header() const;
  /// Quotes all text, which distinguishes an empty string from NULL. In a row with the header's
  /// text, the last value that needs no quotes has none if an earlier one has them, which
  /// distinguishes it from the header of a concatenated file.
  std::string format_rows(const ColumnBatch& batch) const;
  /// True if only its position at the end of a file distinguishes `row` from a repeated header.
  bool must_be_last(const ColumnBatch& batch, size_t row) const;

 private:
  bool has_header_text(const ColumnBatch& batch, size_t row) const;
  /// Returns the column whose text has no quotes in `row`, if any.
  std::optional<size_t> find_unquoted_column(const ColumnBatch& batch, size_t row) const;

  std::vector<std::string> names_;
  std::vector<std::string> normalized_names_;
  /// The number of names that need no quotes.
  size_t plain_name_count_ = 0;
  /// For each column, whether it is a numeric that is stored as text.
  std::vector<bool> is_numeric_text_;
  char delimiter_ = ',';
};

/// Requires a value that is not NULL.
std::string format_csv_cell(const Column& column, size_t row);

}  // namespace nyala
