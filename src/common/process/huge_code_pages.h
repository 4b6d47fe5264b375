// Moves the code of a program into transparent huge pages.
#pragma once

#include <cstddef>

namespace nyala {

/// Replaces the aligned 2 MiB ranges of code in the executable or library that contains `address`
/// by anonymous copies, which forked processes share. Such a range may include constants. Returns
/// their size, which is 0 if the kernel lacks or denies the pages. perf finds no symbols for them.
/// Requires that the process has one thread. See journal/design/gateway-query-costs.md.
size_t move_code_to_huge_pages(const void* address);

}  // namespace nyala
