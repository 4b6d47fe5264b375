#include "tserver/write_queue.h"

namespace nyala {
namespace {

/// A smaller write compresses poorly, and is validated in about the time of a hand-off.
constexpr size_t kMinPreparedBytes = 8 << 10;

Result<SharedBytes> make_compressed_payload(const TabletDescriptor& descriptor,
                                            const TabletWrite& write) {
  std::string payload;
  RETURN_IF_ERROR(append_payload(payload, descriptor, write));
  return compress_payload(payload);
}

}  // namespace

Result<void> append_payload(std::string& output, const TabletDescriptor& descriptor,
                            const TabletWrite& write) {
  const bool is_newer = write.schema_version > descriptor.schema.version;
  if (is_newer || write.schema_version < descriptor.min_write_version) {
    return make_error(is_newer ? ErrorCode::kReplicaLagging : ErrorCode::kSchemaMismatch,
                      "tablet {} has schema version {} and the write has version {}",
                      write.tablet_id, descriptor.schema.version, write.schema_version);
  }
  RETURN_IF_ERROR(validate_tablet_operations(descriptor, write.operations.get_view()));
  append_command(
      output, WriteCommand{write.identity, descriptor.schema.version, write.operations.get_view()});
  return {};
}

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
    prepare_large_payloads(writes_.back());
  }
  release_ready_writes();
}

void WriteQueue::prepare_large_payloads(ReceivedWrite& write) {
  const std::vector<TabletWrite>& tablet_writes = write.request.writes;
  const size_t min_bytes =
      environment_.should_inject_fault("tserver.prepare_small_writes") ? 0 : kMinPreparedBytes;
  for (size_t index = 0; index < tablet_writes.size(); ++index) {
    if (tablet_writes[index].operations.get_size() < min_bytes) continue;
    const Tablet* tablet = registry_.find_tablet(tablet_writes[index].tablet_id);
    if (tablet == nullptr || !tablet->get_replica().is_leader()) continue;
    write.payloads.resize(tablet_writes.size());
    ++write.pending_payload_count;
    environment_.get_executor().submit_task(
        TaskPriority::kWrite, [this, &write, index, descriptor = tablet->get_descriptor()] {
          write.payloads[index] = make_compressed_payload(*descriptor, write.request.writes[index]);
          environment_.get_loop().post_task([this, &write] {
            if (--write.pending_payload_count == 0) release_ready_writes();
          });
        });
  }
}

void WriteQueue::release_ready_writes() {
  EventLoop& loop = environment_.get_loop();
  while (!writes_.empty() && writes_.front().pending_payload_count == 0 && !is_timer_running_) {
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
