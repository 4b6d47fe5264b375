#include "server/process/server_pages.h"

#include <future>

namespace nyala {
namespace {

constexpr Duration kPageTimeout = std::chrono::seconds(3);

HttpResponse make_health_page(const Server& server) {
  if (!server.is_ready()) return {.status = 503, .body = "starting\n"};
  const Result<void> health = server.check_health();
  if (health) return {.body = "ready\n"};
  return {.status = 503, .body = fmt::format("{}{}\n", kDegradedPrefix, health.error().message)};
}

}  // namespace

PageHandler make_server_page_handler(Environment& environment, Server& server) {
  return [&environment, &server](const std::string& path) -> HttpResponse {
    auto promise = std::make_shared<std::promise<HttpResponse>>();
    std::future<HttpResponse> future = promise->get_future();
    environment.get_loop().post_task([&server, path, promise] {
      if (path == "/health") return promise->set_value(make_health_page(server));
      server.serve_page(
          path, [promise](HttpResponse response) { promise->set_value(std::move(response)); });
    });
    if (future.wait_for(kPageTimeout) == std::future_status::ready) return future.get();
    return {.status = 503, .body = "The event loop did not respond.\n"};
  };
}

}  // namespace nyala
