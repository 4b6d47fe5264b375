// The background workers that hold the gateway's connections to the tablet servers.
#pragma once

#include <string>

namespace nyala {

/// Also defines nyala.proxy_count.
void register_proxy_workers();
/// Returns ClientOptions::proxy_path for this process.
std::string choose_proxy_path();

}  // namespace nyala
