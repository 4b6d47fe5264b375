// A write names its row by the key, but one that a scan found must reach that very row. PostgreSQL
// follows a row whose key another transaction changes. A tablet cannot tell that from a deletion,
// so either is a conflict.
#pragma once

#include "gateway/transaction/buffer/write_buffer.h"

namespace nyala {

/// False if `schema` has no key column that an update can assign.
bool can_move_rows(const Schema& schema);

/// Returns `outcomes` without kNotFound.
OutcomeSet require_existing_row(OutcomeSet outcomes);

/// Removes the rows that the transaction has written from `batch`, and returns them. They can get
/// the commit's timestamp, so the scan's does not identify them. Requires C++ mode.
WriteBatch extract_written_rows(Oid relation_id, const Schema& schema, WriteBatch& batch);

}  // namespace nyala
