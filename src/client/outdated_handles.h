// Rejects a request whose handle no longer means what its caller has opened. A handle refers to a
// table and its columns by ID, so it survives a rename, but must not outlive the reuse of a name.
#pragma once

#include <span>
#include <vector>

#include "client/table.h"
#include "protocol/catalog_read.pb.h"

namespace nyala::client_internal {

/// Returns kNotFound if another table had taken the name of `requested`, or a later name of it, by
/// `snapshot`.
Result<void> check_table_name(const Table& requested, const Table& newest, Timestamp snapshot);
/// Returns kSchemaMismatch if another column has the name that `requested` has for one of
/// `columns`, or a later name of that column.
Result<void> check_column_names(const Table& requested, const Table& newest,
                                std::span<const ColumnId> columns);

/// True if one of `columns` has another SQL type in `newest`, which may store other values.
bool has_changed_type(const Table& earlier, const Table& newest, std::span<const ColumnId> columns);
/// Returns the distinct columns whose values `batches` supply.
std::vector<ColumnId> list_written_columns(const Schema& schema,
                                           std::span<const WriteBatch> batches);

struct Context;

/// What the encoded rows of a write assume about their table.
class WrittenDefinition {
 public:
  /// Assumes nothing.
  WrittenDefinition() = default;
  /// `newest` is the version that the client has when it prepares `batches`.
  WrittenDefinition(const Context& context, const TableHandle& requested, const TableHandle& newest,
                    std::span<const WriteBatch> batches);

  /// Returns the errors above, and kSchemaMismatch if a type has changed.
  Result<void> check_table(const Table& newest) const;
  /// Call it once a tablet has shown that the write began before any change of a type.
  void accept_types() { normalizing_table_ = nullptr; }

  friend bool operator==(const WrittenDefinition&, const WrittenDefinition&) = default;

 private:
  TableHandle requested_;
  /// The values are normalized for its types.
  TableHandle normalizing_table_;
  std::vector<ColumnId> columns_;
};

}  // namespace nyala::client_internal
