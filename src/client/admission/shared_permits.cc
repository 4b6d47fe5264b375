#include "client/admission/shared_permits.h"

#include "client/context.h"
#include "client/shared/shared_protocol.h"
#include "protocol/field_codec.h"

namespace nyala {
namespace client_internal {

/// Both ends run the same program.
struct PermitRequest {
  uint64_t permit_id = 0;
  ReadKind kind;
  bool may_reject = false;
};

constexpr AccessPath get_last_value(AccessPath) { return AccessPath::kQuery; }

void visit_fields(auto& codec, MessageOf<PermitRequest> auto& value) {
  codec.code_fields(value.permit_id, value.kind.path, value.kind.source_hash, value.kind.shape_hash,
                    value.may_reject);
}

}  // namespace client_internal

NYALA_INSTANTIATE_MESSAGE(client_internal::PermitRequest);

namespace client_internal {
namespace {

/// A blocking client that abandons a read sends the cancellation only during its next call.
constexpr Duration kMaxHoldDuration = std::chrono::minutes(1);

class SharedPermit final : public ReadPermit {
 public:
  SharedPermit(RpcClient& service, const PermitRequest& request, Callback<void> on_done)
      : service_(service) {
    const std::string encoded = encode_message(request);
    hold_call_id_ = service_.send_call(kSharedClientAddress, kHoldPermitMethod, encoded,
                                       ServerPool::kMaxCallDuration, [](const auto&) {});
    await_call_id_ = service_.send_call(
        kSharedClientAddress, kAwaitPermitMethod, encoded, ServerPool::kMaxCallDuration,
        lifetime_.guard_callback(
            [this, on_done = std::move(on_done)](const Result<SharedBytes>& response) mutable {
              // The failure of the shared client must not fail the read.
              is_granted_ = response || response.error().code != ErrorCode::kResourceExhausted;
              on_done(is_granted_ ? Result<void>() : std::unexpected(response.error()));
            }));
  }
  SharedPermit(const SharedPermit&) = delete;
  ~SharedPermit() override {
    service_.cancel_call(kSharedClientAddress, await_call_id_);
    service_.cancel_call(kSharedClientAddress, hold_call_id_);
  }

  bool is_granted() const override { return is_granted_; }

 private:
  RpcClient& service_;
  RpcCallId hold_call_id_;
  RpcCallId await_call_id_;
  bool is_granted_ = false;
  Lifetime lifetime_;
};

}  // namespace

bool may_reject_scan(const Context& context, const ScanOptions& options) {
  // The other reads of a gateway belong to writes and commits.
  return options.may_reject.value_or(!options.snapshot && !context.options.get_gateway_generation);
}

std::unique_ptr<ReadPermit> request_permit(Context& context, const ReadKind& kind, bool may_reject,
                                           Callback<void> on_done) {
  if (!context.coordinators)
    return context.admission.request_permit(kind, may_reject, std::move(on_done));
  return std::make_unique<SharedPermit>(
      context.coordinators->get_coordinator(kind.source_hash),
      PermitRequest{context.environment.get_random().draw_uint64(), kind, may_reject},
      std::move(on_done));
}

void PermitService::handle_call(const std::shared_ptr<MultiplexedCall>& call, uint64_t cluster_id) {
  const Result<PermitRequest> request = decode_message<PermitRequest>(call->request);
  if (!request) return call->send_error(request.error());
  const uint64_t permit_id = request->permit_id;
  if (call->method == kAwaitPermitMethod) {
    const auto found = entries_.find(permit_id);
    if (found == entries_.end()) return call->send_response({}, cluster_id);
    Entry& entry = found->second;
    entry.send_result = [call, cluster_id, &result = entry.result] {
      *result ? call->send_response({}, cluster_id) : call->send_error(result->error());
    };
    if (entry.result) std::exchange(entry.send_result, nullptr)();
    return;
  }
  Entry& entry = entries_.try_emplace(permit_id, scheduler_).first->second;
  entry.hold_call = call;
  entry.permit =
      admission_.request_permit(request->kind, request->may_reject, [&entry](Result<void> result) {
        entry.result = std::move(result);
        if (entry.send_result) std::exchange(entry.send_result, nullptr)();
      });
  if (entry.permit->is_granted()) entry.result.emplace();
  const auto release_permit = [this, permit_id] {
    const auto released = entries_.extract(permit_id);
    if (released && released.mapped().permit->is_granted())
      released.mapped().permit->record_success({}, {});
  };
  call->on_cancel = release_permit;
  entry.expiry_timer.start_timer(kMaxHoldDuration, release_permit);
}

}  // namespace client_internal
}  // namespace nyala
