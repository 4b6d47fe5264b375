#include "server/process/volume_monitor.h"

#include <condition_variable>
#include <filesystem>
#include <mutex>

#include "common/process/blocked_signals.h"

namespace nyala {
namespace {

void update_gauges(MetricRegistry& registry, const std::string& path) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  const auto set_gauge = [&](const char* name, const char* help, uintmax_t size_bytes) {
    auto& family = prometheus::BuildGauge().Name(name).Help(help).Register(registry);
    family.Add({{"path", path}}).Set(error ? 0 : static_cast<double>(size_bytes));
  };
  set_gauge("nyala_volume_bytes", "Size of a directory's volume, or 0 if it fails", space.capacity);
  set_gauge("nyala_volume_free_bytes", "Free space of that volume", space.available);
  set_gauge("nyala_volume_used_bytes", "Used space of that volume, without its reserved blocks",
            space.capacity - space.free);
}

}  // namespace

std::jthread start_volume_monitor(MetricRegistry& registry, std::vector<std::string> paths) {
  const BlockedSignals blocked_signals;
  return std::jthread([&registry, paths = std::move(paths)](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (!stop_token.stop_requested()) {
      for (const std::string& path : paths) update_gauges(registry, path);
      stop_condition.wait_for(lock, stop_token, std::chrono::seconds(1), [] { return false; });
    }
  });
}

}  // namespace nyala
