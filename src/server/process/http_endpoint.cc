#include "server/process/http_endpoint.h"

#define CPPHTTPLIB_OPENSSL_SUPPORT
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <httplib.h>
#include <openssl/crypto.h>
#include <prometheus/text_serializer.h>

#include <thread>

#include "common/process/machine_resources.h"
#include "io/resource_errors.h"
#include "io/runtime/thread_pool.h"
#include "io/security/credentials.h"
#include "io/security/local_users.h"

namespace nyala {
namespace {

void update_process_metrics(MetricRegistry& registry) {
  get_gauge(registry, "nyala_resident_bytes", "Resident size of the process")
      .Set(static_cast<double>(read_resident_bytes()));
  get_gauge(registry, "nyala_peak_resident_bytes", "Greatest resident size since the start")
      .Set(static_cast<double>(read_labelled_number("/proc/self/status", "VmHWM:") << 10));
}

constexpr size_t kMaxThreadCount = 8;
constexpr size_t kMaxQueuedConnectionCount = 64;

/// Removes the port, if there is one, and the brackets of an IPv6 address.
std::string get_host(std::string_view address) {
  if (address.starts_with('[')) return std::string(address.substr(1, address.find(']') - 1));
  return std::string(address.substr(0, address.rfind(':')));
}

Result<int> parse_port(const Address& address) {
  int port = 0;
  if (absl::SimpleAtoi(address.substr(address.rfind(':') + 1), &port) && port > 0 && port < 65536) {
    return port;
  }
  return make_error(ErrorCode::kInvalidArgument, "expected host:port: address={}", address);
}

bool is_loopback_host(const std::string& host) {
  in_addr ipv4{};
  return host == "localhost" || host == "::1" ||
         (inet_pton(AF_INET, host.c_str(), &ipv4) == 1 && ntohl(ipv4.s_addr) >> 24 == 127);
}

bool has_password(const httplib::Request& request, std::string_view expected) {
  constexpr std::string_view kScheme = "Basic ";
  const std::string header = request.get_header_value("Authorization");
  std::string user_and_password;
  if (!header.starts_with(kScheme) ||
      !absl::Base64Unescape(header.substr(kScheme.size()), &user_and_password)) {
    return false;
  }
  const std::string actual = user_and_password.substr(user_and_password.find(':') + 1);
  return actual.size() == expected.size() &&
         CRYPTO_memcmp(actual.data(), expected.data(), actual.size()) == 0;
}

/// Unlike httplib::ThreadPool, keeps working if a further thread cannot start.
class ConnectionQueue final : public httplib::TaskQueue {
 public:
  ConnectionQueue() {
    pool_.submit_task([] {});
  }

  bool enqueue(std::function<void()> serve_connection) override {
    if (queued_count_ >= kMaxQueuedConnectionCount) return false;
    ++queued_count_;
    pool_.submit_task([this, serve_connection = std::move(serve_connection)] {
      --queued_count_;
      serve_connection();
    });
    return true;
  }
  void shutdown() override { pool_.stop_threads(); }

 private:
  std::atomic<size_t> queued_count_ = 0;
  ThreadPool pool_{"http", kMaxThreadCount, 0};
};

bool is_from_trusted_user(const httplib::Request& request) {
  const auto make_endpoint = [](const std::string& host, int port) {
    asio::error_code ignored_error;
    return asio::ip::tcp::endpoint(asio::ip::make_address(host, ignored_error), port);
  };
  return is_peer_user_trusted(make_endpoint(request.local_addr, request.local_port),
                              make_endpoint(request.remote_addr, request.remote_port))
      .value_or(false);
}

class HttpEndpointImpl final : public HttpEndpoint {
 public:
  HttpEndpointImpl(std::unique_ptr<httplib::Server> http_server, std::string password,
                   bool is_loopback, bool is_insecure, MetricRegistry& metrics,
                   PageHandler serve_page)
      : http_server_(std::move(http_server)),
        password_(std::move(password)),
        is_loopback_(is_loopback),
        is_insecure_(is_insecure),
        metrics_(metrics),
        serve_page_(std::move(serve_page)) {
    http_server_->new_task_queue = [] { return new ConnectionQueue; };
    http_server_->set_keep_alive_max_count(1);
    http_server_->set_keep_alive_timeout(1);
    http_server_->set_payload_max_length(1);  // No page takes a body, but 0 means no limit.
    http_server_->Get(".*", [this](const httplib::Request& request, httplib::Response& response) {
      const HttpResponse page = make_page(request);
      response.status = page.status;
      if (page.status == 401) response.set_header("WWW-Authenticate", "Basic realm=\"nyala\"");
      response.set_header("Content-Security-Policy", "default-src 'self'");
      response.set_header("X-Content-Type-Options", "nosniff");
      response.set_header("Cache-Control", "no-store");
      response.set_content(page.body, page.content_type);
    });
    thread_ = std::jthread([this] { http_server_->listen_after_bind(); });
  }

  ~HttpEndpointImpl() override {
    http_server_->wait_until_ready();
    http_server_->stop();
  }

 private:
  HttpResponse make_page(const httplib::Request& request) {
    if (request.path == "/health") return serve_page_(request.path);
    if (!password_.empty() && !has_password(request, password_)) {
      return {.status = 401,
              .body =
                  "Enter any user name and the password in --http-password-file. That of a local "
                  "cluster is in credentials/http_password.\n"};
    }
    // A web page that rebinds its own name to loopback must not read these pages.
    if (password_.empty() && is_loopback_ &&
        !is_loopback_host(get_host(request.get_header_value("Host")))) {
      return {.status = 403, .body = "The Host header must name a loopback address.\n"};
    }
    if (request.path == "/metrics") {
      update_process_metrics(metrics_);
      return {.content_type = "text/plain; version=0.0.4",
              .body = prometheus::TextSerializer().Serialize(metrics_.Collect())};
    }
    if (password_.empty() && !is_insecure_ && !is_from_trusted_user(request)) {
      return {.status = 403, .body = "Other users need --http-password-file.\n"};
    }
    return serve_page_(request.path);
  }

  const std::unique_ptr<httplib::Server> http_server_;
  const std::string password_;
  const bool is_loopback_;
  const bool is_insecure_;
  MetricRegistry& metrics_;
  const PageHandler serve_page_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpEndpoint>> HttpEndpoint::start_endpoint(
    const HttpEndpointOptions& options, MetricRegistry& metrics, PageHandler serve_page) {
  ASSIGN_OR_RETURN(const int port, parse_port(options.address));
  std::string password;
  if (!options.password_file.empty()) {
    ASSIGN_OR_RETURN(password, read_password_file(options.password_file));
  }
  const std::string host = get_host(options.address);
  const bool is_loopback = is_loopback_host(host);
  const std::string& credentials = options.credentials_directory;
  if (!is_loopback && !options.is_insecure && (password.empty() || credentials.empty())) {
    return make_error(ErrorCode::kPermissionDenied,
                      "--http {} is not a loopback address: pass --credentials and "
                      "--http-password-file, or --insecure",
                      options.address);
  }
  if (!is_loopback && !options.is_insecure) {
    RETURN_IF_ERROR(check_authority_separates_roles(credentials));
  }
  std::unique_ptr<httplib::Server> http_server =
      is_loopback || credentials.empty()
          ? std::make_unique<httplib::Server>()
          : std::make_unique<httplib::SSLServer>((credentials + "/certificate.pem").c_str(),
                                                 (credentials + "/key.pem").c_str());
  // The default, SO_REUSEPORT, would let two servers share the port.
  http_server->set_socket_options([](socket_t socket) {
    const int is_enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  });
  if (!http_server->bind_to_port(host, port)) {
    return make_error(classify_error_number(errno, ErrorCode::kUnavailable),
                      "cannot listen for HTTP: address={}: {}", options.address,
                      std::strerror(errno));
  }
  return std::make_unique<HttpEndpointImpl>(std::move(http_server), std::move(password),
                                            is_loopback, options.is_insecure, metrics,
                                            std::move(serve_page));
}

HttpResponse fetch_page(const Address& address, const std::string& path, Duration timeout,
                        const std::string& password) {
  httplib::Client client(get_host(address), parse_port(address).value_or(0));
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  if (!password.empty()) client.set_basic_auth("nyala", password);
  const httplib::Result response = client.Get(path);
  return response ? HttpResponse{.status = response->status, .body = response->body}
                  : HttpResponse{.status = 0};
}

}  // namespace nyala
