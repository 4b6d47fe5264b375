// Remembers rows as they are after some of their buffered operations, so that reading a row does
// not repeat all of them.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/data/schema.h"

namespace nyala {

/// Numbers the buffered operations of a transaction from 0, in order.
using OperationIndex = uint64_t;

/// One value per column of the relation's Schema, in its order. Unread columns have defaults.
using Row = std::vector<Value>;

/// A row as the transaction sees it.
struct PendingRow {
  std::optional<Row> row;
  /// The last buffered operation that changed the row. If there is one, all columns were read.
  std::optional<OperationIndex> last_operation;
  /// The transaction inserted or deleted the row, so no concurrent write can change the result.
  bool is_determined = false;
  /// An operation that was reported as applied would not apply to the stored row as it is now.
  bool has_conflict = false;
  /// If `row` is absent: the version that an insert must exceed. See Schema::version_column.
  std::optional<int64_t> tombstone_version;
};

struct RowImage {
  /// The row or the tombstone that the operations were applied to.
  std::optional<Row> stored_row;
  std::optional<int64_t> stored_tombstone_version;
  Timestamp read_timestamp;
  /// The columns of both rows.
  std::shared_ptr<const Schema> schema;
  PendingRow result;
};

/// A cache of at most 32 MB, or one image. Raises no error but for exhausted memory.
class RowImages {
 public:
  /// Returns the image after `operation`, which is valid until the next change, or nullptr.
  const RowImage* find_image(OperationIndex operation) const;
  void add_image(OperationIndex operation, RowImage image);
  /// Forgets the images after `first_operation` and after later operations.
  void discard_images(OperationIndex first_operation);

 private:
  std::map<OperationIndex, RowImage> images_;
  /// Includes the discarded images.
  size_t size_bytes_ = 0;
};

/// These compare as VersionGuard::kUnchanged does.
bool is_identical_value(const ValueView& left, const ValueView& right);
bool is_same_row(const std::optional<Row>& left, const std::optional<Row>& right);

}  // namespace nyala
