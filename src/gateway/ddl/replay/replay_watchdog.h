// The background worker that acts while the catalog worker waits for a lock: it tells the masters
// that the gateway is alive, and ends the transactions that block the replay for too long. It also
// ends those that ddl_priority.h selects.
#pragma once

namespace nyala {

void register_replay_watchdog();

}  // namespace nyala
