// Addresses for servers that tests and benchmarks start.
#pragma once

#include "io/network.h"

namespace nyala {

/// Returns a loopback address whose port was unused a moment ago.
Address find_free_address();

}  // namespace nyala
