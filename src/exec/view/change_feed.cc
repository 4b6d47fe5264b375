#include "exec/view/change_feed.h"

#include <algorithm>

namespace nyala::exec {
namespace {

/// Reading a changed row from storage takes as long as applying this many row versions to a view.
constexpr uint64_t kRowVersionsPerCost = 4;

}  // namespace

/// Guarded by the mutex of its feed.
struct ChangeFeed::Subscription {
  std::vector<std::pair<ColumnId, Type>> columns;
  uint64_t max_row_count = 0;
  uint64_t position = 0;
  bool has_expired = false;
};

std::shared_ptr<ChangeFeed::Subscription> ChangeFeed::add_subscription(
    const TabletSetSnapshot& snapshot, std::span<const Expression> columns,
    uint64_t max_row_count) {
  const std::scoped_lock lock(mutex_);
  trim_steps();
  if (!subscriptions_.empty() && is_too_old(snapshot.timestamp)) return nullptr;
  if (subscriptions_.empty() || !advance_to(snapshot)) {
    timestamp_ = max_timestamp_ = snapshot.timestamp;
  }
  auto subscription = std::make_shared<Subscription>(
      Subscription{.max_row_count = max_row_count, .position = end_position_});
  for (const Expression& column : columns) {
    subscription->columns.emplace_back(column.column, column.type);
  }
  subscriptions_.push_back(subscription);
  reset_next_step();
  return subscription;
}

Result<std::optional<ChangeFeed::StepList>> ChangeFeed::read_steps(
    const TabletSetSnapshot& snapshot, Subscription& subscription) {
  const std::scoped_lock lock(mutex_);
  if (subscription.has_expired) {
    return make_error(ErrorCode::kUnavailable, "the changes that a view needs were discarded");
  }
  if (is_too_old(snapshot.timestamp)) return std::nullopt;
  RETURN_IF_ERROR(advance_to(snapshot));
  StepList steps;
  if (subscription.position == end_position_) return steps;
  auto step = std::ranges::upper_bound(steps_, subscription.position, {}, &Step::end_position);
  steps.reserve(steps_.end() - step);
  for (; step != steps_.end(); ++step) steps.push_back(step->changes);
  subscription.position = end_position_;
  trim_steps();
  return steps;
}

bool ChangeFeed::is_too_old(Timestamp timestamp) const {
  return add_duration(timestamp, kMaxSnapshotLag) < max_timestamp_;
}

Result<void> ChangeFeed::advance_to(const TabletSetSnapshot& snapshot) {
  next_step_.cost = 0;
  // Equal timestamps are no exception, because the tablets also check their schemas.
  for (VersionedRows* tablet : snapshot.tablets) {
    Result<void> result =
        tablet->read_changes(snapshot.schema_version, timestamp_, snapshot.timestamp, next_step_);
    if (result) continue;
    for (const auto& reference : std::exchange(subscriptions_, {})) {
      if (const auto subscription = reference.lock()) subscription->has_expired = true;
    }
    trim_steps();
    reset_next_step();
    return make_error(ErrorCode::kUnavailable, "a view cannot read changes: {}", result.error());
  }
  timestamp_ = snapshot.timestamp;
  max_timestamp_ = std::max(max_timestamp_, timestamp_);
  const uint64_t row_count = next_step_.removed_rows.row_count + next_step_.added_rows.row_count;
  if (row_count == 0) return {};
  const size_t size_bytes = sizeof(RowChanges) + 2 * next_step_.columns.size() * sizeof(Column) +
                            nyala::get_size_bytes(next_step_.removed_rows) +
                            nyala::get_size_bytes(next_step_.added_rows);
  end_position_ += row_count;
  size_bytes_ += size_bytes;
  steps_.push_back(
      {std::make_shared<const RowChanges>(std::move(next_step_)), end_position_, size_bytes});
  reset_next_step();
  return {};
}

void ChangeFeed::trim_steps() {
  uint64_t first_position = 0;
  const auto remove_first_step = [&] {
    first_position = steps_.front().end_position;
    size_bytes_ -= steps_.front().size_bytes;
    steps_.pop_front();
  };
  while (size_bytes_ > limit_bytes_) remove_first_step();
  uint64_t min_position = end_position_;
  std::erase_if(subscriptions_, [&](const std::weak_ptr<Subscription>& reference) {
    const std::shared_ptr<Subscription> subscription = reference.lock();
    if (subscription == nullptr) return true;
    if (subscription->position < first_position ||
        end_position_ - subscription->position > subscription->max_row_count) {
      return subscription->has_expired = true;
    }
    min_position = std::min(min_position, subscription->position);
    return false;
  });
  while (!steps_.empty() && steps_.front().end_position <= min_position) remove_first_step();
}

void ChangeFeed::reset_next_step() {
  constexpr size_t kInitialRowCapacity = 16;
  constexpr size_t kInitialColumnCapacity = 16;
  next_step_ = {};
  next_step_.columns.reserve(kInitialColumnCapacity);
  for (const auto& reference : subscriptions_) {
    const std::shared_ptr<const Subscription> subscription = reference.lock();
    if (subscription == nullptr) continue;
    next_step_.max_cost =
        std::max(next_step_.max_cost, subscription->max_row_count / kRowVersionsPerCost);
    for (const auto& [id, type] : subscription->columns) {
      if (std::ranges::contains(next_step_.columns, id)) continue;
      next_step_.columns.push_back(id);
      for (ColumnBatch* batch : {&next_step_.removed_rows, &next_step_.added_rows}) {
        batch->columns.reserve(kInitialColumnCapacity);
        batch->columns.emplace_back(type).reserve_rows(kInitialRowCapacity);
      }
    }
  }
}

}  // namespace nyala::exec
