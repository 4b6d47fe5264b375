// The rows of one chunk of a transaction, in the order in which a tablet checks and applies them.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "protocol/transaction_protocol.h"

namespace nyala {

/// Consecutive rows with equal WriteSpecs are sorted by key, stably. An outcome depends only on the
/// earlier operations on its key, so that changes none, and each page is loaded once instead of
/// once per row. The saved state counts rows in this order, so it is part of the format.
class SortedChunk {
 public:
  /// `groups` are valid OperationGroups. Keeps the rows whose key satisfies `is_selected`.
  SortedChunk(SharedBytes groups, absl::FunctionRef<bool(std::string_view)> is_selected);

  size_t get_row_count() const { return rows_.size(); }
  /// Returns the operations of a few rows from `first_row` on. They are valid until the thread's
  /// next call on any chunk.
  std::string_view encode_rows(size_t first_row);
  /// Returns the index that `row` had in `groups`.
  uint32_t get_original_index(size_t row) const { return rows_[row].original_index; }
  /// Returns nothing if the group of `row` allows `outcome`.
  std::optional<RowRejection> find_rejection(size_t row, RowOutcome outcome) const;

 private:
  struct Run {
    std::string_view encoded_spec;
    uint32_t batch_index = 0;
    std::optional<OutcomeSet> allowed_outcomes;
  };

  struct Row {
    uint64_t key_prefix = 0;
    /// Within groups_.
    uint32_t offset = 0;
    uint32_t size_bytes = 0;
    uint32_t original_index = 0;
    uint32_t run_index = 0;
  };

  std::string_view get_encoded_row(const Row& row) const {
    return groups_.get_view().substr(row.offset, row.size_bytes);
  }
  std::string_view get_key(const Row& row) const {
    return ByteReader(get_encoded_row(row)).read_string();
  }
  void sort_rows_from(size_t first_row);

  SharedBytes groups_;
  /// Consecutive runs with equal specs have the same encoded_spec.data().
  absl::InlinedVector<Run, 2> runs_;
  absl::InlinedVector<Row, 4> rows_;
};

}  // namespace nyala
