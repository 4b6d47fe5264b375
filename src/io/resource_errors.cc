#include "io/resource_errors.h"

#include <spdlog/spdlog.h>

#include "io/backoff.h"

namespace nyala {
namespace {

constexpr Backoff<Duration> kRetryBackoff{std::chrono::milliseconds(250), std::chrono::hours(12)};

void submit_removal(Environment& environment, TaskPriority priority, std::string path,
                    std::shared_ptr<const void> open_file, Duration retry_delay) {
  environment.get_executor().submit_task(priority, [&environment, priority, path = std::move(path),
                                                    open_file = std::move(open_file), retry_delay] {
    const Result<void> removed = environment.get_file_system().remove_path(path);
    if (removed) return;
    spdlog::warn("cannot remove an unused file: {}", removed.error());
    if (retry_delay == kRetryBackoff.max_delay) return;
    environment.get_loop().post_task([&environment, priority, path, retry_delay] {
      environment.get_loop().start_timer(retry_delay, [&environment, priority, path, retry_delay] {
        submit_removal(environment, priority, path, nullptr,
                       kRetryBackoff.get_next_delay(retry_delay));
      });
    });
  });
}

}  // namespace

void remove_path_in_background(Environment& environment, TaskPriority priority, std::string path,
                               std::shared_ptr<const void> open_file) {
  submit_removal(environment, priority, std::move(path), std::move(open_file),
                 kRetryBackoff.first_delay);
}

}  // namespace nyala
