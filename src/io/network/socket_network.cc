#include "io/network/socket_network.h"

#include <spdlog/spdlog.h>

#include "io/network/socket_stream.h"
#include "io/network/unix_socket.h"
#include "io/resource_errors.h"
#include "io/runtime/descriptor_budget.h"

namespace nyala {
namespace {

using asio::ip::tcp;

/// The delay after a failed accept, such as at the descriptor limit.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kLimitWarningInterval = std::chrono::minutes(1);

class SocketConnection final : public Connection {
 public:
  explicit SocketConnection(std::shared_ptr<SocketStream> stream, bool exceeds_client_limit = false)
      : stream_(std::move(stream)), exceeds_client_limit_(exceeds_client_limit) {}
  ~SocketConnection() override { stream_->close_stream(); }

  void send_frame(std::string_view header, std::string_view body) override {
    stream_->send_frame(header, body);
  }
  void send_shared_frame(std::string_view header, const SharedBytes& body) override {
    stream_->send_frame(header, {}, body);
  }
  size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  void set_withheld_bytes(size_t size_bytes) override { stream_->set_withheld_bytes(size_bytes); }
  bool exceeds_client_limit() const override { return exceeds_client_limit_; }
  void exempt_from_limits() override { stream_->exempt_from_limits(); }
  void couple_input(Connection& destination) override {
    stream_->couple_input(static_cast<SocketConnection&>(destination).stream_);
  }
  PeerRole get_peer_role() const override { return stream_->get_peer_role(); }
  uint64_t get_peer_group_id() const override { return stream_->get_peer_group_id(); }
  bool is_rejected() const override { return stream_->is_rejected(); }

 private:
  const std::shared_ptr<SocketStream> stream_;
  const bool exceeds_client_limit_;
};

struct Acceptor {
  AsioEventLoop& loop;
  std::shared_ptr<SocketMemory> memory;
  tcp::acceptor socket;
  asio::ssl::context* tls_context;
  bool is_insecure;
  Network::AcceptCallback on_accept;
  bool is_unix_socket = false;
  MonotonicTime next_warning_time{};
};

void admit_connection(Acceptor& acceptor, tcp::socket socket) {
  const auto budget = DescriptorBudget::read_budget();
  const auto descriptor = static_cast<size_t>(socket.native_handle());
  const bool exceeds_client_limit =
      descriptor >= budget.client_end || !acceptor.memory->has_connection_capacity();
  if (const MonotonicTime now = acceptor.loop.get_monotonic_time();
      exceeds_client_limit && now >= acceptor.next_warning_time) {
    acceptor.next_warning_time = now + kLimitWarningInterval;
    spdlog::warn("refusing new clients: {} descriptors are open; raise {}", descriptor,
                 descriptor >= budget.client_end ? "RLIMIT_NOFILE (ulimit -n)" : "--memory-limit");
  }
  if (descriptor >= budget.connection_end) return;
  const auto stream =
      std::make_shared<SocketStream>(acceptor.loop, acceptor.memory, std::move(socket), "a client");
  if (acceptor.is_unix_socket) stream->use_unix_socket();
  if (!acceptor.is_insecure) stream->enable_peer_user_check();
  stream->start_stream(acceptor.tls_context, acceptor.on_accept(std::make_unique<SocketConnection>(
                                                 stream, exceeds_client_limit)));
}

void accept_connections(const std::shared_ptr<Acceptor>& acceptor) {
  acceptor->socket.async_accept([acceptor](const asio::error_code& error, tcp::socket socket) {
    if (!acceptor->socket.is_open()) return;
    if (error) {
      acceptor->loop.start_timer(kAcceptRetryDelay, [acceptor] { accept_connections(acceptor); });
      return;
    }
    admit_connection(*acceptor, std::move(socket));
    accept_connections(acceptor);
  });
}

class SocketListener final : public Listener {
 public:
  explicit SocketListener(std::shared_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {
    accept_connections(acceptor_);
  }
  ~SocketListener() override {
    asio::error_code ignored_error;
    acceptor_->socket.close(ignored_error);
  }

 private:
  const std::shared_ptr<Acceptor> acceptor_;
};

class SocketNetwork final : public Network {
 public:
  SocketNetwork(AsioEventLoop& loop, std::unique_ptr<asio::ssl::context> tls_context,
                bool is_insecure, HostLookup look_up_host)
      : loop_(loop),
        resolver_(loop, std::move(look_up_host)),
        tls_context_(std::move(tls_context)),
        is_insecure_(is_insecure) {}

  std::unique_ptr<Connection> open_connection(const Address& address,
                                              ConnectionCallbacks callbacks) override {
    const auto stream =
        std::make_shared<SocketStream>(loop_, memory_, tcp::socket(loop_.get_context()), address);
    if (is_unix_address(address)) stream->use_unix_socket();
    // co_spawn may run inline, and a failure must not reach the callbacks before this returns.
    loop_.defer_task([this, stream, callbacks = std::move(callbacks)]() mutable {
      stream->start_stream(tls_context_.get(), std::move(callbacks), &resolver_);
    });
    return std::make_unique<SocketConnection>(stream);
  }

  Result<std::unique_ptr<Listener>> open_listener(const Address& address,
                                                  AcceptCallback on_accept) override {
    try {
      if (is_unix_address(address)) {
        return std::make_unique<SocketListener>(std::make_shared<Acceptor>(
            loop_, memory_, open_unix_acceptor(loop_.get_context(), address), nullptr, is_insecure_,
            std::move(on_accept), /*is_unix_socket=*/true));
      }
      ASSIGN_OR_RETURN(const auto parts, split_address(address));
      const tcp::endpoint endpoint = *tcp::resolver(loop_.get_context())
                                          .resolve(parts.first, std::to_string(parts.second))
                                          .begin();
      if (!endpoint.address().is_loopback() && !tls_context_ && !is_insecure_) {
        return make_error(
            ErrorCode::kPermissionDenied,
            "{} is not a loopback address: pass --credentials, or --insecure to accept "
            "unauthenticated, unencrypted connections",
            address);
      }
      tcp::acceptor socket(loop_.get_context(), endpoint);
      fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
      return std::make_unique<SocketListener>(
          std::make_shared<Acceptor>(loop_, memory_, std::move(socket), tls_context_.get(),
                                     is_insecure_, std::move(on_accept)));
    } catch (const asio::system_error& error) {
      return make_error(classify_error_number(error.code().value(), ErrorCode::kUnavailable),
                        "cannot listen on {}: {}", address, error.code().message());
    }
  }

  void limit_memory(const NetworkMemoryLimits& limits) override { memory_->set_limits(limits); }
  NetworkMemoryUsage get_memory_usage() const override { return memory_->get_usage(); }

 private:
  AsioEventLoop& loop_;
  const std::shared_ptr<SocketMemory> memory_ = std::make_shared<SocketMemory>(loop_);
  HostResolver resolver_;
  const std::unique_ptr<asio::ssl::context> tls_context_;
  const bool is_insecure_;
};

}  // namespace

Result<std::unique_ptr<Network>> create_socket_network(AsioEventLoop& loop,
                                                       const RealEnvironmentOptions& options,
                                                       HostLookup look_up_host) {
  std::unique_ptr<asio::ssl::context> tls_context;
  if (!options.credentials_directory.empty()) {
    ASSIGN_OR_RETURN(tls_context, load_tls_context(options.credentials_directory));
  }
  return std::make_unique<SocketNetwork>(loop, std::move(tls_context), options.is_insecure,
                                         std::move(look_up_host));
}

}  // namespace nyala
