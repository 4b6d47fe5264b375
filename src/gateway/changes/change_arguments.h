// The arguments that the SQL functions for changes share. Requires C++ mode.
#pragma once

#include "client/table.h"
#include "gateway/postgres.h"

namespace nyala {

/// Throws unless `relation` is a Nyala table whose committed rows this transaction has kept.
TableHandle open_changed_table(Relation relation);

/// Throws if argument `index` is NULL or negative.
Timestamp get_timestamp_argument(FunctionCallInfo fcinfo, int index, std::string_view name);

}  // namespace nyala
