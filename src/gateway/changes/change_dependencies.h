// Makes a cached statement depend on the tables of its calls of nyala.read_changes.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// The step after parse analysis. PostgreSQL records no dependency on the table behind a row type,
/// so no DDL would make it resolve the name and the columns again. Requires PostgreSQL mode.
void add_change_dependencies(Query* query);

}  // namespace nyala
