// The background worker that tells the masters that this gateway runs, and which tables its
// sessions use. It is separate from the catalog worker, which must never wait for it.
#pragma once

namespace nyala {

/// Call it from _PG_init.
void register_status_worker();

}  // namespace nyala
