#include "replication/server_clock.h"

#include <algorithm>

#include "replication/wal_records.h"

namespace nyala {

ServerClock::ServerClock(EventLoop& loop, WriteAheadLog& wal, Timestamp recovered_ceiling)
    : loop_(loop),
      wal_(wal),
      latest_ceiling_(recovered_ceiling),
      durable_ceiling_(recovered_ceiling) {
  clock_.observe_timestamp(recovered_ceiling);
}

Timestamp ServerClock::issue_timestamp() {
  const Timestamp timestamp = clock_.issue_timestamp(read_clocks());
  extend_ceiling();
  return timestamp;
}

void ServerClock::extend_ceiling() {
  if (add_duration(get_last_timestamp(), kCeilingMargin / 2) <= latest_ceiling_) return;
  retire_durable_ceilings();
  latest_ceiling_ = add_duration(get_last_timestamp(), kCeilingMargin);
  pending_ceilings_.push_back({latest_ceiling_, rewrite_ceiling()});
}

WalPosition ServerClock::rewrite_ceiling() {
  return wal_.append_record(encode_ceiling_record(latest_ceiling_));
}

void ServerClock::retire_durable_ceilings() {
  while (!pending_ceilings_.empty() &&
         pending_ceilings_.front().position < wal_.get_durable_position()) {
    durable_ceiling_ = pending_ceilings_.front().ceiling;
    pending_ceilings_.pop_front();
  }
}

std::optional<WalPosition> ServerClock::find_pending_ceiling(Timestamp timestamp) {
  extend_ceiling();
  if (timestamp > durable_ceiling_) retire_durable_ceilings();
  if (timestamp <= durable_ceiling_) return std::nullopt;
  return std::ranges::lower_bound(pending_ceilings_, timestamp, {}, &PendingCeiling::ceiling)
      ->position;
}

Duration ServerClock::get_restart_delay() const {
  const auto lead = get_physical_time(latest_ceiling_) - loop_.get_wall_time();
  return std::clamp<Duration>(lead, {}, kCeilingMargin);
}

}  // namespace nyala
