// The local files of relations whose catalog rows come from a checkpoint. Requires C++ mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Creates what CREATE would have: an empty index, or a sequence without a block of values. Throws
/// for a table that would hold its rows locally.
void create_relation_file(Oid relation_id);

}  // namespace nyala
