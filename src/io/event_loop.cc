#include "io/event_loop.h"

namespace nyala {
namespace {

/// A posted task can precede the loop's poll of its sockets, and the next one their handlers.
constexpr int kInputPassCount = 3;

void pass_input(EventLoop& loop, int pass_count, Task task) {
  if (pass_count == 0) return task();
  loop.post_task([&loop, pass_count, task = std::move(task)] mutable {
    pass_input(loop, pass_count - 1, std::move(task));
  });
}

}  // namespace

void EventLoop::run_after_input(Task task) { pass_input(*this, kInputPassCount, std::move(task)); }

}  // namespace nyala
