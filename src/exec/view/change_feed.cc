#include "exec/view/change_feed.h"

#include <algorithm>

namespace nyala::exec {
namespace {

/// Reading a changed row from storage takes as long as applying this many row versions to a view.
constexpr uint64_t kRowVersionsPerCost = 4;
/// A step that exceeds the feed's limit still serves the scan that has read it. Reading one may
/// take this multiple of the limit, or kMinStepLimitBytes.
constexpr size_t kStepLimitFactor = 4;
constexpr size_t kMinStepLimitBytes = 4 << 20;

size_t count_row_versions(const RowChanges& changes) {
  return changes.removed_rows.row_count + changes.added_rows.row_count;
}

Result<void> read_changes(const TabletSetSnapshot& snapshot, Timestamp origin,
                          RowChanges& changes) {
  for (VersionedRows* tablet : snapshot.tablets) {
    const Result<void> result =
        tablet->read_changes(snapshot.schema_version, origin, snapshot.timestamp, changes);
    if (result) continue;
    return make_error(ErrorCode::kUnavailable, "a view cannot read changes: {}", result.error());
  }
  return {};
}

}  // namespace

struct ChangeFeed::Subscription {
  /// Makes `changes`, which has no rows, suit this subscription too.
  void extend_step(RowChanges& changes) const {
    constexpr size_t kInitialRowCapacity = 16;
    constexpr size_t kInitialColumnCapacity = 12;
    changes.max_cost = std::max(changes.max_cost, max_row_count / kRowVersionsPerCost);
    changes.max_bytes = max_step_bytes;
    changes.columns.reserve(kInitialColumnCapacity);
    for (const auto& [id, type] : columns) {
      if (std::ranges::contains(changes.columns, id)) continue;
      changes.columns.push_back(id);
      for (ColumnBatch* batch : {&changes.removed_rows, &changes.added_rows}) {
        batch->columns.reserve(kInitialColumnCapacity);
        batch->columns.emplace_back(type).reserve_rows(kInitialRowCapacity);
      }
    }
  }

  /// Sets `branch`.
  Result<void> read_branch(const TabletSetSnapshot& snapshot, Timestamp origin) {
    RowChanges changes;
    if (origin != snapshot.timestamp) extend_step(changes);
    RETURN_IF_ERROR(read_changes(snapshot, origin, changes));
    branch.reset();
    if (count_row_versions(changes) != 0)
      branch = std::make_shared<const RowChanges>(std::move(changes));
    return {};
  }

  std::vector<std::pair<ColumnId, Type>> columns;
  uint64_t max_row_count = 0;
  size_t max_step_bytes = 0;
  /// The earlier steps may lack its columns.
  Timestamp min_timestamp;
  /// Leads from `position` to the view's snapshot. May be null.
  std::shared_ptr<const RowChanges> branch;
  // Guarded by the mutex of its feed.
  uint64_t position = 0;
  /// The latest snapshot that it has had.
  Timestamp max_timestamp;
  bool has_expired = false;
};

std::shared_ptr<ChangeFeed::Subscription> ChangeFeed::add_subscription(
    const TabletSetSnapshot& snapshot, std::span<const Expression> columns,
    uint64_t max_row_count) {
  auto subscription = std::make_shared<Subscription>(Subscription{
      .max_row_count = max_row_count,
      .max_step_bytes = std::max(kStepLimitFactor * limit_bytes_, kMinStepLimitBytes)});
  for (const Expression& column : columns) {
    subscription->columns.emplace_back(column.column, column.type);
  }
  std::unique_lock lock(mutex_);
  trim_steps();
  if (!subscriptions_.empty() && is_too_old(snapshot.timestamp)) return nullptr;
  if (subscriptions_.empty() || (snapshot.timestamp > max_timestamp_ && !advance_to(snapshot))) {
    min_timestamp_ = max_timestamp_ = snapshot.timestamp;
  }
  subscription->min_timestamp = subscription->max_timestamp = max_timestamp_;
  subscription->position = end_position_;
  subscriptions_.push_back(subscription);
  reset_next_step();
  lock.unlock();
  return subscription->read_branch(snapshot, subscription->min_timestamp) ? subscription : nullptr;
}

Result<std::optional<ChangeFeed::StepList>> ChangeFeed::read_steps(
    const TabletSetSnapshot& snapshot, Subscription& subscription) {
  std::unique_lock lock(mutex_);
  if (subscription.has_expired) {
    return make_error(ErrorCode::kUnavailable, "the changes that a view needs were discarded");
  }
  if (snapshot.timestamp < min_timestamp_ ||
      add_duration(snapshot.timestamp, kMaxSnapshotLag) < subscription.max_timestamp) {
    return std::nullopt;
  }
  subscription.max_timestamp = std::max(subscription.max_timestamp, snapshot.timestamp);
  const bool is_latest = snapshot.timestamp > max_timestamp_;
  if (is_latest) RETURN_IF_ERROR(advance_to(snapshot));
  Timestamp branch_origin = std::max(snapshot.timestamp, subscription.min_timestamp);
  const auto next_step = std::ranges::upper_bound(steps_, branch_origin, {}, &Step::end_timestamp);
  if (next_step != steps_.end())
    branch_origin = std::min(branch_origin, next_step->start_timestamp);
  const uint64_t position =
      next_step == steps_.begin() ? first_position_ : std::prev(next_step)->end_position;
  StepList steps;
  if (position != subscription.position) {
    list_steps(std::exchange(subscription.position, position), position, steps);
    trim_steps();
  }
  lock.unlock();
  if (subscription.branch)
    steps.push_back({std::exchange(subscription.branch, nullptr), /*is_reverted=*/true});
  // This also has the tablets check their schemas, if the origin is the snapshot.
  if (!is_latest) RETURN_IF_ERROR(subscription.read_branch(snapshot, branch_origin));
  if (subscription.branch) steps.push_back({subscription.branch});
  return steps;
}

size_t ChangeFeed::get_branch_bytes(const Subscription& subscription) {
  return subscription.branch ? subscription.branch->size_bytes : 0;
}

void ChangeFeed::list_steps(uint64_t origin, uint64_t target, StepList& steps) const {
  auto step = std::ranges::upper_bound(steps_, std::min(origin, target), {}, &Step::end_position);
  for (; step != steps_.end() && step->end_position <= std::max(origin, target); ++step) {
    steps.push_back({step->changes, /*is_reverted=*/target < origin});
  }
}

bool ChangeFeed::is_too_old(Timestamp timestamp) const {
  return timestamp < min_timestamp_ || add_duration(timestamp, kMaxSnapshotLag) < max_timestamp_;
}

Result<void> ChangeFeed::advance_to(const TabletSetSnapshot& snapshot) {
  if (Result<void> result = read_changes(snapshot, max_timestamp_, next_step_); !result) {
    for (const auto& reference : std::exchange(subscriptions_, {})) {
      if (const auto subscription = reference.lock()) subscription->has_expired = true;
    }
    trim_steps();
    reset_next_step();
    return result;
  }
  const Timestamp start_timestamp = std::exchange(max_timestamp_, snapshot.timestamp);
  // A step without rows is needed too, if a row has changed and changed back.
  if (next_step_.cost == 0) return {};
  const size_t size_bytes = sizeof(RowChanges) + 2 * next_step_.columns.size() * sizeof(Column) +
                            nyala::get_size_bytes(next_step_.removed_rows) +
                            nyala::get_size_bytes(next_step_.added_rows);
  end_position_ += 1 + count_row_versions(next_step_);
  size_bytes_ += size_bytes;
  steps_.push_back({std::make_shared<const RowChanges>(std::move(next_step_)), start_timestamp,
                    max_timestamp_, end_position_, size_bytes});
  reset_next_step();
  return {};
}

void ChangeFeed::trim_steps() {
  const auto remove_first_step = [this] {
    min_timestamp_ = steps_.front().end_timestamp;
    first_position_ = steps_.front().end_position;
    size_bytes_ -= steps_.front().size_bytes;
    steps_.pop_front();
  };
  while (size_bytes_ > limit_bytes_) remove_first_step();
  uint64_t min_position = end_position_;
  std::erase_if(subscriptions_, [&](const std::weak_ptr<Subscription>& reference) {
    const std::shared_ptr<Subscription> subscription = reference.lock();
    if (subscription == nullptr) return true;
    if (subscription->position < first_position_ ||
        end_position_ - subscription->position > subscription->max_row_count) {
      return subscription->has_expired = true;
    }
    min_position = std::min(min_position, subscription->position);
    return false;
  });
  while (!steps_.empty() && steps_.front().end_position <= min_position &&
         (subscriptions_.empty() || is_too_old(steps_.front().end_timestamp))) {
    remove_first_step();
  }
}

void ChangeFeed::reset_next_step() {
  next_step_ = {};
  for (const auto& reference : subscriptions_) {
    if (const auto subscription = reference.lock()) subscription->extend_step(next_step_);
  }
}

}  // namespace nyala::exec
