#include "server/monitoring/history_publisher.h"

#include <algorithm>
#include <ranges>

#include "common/version_gate.h"

namespace nyala {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(5);
constexpr size_t kRowsPerDoubling = 16;

bool has_room(const HistoryPeriod& period, Duration cost) {
  const size_t row_count = period.rows.size();
  if (row_count < HistoryPublisher::kFreeRowCount) return true;
  const size_t extra_count = row_count - HistoryPublisher::kFreeRowCount;
  return extra_count < HistoryPublisher::kFreeRowCount &&
         cost >= std::chrono::milliseconds(1 << extra_count / kRowsPerDoubling);
}

}  // namespace

void HistoryPublisher::add_row(std::chrono::microseconds wall_time, const HistoryRow& row) {
  wall_seconds_ = std::clamp<int64_t>(wall_time / std::chrono::seconds(1), 0, UINT32_MAX);
  ++version_;
  for (const uint32_t duration : {kMinuteSeconds, kHourSeconds})
    add_to_period({duration, wall_seconds_ - wall_seconds_ % duration}, row);
}

void HistoryPublisher::add_to_period(PeriodId id, const HistoryRow& row) {
  if (!periods_.contains(id)) {
    remove_finished_periods();
    if (periods_.size() == kMaxPeriodCount) periods_.erase(periods_.begin());
    periods_[id].source_id = next_source_id_++;
  }
  auto& [source_id, period] = periods_[id];
  if (row.key != kOtherStatementsKey && !period.rows.contains({source_id, row.key}) &&
      !has_room(period, row.counters.get_cost())) {
    return add_to_period(id, make_other_row(row.counters));
  }
  HistoryPeriod::VersionedRow& sum = period.rows[{source_id, row.key}];
  sum.version = version_;
  sum.row.add_row(row);
  if (!row.query.empty()) period.queries.try_emplace(row.query_id, row.query);
  std::string().swap(sum.row.query);
}

void HistoryPublisher::remove_finished_periods() {
  std::erase_if(periods_, [&](const auto& entry) {
    const auto& [id, open] = entry;
    return wall_seconds_ - wall_seconds_ % id.duration_seconds != id.start_seconds &&
           std::ranges::all_of(open.period.rows | std::views::values, [&](const auto& row) {
             return row.version <= acknowledged_version_;
           });
  });
}

void HistoryPublisher::publish_rows(MasterClient& masters) {
  if (is_call_pending_ || acknowledged_version_ == version_ ||
      !masters.get_version_gate().is_feature_enabled(kQueryHistoryFeature)) {
    return;
  }
  HistoryPeriods changes;
  for (const auto& [id, open] : periods_) {
    for (const auto& [key, versioned] : open.period.rows) {
      if (versioned.version <= acknowledged_version_) continue;
      HistoryPeriod& changed = changes.periods[id];
      changed.rows[key] = versioned;
      const auto query = open.period.queries.find(versioned.row.query_id);
      if (query != open.period.queries.end()) changed.queries.insert(*query);
    }
  }
  is_call_pending_ = true;
  masters.broadcast_call(
      kAppendHistoryMethod, encode_message(changes), kCallTimeout,
      lifetime_.guard_callback(
          [this, version = version_](const std::vector<Result<SharedBytes>>& responses) {
            is_call_pending_ = false;
            if (std::ranges::any_of(responses, &Result<SharedBytes>::has_value))
              acknowledged_version_ = version;
          }));
}

}  // namespace nyala
