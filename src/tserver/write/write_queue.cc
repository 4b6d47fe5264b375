#include "tserver/write/write_queue.h"

namespace nyala {
namespace {

/// A smaller write compresses poorly, and is validated in about the time of a hand-off.
constexpr size_t kMinPreparedBytes = 8 << 10;
constexpr Duration kElectionPollInterval = std::chrono::microseconds(500);

}  // namespace

WriteQueue::WriteQueue(Environment& environment, TabletRegistry& registry,
                       const MemoryBudget& budget, TimestampSource& timestamps,
                       std::function<void(ReceivedWrite)> on_ready)
    : environment_(environment),
      registry_(registry),
      budget_(budget),
      timestamps_(timestamps),
      on_ready_(std::move(on_ready)) {}

void WriteQueue::add_write(ReceivedWrite write) {
  queued_bytes_ += write.size_bytes;
  writes_.push_back(std::move(write));
  // A full queue rejects writes, so waiting for the executor must not fill it.
  if (queued_bytes_ <= budget_.get_throttled_write_bytes() / 2) {
    prepare_large_payloads(writes_.back());
  }
  fetch_timestamp(writes_.back());
}

void WriteQueue::fetch_timestamp(ReceivedWrite& write) {
  auto on_fetched = [this, &write](Result<void> fetched) {
    write.fetch_result = std::move(fetched);
    release_ready_writes();
  };
  if (write.is_staging()) return on_fetched({});
  timestamps_.admit_write(
      std::visit([](const auto& request) { return request.issued; }, write.request),
      [this, &write] {
        return !has_replica(write, &Replica::is_leader) &&
               !has_replica(write, &Replica::is_about_to_lead);
      },
      std::move(on_fetched));
}

bool WriteQueue::has_replica(const ReceivedWrite& write, bool (Replica::*predicate)() const) const {
  for (size_t index = 0; index < write.get_command_count(); ++index) {
    const Tablet* tablet = registry_.find_tablet(write.get_tablet_id(index));
    if (tablet != nullptr && (tablet->get_replica().*predicate)()) return true;
  }
  return false;
}

void WriteQueue::prepare_large_payloads(ReceivedWrite& write) {
  const size_t min_bytes =
      environment_.should_inject_fault("tserver.prepare_small_writes") ? 0 : kMinPreparedBytes;
  for (size_t index = 0; index < write.get_command_count(); ++index) {
    if (write.get_operations(index).size() < min_bytes) continue;
    const Tablet* tablet = registry_.find_tablet(write.get_tablet_id(index));
    if (tablet == nullptr || !tablet->get_replica().is_leader()) continue;
    write.payloads.resize(write.get_command_count());
    ++write.pending_payload_count;
    environment_.get_executor().submit_task(
        TaskPriority::kWrite, [this, &write, index, descriptor = tablet->get_descriptor()] {
          write.payloads[index] = write.make_compressed_payload(index, *descriptor);
          environment_.get_loop().post_task([this, &write] {
            if (--write.pending_payload_count == 0) release_ready_writes();
          });
        });
  }
}

void WriteQueue::release_ready_writes() {
  EventLoop& loop = environment_.get_loop();
  while (!writes_.empty() && writes_.front().pending_payload_count == 0 &&
         writes_.front().fetch_result.has_value() && !is_timer_running_) {
    Duration delay = writes_.front().admission_time - loop.get_monotonic_time();
    // A rejection would cost the client more time than the rest of the election does.
    if (delay <= Duration::zero() && has_replica(writes_.front(), &Replica::is_about_to_lead)) {
      delay = kElectionPollInterval;
    }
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
