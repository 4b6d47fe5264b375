#include "exec/view_cache.h"

#include <algorithm>
#include <functional>

#include "exec/view/aggregate_view.h"

namespace nyala {

using namespace exec;

namespace {

constexpr size_t kStatisticsCount = 4096;
constexpr size_t kMaxEntryCount = 256;
/// An entry's objects and its compiled plan take about this, plus a multiple of its key.
constexpr size_t kEntryOverheadBytes = 4 << 10;
constexpr size_t kBytesPerKeyByte = 16;
/// A token bucket limits the builds of each plan. One whose views never hit spends about a tenth of
/// its time on them.
constexpr uint32_t kTokensPerBuild = 64;
constexpr uint32_t kTokensPerHit = 4;
constexpr uint32_t kMaxTokenCount = 3 * kTokensPerBuild;
/// After a sliced view has failed, this many scans keep the constants in the key.
constexpr uint32_t kUnslicedScanCount = 4096;

std::string encode_tablet_key(const TabletSetSnapshot& snapshot) {
  absl::InlinedVector<uint64_t, 64> ids;
  for (const VersionedRows* tablet : snapshot.tablets) ids.push_back(tablet->get_instance_id());
  std::ranges::sort(ids);
  std::string key;
  ByteWriter writer(key);
  writer.write_varint(snapshot.schema_version);
  writer.write_varint(ids.size());
  writer.write_array(std::span<const uint64_t>(ids));
  return key;
}

uint64_t measure_distance(int64_t left, int64_t right) {
  return Bounds{std::min(left, right), std::max(left, right)}.get_span();
}

}  // namespace

struct ViewCache::PlanStatistics {
  uint64_t key_hash = 0;
  uint32_t token_count = 0;
  uint32_t unsliced_scan_count = 0;
};

struct ViewCache::TabletSet {
  const std::string key;
  const std::shared_ptr<ChangeFeed> feed;
  // Guarded by the cache's mutex.
  size_t entry_count = 0;
  size_t accounted_bytes = 0;
};

struct ViewCache::Entry {
  enum class State : uint8_t { kBuilding, kReady, kFailed };

  /// The greatest distance between a position and that of `plan`. Requires the cache's mutex.
  uint64_t measure_distance(const ViewPlan& plan) const {
    uint64_t distance = 0;
    for (size_t index = 0; index < positions.size(); ++index) {
      distance = std::max(
          distance, nyala::measure_distance(positions[index], plan.get_bounds()[index].position));
    }
    return distance;
  }
  void set_positions(const ViewPlan& plan) {
    positions.clear();
    for (const MovingBound& bound : plan.get_bounds()) positions.push_back(bound.position);
  }
  /// Requires view_mutex, or being the build.
  void mark_failed(ErrorCode code) {
    view.reset();
    failure = code;
    state = State::kFailed;
  }

  const std::string key;
  const uint64_t key_hash;
  const std::shared_ptr<TabletSet> tablet_set;
  std::atomic<State> state = State::kBuilding;
  std::atomic<size_t> view_bytes = 0;
  /// Constant in State::kFailed.
  ErrorCode failure{};

  /// Guards `view` from State::kReady on. It precedes the mutexes of the feed and the cache.
  std::mutex view_mutex;
  std::optional<AggregateView> view;

  // Guarded by the cache's mutex.
  /// Of the bounds in the last hit.
  std::vector<int64_t> positions;
  /// Half of the least distance that was too far.
  uint64_t max_distance = UINT64_MAX;
  uint64_t last_lookup_number = 0;
  size_t accounted_bytes = 0;
  /// Nothing once the entry is removed.
  std::optional<std::list<std::shared_ptr<Entry>>::iterator> list_position;
};

ViewCache::Build::~Build() {
  if (entry_->state == Entry::State::kBuilding) entry_->mark_failed(ErrorCode::kCancelled);
}

bool ViewCache::Build::run_step() {
  constexpr size_t kStepBlockCount = 16;
  const Result<bool> is_complete = entry_->view->continue_build(kStepBlockCount);
  if (!is_complete) {
    entry_->mark_failed(is_complete.error().code);
    return true;
  }
  entry_->view_bytes = entry_->view->get_size_bytes();
  if (*is_complete) entry_->state = Entry::State::kReady;
  return *is_complete;
}

ViewCache::ViewCache(const ViewCacheOptions& options)
    : options_(options), statistics_(kStatisticsCount) {}

ViewCache::~ViewCache() = default;

ViewCache::Lookup ViewCache::answer_scan(const CompiledPlan& plan,
                                         const TabletSetSnapshot& snapshot, bool may_prune_groups) {
  if (!is_viewable_plan(plan)) return {};
  std::string tablet_key = encode_tablet_key(snapshot);
  std::optional<ViewPlan> view_plan;
  std::string key;
  uint64_t key_hash = 0;
  const auto derive_key = [&](bool allows_slicing) {
    key = view_plan.emplace(plan, allows_slicing).encode_key();
    // Unlike absl::Hash and the instance IDs, this is the same in every process, so simulations
    // repeat.
    key_hash = std::hash<std::string_view>()(key) + snapshot.tablet_set_hash;
    key.insert(0, tablet_key);
  };
  derive_key(/*allows_slicing=*/true);
  EntryList removed;
  std::unique_lock lock(mutex_);
  if (uint32_t& count = get_statistics(key_hash).unsliced_scan_count;
      count != 0 && view_plan->get_entry_plan().has_slices()) {
    --count;
    lock.unlock();
    derive_key(/*allows_slicing=*/false);
    lock.lock();
  }
  ++lookup_count_;
  if (built_entry_ != nullptr) {
    const bool has_ended = built_entry_->state != Entry::State::kBuilding;
    account_entry(*built_entry_, removed);
    if (has_ended) removed.push_back(std::exchange(built_entry_, nullptr));
  }

  Lookup lookup;
  bool needs_view = true;
  if (const std::shared_ptr<Entry> found = find_entry(key, *view_plan)) {
    Entry& entry = *removed.emplace_back(found);
    lock.unlock();
    read_entry(entry, *view_plan, snapshot, may_prune_groups, lookup);
    lock.lock();
    account_entry(entry, removed);
    needs_view = !lookup.partial_result &&
                 (!entry.list_position || entry.measure_distance(*view_plan) > entry.max_distance);
  }
  while (size_bytes_ > options_.limit_bytes) remove_entry(*entries_.front(), removed);
  uint32_t& token_count = get_statistics(key_hash).token_count;
  token_count = std::min(token_count + (lookup.partial_result ? kTokensPerHit : 1), kMaxTokenCount);
  if (!needs_view) return lookup;
  std::shared_ptr<Entry> entry =
      admit_entry(std::move(key), key_hash, std::move(tablet_key), *view_plan, removed);
  lock.unlock();
  if (entry != nullptr) lookup.build = start_build(std::move(entry), *view_plan, snapshot);
  return lookup;
}

void ViewCache::read_entry(Entry& entry, const ViewPlan& plan, const TabletSetSnapshot& snapshot,
                           bool may_prune_groups, Lookup& lookup) {
  using enum AggregateView::UpdateOutcome;
  const std::scoped_lock view_lock(entry.view_mutex);
  if (entry.state != Entry::State::kReady) return;
  AggregateView& view = *entry.view;
  const Result<AggregateView::UpdateOutcome> outcome = view.update_state(plan, snapshot);
  if (!outcome) return entry.mark_failed(outcome.error().code);
  if (*outcome == kSnapshotTooOld) return;
  entry.view_bytes = view.get_size_bytes();
  lookup.counters.corrected_row_count = view.take_applied_row_count();
  if (*outcome == kUpdated) {
    if (Result<std::string> result = view.encode_result(plan, may_prune_groups)) {
      lookup.partial_result = *std::move(result);
      lookup.counters.cached_row_count = view.get_covered_row_count();
    }
  }
  const std::scoped_lock lock(mutex_);
  if (*outcome == kBoundTooFar) {
    entry.max_distance = std::min(entry.max_distance, entry.measure_distance(plan) / 2);
    return;
  }
  entry.set_positions(plan);
  entry.last_lookup_number = lookup_count_;
  if (entry.list_position) entries_.splice(entries_.end(), entries_, *entry.list_position);
}

std::unique_ptr<ViewCache::Build> ViewCache::start_build(std::shared_ptr<Entry> entry,
                                                         const ViewPlan& plan,
                                                         const TabletSetSnapshot& snapshot) const {
  AggregateView& view =
      entry->view.emplace(plan, entry->tablet_set->feed,
                          AggregateView::Options{options_.limit_bytes / 3,
                                                 options_.margin_row_count, options_.pruning_mode});
  if (const Result<void> started = view.start_build(snapshot); !started) {
    entry->mark_failed(started.error().code);
    return nullptr;
  }
  auto build = std::make_unique<Build>(std::move(entry));
  build->row_count_ = view.get_covered_row_count();
  return build;
}

ViewCache::PlanStatistics& ViewCache::get_statistics(uint64_t key_hash) {
  PlanStatistics& statistics = statistics_[key_hash % kStatisticsCount];
  if (statistics.key_hash != key_hash) {
    statistics = {key_hash, kTokensPerBuild - options_.first_build_scan};
  }
  return statistics;
}

std::shared_ptr<ViewCache::Entry> ViewCache::find_entry(std::string_view key,
                                                        const ViewPlan& plan) const {
  const auto found = entries_by_key_.find(key);
  if (found == entries_by_key_.end()) return nullptr;
  std::shared_ptr<Entry> nearest;
  uint64_t min_distance = UINT64_MAX;
  for (const std::shared_ptr<Entry>& entry : found->second) {
    const uint64_t distance = entry->measure_distance(plan);
    if (entry->state != Entry::State::kReady ||
        distance > std::min(entry->max_distance, min_distance)) {
      continue;
    }
    nearest = entry;
    min_distance = distance;
  }
  return nearest;
}

std::shared_ptr<ViewCache::Entry> ViewCache::admit_entry(std::string key, uint64_t key_hash,
                                                         std::string tablet_key,
                                                         const ViewPlan& plan, EntryList& removed) {
  uint32_t& token_count = get_statistics(key_hash).token_count;
  if (built_entry_ != nullptr || token_count < kTokensPerBuild ||
      key.size() * kBytesPerKeyByte > options_.limit_bytes / 4) {
    return nullptr;
  }
  // If views in use evicted each other, each would be built again and again without a hit.
  while (size_bytes_ > options_.limit_bytes / 3 * 2 || entries_.size() == kMaxEntryCount) {
    if (entries_.front()->last_lookup_number + kMinIdleLookupCount > lookup_count_) return nullptr;
    remove_entry(*entries_.front(), removed);
  }
  token_count -= kTokensPerBuild;
  std::shared_ptr<TabletSet>& tablet_set = tablet_sets_[tablet_key];
  if (tablet_set == nullptr) {
    tablet_set = std::make_shared<TabletSet>(
        std::move(tablet_key), std::make_shared<ChangeFeed>(options_.limit_bytes / 4));
  }
  ++tablet_set->entry_count;
  built_entry_ = std::make_shared<Entry>(std::move(key), key_hash, tablet_set);
  built_entry_->set_positions(plan);
  built_entry_->last_lookup_number = lookup_count_;
  built_entry_->list_position = entries_.insert(entries_.end(), built_entry_);
  entries_by_key_[built_entry_->key].push_back(built_entry_);
  return built_entry_;
}

void ViewCache::account_entry(Entry& entry, EntryList& removed) {
  if (!entry.list_position) return;
  if (entry.state == Entry::State::kFailed) {
    // Slices add groups, and rows whose expressions may fail.
    if (entry.failure == ErrorCode::kLimitExceeded ||
        (entry.failure >= ErrorCode::kNumericOverflow &&
         entry.failure <= ErrorCode::kDatetimeOverflow)) {
      get_statistics(entry.key_hash).unsliced_scan_count = kUnslicedScanCount;
    }
    return remove_entry(entry, removed);
  }
  const auto set_bytes = [this](size_t& accounted_bytes, size_t size_bytes) {
    size_bytes_ += size_bytes - std::exchange(accounted_bytes, size_bytes);
  };
  set_bytes(entry.accounted_bytes,
            kEntryOverheadBytes + kBytesPerKeyByte * entry.key.size() + entry.view_bytes);
  set_bytes(entry.tablet_set->accounted_bytes, entry.tablet_set->feed->get_size_bytes());
}

void ViewCache::remove_entry(Entry& entry, EntryList& removed) {
  const auto position = std::exchange(entry.list_position, std::nullopt).value();
  const std::shared_ptr<Entry>& owner = removed.emplace_back(std::move(*position));
  entries_.erase(position);
  const auto found = entries_by_key_.find(entry.key);
  std::erase(found->second, owner);
  if (found->second.empty()) entries_by_key_.erase(found);
  size_bytes_ -= entry.accounted_bytes;
  TabletSet& tablet_set = *entry.tablet_set;
  if (--tablet_set.entry_count != 0) return;
  size_bytes_ -= tablet_set.accounted_bytes;
  tablet_sets_.erase(tablet_set.key);
}

}  // namespace nyala
