// The errors of rows that cannot be written, worded as PostgreSQL words them. Requires C++ mode.
#pragma once

#include "common/column_batch.h"
#include "common/row_operation.h"
#include "gateway/error_bridge.h"

namespace nyala {

/// Describes a row whose outcome is kDuplicateKey, kConflict, kNullViolation or kOverflow. The
/// first columns of `rows` are the key.
SqlError make_row_error(Relation relation, RowOutcome outcome, const ColumnBatch& rows, size_t row);

SqlError make_conflict_error();
SqlError make_missing_range_error(Relation relation);

}  // namespace nyala
