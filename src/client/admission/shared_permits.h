// The permits of the reads that the clients of one machine run themselves, such as row streams and
// distributed queries. One shared client grants them, so they share its limits.
#pragma once

#include <map>
#include <memory>

#include "client/admission/read_admission.h"
#include "io/multiplexer.h"

namespace nyala::client_internal {

/// Requests a permit, and lasts until its caller cancels it or disconnects, which releases that.
inline constexpr RpcMethod kHoldPermitMethod{302};
/// Follows that call with the same request, and ends with the grant or the rejection.
inline constexpr RpcMethod kAwaitPermitMethod{303};

/// Thread ownership: the event loop. No call may be pending when it is destroyed.
class PermitService {
 public:
  explicit PermitService(Scheduler& scheduler) : scheduler_(scheduler), admission_(scheduler) {}

  /// Requires one of the two methods above.
  void handle_call(const std::shared_ptr<MultiplexedCall>& call, uint64_t cluster_id);

 private:
  struct Entry {
    explicit Entry(Scheduler& scheduler) : expiry_timer(scheduler) {}

    std::shared_ptr<MultiplexedCall> hold_call;
    std::unique_ptr<ReadPermit> permit;
    /// Set once the wait has ended.
    std::optional<Result<void>> result;
    Task send_result;
    Timer expiry_timer;
  };

  Scheduler& scheduler_;
  ReadAdmission admission_;
  std::map<uint64_t, Entry> entries_;
};

}  // namespace nyala::client_internal
