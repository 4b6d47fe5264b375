// Addresses of Unix sockets.
#pragma once

#include <string_view>

namespace nyala {

/// An Address with this prefix continues with the path of a Unix socket, which only its owner may
/// connect to. Such a connection has no handshake, so both ends must run the same program.
inline constexpr std::string_view kUnixAddressPrefix = "unix://";

}  // namespace nyala
