// Lets the peers of a crashed server notice the crash at once.
#pragma once

namespace nyala {

/// Linux frees the memory of a killed process before it closes its sockets, which delays every
/// election by that time. This starts a process that shares the address space and exits after
/// this one, so that the sockets close first. See journal/design/failover-stalls.md.
///
/// That process uses no memory of its own and holds no other file. If it cannot start, the server
/// runs without it. To be called once, before any thread starts.
void start_memory_holder();

}  // namespace nyala
