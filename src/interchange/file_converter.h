// Turns the batches of one input file into upserts for one table.
#pragma once

#include <optional>
#include <vector>

#include "client/table.h"
#include "interchange/arrow_writes.h"
#include "interchange/input_file.h"

namespace nyala {

/// Returns the range partitions of `table` in ascending order.
std::vector<KeyRange> list_ranges(const Table& table);

struct ConversionOptions {
  /// These two are detected from the first block of a file if absent. The first is for CSV only.
  std::optional<NumberStyle> number_style;
  std::optional<DateOrder> date_order;
  std::optional<absl::TimeZone> time_zone;
  bool ignores_unknown_columns = false;
};

/// Thread-safe once created.
class FileConverter {
 public:
  /// Matches fields to columns by name, or else by normalized name. Fails if a field has no column,
  /// or if a column that is NOT NULL and has no default has no field.
  static Result<FileConverter> create_converter(const InputFile& file, const Table& table,
                                                const ConversionOptions& options);

  /// Returns a batch that the table accepts, or an error with the position, column and value.
  Result<WriteBatch> convert_batch(const InputBatch& batch) const;
  const WriteSpec& get_spec() const { return converter_.get_spec(); }

 private:
  Result<arrow::FieldVector> match_fields(const arrow::Schema& fields,
                                          bool ignores_unknown_columns);
  Result<void> detect_format(const InputFile& file, const arrow::FieldVector& matched_fields,
                             const ConversionOptions& options);
  Result<void> check_unnamed_fields(const InputBatch& batch) const;
  Result<void> check_ranges(const InputBatch& batch, const WriteBatch& write) const;

  Schema schema_;
  PartitionSchema partition_schema_;
  std::vector<KeyRange> ranges_;
  /// The fields that have a column, and those without a name, which must be empty.
  std::vector<int> field_indexes_;
  std::vector<int> unnamed_field_indexes_;
  TextFormat format_;
  bool is_csv_ = false;
  ArrowWriteConverter converter_;
};

}  // namespace nyala
