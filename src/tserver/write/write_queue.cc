#include "tserver/write/write_queue.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

/// A smaller write compresses poorly, and is validated in about the time of a hand-off.
constexpr size_t kMinCompressedBytes = 8 << 10;
/// Validating a smaller request costs even a busy event loop less than a hand-off.
constexpr size_t kMinPreparedRequestBytes = 4 << 10;

}  // namespace

WriteQueue::WriteQueue(Environment& environment, TabletRegistry& registry,
                       const MemoryBudget& budget, std::function<void(ReceivedWrite)> on_ready)
    : environment_(environment),
      registry_(registry),
      budget_(budget),
      on_ready_(std::move(on_ready)) {}

void WriteQueue::add_write(ReceivedWrite write) {
  queued_bytes_ += write.size_bytes;
  writes_.push_back(std::move(write));
  // A full queue rejects writes, so waiting for the executor must not fill it.
  if (queued_bytes_ <= budget_.get_throttled_write_bytes() / 2) {
    prepare_payloads(writes_.back());
  }
  release_ready_writes();
}

void WriteQueue::prepare_payloads(ReceivedWrite& write) {
  const size_t min_compressed_bytes =
      environment_.should_inject_fault("tserver.prepare_small_writes") ? 0 : kMinCompressedBytes;
  const size_t command_count = write.get_command_count();
  const auto is_large = [&](size_t index) {
    return write.get_operations(index).size() >= min_compressed_bytes;
  };
  if (std::ranges::none_of(std::views::iota(size_t{0}, command_count), is_large) &&
      (write.size_bytes < kMinPreparedRequestBytes ||
       registry_.get_write_dispatcher().may_run_inline())) {
    return;
  }
  write.prepared_payloads.resize(command_count);
  for (size_t end = 0; end < command_count;) {
    const size_t begin = end;
    size_t size_bytes = 0;
    for (; end < command_count && size_bytes < WriteDispatcher::kGroupBytes; ++end) {
      const Tablet* tablet = registry_.find_tablet(write.get_tablet_id(end));
      if (tablet == nullptr || !tablet->get_replica().is_leader()) continue;
      write.prepared_payloads[end].descriptor = tablet->get_descriptor();
      size_bytes += write.get_operations(end).size();
    }
    ++write.running_task_count;
    registry_.get_write_dispatcher().submit_work(size_bytes, [=, this, &write] -> Task {
      PayloadBuilder builder(write, end, min_compressed_bytes);
      for (size_t index = begin; index < end; ++index) {
        auto& [descriptor, payload] = write.prepared_payloads[index];
        if (descriptor) payload = builder.build_payload(index, *descriptor);
      }
      return [this, &write] {
        if (--write.running_task_count == 0) release_ready_writes();
      };
    });
  }
}

void WriteQueue::release_ready_writes() {
  EventLoop& loop = environment_.get_loop();
  while (!writes_.empty() && writes_.front().running_task_count == 0 && !is_timer_running_) {
    const Duration delay = writes_.front().admission_time - loop.get_monotonic_time();
    if (delay > Duration::zero()) {
      is_timer_running_ = true;
      loop.start_timer(delay, [this] {
        is_timer_running_ = false;
        release_ready_writes();
      });
      return;
    }
    ReceivedWrite write = std::move(writes_.front());
    writes_.pop_front();
    queued_bytes_ -= write.size_bytes;
    on_ready_(std::move(write));
  }
}

}  // namespace nyala
