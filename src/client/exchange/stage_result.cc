#include "client/exchange/stage_result.h"

#include "client/context.h"

namespace nyala::client_internal {
namespace {

/// A request with larger inputs would start to compute too long after it has started to fetch.
constexpr uint64_t kMaxInputBytes = 32 << 20;

}  // namespace

StageResult::StageResult(Context& context)
    : context_(context),
      exchange_id_{context.environment.get_random().draw_uint64()},
      renewal_timer_(context.scheduler) {}

void StageResult::add_server(RemoteServer& server) {
  servers_[server.index] = &server;
  if (!renewal_timer_.is_pending()) schedule_renewal();
}

void StageResult::schedule_renewal() {
  renewal_timer_.start_timer(kOutputLifetime / 4, [this] {
    send_retention(/*is_released=*/false);
    schedule_renewal();
  });
}

void StageResult::send_retention(bool is_released) {
  if (context_.is_closing) return;
  const std::string request = encode_message(RetentionRequest{exchange_id_, is_released});
  for (const auto& [index, server] : servers_) {
    context_.servers.send_message(*server, kRetentionMethod, request);
  }
}

uint64_t StageResult::get_output_bytes() const {
  uint64_t size_bytes = 0;
  for (const Part& part : parts_) size_bytes += part.response.output_bytes;
  return size_bytes;
}

uint64_t StageResult::get_max_input_bytes() const {
  uint64_t size_bytes = kMaxInputBytes;
  for (const Part& part : parts_) size_bytes = std::min(size_bytes, part.response.max_input_bytes);
  return std::max<uint64_t>(size_bytes, 1);
}

ExchangeLocation StageResult::describe_location() const {
  ExchangeLocation location{.exchange_id = exchange_id_};
  for (const Part& part : parts_) {
    if (part.response.output_bytes == 0) continue;
    location.outputs.push_back({part.server->address, part.response.output_id});
  }
  return location;
}

// No read reports a conflict, and a FanOut does not retry one.
Error make_lost_input_error(const Error& cause) {
  return {ErrorCode::kConflict, fmt::format("an exchange has failed: {}", cause)};
}

bool is_lost_input_error(const Error& error) { return error.code == ErrorCode::kConflict; }

}  // namespace nyala::client_internal
