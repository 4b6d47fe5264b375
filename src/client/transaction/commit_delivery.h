// Tells the participants of a commit whose client already has its result.
#pragma once

#include <list>
#include <memory>

#include "client/routing/router.h"
#include "protocol/transaction_protocol.h"

namespace nyala::client_internal {

struct Context;
class StepFanOut;

/// No outcome depends on a delivery: without it the tablets find the decision themselves, and only
/// block their reads for longer. Thread ownership: the event loop.
class CommitDeliveries {
 public:
  /// Expires when its delivery ends.
  using Handle = std::weak_ptr<void>;

  explicit CommitDeliveries(Context& context) : context_(context) {}

  /// Sends the kCommit step in `header` at once. The coordinator ID becomes idle if every tablet
  /// executes it in time.
  Handle start_delivery(TabletSet tablets, const TransactionHeader& header);
  bool is_empty() const { return fan_outs_.empty(); }

 private:
  Context& context_;
  std::list<std::shared_ptr<StepFanOut>> fan_outs_;
};

}  // namespace nyala::client_internal
