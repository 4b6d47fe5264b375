// Bounds the memory of the master's commands that copy a table's schema for each tablet.
#pragma once

#include <functional>
#include <map>

#include "common/ids.h"
#include "io/event_loop.h"

namespace nyala {

/// Runs commands whose sizes total about 2 MiB at a time. Thread ownership: the event loop.
class TableCommandQueue {
 public:
  /// Must call its argument once it has finished or failed.
  using Command = std::move_only_function<void(std::function<void()>)>;

  explicit TableCommandQueue(EventLoop& loop) : loop_(loop) {}

  /// A small command runs at once. A larger one replaces the tablet's waiting command, and is
  /// dropped while the tablet has a running one: the master repeats it if it is still needed.
  void add_command(TabletId tablet_id, size_t size_bytes, Command command);
  /// Drops the tablet's waiting command, if it has one.
  void cancel_command(TabletId tablet_id) { waiting_commands_.erase(tablet_id); }

 private:
  struct WaitingCommand {
    size_t size_bytes = 0;
    Command command;
  };

  void start_commands();
  void release_bytes(TabletId tablet_id);

  EventLoop& loop_;
  std::map<TabletId, WaitingCommand> waiting_commands_;
  /// Each one's part of running_bytes_.
  std::map<TabletId, size_t> running_commands_;
  size_t running_bytes_ = 0;
};

}  // namespace nyala
