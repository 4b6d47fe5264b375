// Divides the rows of a table into parts of about equal size, by their primary keys.
#pragma once

#include "gateway/read/translation/expression_algebra.h"

namespace nyala {

/// Returns a bigint in [0, part_count) that cannot fail. Keys that increase by
/// regular steps spread evenly too. Requires 0 < part_count < 2^30.
Expression make_row_hash(const Schema& schema, int64_t part_count);

}  // namespace nyala
