// The HTTP endpoint of a server or gateway: /metrics, and the pages of a handler. It uses threads
// and sockets of its own, so it is not part of the simulation.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/ids.h"
#include "common/process/metrics.h"
#include "common/result.h"
#include "io/network.h"
#include "server/http_response.h"

namespace nyala {

/// Starts the /health page of a server that has started, but has a failed replica or disk.
inline constexpr std::string_view kDegradedPrefix = "degraded: ";

struct HttpEndpointOptions {
  Address address;
  /// If not empty, every page but /health requires basic authentication with the file's first line
  /// as the password, and any user name.
  std::string password_file;
  /// Supplies the certificate for HTTPS, which is used on any address but loopback.
  std::string credentials_directory;
  /// Allows other users, and an address other than loopback, without a password or credentials.
  bool is_insecure = false;
};

/// Returns the page of any path but /metrics. Several threads call it.
using PageHandler = std::function<HttpResponse(const std::string& path)>;

/// Destroying it stops its threads.
class HttpEndpoint {
 public:
  /// `metrics` must outlive the result.
  static Result<std::unique_ptr<HttpEndpoint>> start_endpoint(const HttpEndpointOptions& options,
                                                              MetricRegistry& metrics,
                                                              PageHandler serve_page);
  virtual ~HttpEndpoint() = default;
};

/// Sends a GET request to a server on a loopback address. The status is 0 if there is no
/// response within `timeout`. For /health, 200 means that the server is ready.
HttpResponse fetch_page(const Address& address, const std::string& path, Duration timeout,
                        const std::string& password = {});

}  // namespace nyala
