// Keeps the defaults of added columns from taking stored rows past their size limit.
#pragma once

#include "common/data/schema.h"
#include "gateway/postgres.h"

namespace nyala {

/// Raises 54000 if the columns that `after` adds to `before` make a row exceed kMaxRowBytes. Scans
/// the table only if its column types allow that. Requires that the columns have been recorded.
void check_added_defaults(Oid relation_id, const Schema& before, const Schema& after);

}  // namespace nyala
