// The wait of a query at overloaded servers, before it has a snapshot.
#pragma once

#include <map>
#include <span>

#include "client/operation.h"
#include "client/routing/router.h"
#include "client/scheduler.h"

namespace nyala::client_internal {

struct Context;

/// Asks the server of each presumed leader to admit one query, and succeeds once all have. It does
/// not wait for a server that is avoided, unresponsive or failing, because the scan will use other
/// replicas. The only error is a server's rejection, kResourceExhausted.
///
/// It sets Context::are_queries_delayed. Destroying it cancels its calls.
class AdmissionRound {
 public:
  /// `on_done` never runs inside this call, and may destroy the object.
  AdmissionRound(Context& context, std::span<RemoteTablet* const> tablets, Duration timeout,
                 Callback<void> on_done);
  AdmissionRound(const AdmissionRound&) = delete;
  ~AdmissionRound();

 private:
  struct Call {
    RemoteServer* server = nullptr;
    RpcCallId id;
  };

  void handle_response(size_t server_index, const Result<SharedBytes>& bytes);
  void check_calls();
  void finish_round(Result<void> result);

  Context& context_;
  const MonotonicTime start_time_;
  /// By RemoteServer::index.
  std::map<size_t, Call> calls_;
  bool was_delayed_ = false;
  Callback<void> on_done_;
  Ticker ticker_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
