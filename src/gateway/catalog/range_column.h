// The column of PARTITION BY RANGE in the local catalog, in which a Nyala table is not partitioned.
// Requires C++ mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Returns InvalidAttrNumber if the relation has no range column, or does not exist.
AttrNumber get_range_attribute(Oid relation_id);
void set_range_attribute(Oid relation_id, AttrNumber attribute);

}  // namespace nyala
