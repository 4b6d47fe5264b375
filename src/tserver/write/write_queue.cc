#include "tserver/write/write_queue.h"

#include <ranges>

#include "io/heavy_work_governor.h"

namespace nyala {
namespace {

/// A smaller write compresses poorly, and is validated in about the time of a hand-off.
constexpr size_t kMinPreparedBytes = 8 << 10;
constexpr Duration kElectionPollInterval = std::chrono::microseconds(500);
/// Ensures progress however many loaders wait. It does not count toward WriteRequest::timeout.
constexpr Duration kMaxWindowWait = std::chrono::milliseconds(500);

auto list_command_indexes(const ReceivedWrite& write) {
  return std::views::iota(size_t{0}, write.get_command_count());
}

/// A prepare must not wait, since reads wait for its other participants.
bool is_bulk_write(const ReceivedWrite& write) {
  const bool may_wait = write.is_staging() || std::holds_alternative<WriteRequest>(write.request);
  return may_wait && write.size_bytes >= kMinBulkEntryBytes &&
         std::ranges::any_of(list_command_indexes(write), [&](size_t index) {
           return write.get_operations(index).size() >= kMinBulkEntryBytes;
         });
}

bool must_keep_order(const ReceivedWrite& earlier, const ReceivedWrite& later) {
  if (!earlier.responder.has_same_connection(later.responder)) return false;
  const auto list_tablet_ids = [](const ReceivedWrite& write) {
    return list_command_indexes(write) |
           std::views::transform([&write](size_t index) { return write.get_tablet_id(index); });
  };
  const auto earlier_ids = list_tablet_ids(earlier);
  return std::ranges::find_first_of(earlier_ids, list_tablet_ids(later)) != earlier_ids.end();
}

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
  const bool is_bulk = is_bulk_write(write);
  const bool follows_bulk_write = std::ranges::any_of(bulk_lane_.writes, [&](const auto& earlier) {
    return !is_bulk && must_keep_order(earlier.write, write);
  });
  Lane& lane = is_bulk || follows_bulk_write ? bulk_lane_ : normal_lane_;
  QueuedWrite& queued = lane.writes.emplace_back(std::move(write), ++last_sequence_);
  if (is_bulk && has_spare_capacity() && environment_.get_governor().is_active()) {
    wait_for_window(queued);
  } else {
    prepare_large_payloads(queued.write);
  }
  fetch_timestamp(queued.write);
}

void WriteQueue::wait_for_window(QueuedWrite& queued) {
  ReceivedWrite& write = queued.write;
  write.transfer = std::make_shared<TransferStream>(environment_.get_governor().get_send_window());
  write.transfer->request_part(write.size_bytes, [this, &queued] {
    end_window_wait(queued);
    release_ready_writes();
  });
  queued.window_timer = environment_.get_loop().start_timer(kMaxWindowWait, [this, &queued] {
    queued.write.transfer.reset();
    end_window_wait(queued);
    release_ready_writes();
  });
}

void WriteQueue::end_window_wait(QueuedWrite& queued) {
  EventLoop& loop = environment_.get_loop();
  loop.cancel_timer(std::exchange(queued.window_timer, {}));
  queued.write.admission_time = std::max(queued.write.admission_time, loop.get_monotonic_time());
  prepare_large_payloads(queued.write);
}

// A full queue rejects writes, so waiting for the window or for the executor must not fill it.
bool WriteQueue::has_spare_capacity() const {
  return queued_bytes_ <= budget_.get_throttled_write_bytes() / 2;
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
  if (!has_spare_capacity()) return;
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
  while (release_first_write(normal_lane_) || release_first_write(bulk_lane_)) {
  }
}

bool WriteQueue::release_first_write(Lane& lane) {
  if (lane.writes.empty() || lane.is_timer_running) return false;
  QueuedWrite& first = lane.writes.front();
  if (first.window_timer || first.write.pending_payload_count != 0 || !first.write.fetch_result ||
      (!normal_lane_.writes.empty() && normal_lane_.writes.front().sequence < first.sequence)) {
    return false;
  }
  EventLoop& loop = environment_.get_loop();
  Duration delay = first.write.admission_time - loop.get_monotonic_time();
  // A rejection would cost the client more time than the rest of the election does.
  if (delay <= Duration::zero() && has_replica(first.write, &Replica::is_about_to_lead)) {
    delay = kElectionPollInterval;
  }
  if (delay > Duration::zero()) {
    lane.is_timer_running = true;
    loop.start_timer(delay, [this, &lane] {
      lane.is_timer_running = false;
      release_ready_writes();
    });
    return false;
  }
  ReceivedWrite write = std::move(first.write);
  lane.writes.pop_front();
  queued_bytes_ -= write.size_bytes;
  on_ready_(std::move(write));
  return true;
}

}  // namespace nyala
