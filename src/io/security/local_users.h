// The users of this machine whom a server without credentials serves.
#pragma once

#include <sys/types.h>

#include <asio/ip/tcp.hpp>

#include "common/result.h"

namespace nyala {

/// Returns the user ID without an account under which a gateway runs if root starts it.
uid_t choose_gateway_user_id();

/// True if the `remote` end of a loopback connection belongs to the user of this process, to root,
/// or to a gateway that root has started. Error: kUnavailable if the kernel does not list it.
Result<bool> is_peer_user_trusted(const asio::ip::tcp::endpoint& local,
                                  const asio::ip::tcp::endpoint& remote);

}  // namespace nyala
