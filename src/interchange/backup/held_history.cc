#include "interchange/backup/held_history.h"

#include "interchange/backup/backup_manifest.h"
#include "protocol/consumer_methods.h"

namespace nyala {
namespace {

constexpr std::string_view kConsumerPrefix = "nyala_backup_";
/// Per table. A script that gives each backup a new directory never drops a consumer.
constexpr size_t kMaxBackupConsumerCount = 4;

}  // namespace

HeldHistory::HeldHistory(BlockingClient& client, uint64_t backup_id,
                         std::chrono::milliseconds duration, const ProgressObserver& observer)
    : client_(client),
      consumer_name_(fmt::format("{}{:016x}", kConsumerPrefix, backup_id)),
      duration_(duration),
      observer_(observer) {}

Result<HeldHistory::State> HeldHistory::hold_snapshot(const TableHandle& table,
                                                      Timestamp previous_snapshot,
                                                      Timestamp snapshot) {
  const Result<State> state = open_batch(table, previous_snapshot, snapshot);
  constexpr std::array kToleratedCodes = {ErrorCode::kPermissionDenied, ErrorCode::kLimitExceeded,
                                          ErrorCode::kDiskFull};
  if (state || !std::ranges::contains(kToleratedCodes, state.error().code)) return state;
  if (!std::exchange(has_reported_failure_, true)) {
    observer_.report_notice(
        fmt::format("the next point will have all rows again, because the cluster does not hold "
                    "this snapshot: {}",
                    state.error().message));
  }
  return State::kNotHeld;
}

Result<HeldHistory::State> HeldHistory::open_batch(const TableHandle& table,
                                                   Timestamp previous_snapshot,
                                                   Timestamp snapshot) {
  ASSIGN_OR_RETURN(const auto consumers, client_.list_consumers(table));
  const auto consumer = std::ranges::find(consumers, consumer_name_, &ChangeConsumer::name);
  const bool is_enabled = duration_.count() > 0;
  if (consumer != consumers.end()) {
    // The previous run may have ended after its manifest.
    if (previous_snapshot && consumer->position != previous_snapshot)
      release_previous_snapshot(table, previous_snapshot);
    if (is_enabled) {
      const auto batch = client_.open_change_batch_at(table, consumer_name_, snapshot, duration_);
      if (batch)
        return previous_snapshot && batch->since == previous_snapshot ? State::kContinued
                                                                      : State::kHeld;
      if (batch.error().code != ErrorCode::kSnapshotTooOld) return std::unexpected(batch.error());
    }
    RETURN_IF_ERROR(client_.drop_consumer(table, consumer_name_));
  }
  if (!is_enabled) return State::kNotHeld;
  RETURN_IF_ERROR(drop_other_consumers(table, snapshot));
  RETURN_IF_ERROR(client_.create_consumer(table, consumer_name_, duration_));
  RETURN_IF_ERROR(client_.open_change_batch_at(table, consumer_name_, snapshot, duration_));
  return State::kHeld;
}

Result<void> HeldHistory::drop_other_consumers(const TableHandle& table, Timestamp snapshot) {
  ASSIGN_OR_RETURN(auto consumers, client_.list_consumers(table));
  std::erase_if(consumers, [](const ChangeConsumer& consumer) {
    return !consumer.name.starts_with(kConsumerPrefix);
  });
  std::ranges::sort(consumers, std::greater(), &ChangeConsumer::position);
  for (const auto& [index, consumer] : std::views::enumerate(consumers)) {
    const bool is_expired =
        consumer.position && add_duration(consumer.position, consumer.retention) < snapshot;
    if (!is_expired && std::cmp_less(index + 1, kMaxBackupConsumerCount)) continue;
    const Result<void> dropped = client_.drop_consumer(table, consumer.name);
    if (!dropped && dropped.error().code != ErrorCode::kNotFound) return dropped;
  }
  return {};
}

Result<bool> HeldHistory::is_snapshot_held(const TableHandle& table, Timestamp snapshot) {
  pb::ListConsumersRequest request;
  request.set_table_id(table->id.value);
  ASSIGN_OR_RETURN(const pb::ConsumerList list,
                   call_master(client_, kListConsumersMethod, request, kCatalogTimeout));
  return std::ranges::any_of(list.consumers(), [&](const pb::ChangeConsumer& consumer) {
    return consumer.name() == consumer_name_ && !consumer.is_invalidated() &&
           consumer.batch_end().timestamp() == snapshot.value;
  });
}

void HeldHistory::release_previous_snapshot(const TableHandle& table, Timestamp snapshot) {
  if (duration_.count() > 0)
    std::ignore = client_.acknowledge_change_batch(table, consumer_name_, snapshot);
}

}  // namespace nyala
