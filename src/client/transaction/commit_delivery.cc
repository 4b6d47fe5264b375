#include "client/transaction/commit_delivery.h"

#include "client/context.h"
#include "client/transaction/step_fan_out.h"

namespace nyala::client_internal {
namespace {

/// By then the tablet has begun its recovery.
constexpr Duration kDeliveryTimeout = 2 * kCoordinatorTimeout;

}  // namespace

CommitDeliveries::Handle CommitDeliveries::start_delivery(TabletSet tablets,
                                                          const TransactionHeader& header) {
  const size_t tablet_count = tablets.tablets.size();
  const auto committed_count = std::make_shared<size_t>();
  const auto accept_reply = [committed_count](uint32_t, TransactionReply& reply) -> Result<bool> {
    *committed_count += reply.state == TransactionState::kCommitted;
    // A fenced tablet gets its decision from the home.
    return reply.state != TransactionState::kPrepared;
  };
  const auto entry = fan_outs_.insert(
      fan_outs_.end(), std::make_shared<StepFanOut>(context_, std::move(tablets),
                                                    StepOptions{.header = header,
                                                                .retry_timeout = kDeliveryTimeout,
                                                                .accept_reply = accept_reply}));
  (*entry)->start_calls([=, this, id = header.id](const Result<void>&) {
    if (*committed_count == tablet_count)
      context_.idle_coordinators.push_back({id.coordinator_id, id.sequence + 1});
    fan_outs_.erase(entry);
  });
  return *entry;
}

}  // namespace nyala::client_internal
