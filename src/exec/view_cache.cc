#include "exec/view_cache.h"

#include <algorithm>
#include <functional>

#include "exec/kernels/hash_table.h"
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
/// A scan combines this many views at most. If they lack a tablet, a new view gets all of them.
constexpr size_t kMaxCombinedViewCount = 4;

uint64_t measure_distance(int64_t left, int64_t right) {
  return Bounds{std::min(left, right), std::max(left, right)}.get_span();
}

}  // namespace

struct ViewCache::PlanStatistics {
  void add_tokens(uint32_t count) { token_count = std::min(token_count + count, kMaxTokenCount); }

  uint64_t key_hash = 0;
  uint32_t token_count = 0;
  uint32_t unsliced_scan_count = 0;
};

struct ViewCache::Request {
  void derive_key(const CompiledPlan& scan_plan, bool allows_slicing) {
    key = plan.emplace(scan_plan, allows_slicing).encode_key();
    ByteWriter(key).write_fixed(snapshot.schema_version);
    // Unlike absl::Hash and the instance IDs, this is the same in every process, so simulations
    // repeat.
    key_hash = std::hash<std::string_view>()(key);
  }
  /// Calls `visit(size_t index)` for the tablets that have `ids`, which are some of instance_ids.
  template <class Visit>
  void visit_tablets(std::span<const uint64_t> ids, Visit visit) const {
    for (const auto& [id, index] : sorted_tablets) {
      if (ids.empty() || ids.front() != id) continue;
      visit(index);
      ids = ids.subspan(1);
    }
  }
  absl::InlinedVector<VersionedRows*, 64> select_tablets(std::span<const uint64_t> ids) const {
    absl::InlinedVector<VersionedRows*, 64> tablets;
    visit_tablets(ids, [&](size_t index) { tablets.push_back(snapshot.tablets[index]); });
    return tablets;
  }

  const TabletSetSnapshot& snapshot;
  const std::span<const TabletId> tablet_ids;
  const bool may_prune_groups;
  /// The instance ID and the index of each tablet, ascending.
  absl::InlinedVector<std::pair<uint64_t, size_t>, 64> sorted_tablets;
  InstanceIdList instance_ids;
  std::optional<ViewPlan> plan;
  std::string key;
  uint64_t key_hash = 0;
};

struct ViewCache::TabletSet {
  void remove_from(InstanceIdList& ids) const {
    InstanceIdList remaining_ids;
    std::ranges::set_difference(ids, instance_ids, std::back_inserter(remaining_ids));
    ids = std::move(remaining_ids);
  }

  const InstanceIdList instance_ids;
  const uint32_t schema_version;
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
  /// Also covers the tablets.
  const uint64_t token_hash;
  const std::shared_ptr<TabletSet> tablet_set;
  std::atomic<State> state = State::kBuilding;
  std::atomic<size_t> view_bytes = 0;
  /// Constant in State::kFailed.
  ErrorCode failure{};

  /// Guards `view` from State::kReady on. It precedes the mutexes of the feed and the cache.
  std::mutex view_mutex;
  std::optional<AggregateView> view;

  // Guarded by the cache's mutex.
  std::weak_ptr<ViewBuild> build;
  /// Of the bounds in the last hit.
  std::vector<int64_t> positions;
  /// Half of the least distance that was too far.
  uint64_t max_distance = UINT64_MAX;
  uint64_t last_lookup_number = 0;
  size_t accounted_bytes = 0;
  /// Nothing once the entry is removed.
  std::optional<std::list<std::shared_ptr<Entry>>::iterator> list_position;
};

ViewCache::ViewCache(const ViewCacheOptions& options)
    : options_(options), statistics_(kStatisticsCount) {}

ViewCache::~ViewCache() = default;

ViewCache::Lookup ViewCache::answer_scan(const CompiledPlan& plan,
                                         const TabletSetSnapshot& snapshot,
                                         std::span<const TabletId> tablet_ids,
                                         bool may_prune_groups) {
  if (!is_viewable_plan(plan)) return {};
  Request request{snapshot, tablet_ids, may_prune_groups};
  for (size_t index = 0; index < snapshot.tablets.size(); ++index) {
    request.sorted_tablets.emplace_back(snapshot.tablets[index]->get_instance_id(), index);
  }
  std::ranges::sort(request.sorted_tablets);
  for (const auto& tablet : request.sorted_tablets) request.instance_ids.push_back(tablet.first);
  request.derive_key(plan, /*allows_slicing=*/true);
  // These are destroyed after the release of the lock.
  EntryList found;
  EntryList removed;
  std::unique_lock lock(mutex_);
  if (uint32_t& count = get_statistics(request.key_hash).unsliced_scan_count;
      count != 0 && request.plan->get_entry_plan().has_slices()) {
    --count;
    lock.unlock();
    request.derive_key(plan, /*allows_slicing=*/false);
    lock.lock();
  }
  ++lookup_count_;
  if (built_entry_ != nullptr) {
    const bool has_ended = built_entry_->state != Entry::State::kBuilding;
    account_entry(*built_entry_, removed);
    if (has_ended) removed.push_back(std::exchange(built_entry_, nullptr));
  }

  Lookup lookup;
  InstanceIdList ids_without_view = request.instance_ids;
  found = find_entries(request);
  for (const std::shared_ptr<Entry>& entry : found) {
    lock.unlock();
    const bool is_hit = read_entry(*entry, request, lookup);
    lock.lock();
    account_entry(*entry, removed);
    if (is_hit) get_statistics(entry->token_hash).add_tokens(kTokensPerHit);
    if (is_hit ||
        (entry->list_position && entry->measure_distance(*request.plan) <= entry->max_distance)) {
      entry->tablet_set->remove_from(ids_without_view);
    }
  }
  while (size_bytes_ > options_.limit_bytes) remove_entry(*entries_.front(), removed);
  if (ids_without_view.empty()) {
    lookup.is_complete = lookup.partial_results.size() == found.size();
    return lookup;
  }
  std::shared_ptr<Entry> entry =
      admit_entry(request,
                  lookup.partial_results.size() == kMaxCombinedViewCount ? request.instance_ids
                                                                         : ids_without_view,
                  removed);
  if (built_entry_ != nullptr && built_entry_->key == request.key &&
      std::ranges::includes(ids_without_view, built_entry_->tablet_set->instance_ids)) {
    lookup.build = built_entry_->build.lock();
  }
  lock.unlock();
  if (entry != nullptr) start_build(entry, request, lookup);
  if (lookup.build != nullptr && lookup.build->get_row_count() < options_.min_shared_row_count) {
    lookup.build.reset();
  }
  return lookup;
}

bool ViewCache::read_entry(Entry& entry, const Request& request, Lookup& lookup) {
  using enum AggregateView::UpdateOutcome;
  const ViewPlan& plan = *request.plan;
  const InstanceIdList& instance_ids = entry.tablet_set->instance_ids;
  const auto tablets = request.select_tablets(instance_ids);
  const std::scoped_lock view_lock(entry.view_mutex);
  if (entry.state != Entry::State::kReady) return false;
  AggregateView& view = *entry.view;
  const Result<AggregateView::UpdateOutcome> outcome = view.update_state(
      plan, {tablets, request.snapshot.schema_version, request.snapshot.timestamp});
  if (!outcome) entry.mark_failed(outcome.error().code);
  if (!outcome || *outcome == kSnapshotTooOld) return false;
  entry.view_bytes = view.get_size_bytes();
  lookup.counters.corrected_row_count += view.take_applied_row_count();
  {
    const std::scoped_lock lock(mutex_);
    if (*outcome == kBoundTooFar) {
      entry.max_distance = std::min(entry.max_distance, entry.measure_distance(plan) / 2);
      return false;
    }
    entry.set_positions(plan);
    entry.last_lookup_number = lookup_count_;
    if (entry.list_position) entries_.splice(entries_.end(), entries_, *entry.list_position);
  }
  Result<std::string> result = view.encode_result(plan, request.may_prune_groups);
  if (!result) return false;
  lookup.partial_results.push_back(*std::move(result));
  lookup.counters.cached_row_count += view.get_covered_row_count();
  lookup.is_answered.resize(request.instance_ids.size());
  request.visit_tablets(instance_ids, [&](size_t index) { lookup.is_answered[index] = true; });
  return true;
}

void ViewCache::start_build(const std::shared_ptr<Entry>& entry, const Request& request,
                            Lookup& lookup) {
  const auto tablets = request.select_tablets(entry->tablet_set->instance_ids);
  const TabletSetSnapshot snapshot{tablets, request.snapshot.schema_version,
                                   request.snapshot.timestamp};
  AggregateView& view =
      entry->view.emplace(*request.plan, entry->tablet_set->feed,
                          AggregateView::Options{options_.limit_bytes / 3,
                                                 options_.margin_row_count, options_.pruning_mode});
  Result<RangeReader> reader = view.start_build(snapshot);
  if (!reader) return entry->mark_failed(reader.error().code);
  lookup.build = std::make_shared<ViewBuild>(view, *std::move(reader), options_.limit_bytes / 3,
                                             [entry, &view](Result<void> result) {
                                               if (!result)
                                                 return entry->mark_failed(result.error().code);
                                               entry->view_bytes = view.get_size_bytes();
                                               entry->state = Entry::State::kReady;
                                             });
  lookup.build_worker = lookup.build->add_worker(1);
  const std::scoped_lock lock(mutex_);
  entry->build = lookup.build;
}

ViewCache::PlanStatistics& ViewCache::get_statistics(uint64_t key_hash) {
  PlanStatistics& statistics = statistics_[key_hash % kStatisticsCount];
  if (statistics.key_hash != key_hash) {
    statistics = {key_hash, kTokensPerBuild - options_.first_build_scan};
  }
  return statistics;
}

ViewCache::EntryList ViewCache::find_entries(const Request& request) const {
  const auto candidates = entries_by_key_.find(request.key);
  if (candidates == entries_by_key_.end()) return {};
  EntryList found;
  for (InstanceIdList remaining_ids = request.instance_ids;
       !remaining_ids.empty() && found.size() < kMaxCombinedViewCount;) {
    const std::shared_ptr<Entry>* best = nullptr;
    std::pair<size_t, uint64_t> best_rank;
    for (const std::shared_ptr<Entry>& entry : candidates->second) {
      const InstanceIdList& ids = entry->tablet_set->instance_ids;
      const uint64_t distance = entry->measure_distance(*request.plan);
      const std::pair rank(ids.size(), UINT64_MAX - distance);
      if (entry->state == Entry::State::kReady && distance <= entry->max_distance &&
          rank > best_rank && std::ranges::includes(remaining_ids, ids)) {
        best = &entry;
        best_rank = rank;
      }
    }
    if (best == nullptr) break;
    found.emplace_back(*best)->tablet_set->remove_from(remaining_ids);
  }
  return found;
}

std::shared_ptr<ViewCache::Entry> ViewCache::admit_entry(const Request& request,
                                                         InstanceIdList instance_ids,
                                                         EntryList& removed) {
  uint64_t token_hash = request.key_hash;
  request.visit_tablets(instance_ids, [&](size_t index) {
    token_hash = mix_hash(token_hash, request.tablet_ids[index].value);
  });
  PlanStatistics& statistics = get_statistics(token_hash);
  statistics.add_tokens(1);
  if (built_entry_ != nullptr || statistics.token_count < kTokensPerBuild ||
      request.key.size() * kBytesPerKeyByte > options_.limit_bytes / 4) {
    return nullptr;
  }
  // If views in use evicted each other, each would be built again and again without a hit.
  while (size_bytes_ > options_.limit_bytes / 3 * 2 || entries_.size() == kMaxEntryCount) {
    if (entries_.front()->last_lookup_number + kMinIdleLookupCount > lookup_count_) return nullptr;
    remove_entry(*entries_.front(), removed);
  }
  statistics.token_count -= kTokensPerBuild;
  const uint32_t schema_version = request.snapshot.schema_version;
  std::shared_ptr<TabletSet>& tablet_set = tablet_sets_[{instance_ids, schema_version}];
  if (tablet_set == nullptr) {
    tablet_set =
        std::make_shared<TabletSet>(std::move(instance_ids), schema_version,
                                    std::make_shared<ChangeFeed>(options_.limit_bytes / 4));
  }
  ++tablet_set->entry_count;
  built_entry_ = std::make_shared<Entry>(request.key, request.key_hash, token_hash, tablet_set);
  built_entry_->set_positions(*request.plan);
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
  const auto build = entry.state == Entry::State::kBuilding ? entry.build.lock() : nullptr;
  set_bytes(entry.accounted_bytes,
            kEntryOverheadBytes + kBytesPerKeyByte * entry.key.size() +
                (build != nullptr ? build->get_size_bytes() : entry.view_bytes.load()));
  set_bytes(entry.tablet_set->accounted_bytes, entry.tablet_set->feed->get_size_bytes());
}

void ViewCache::remove_entry(Entry& entry, EntryList& removed) {
  const auto position = std::exchange(entry.list_position, std::nullopt).value();
  const std::shared_ptr<Entry>& owner = removed.emplace_back(std::move(*position));
  entries_.erase(position);
  const auto found = entries_by_key_.find(entry.key);
  found->second.erase(std::ranges::find(found->second, owner));
  if (found->second.empty()) entries_by_key_.erase(found);
  size_bytes_ -= entry.accounted_bytes;
  TabletSet& tablet_set = *entry.tablet_set;
  if (--tablet_set.entry_count != 0) return;
  size_bytes_ -= tablet_set.accounted_bytes;
  tablet_sets_.erase(std::pair(tablet_set.instance_ids, tablet_set.schema_version));
}

}  // namespace nyala
