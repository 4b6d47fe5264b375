// Turns the batches of one input file into writes for one table.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "client/table.h"
#include "client/write/sql_type_text.h"
#include "interchange/arrow/arrow_writes.h"
#include "interchange/import/input_file.h"

namespace nyala {

/// Matches by name, or else by normalized name. Returns nullptr unless exactly one column matches.
const ColumnSchema* match_column(const Schema& schema, const std::string& field_name);

/// Returns the range partitions of `table` in ascending order.
std::vector<KeyRange> list_ranges(const Table& table);
bool is_in_ranges(std::span<const KeyRange> ranges, const ValueView& value);
/// Returns the first of `values` that none of the ascending `ranges` holds.
std::optional<size_t> find_row_outside_ranges(std::span<const KeyRange> ranges,
                                              const Column& values);

/// Rejects a number that `type` would round, if that is a numeric or an array of them. Accepts an
/// invalid `text`, which make_canonical_text reports.
Result<void> check_numeric_scale(const SqlType& type, std::string_view text);

/// Returns the values of kHiddenKeyColumns for the first row of a new writer.
std::array<int64_t, 2> generate_hidden_key();
/// Inserts the hidden key columns, derived from `first_key` and the positions of the batch's rows.
void prepend_hidden_keys(const InputBatch& batch, std::array<int64_t, 2> first_key,
                         ColumnBatch& rows);

struct ConversionOptions {
  /// If absent, each column's values in the first block of a file decide these two for that column.
  /// The first is for CSV only.
  std::optional<NumberStyle> number_style;
  std::optional<DateOrder> date_order;
  std::optional<absl::TimeZone> time_zone;
  bool ignores_unknown_columns = false;
  /// See ClientOptions.
  bool ignores_sql_rules = false;
};

/// Thread-safe once created.
class FileConverter {
 public:
  /// Matches fields to columns by name, or else by normalized name. Fails if a field has no column,
  /// or if a column that is NOT NULL and has no default has no field.
  static Result<FileConverter> create_converter(const InputFile& file, const Table& table,
                                                const ConversionOptions& options);

  /// Derives the hidden key of each row from `key` and the row's position in the file.
  void set_first_hidden_key(std::array<int64_t, 2> key) { first_hidden_key_ = key; }

  /// Returns batches that the table accepts, in which the rows of one key keep their order, or an
  /// error with the position, column and value.
  Result<std::vector<WriteBatch>> convert_batch(const InputBatch& batch) const;
  /// Returns the key columns of `batch`, in the order of its rows.
  Result<ColumnBatch> convert_keys(const InputBatch& batch) const;

 private:
  Result<arrow::FieldVector> match_fields(const InputFile& file);
  Result<void> detect_formats(const InputFile& file);
  std::expected<Column, ConversionError> convert_column(const InputBatch& batch,
                                                        const ColumnSchema& column) const;
  Result<ColumnBatch> convert_columns(const InputBatch& batch, std::span<const ColumnId> ids) const;
  Error describe_cell_error(const InputBatch& batch, const ColumnSchema& column,
                            const ConversionError& cause) const;
  Result<void> check_unnamed_fields(const InputBatch& batch) const;
  Result<void> check_ranges(const InputBatch& batch, const WriteBatch& write) const;
  Result<void> check_sql_rules(const WriteSpec& spec) const;

  struct Source {
    int field_index = 0;
    TextFormat format;
  };

  Schema schema_;
  /// The columns that a file can have.
  Schema visible_schema_;
  SqlRules sql_rules_;
  PartitionSchema partition_schema_;
  std::vector<KeyRange> ranges_;
  ConversionOptions options_;
  FileFormat file_format_ = FileFormat::kCsv;
  std::map<ColumnId, Source> sources_;
  /// The fields without a name, which must be empty.
  std::vector<int> unnamed_field_indexes_;
  /// See change_labels.h.
  std::optional<int> label_field_index_;
  /// Assigns every column that has a field.
  WriteSpec spec_;
  std::array<int64_t, 2> first_hidden_key_ = generate_hidden_key();
};

}  // namespace nyala
