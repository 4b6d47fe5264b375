// The errors of rows that cannot be written, worded as PostgreSQL words them. Requires C++ mode.
#pragma once

#include <chrono>
#include <string_view>

#include "client/table.h"
#include "common/data/row_operation.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {

/// Describes the row with the encoded `key`, whose outcome is an error. `cause` is the error of
/// its program, if that is known. It omits a key that the role `user_id` cannot read.
SqlError make_row_error(Relation relation, RowOutcome outcome, std::string_view key,
                        const std::optional<Error>& cause = std::nullopt,
                        Oid user_id = GetUserId());

SqlError make_conflict_error();
SqlError make_missing_range_error(Relation relation);
SqlError make_nested_write_error();

/// Throws for writes to `table` that the client library rejected with `error`. `is_commit`
/// means that their statements have ended.
[[noreturn]] void throw_submission_error(Oid relation_id, const Table& table, const Error& error,
                                         bool is_commit = false);
/// Like fetch_table. If the table no longer exists, an autocommit write is planned again.
TableHandle refetch_written_table(TableId id, std::chrono::milliseconds ready_timeout = {});

}  // namespace nyala
