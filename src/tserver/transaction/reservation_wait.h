// Answers a reservation of contended keys when they become free, so that its coordinator need not
// poll.
#pragma once

#include <functional>

#include "tserver/tablet_registry.h"

namespace nyala {

/// `response` is that of a kAbort which has reserved keys on `tablet_ids`, in that order, under
/// `age`. `on_done` gets it once no reply is contended, or when the reservations need a renewal.
/// Each reply that is still contended is then an error whose retry_delay grows with the number of
/// older reservations.
void wait_for_reserved_keys(EventLoop& loop, TabletRegistry& registry, ClientId coordinator_id,
                            Timestamp age, std::vector<TabletId> tablet_ids,
                            TransactionResponse response,
                            std::move_only_function<void(const TransactionResponse&)> on_done);

}  // namespace nyala
