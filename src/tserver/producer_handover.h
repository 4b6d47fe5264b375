// Passes the producers' sequences of a closed tablet to the masters before its deletion.
#pragma once

#include "protocol/master_client.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// Requires that the tablet's transactions have resolved. `on_saved` does not run after a failure,
/// since the master repeats its command.
void save_removed_producers(EventLoop& loop, TabletRegistry& registry, MasterClient& master,
                            TabletId tablet_id, Task on_saved);

}  // namespace nyala
