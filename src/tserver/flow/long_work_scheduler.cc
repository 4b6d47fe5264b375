#include "tserver/flow/long_work_scheduler.h"

#include <algorithm>
#include <ranges>

#include "storage/slice.h"
#include "tserver/flow/flow_controller.h"

namespace nyala {
namespace {

/// From this pressure on, executions share the rate that FlowController admits, at first 50 MB/s.
constexpr double kDelayPressure = 0.8;
/// Each inserted key is looked up in this many rowsets. Random keys alone keep the backlog
/// below 20.
constexpr size_t kDelayMergeBacklog = 24;
/// The work's own tablet serves nothing meanwhile, so other tablets' backlog must not starve it.
constexpr Duration kMaxPressureDelay = std::chrono::seconds(8);
constexpr Duration kMaxMergeDelay = std::chrono::seconds(2);
/// Work without a slice for this long is stalled.
constexpr Duration kStallTimeout = std::chrono::seconds(10);

bool has_work(const Tablet& tablet, const auto& is_match) {
  const StateSummary& summary = tablet.get_summary();
  return (summary.running_work && is_match(*summary.running_work)) ||
         (summary.background_work && is_match(*summary.background_work));
}

}  // namespace

void LongWorkScheduler::add_tablet(Tablet& tablet) {
  const TableId table_id = tablet.get_descriptor()->table_id;
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  tablets_[tablet.get_tablet_id()] = {&tablet, table_id, now};
  TableEntry& table = tables_.try_emplace(table_id, TableEntry{.slice_time = now}).first->second;
  table.waiting_ids.push_back(tablet.get_tablet_id());
  assign_slots();
}

void LongWorkScheduler::remove_tablet(TabletId tablet_id) {
  const auto removed = tablets_.extract(tablet_id);
  if (!removed) return;
  TableEntry& table = tables_.at(removed.mapped().table_id);
  if (slot_holder_ids_.erase(tablet_id) != 0) {
    --table.slot_count;
  } else {
    table.waiting_ids.remove(tablet_id);
  }
  if (table.slot_count == 0 && table.waiting_ids.empty()) tables_.erase(removed.mapped().table_id);
  assign_slots();
  environment_.get_loop().defer_task([this] { resume_tablets(); });
}

void LongWorkScheduler::assign_slots() {
  const size_t thread_count = environment_.get_executor().get_thread_count();
  for (TableEntry& table : tables_ | std::views::values) {
    while (!table.waiting_ids.empty() &&
           (table.slot_count == 0 || slot_holder_ids_.size() < thread_count)) {
      slot_holder_ids_.insert(table.waiting_ids.front());
      table.waiting_ids.pop_front();
      ++table.slot_count;
    }
  }
}

Duration LongWorkScheduler::get_pressure_delay() const {
  constexpr size_t kSliceBytes = storage::Slice::kMaxGrowthBytes;
  const size_t executing_count = std::ranges::count_if(
      slot_holder_ids_, [this](TabletId tablet_id) { return tablets_.at(tablet_id).is_executing; });
  const double pressure = get_write_pressure_(withheld_bytes_ + executing_count * kSliceBytes);
  if (pressure < kDelayPressure) return {};
  if (are_flushes_failing_) return Duration::max();
  return std::min(get_throttled_duration(slot_holder_ids_.size() * kSliceBytes, pressure),
                  kMaxPressureDelay);
}

bool LongWorkScheduler::admit_slice(const Tablet& tablet) {
  if (!slot_holder_ids_.contains(tablet.get_tablet_id())) return false;
  TabletEntry& entry = tablets_.at(tablet.get_tablet_id());
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  const StoreStatus status = tablet.get_store()->get_status();
  entry.is_executing = false;
  if (has_work(tablet, [](const RunningWork& work) { return !work.is_dry_run; })) {
    const Duration delay = now - entry.slice_time;
    if (delay < get_pressure_delay()) return false;
    const bool has_inserted = status.row_count_bound > entry.row_count;
    if (has_inserted && status.merge_backlog >= kDelayMergeBacklog && delay < kMaxMergeDelay) {
      return false;
    }
    entry.is_executing = true;
  }
  entry.row_count = status.row_count_bound;
  entry.slice_time = tables_.at(entry.table_id).slice_time = now;
  return true;
}

void LongWorkScheduler::resume_tablets() {
  for (const TabletId tablet_id : std::vector(std::from_range, slot_holder_ids_)) {
    if (const auto entry = tablets_.find(tablet_id); entry != tablets_.end()) {
      entry->second.tablet->resume_apply();
    }
  }
}

bool LongWorkScheduler::is_advancing(TransactionId id) const {
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  return std::ranges::any_of(tablets_ | std::views::values, [&](const TabletEntry& entry) {
    return has_work(*entry.tablet,
                    [id](const RunningWork& work) { return work.transaction_id == id; }) &&
           now - tables_.at(entry.table_id).slice_time < kStallTimeout;
  });
}

}  // namespace nyala
