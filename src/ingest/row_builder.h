// One change of one row, converted from the text of a source.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/table.h"
#include "client/write/sql_type_text.h"
#include "interchange/text/text_conversion.h"

namespace nyala {

/// Reusable for any number of rows of one table version, on one thread. Column indexes refer to
/// get_schema(). A column that is not set keeps its stored value, or gets its default in a new row.
/// Every error is a property of the row, and names its column.
class RowBuilder {
 public:
  /// See ClientOptions for `ignores_sql_rules`. With `trusts_sql_values`, each text must be
  /// PostgreSQL's output for the column's own type.
  RowBuilder(TableHandle table, bool ignores_sql_rules, const TextFormat& format = {},
             bool trusts_sql_values = false);

  const TableHandle& get_table() const { return table_; }
  /// Without the hidden key.
  const Schema& get_schema() const { return schema_; }
  /// Set if the column's SQL type is stored as text.
  const std::optional<SqlType>& get_sql_type(size_t index) const { return cells_[index].sql_type; }

  /// A deletion uses only the key and the version column.
  void start_row(OperationKind kind);
  /// Makes the operation an update that rejects its commit if the row is absent.
  void require_existing_row();
  /// These two set the flags of WriteSpec.
  void replace_equal_tombstone() { shape_[cells_.size() + 1] = 1; }
  void use_provisional_tombstones() { shape_[cells_.size() + 2] = 1; }
  /// Converts as `nyala import` does. `text` must stay valid until the row has been added.
  Result<void> set_text(size_t index, std::string_view text);
  Result<void> set_null(size_t index) { return set_value(index, {}); }
  /// Requires NULL or the column's physical type. The same lifetime applies.
  Result<void> set_value(size_t index, ValueView value);
  /// The same for a value that an earlier row of this table has stored.
  void set_stored_value(size_t index, ValueView value);
  bool has_value(size_t index) const { return shape_[index] != 0; }
  /// Unsets the column if it has `value`.
  void omit_value(size_t index, const ValueView& value) {
    if (cells_[index].value == value) shape_[index] = 0;
  }
  /// True for the columns that the row's operation uses.
  bool is_used(size_t index) const {
    return get_kind() != OperationKind::kDelete || cells_[index].is_key ||
           schema_.columns[index].id == schema_.version_column;
  }

 private:
  friend class ChangeBuffer;

  struct Cell {
    TextParser parser;
    std::optional<SqlType> sql_type;
    bool is_key = false;
    bool needs_canonical_text = false;
    ValueView value;
    /// Holds `value` if it is not a part of the input.
    std::string storage;
    /// Of a date or timestamp column: the argument of normalize_sql_column.
    std::optional<Column> datetime;
  };

  OperationKind get_kind() const { return static_cast<OperationKind>(shape_.back()); }
  bool requires_existing_row() const { return shape_[cells_.size()] != 0; }
  Result<void> store_value(size_t index, ValueView value);
  Result<WriteSpec> make_spec() const;
  /// Checks the key, the sizes and the range partitions, and returns the encoded key.
  Result<std::string_view> finish_row();

  TableHandle table_;
  Schema schema_;
  bool ignores_sql_rules_;
  std::vector<KeyRange> ranges_;
  std::vector<Cell> cells_;
  std::vector<size_t> key_indexes_;
  /// For each column whether it is set, then requires_existing_row, replaces_equal_tombstone,
  /// uses_provisional_tombstones and the OperationKind.
  std::string shape_;
  size_t counted_bytes_ = 0;
  std::string encoded_key_;
};

}  // namespace nyala
