// An address in a server's write-ahead log.
#pragma once

#include "common/ids.h"

namespace nyala {

/// A byte offset into everything written to the WAL since its directory was initialized. The
/// durable position never decreases, unless the disk is replaced by an older image.
using WalPosition = TaggedInteger<struct WalPositionTag>;

}  // namespace nyala
