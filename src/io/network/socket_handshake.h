// Establishes a connection: the version exchange, then mutual TLS. Internal to src/io.
//
// Each end sends a greeting of 8 bytes: "NYAL", its newest and oldest version, whether it has
// credentials or rejects the peer's user, and whether it requires encryption. With credentials, a
// TLS 1.3 handshake follows, and the server sends one plain byte to accept the client. The frames
// after it are encrypted if either end requires that, which an end does unless its peer is on
// loopback.
#pragma once

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ssl.hpp>
#include <optional>

#include "io/network.h"

namespace nyala {

struct SecureSocket {
  asio::ip::tcp::socket socket;
  /// Set if the frames are encrypted.
  std::optional<asio::ssl::stream<asio::ip::tcp::socket&>> tls_stream;
  PeerRole peer_role = PeerRole::kReadOnly;
  uint64_t peer_group_id = 0;
  /// Without credentials, the peer must pass is_peer_user_trusted.
  bool checks_peer_user = false;
};

Result<std::unique_ptr<asio::ssl::context>> load_tls_context(
    const std::string& credentials_directory);

/// `tls_context` is null without credentials. Returns kPermissionDenied or kUnsupported for an
/// unsuitable peer, and throws asio::system_error if the socket fails.
asio::awaitable<Result<void>> perform_handshake(SecureSocket& secure_socket,
                                                asio::ssl::context* tls_context, bool is_client);

}  // namespace nyala
