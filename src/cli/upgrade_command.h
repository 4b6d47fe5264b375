// The part of `nyala status` that shows versions.
#pragma once

#include "cli/master_connection.h"

namespace nyala {

/// Prints the cluster version, and how many processes run each release.
Result<void> print_version_summary(MasterConnection& masters);

}  // namespace nyala
