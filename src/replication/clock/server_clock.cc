#include "replication/clock/server_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/log/wal_records.h"

namespace nyala {
namespace {

/// 2020-01-01. Retry records count their seconds from then, and cannot represent an earlier time.
constexpr Timestamp kMinTimestamp = make_timestamp(std::chrono::seconds(1'577'836'800));
/// Half of the margin covers a WAL write and the one that it waits for.
constexpr int kWalWritesPerMargin = 4;
constexpr Duration kMaxMargin = std::chrono::seconds(8);

}  // namespace

ServerClock::ServerClock(EventLoop& loop, WriteAheadLog& wal,
                         ClockUpperBoundFile clock_upper_bound_file,
                         Timestamp wal_clock_upper_bound)
    : loop_(loop),
      wal_(wal),
      clock_upper_bound_file_(std::move(clock_upper_bound_file)),
      latest_clock_upper_bound_(std::max(
          wal_clock_upper_bound, clock_upper_bound_file_.get_recovered_clock_upper_bound())),
      durable_clock_upper_bound_(latest_clock_upper_bound_) {
  observe_timestamp(std::max(latest_clock_upper_bound_, kMinTimestamp));
}

Timestamp ServerClock::issue_timestamp() {
  const Timestamp timestamp = clock_.issue_timestamp(read_clocks());
  extend_clock_upper_bound();
  return timestamp;
}

void ServerClock::record_wal_write(Duration write_time) {
  // A single stall says nothing about the next write.
  const Duration lasting_time = std::min(write_time, std::exchange(last_write_time_, write_time));
  margin_ = std::clamp(kWalWritesPerMargin * lasting_time, kClockUpperBoundMargin, kMaxMargin);
}

// A restart waits only for the least margin. A greater one starts from physical time, so that a
// series of restarts does not accumulate it.
Timestamp ServerClock::add_margin(Timestamp timestamp, int divisor) const {
  const Timestamp min_bound = add_duration(timestamp, kClockUpperBoundMargin / divisor);
  if (margin_ == kClockUpperBoundMargin) return min_bound;
  return std::max(min_bound,
                  add_duration(std::min(timestamp, get_physical_timestamp()), margin_ / divisor));
}

void ServerClock::extend_clock_upper_bound() {
  if (add_margin(get_last_timestamp(), /*divisor=*/2) <= latest_clock_upper_bound_) return;
  retire_durable_clock_upper_bounds();
  latest_clock_upper_bound_ = add_margin(get_last_timestamp());
  pending_clock_upper_bounds_.push_back({latest_clock_upper_bound_, rewrite_clock_upper_bound()});
}

void ServerClock::extend_clock_upper_bound_in_place(std::function<void(Timestamp)> on_write) {
  const Timestamp clock_upper_bound = add_margin(peek_timestamp());
  if (clock_upper_bound <= latest_clock_upper_bound_ ||
      std::exchange(is_writing_clock_upper_bound_file_, true))
    return;
  clock_upper_bound_file_.write_clock_upper_bound(
      clock_upper_bound,
      [this, clock_upper_bound, on_write = std::move(on_write)](const Result<void>& written) {
        is_writing_clock_upper_bound_file_ = false;
        if (!written) {
          // The WAL takes the clock upper bounds meanwhile.
          if (std::exchange(has_clock_upper_bound_file_failed_, true)) return;
          return spdlog::warn("cannot write the ceiling file: {}", written.error());
        }
        if (on_write) on_write(clock_upper_bound);
        latest_clock_upper_bound_ = std::max(latest_clock_upper_bound_, clock_upper_bound);
        durable_clock_upper_bound_ = std::max(durable_clock_upper_bound_, clock_upper_bound);
      });
}

WalPosition ServerClock::rewrite_clock_upper_bound() {
  return wal_.append_record(encode_clock_upper_bound_record(latest_clock_upper_bound_));
}

void ServerClock::retire_durable_clock_upper_bounds() {
  while (!pending_clock_upper_bounds_.empty() &&
         pending_clock_upper_bounds_.front().position < wal_.get_durable_position()) {
    durable_clock_upper_bound_ =
        std::max(durable_clock_upper_bound_, pending_clock_upper_bounds_.front().clock_upper_bound);
    pending_clock_upper_bounds_.pop_front();
  }
}

std::optional<WalPosition> ServerClock::find_pending_clock_upper_bound(Timestamp timestamp) {
  extend_clock_upper_bound();
  if (timestamp > durable_clock_upper_bound_) retire_durable_clock_upper_bounds();
  if (timestamp <= durable_clock_upper_bound_) return std::nullopt;
  return std::ranges::lower_bound(pending_clock_upper_bounds_, timestamp, {},
                                  &PendingClockUpperBound::clock_upper_bound)
      ->position;
}

Timestamp ServerClock::get_covering_clock_upper_bound() {
  extend_clock_upper_bound();
  retire_durable_clock_upper_bounds();
  if (get_last_timestamp() <= durable_clock_upper_bound_) return durable_clock_upper_bound_;
  return std::ranges::lower_bound(pending_clock_upper_bounds_, get_last_timestamp(), {},
                                  &PendingClockUpperBound::clock_upper_bound)
      ->clock_upper_bound;
}

Duration ServerClock::get_restart_delay() const {
  const auto lead = get_physical_time(latest_clock_upper_bound_) - loop_.get_wall_time();
  return std::clamp<Duration>(lead, {}, kClockUpperBoundMargin);
}

}  // namespace nyala
