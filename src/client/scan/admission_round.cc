#include "client/scan/admission_round.h"

#include <ranges>

#include "client/context.h"
#include "protocol/admission_protocol.h"

namespace nyala::client_internal {

AdmissionRound::AdmissionRound(Context& context, std::span<RemoteTablet* const> tablets,
                               Duration timeout, Callback<void> on_done)
    : context_(context),
      start_time_(context.scheduler.get_time()),
      on_done_(std::move(on_done)),
      ticker_(context.scheduler, [this] { check_calls(); }) {
  for (const RemoteTablet* tablet : tablets) {
    if (!context_.servers.is_avoided(*tablet->leader)) {
      calls_.try_emplace(tablet->leader->index, tablet->leader);
      continue;
    }
    // The scan will use another replica, or any if all are avoided.
    const auto is_avoided = [&](const RemoteServer* server) {
      return context_.servers.is_avoided(*server);
    };
    const bool are_all_avoided = std::ranges::all_of(tablet->replicas, is_avoided);
    for (RemoteServer* server : tablet->replicas) {
      if (are_all_avoided || !is_avoided(server)) calls_.try_emplace(server->index, server);
    }
  }
  const std::string request = encode_message(AdmitQueryRequest{timeout});
  for (auto& [server_index, call] : calls_) {
    call.id = context_.servers.send_call(
        *call.server, kAdmitQueryMethod, request,
        lifetime_.guard_callback([this, server_index](const Result<SharedBytes>& bytes) {
          handle_response(server_index, bytes);
        }));
  }
  if (calls_.empty()) {
    context_.scheduler.get_loop().post_task(lifetime_.guard_callback([this] { finish_round({}); }));
  }
}

AdmissionRound::~AdmissionRound() {
  for (const Call& call : calls_ | std::views::values) {
    context_.servers.cancel_call(*call.server, call.id);
  }
}

void AdmissionRound::handle_response(size_t server_index, const Result<SharedBytes>& bytes) {
  const auto call = calls_.extract(server_index);
  if (!call) return;
  if (bytes) {
    const Result<AdmitQueryResponse> response = decode_message<AdmitQueryResponse>(*bytes);
    was_delayed_ |= response && response->was_delayed;
  } else if (bytes.error().code == ErrorCode::kResourceExhausted) {
    was_delayed_ = true;
    return finish_round(
        add_context(bytes.error(), fmt::format("server {}", call.mapped().server->address)));
  }
  if (calls_.empty()) finish_round({});
}

void AdmissionRound::check_calls() {
  if (context_.scheduler.get_time() - start_time_ < ServerPool::kCheckDelay) return;
  std::erase_if(calls_, [&](const auto& entry) {
    const Call& call = entry.second;
    context_.servers.check_server(*call.server);
    if (!context_.servers.is_avoided(*call.server)) return false;
    context_.servers.cancel_call(*call.server, call.id);
    return true;
  });
  if (calls_.empty()) finish_round({});
}

void AdmissionRound::finish_round(Result<void> result) {
  if (!on_done_) return;
  context_.are_queries_delayed = was_delayed_;
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace nyala::client_internal
