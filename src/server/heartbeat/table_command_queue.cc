#include "server/heartbeat/table_command_queue.h"

namespace nyala {
namespace {

constexpr size_t kMaxRunningBytes = 2 << 20;
/// Little compared with the memory of a replica.
constexpr size_t kSmallCommandBytes = 512;
/// A tablet that applies no entries delays the commands of others at most this long.
constexpr Duration kStallTimeout = std::chrono::seconds(5);

}  // namespace

void TableCommandQueue::add_command(TabletId tablet_id, size_t size_bytes, Command command) {
  if (size_bytes <= kSmallCommandBytes) return command([] {});
  if (running_commands_.contains(tablet_id)) return;
  waiting_commands_[tablet_id] = {size_bytes, std::move(command)};
  start_commands();
}

void TableCommandQueue::start_commands() {
  while (!waiting_commands_.empty() && running_bytes_ < kMaxRunningBytes) {
    auto entry = waiting_commands_.extract(waiting_commands_.begin());
    const TabletId tablet_id = entry.key();
    running_bytes_ += running_commands_[tablet_id] = entry.mapped().size_bytes;
    const TimerId timer =
        loop_.start_timer(kStallTimeout, [this, tablet_id] { release_bytes(tablet_id); });
    entry.mapped().command([this, tablet_id, timer] {
      loop_.cancel_timer(timer);
      release_bytes(tablet_id);
      running_commands_.erase(tablet_id);
    });
  }
}

void TableCommandQueue::release_bytes(TabletId tablet_id) {
  running_bytes_ -= std::exchange(running_commands_.at(tablet_id), 0);
  loop_.defer_task([this] { start_commands(); });
}

}  // namespace nyala
