// A stored query lists every column of the relations that it joins, but depends only on those that
// it uses.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Removes the columns of `view_id` after the first `kept_count` from the stored queries of views,
/// functions and policies, as if those columns were added later. No query may use them. Requires
/// PostgreSQL mode.
void remove_stored_join_columns(Oid view_id, int kept_count);

}  // namespace nyala
