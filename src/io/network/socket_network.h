// The real Network. Internal to src/io.
#pragma once

#include <memory>

#include "io/environment.h"
#include "io/network/host_resolver.h"

namespace nyala {

Result<std::unique_ptr<Network>> create_socket_network(
    AsioEventLoop& loop, const RealEnvironmentOptions& options,
    HostLookup look_up_host = look_up_system_host);

}  // namespace nyala
