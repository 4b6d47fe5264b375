// The key of a table that has no primary key. Writers generate it, and no user sees it.
// See journal/design/tables-without-primary-key.md.
//
// It is two bigint columns that lead Schema::key_columns, followed by the range column if there is
// one. The writer ID is random and makes the key unique. The row number only makes new keys ascend,
// so a wrong clock costs time and nothing else.
#pragma once

#include <array>
#include <chrono>
#include <span>

#include "common/data/row_operation.h"
#include "common/data/schema.h"

namespace nyala {

/// The row number and the writer ID. These IDs are part of the stored formats.
inline constexpr std::array<ColumnId, 2> kHiddenKeyColumns = {{{0x7ffffffe}, {0x7ffffffd}}};

constexpr bool is_hidden_column(ColumnId id) {
  return id == kHiddenKeyColumns[0] || id == kHiddenKeyColumns[1];
}

inline bool has_hidden_key(const Schema& schema) {
  return !schema.key_columns.empty() && is_hidden_column(schema.key_columns.front());
}

/// Requires that `schema.key_columns` is empty, or has only the range column.
void add_hidden_key(Schema& schema);
/// Returns `schema` without hidden columns. Its key_columns may be empty.
Schema remove_hidden_key(Schema schema);
/// Returns no column for a table with a hidden key.
std::span<const ColumnId> get_primary_key(const Schema& schema);

class HiddenKeyGenerator {
 public:
  /// `writer_id` must be random.
  HiddenKeyGenerator(uint64_t writer_id, std::chrono::microseconds wall_time);
  /// Generates the same keys whenever a producer repeats its submission `sequence`.
  static HiddenKeyGenerator create_for_producer(ClientId client_id, uint64_t sequence);

  /// Returns the values of kHiddenKeyColumns.
  std::array<int64_t, 2> generate_key() {
    return {static_cast<int64_t>(next_row_number_++), static_cast<int64_t>(writer_id_)};
  }
  /// Inserts the hidden columns before the first column of `rows`.
  void prepend_keys(ColumnBatch& rows);

 private:
  uint64_t writer_id_;
  uint64_t next_row_number_;
};

/// True if a batch has the columns of a write to remove_hidden_key(schema), and not to `schema`.
bool lacks_hidden_keys(const Schema& schema, std::span<const WriteBatch> batches);
/// Returns kUnsupported if `schema` has a hidden key, and an operation of `kind` must name a row.
Result<void> check_keyless_operation(const Schema& schema, OperationKind kind);

}  // namespace nyala
