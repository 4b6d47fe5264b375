// A Network whose sockets belong to further threads. Internal to src/io.
#pragma once

#include <memory>

#include "io/environment.h"
#include "io/runtime/asio_event_loop.h"

namespace nyala {

/// Its interface and its callbacks belong to `loop`, but system calls and TLS run on
/// RealEnvironmentOptions::socket_thread_count threads for the opened connections, and on one for
/// the accepted ones. The frames that one iteration sends on a connection still share a packet.
///
/// An iteration of `loop` gets all input of the opened connections before a bounded part of that of
/// the accepted ones. A saturated owner therefore finishes its work before it takes more.
/// EventLoop::run_after_input covers only the opened connections.
///
/// It is for trusted peers with bounded input: it has no NetworkMemoryLimits, and no
/// Connection::couple_input. See journal/design/gateway-threads.md.
Result<std::unique_ptr<Network>> create_threaded_network(AsioEventLoop& loop,
                                                         const RealEnvironmentOptions& options);

}  // namespace nyala
