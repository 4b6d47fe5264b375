// Admits RPCs only while this master leads.
#pragma once

#include "master/catalog/catalog_replica.h"
#include "master/membership/fence_logger.h"
#include "protocol/master_client.h"
#include "server/server_core.h"

namespace nyala {

/// Answers one call.
template <class Response>
using Reply = std::function<void(const Result<Response>&)>;

/// What a handler may assume when it is called. Each level includes the ones before it.
enum class Admission : uint8_t {
  /// Nothing: this master may be a follower.
  kAnyMaster,
  /// This master believes that it leads. The other masters may not have joined yet.
  kBootstrapping,
  /// They have, but no tablet server may have confirmed yet that the catalog is not stale.
  kUnverified,
  /// Enough for a handler that proposes an entry.
  kLeader,
  /// A majority has confirmed that after the request arrived, so the catalog is current.
  kConfirmedLeader,
};

/// Thread ownership: the event loop.
class LeaderGate {
 public:
  /// The references must outlive this object.
  LeaderGate(ServerCore& core, CatalogReplica& replica, FenceLogger& fence_logger)
      : core_(core), replica_(replica), fence_logger_(fence_logger) {}

  /// Registers `(service.*handler)(request, reply)` for `method`.
  template <class Request, class Response, class Service>
  void register_handler(ProtobufMethod<Request, Response> method, Admission admission,
                        Service& service,
                        void (Service::*handler)(const Request&, Reply<Response>)) {
    core_.get_rpc_server().register_handler(
        method.id, method.required_role,
        [=, this, &service](SharedBytes bytes, RpcResponder responder) {
          admit_request(admission, [=, this, &service](const Result<void>& admitted) {
            const auto request =
                admitted.and_then([&] { return parse_message<Request>(bytes.get_view()); });
            if (!request) return responder.send_error(request.error());
            (service.*handler)(*request, [=, this](const Result<Response>& response) {
              if (!response) return responder.send_error(response.error());
              auto send_response = [responder, encoded = response->SerializeAsString()](
                                       const Result<void>& recorded) {
                recorded ? responder.send_response(encoded)
                         : responder.send_error(recorded.error());
              };
              if (!needs_logged_positions(method.id, *response)) return send_response({});
              fence_logger_.log_positions(method.id, std::move(send_response));
            });
          });
        });
  }

  /// Has a majority confirm that this master leads. Errors: kNotLeader.
  void confirm_leadership(CompletionCallback on_done);
  /// Records that a tablet server has seen no later catalog version than this master.
  void mark_catalog_verified() { is_catalog_verified_ = true; }
  /// While set, requests above kUnverified are rejected. So are those at kBootstrapping, because a
  /// master that has joined could lead without recording the recovery.
  void set_recovery_pending(bool is_pending) { is_recovery_pending_ = is_pending; }
  bool is_recovery_pending() const { return is_recovery_pending_; }

 private:
  /// Runs `on_done`, possibly inside this call. Errors: kNotLeader, kUnavailable.
  void admit_request(Admission admission, CompletionCallback on_done);
  Result<void> check_admission(Admission admission);

  ServerCore& core_;
  CatalogReplica& replica_;
  FenceLogger& fence_logger_;
  bool is_catalog_verified_ = false;
  bool is_recovery_pending_ = false;
  /// After this time, requests no longer wait for a tablet server.
  std::optional<MonotonicTime> verification_deadline_;
};

}  // namespace nyala
