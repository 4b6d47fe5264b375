// The background worker that tells the masters that this gateway runs, and what its sessions
// do. It also serves the HTTP pages, and ends a drain. It is separate from the catalog worker,
// which must never wait for it.
#pragma once

namespace nyala {

/// Call it from _PG_init.
void register_status_worker();

}  // namespace nyala
