// Chooses loopback ports for a local cluster.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "common/result.h"

namespace nyala {

/// Returns `port_count` free ports below the ephemeral range, where no outgoing connection can take
/// one while its server restarts. They stay reserved among this user's clusters for as long as
/// `cluster_directory`, an absolute path, exists.
Result<std::vector<uint16_t>> reserve_free_ports(const std::filesystem::path& cluster_directory,
                                                 size_t port_count);

/// Returns true if a server could listen on 127.0.0.1:`port` now.
bool is_port_free(uint16_t port);

}  // namespace nyala
