// The real Network. Internal to src/io.
#pragma once

#include <memory>

#include "io/environment.h"

namespace nyala {

class AsioEventLoop;

Result<std::unique_ptr<Network>> create_socket_network(AsioEventLoop& loop,
                                                       const RealEnvironmentOptions& options);

}  // namespace nyala
