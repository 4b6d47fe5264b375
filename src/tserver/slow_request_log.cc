#include "tserver/slow_request_log.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace nyala {
namespace {

double convert_to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace

std::optional<std::string> SlowRequestLog::record_request(
    MonotonicTime arrival_time, MonotonicTime now, std::string_view size_unit, size_t size,
    std::span<const Stage> stages, absl::FunctionRef<std::string()> describe_request) {
  if (now - arrival_time < threshold_) return std::nullopt;
  if (last_line_time_ && now - *last_line_time_ < kIntervalFactor * threshold_) {
    ++omitted_count_;
    return std::nullopt;
  }
  last_line_time_ = now;
  std::string line =
      fmt::format("slow {}: total_ms={:.1f}", kind_, convert_to_milliseconds(now - arrival_time));
  for (const auto& [name, duration] : stages) {
    line += fmt::format(" {}_ms={:.1f}", name, convert_to_milliseconds(duration));
  }
  line += fmt::format(" {}={} omitted={}", size_unit, size, std::exchange(omitted_count_, 0));
  line += describe_request();
  spdlog::info("{}", line);
  return line;
}

}  // namespace nyala
