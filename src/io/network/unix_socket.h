// Opens Unix sockets. They are returned as TCP objects, whose reads, writes and accepts do not
// depend on the protocol. Both functions throw asio::system_error. Internal to src/io.
#pragma once

#include <asio/ip/tcp.hpp>

#include "io/network.h"
#include "io/unix_address.h"

namespace nyala {

inline bool is_unix_address(const Address& address) {
  return address.starts_with(kUnixAddressPrefix);
}

/// Does not wait: it fails if the listener's backlog is full.
void connect_unix_socket(asio::ip::tcp::socket& socket, const Address& address);
/// Replaces an existing socket file.
asio::ip::tcp::acceptor open_unix_acceptor(asio::io_context& context, const Address& address);

}  // namespace nyala
