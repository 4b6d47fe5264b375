#include "replication/clock/server_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/log/wal_records.h"

namespace nyala {
namespace {

/// 2020-01-01. Retry records count their seconds from then, and cannot represent an earlier time.
constexpr Timestamp kMinTimestamp = make_timestamp(std::chrono::seconds(1'577'836'800));

}  // namespace

ServerClock::ServerClock(EventLoop& loop, WriteAheadLog& wal, CeilingFile ceiling_file,
                         Timestamp wal_ceiling)
    : loop_(loop),
      wal_(wal),
      ceiling_file_(std::move(ceiling_file)),
      latest_ceiling_(std::max(wal_ceiling, ceiling_file_.get_recovered_ceiling())),
      durable_ceiling_(latest_ceiling_) {
  observe_timestamp(std::max(latest_ceiling_, kMinTimestamp));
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

void ServerClock::extend_ceiling_in_place(std::function<void(Timestamp)> on_write) {
  const Timestamp ceiling = add_duration(peek_timestamp(), kCeilingMargin);
  if (ceiling <= latest_ceiling_ || std::exchange(is_writing_ceiling_file_, true)) return;
  ceiling_file_.write_ceiling(
      ceiling, [this, ceiling, on_write = std::move(on_write)](const Result<void>& written) {
        is_writing_ceiling_file_ = false;
        if (!written) {
          // The WAL takes the ceilings meanwhile.
          if (std::exchange(has_ceiling_file_failed_, true)) return;
          return spdlog::warn("cannot write the ceiling file: {}", written.error());
        }
        if (on_write) on_write(ceiling);
        latest_ceiling_ = std::max(latest_ceiling_, ceiling);
        durable_ceiling_ = std::max(durable_ceiling_, ceiling);
      });
}

WalPosition ServerClock::rewrite_ceiling() {
  return wal_.append_record(encode_ceiling_record(latest_ceiling_));
}

void ServerClock::retire_durable_ceilings() {
  while (!pending_ceilings_.empty() &&
         pending_ceilings_.front().position < wal_.get_durable_position()) {
    durable_ceiling_ = std::max(durable_ceiling_, pending_ceilings_.front().ceiling);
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

Timestamp ServerClock::get_covering_ceiling() {
  extend_ceiling();
  retire_durable_ceilings();
  if (get_last_timestamp() <= durable_ceiling_) return durable_ceiling_;
  return std::ranges::lower_bound(pending_ceilings_, get_last_timestamp(), {},
                                  &PendingCeiling::ceiling)
      ->ceiling;
}

Duration ServerClock::get_restart_delay() const {
  const auto lead = get_physical_time(latest_ceiling_) - loop_.get_wall_time();
  return std::clamp<Duration>(lead, {}, kCeilingMargin);
}

}  // namespace nyala
