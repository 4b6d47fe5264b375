// The backend's connection to the cluster. Everything here requires C++ mode.
#pragma once

#include <functional>

#include "client/client.h"
#include "gateway/error_bridge.h"
#include "io/environment.h"

namespace nyala {

/// Both are created on first use, after fork, and live until the backend exits.
Environment& get_backend_environment();
Client& get_backend_client();

/// Runs the client's event loop until `is_done`. Throws if the statement is cancelled or times out,
/// so a callback that is still pending must not refer to the caller's frame.
void wait_until(const std::function<bool()>& is_done);

}  // namespace nyala
