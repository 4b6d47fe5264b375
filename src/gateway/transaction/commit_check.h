// Looks for conflicts before a transaction sends its first row, so that one which cannot commit
// changes nothing. Only a write that races with the commit itself can still make it partial.
#pragma once

#include "gateway/transaction/write_buffer.h"

namespace nyala {

/// Throws if a row that `buffer` writes with compare-and-set has changed or, in a transaction
/// block, if a key that it inserts has appeared. Requires C++ mode.
void check_for_conflicts(WriteBuffer& buffer);

}  // namespace nyala
