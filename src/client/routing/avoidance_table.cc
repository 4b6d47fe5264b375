#include "client/routing/avoidance_table.h"

#include <algorithm>
#include <functional>

namespace nyala {

static_assert(std::atomic<MonotonicTime>::is_always_lock_free);

bool ServerAvoidance::claim_poll(MonotonicTime now, Duration interval) {
  MonotonicTime poll_time = next_poll_time_;
  return poll_time <= now && next_poll_time_.compare_exchange_strong(poll_time, now + interval);
}

ServerAvoidance* AvoidanceTable::find_or_add_server(std::string_view address) {
  const size_t hash = std::max<size_t>(std::hash<std::string_view>{}(address), 1);
  for (size_t step = 0; step < slots_.size(); ++step) {
    Slot& slot = slots_[(hash + step) % slots_.size()];
    size_t slot_hash = 0;
    if (slot.address_hash.compare_exchange_strong(slot_hash, hash) || slot_hash == hash) {
      return &slot.avoidance;
    }
  }
  return nullptr;
}

}  // namespace nyala
