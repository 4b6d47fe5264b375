#include "io/network/socket_handshake.h"

#include <asio/as_tuple.hpp>
#include <asio/read.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

#include "common/cluster_version.h"
#include "io/security/credentials.h"
#include "io/security/local_users.h"

namespace nyala {
namespace {

constexpr uint32_t kMagic = 0x4c41594e;  // "NYAL"
constexpr char kAcceptedByte = 'A';

enum class Authentication : uint8_t { kNone, kCredentials, kUserRejected };

struct Greeting {
  uint32_t magic = kMagic;
  ClusterVersion newest_version = kSupportedVersions.newest;
  /// 0 before kFirstRollingVersion.
  ClusterVersion oldest_version = kSupportedVersions.oldest;
  Authentication authentication = Authentication::kNone;
  uint8_t requires_encryption = 0;
};
static_assert(sizeof(Greeting) == 8);

Authentication choose_authentication(const SecureSocket& secure_socket, bool has_credentials) {
  if (has_credentials) return Authentication::kCredentials;
  if (!secure_socket.checks_peer_user) return Authentication::kNone;
  const Result<bool> is_trusted = is_peer_user_trusted(secure_socket.socket.local_endpoint(),
                                                       secure_socket.socket.remote_endpoint());
  if (!is_trusted) throw asio::system_error(asio::error::not_connected);
  return *is_trusted ? Authentication::kNone : Authentication::kUserRejected;
}

std::optional<PeerRole> find_peer_role(SSL* session) {
  const X509* certificate = SSL_get0_peer_certificate(session);
  char unit[32] = {};
  if (certificate == nullptr) return std::nullopt;
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_organizationalUnitName, unit,
                            sizeof unit);
  for (const PeerRole role :
       {PeerRole::kReadOnly, PeerRole::kReadWrite, PeerRole::kAdmin, PeerRole::kServer}) {
    if (format_as(role) == unit) return role;
  }
  return std::nullopt;
}

asio::awaitable<Result<void>> authenticate_peer(SecureSocket& secure_socket,
                                                asio::ssl::context& tls_context, bool is_client) {
  auto& stream = secure_socket.tls_stream.emplace(secure_socket.socket, tls_context);
  const auto [error] = co_await stream.async_handshake(
      is_client ? asio::ssl::stream_base::client : asio::ssl::stream_base::server,
      asio::as_tuple(asio::use_awaitable));
  if (error && error.category() != asio::error::get_ssl_category()) throw asio::system_error(error);
  const std::optional<PeerRole> role =
      error ? std::nullopt : find_peer_role(stream.native_handle());
  if (!role || (is_client && role != PeerRole::kServer)) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "the peer is not a server of the cluster that issued these credentials");
  }
  secure_socket.peer_role = *role;
  secure_socket.peer_group_id =
      read_resource_group_id(SSL_get0_peer_certificate(stream.native_handle()));
  // The client sends nothing before this byte, so the TLS layer cannot have buffered a plain frame.
  char check_result = kAcceptedByte;
  if (is_client) {
    co_await asio::async_read(secure_socket.socket, asio::buffer(&check_result, 1),
                              asio::use_awaitable);
  } else {
    co_await asio::async_write(secure_socket.socket, asio::buffer(&check_result, 1),
                               asio::use_awaitable);
  }
  if (check_result != kAcceptedByte) {
    co_return make_error(ErrorCode::kPermissionDenied, "the server refused these credentials");
  }
  co_return Result<void>{};
}

}  // namespace

Result<std::unique_ptr<asio::ssl::context>> load_tls_context(
    const std::string& credentials_directory) {
  auto context = std::make_unique<asio::ssl::context>(asio::ssl::context::tlsv13);
  try {
    context->load_verify_file(credentials_directory + "/ca.pem");
    context->use_certificate_chain_file(credentials_directory + "/certificate.pem");
    context->use_private_key_file(credentials_directory + "/key.pem", asio::ssl::context::pem);
  } catch (const asio::system_error& error) {
    return make_error(ErrorCode::kPermissionDenied,
                      "cannot load ca.pem, certificate.pem and key.pem from {}: {}",
                      credentials_directory, error.what());
  }
  context->set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  ASSIGN_OR_RETURN(auto revoked, read_revoked_serial_numbers(credentials_directory));
  context->set_verify_callback(
      [revoked = std::move(revoked)](bool is_verified, asio::ssl::verify_context& chain) {
        return is_verified && !revoked.contains(get_serial_number(
                                  X509_STORE_CTX_get_current_cert(chain.native_handle())));
      });
  SSL_CTX* const native = context->native_handle();
  // A session ticket would follow the handshake, where the client expects kAcceptedByte.
  SSL_CTX_set_num_tickets(native, 0);
  // Both ends have the authority's certificate; sending it would cost a parse per handshake.
  SSL_CTX_set_mode(native, SSL_MODE_NO_AUTO_CHAIN);
  // A wrong wall clock must not cut a server off from its cluster.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(native), X509_V_FLAG_NO_CHECK_TIME);
  return context;
}

asio::awaitable<Result<void>> perform_handshake(SecureSocket& secure_socket,
                                                asio::ssl::context* tls_context, bool is_client) {
  asio::ip::tcp::socket& socket = secure_socket.socket;
  const Greeting local{
      .authentication = choose_authentication(secure_socket, tls_context != nullptr),
      .requires_encryption = !socket.remote_endpoint().address().is_loopback()};
  Greeting remote;
  co_await asio::async_write(socket, asio::buffer(&local, sizeof local), asio::use_awaitable);
  co_await asio::async_read(socket, asio::buffer(&remote, sizeof remote), asio::use_awaitable);
  if (remote.magic != kMagic) {
    co_return make_error(ErrorCode::kUnavailable, "the peer does not speak Nyala's protocol");
  }
  const Result<ClusterVersion> version = negotiate_version(
      {local.oldest_version, local.newest_version}, {remote.oldest_version, remote.newest_version});
  if (!version) co_return std::unexpected(version.error());
  if (std::max(local.authentication, remote.authentication) == Authentication::kUserRejected) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "without --credentials or --insecure, a server serves only its own user");
  }
  if (remote.authentication != local.authentication) {
    co_return make_error(ErrorCode::kPermissionDenied, "{}",
                         tls_context != nullptr ? "the peer runs without credentials"
                                                : "the peer requires credentials (--credentials)");
  }
  if (tls_context == nullptr) {
    secure_socket.peer_role = PeerRole::kServer;
    co_return Result<void>{};
  }
  Result<void> result = co_await authenticate_peer(secure_socket, *tls_context, is_client);
  if (!local.requires_encryption && !remote.requires_encryption) secure_socket.tls_stream.reset();
  co_return result;
}

}  // namespace nyala
