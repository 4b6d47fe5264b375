#include "client/view/view_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/context.h"
#include "client/view/aggregate_driver.h"
#include "common/version_gate.h"
#include "exec/plan/index_filter.h"
#include "protocol/view_protocol.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

constexpr size_t kStatisticsCount = 4096;
constexpr size_t kMaxEntryCount = 1024;
constexpr size_t kMaxBuildCount = 8;
/// This many scans read the tablets during the build of their view. The others wait for it.
constexpr long kMaxScanCountDuringBuild = 2;
/// A view is not evicted for another within this many lookups of its last use.
constexpr uint64_t kMinIdleLookupCount = 1024;
constexpr Duration kMaxIdleTime = 5min;
/// An entry's objects and its compiled plans take about this, plus a multiple of its key.
constexpr size_t kEntryOverheadBytes = 16 << 10;
constexpr size_t kBytesPerKeyByte = 32;

/// A token bucket limits the builds of each plan. A scan without a view adds one token.
constexpr uint32_t kTokensPerBuild = 64;
constexpr uint32_t kTokensPerHit = 4;
constexpr uint32_t kMaxTokenCount = 3 * kTokensPerBuild;
/// After a view has proved too large or too small, or an expression has failed, this many scans
/// keep their constants in the key or, if they did, get no view.
constexpr uint32_t kPenaltyScanCount = 4096;
/// An index makes a scan much cheaper than a build, so its plan must repeat this much more.
constexpr uint32_t kIndexedScanFactor = 64;
/// Such a scan counts this many times if it follows another this soon, since more are then certain.
constexpr uint32_t kRapidScanWeight = 16;
constexpr Duration kRapidScanInterval = 5ms;

/// A scan costs about as much for each tablet as for this many rows.
constexpr uint64_t kRowsPerTablet = 512;
/// A hit earns a view one unit of RowChanges::cost for this many rows that a scan would have read.
/// It is dropped once its steps have cost more than it has earned.
constexpr uint64_t kRowsPerCost = 8;
/// The views of a feed share the cost of reading a step. Applying it costs each this part of that.
constexpr uint64_t kApplyCostDivisor = 16;
/// A new view has the greatest credit: that of kMaxCreditHitCount hits, or enough to outlast a
/// pause of its scans under heavy writes, which is a multiple of ViewCacheOptions::min_row_count.
constexpr int64_t kMaxCreditHitCount = 8;
constexpr int64_t kCreditPerMinRow = 32;
constexpr int64_t kMinCreditLimit = 32 << 10;

uint64_t measure_distance(int64_t left, int64_t right) {
  return exec::Bounds{std::min(left, right), std::max(left, right)}.get_span();
}

}  // namespace

struct ViewCache::PlanStatistics {
  void add_tokens(uint32_t count) { token_count = std::min(token_count + count, kMaxTokenCount); }

  /// Returns the new warm_up_scan_count.
  uint32_t count_warm_up_scan(MonotonicTime now) {
    const bool is_rapid = now - std::exchange(last_warm_up_time, now) < kRapidScanInterval;
    return warm_up_scan_count += is_rapid ? kRapidScanWeight : 1;
  }

  uint64_t key_hash = 0;
  uint32_t token_count = 0;
  uint32_t penalty_scan_count = 0;
  /// The scans that precede the first token.
  uint32_t warm_up_scan_count = 0;
  MonotonicTime last_warm_up_time;
  /// Of the scans without a view.
  BoundForecast forecast;
};

class ViewCache::Entry final : public ViewDriver::Observer {
 public:
  Entry(ViewCache& cache, std::shared_ptr<MarginLoader> margin_loader,
        std::shared_ptr<const exec::ViewPlan> view_plan, PlanStatistics& statistics)
      : margins(std::move(margin_loader)),
        feed(margins->get_feed().get()),
        plan(std::move(view_plan)),
        forecast(statistics.forecast),
        cache_(cache),
        statistics_(statistics),
        key_hash_(statistics.key_hash) {
    const exec::ViewOptions options{cache.options_.limit_bytes / 3,
                                    cache.options_.margin_row_count};
    if (plan->get_scan_plan().is_aggregation) {
      driver = aggregate_driver_ =
          std::make_shared<AggregateDriver>(cache.context_, margins, plan, options, *this);
      margins->add_subscriber(aggregate_driver_);
    } else {
      driver =
          std::make_shared<ViewDriver>(cache.context_, margins->get_feed(), plan, options, *this);
    }
    record_use(*plan);
    margins->get_feed()->add_subscriber(driver);
  }
  ~Entry() override { driver->stop_view(); }

  /// The greatest distance between a bound of `other` and that of the last hit.
  uint64_t measure_distance(const exec::ViewPlan& other) const {
    uint64_t distance = 0;
    for (size_t index = 0; index < positions_.size(); ++index) {
      distance = std::max(distance, client_internal::measure_distance(
                                        positions_[index], other.get_bounds()[index].position));
    }
    return distance;
  }

  void observe_step(const FeedStep& step) override {
    if (is_new) return;
    if (is_replaced_) {
      if (driver->has_reads()) return;
      return cache_.remove_entry(*this, ViewCounter::kRefreshDrops, "it has been refreshed");
    }
    credit_ -= step.is_gap ? get_hit_credit()
                           : static_cast<int64_t>(step.cost / feed->get_subscriber_count() +
                                                  step.cost / kApplyCostDivisor);
    if (credit_ < 0) {
      return cache_.remove_entry(*this, ViewCounter::kCostDrops,
                                 "its changes cost more than its scans");
    }
    const MonotonicTime now = cache_.context_.scheduler.get_time();
    if (now - last_use_time_ > kMaxIdleTime) {
      return cache_.remove_entry(*this, ViewCounter::kIdleDrops, "it is idle");
    }
    if (aggregate_driver_ != nullptr) prepare_next_scan(now);
  }

  void observe_scan(const exec::ViewPlan& scan_plan, ViewDriver::ScanOutcome outcome) override {
    using enum ViewDriver::ScanOutcome;
    if (outcome == kTooFar) max_distance = std::min(max_distance, measure_distance(scan_plan) / 2);
    if (outcome == kMiss) credit_ -= get_hit_credit();
    if (outcome != kHit) return;
    record_use(scan_plan);
    cache_.entries_.splice(cache_.entries_.end(), cache_.entries_, list_position);
    credit_ = std::min(credit_ + get_hit_credit(), get_max_credit());
    if (statistics_.key_hash == key_hash_) statistics_.add_tokens(kTokensPerHit);
  }

  void observe_progress() override {
    const size_t new_size_bytes =
        kEntryOverheadBytes + kBytesPerKeyByte * plan->get_key().size() + driver->get_size_bytes();
    cache_.metrics_.size_bytes += new_size_bytes - std::exchange(size_bytes, new_size_bytes);
    count_build();
    if (is_new && !is_building) {
      is_new = false;
      credit_ = get_max_credit();
      if (plan->get_scan_plan().is_aggregation && count_rows() < cache_.options_.min_row_count) {
        return observe_failure({ErrorCode::kLimitExceeded, "its scans read too few rows"});
      }
    }
    if (aggregate_driver_ != nullptr && aggregate_driver_->needs_refresh()) start_refresh();
    while (cache_.metrics_.size_bytes > cache_.options_.limit_bytes && !cache_.entries_.empty()) {
      cache_.remove_entry(cache_.entries_.front(), ViewCounter::kMemoryDrops,
                          "the views exceed their memory limit");
    }
  }

  void observe_failure(const Error& cause) override {
    // Slices add groups, and rows whose expressions may fail.
    const bool is_lasting =
        cause.code == ErrorCode::kLimitExceeded ||
        (cause.code >= ErrorCode::kNumericOverflow && cause.code <= ErrorCode::kDatetimeOverflow);
    if (is_lasting && statistics_.key_hash == key_hash_) {
      statistics_.penalty_scan_count = kPenaltyScanCount;
    }
    const ViewCounter counter = is_lasting           ? ViewCounter::kPlanDrops
                                : feed->has_failed() ? ViewCounter::kFeedDrops
                                                     : ViewCounter::kStateDrops;
    cache_.remove_entry(*this, counter, cause.message);
  }

  void count_build() {
    const bool was_building = std::exchange(is_building, driver->is_building());
    cache_.build_count_ += size_t{is_building} - size_t{was_building};
  }

  /// During a refresh, only one of the two entries gets new scans.
  bool takes_scans() const { return predecessor_ == nullptr && !is_replaced_; }
  void end_refresh() {
    if (predecessor_ != nullptr) std::exchange(predecessor_, nullptr)->successor_ = nullptr;
    if (successor_ == nullptr) return;
    successor_->forecast = forecast;
    successor_->record_use(*driver->get_plan());
    successor_->end_refresh();
  }

  const std::shared_ptr<MarginLoader> margins;
  const ChangeFeed* const feed;
  const std::shared_ptr<const exec::ViewPlan> plan;
  std::shared_ptr<ViewDriver> driver;
  BoundForecast forecast;
  /// Shared by the scans that read the tablets during the build.
  const std::shared_ptr<void> scan_token = std::make_shared<char>();
  EntryList::iterator list_position;
  /// Its first build has not ended.
  bool is_new = true;
  /// As ViewCache::build_count_ has it.
  bool is_building = false;
  size_t size_bytes = 0;
  /// Half of the least distance that was too far.
  uint64_t max_distance = UINT64_MAX;
  uint64_t last_lookup_number = 0;

 private:
  /// Does in the background what the scan would wait for.
  void prepare_next_scan(MonotonicTime now) {
    count_build();
    if (aggregate_driver_->is_stale() && cache_.build_count_ < kMaxBuildCount) {
      aggregate_driver_->start_build();
      return count_build();
    }
    if (predecessor_ != nullptr && advance_time_ && aggregate_driver_->is_settled()) {
      predecessor_->is_replaced_ = true;
      predecessor_->end_refresh();
    }
    if (now - std::max(last_use_time_, advance_time_.value_or(last_use_time_)) <
        BoundForecast::kInterval) {
      return;
    }
    advance_time_ = now;
    if (auto positions =
            (predecessor_ != nullptr ? predecessor_ : this)->forecast.predict_positions(now)) {
      aggregate_driver_->advance_bounds(*std::move(positions));
    }
  }

  /// Builds a successor, while this view still answers.
  void start_refresh() {
    if (!takes_scans() || successor_ != nullptr || statistics_.key_hash != key_hash_ ||
        statistics_.token_count < kTokensPerBuild || cache_.build_count_ >= kMaxBuildCount ||
        cache_.entries_.size() >= kMaxEntryCount ||
        cache_.metrics_.size_bytes + size_bytes > cache_.options_.limit_bytes) {
      return;
    }
    statistics_.token_count -= kTokensPerBuild;
    cache_.metrics_.add_count(ViewCounter::kRefreshes);
    successor_ = &cache_.add_entry(margins, driver->get_plan(), statistics_);
    successor_->predecessor_ = this;
    successor_->max_distance = max_distance;
  }

  void record_use(const exec::ViewPlan& scan_plan) {
    positions_.clear();
    for (const exec::MovingBound& bound : scan_plan.get_bounds()) {
      positions_.push_back(bound.position);
    }
    last_lookup_number = cache_.lookup_count_;
    last_use_time_ = cache_.context_.scheduler.get_time();
  }
  uint64_t count_rows() const {
    return driver->get_covered_row_count() + kRowsPerTablet * feed->get_tablets().tablets.size();
  }
  int64_t get_hit_credit() const { return static_cast<int64_t>(count_rows() / kRowsPerCost); }
  int64_t get_max_credit() const {
    return std::max({kMinCreditLimit, kMaxCreditHitCount * get_hit_credit(),
                     kCreditPerMinRow * static_cast<int64_t>(cache_.options_.min_row_count)});
  }

  ViewCache& cache_;
  /// Another plan may have taken it.
  PlanStatistics& statistics_;
  const uint64_t key_hash_;
  /// The same as `driver`, or null.
  std::shared_ptr<AggregateDriver> aggregate_driver_;
  /// The other entry of a running refresh.
  Entry* predecessor_ = nullptr;
  Entry* successor_ = nullptr;
  bool is_replaced_ = false;
  std::optional<MonotonicTime> advance_time_;
  std::vector<int64_t> positions_;
  MonotonicTime last_use_time_;
  int64_t credit_ = 0;
};

ViewCache::ViewCache(Context& context)
    : context_(context),
      options_(context.options.views),
      own_metrics_(options_.metrics != nullptr ? nullptr : std::make_unique<ViewMetrics>()),
      metrics_(options_.metrics != nullptr ? *options_.metrics : *own_metrics_),
      removal_timer_(context.scheduler) {}

ViewCache::~ViewCache() {
  for (const Entry& entry : entries_) metrics_.size_bytes -= entry.size_bytes;
  metrics_.view_count -= entries_.size();
}

bool ViewCache::may_use_view(const Scan& scan) const {
  if (options_.limit_bytes == 0 || context_.options.shared_client || scan.tablets.empty() ||
      !exec::is_viewable_plan(scan.plan) ||
      !context_.environment.get_version_gate().is_feature_enabled(kViewFeature)) {
    return false;
  }
  // One tablet finds its first rows faster than a round ends.
  const bool is_cheap =
      scan.routes->table->is_small || (!scan.plan.is_aggregation && scan.tablets.size() == 1);
  if (is_cheap && options_.min_row_count != 0) return false;
  // A server may delay a timestamp that the caller chose, and with it the view's later scans.
  const std::optional<Snapshot>& snapshot = scan.snapshot;
  return !snapshot || (snapshot->issued && snapshot->issued->timestamp == snapshot->timestamp &&
                       is_recent_snapshot(context_, snapshot->timestamp));
}

ViewCache::Lookup ViewCache::find_view(const Scan& scan, ViewCallback on_result) {
  if (!may_use_view(scan)) return {};
  Lookup lookup = look_up_view(scan, std::move(on_result));
  if (!lookup.is_waiting) metrics_.add_count(ViewCounter::kMisses);
  return lookup;
}

ViewCache::Lookup ViewCache::look_up_view(const Scan& scan, ViewCallback on_result) {
  ++lookup_count_;
  const bool uses_index = exec::has_index_filter(scan.plan.filter, scan.routes->table->schema);
  auto plan = exec::ViewPlan::create_plan(scan.plan, /*allows_slicing=*/true);
  if (plan == nullptr) return {};
  PlanStatistics* statistics = &get_statistics(scan, *plan);
  if (statistics->penalty_scan_count != 0) {
    --statistics->penalty_scan_count;
    if (plan->get_slice_filters().empty() || uses_index) return {};
    plan = exec::ViewPlan::create_plan(scan.plan, /*allows_slicing=*/false);
    statistics = &get_statistics(scan, *plan);
  }
  std::shared_ptr<MarginLoader> margins = find_feed(scan);
  Entry* entry = margins != nullptr ? find_entry(margins->get_feed().get(), *plan) : nullptr;
  (entry != nullptr ? entry->forecast : statistics->forecast)
      .observe_scan(*plan, context_.scheduler.get_time());
  if (entry == nullptr) {
    if (uses_index && scan.plan.is_aggregation && options_.min_row_count != 0 &&
        statistics->count_warm_up_scan(context_.scheduler.get_time()) <
            kIndexedScanFactor * options_.first_build_scan) {
      return {};
    }
    if (!admit_plan(*statistics, *plan)) return {};
    entry = &add_entry(margins != nullptr ? std::move(margins) : add_feed(scan), plan, *statistics);
    entry->observe_progress();
  }
  if (entry->is_new && entry->scan_token.use_count() <= kMaxScanCountDuringBuild) {
    return {.token = entry->scan_token};
  }
  const auto callback = std::make_shared<ViewCallback>(std::move(on_result));
  auto read = std::make_unique<ViewRead>(context_, callback);
  read->plan = std::move(plan);
  if (scan.snapshot) read->snapshot = *scan.snapshot->issued;
  if (scan.staleness) {
    entry->driver->add_stale_read(std::move(read), *scan.staleness);
  } else {
    entry->driver->add_read(std::move(read));
  }
  return {.is_waiting = true, .waits_for_build = entry->is_new, .token = callback};
}

ViewCache::PlanStatistics& ViewCache::get_statistics(const Scan& scan, const exec::ViewPlan& plan) {
  // Unlike absl::Hash, this is the same in every process, so simulations repeat.
  const uint64_t key_hash = hash_bytes(plan.get_key(), scan.routes->table->id.value);
  statistics_.resize(kStatisticsCount);
  PlanStatistics& statistics = statistics_[key_hash % kStatisticsCount];
  if (statistics.key_hash != key_hash) {
    statistics = {key_hash, kTokensPerBuild - std::min(options_.first_build_scan, kTokensPerBuild)};
  }
  return statistics;
}

std::shared_ptr<MarginLoader> ViewCache::find_feed(const Scan& scan) {
  for (auto [entry, end] = feeds_.equal_range(scan.routes->table->id); entry != end; ++entry) {
    std::shared_ptr<MarginLoader> margins = entry->second.lock();
    if (margins != nullptr && margins->get_feed()->adopt_routes(scan.routes, scan.tablets))
      return margins;
  }
  return nullptr;
}

ViewCache::Entry* ViewCache::find_entry(const ChangeFeed* feed, const exec::ViewPlan& plan) {
  Entry* best_entry = nullptr;
  uint64_t best_distance = UINT64_MAX;
  for (auto [element, end] = entries_by_key_.equal_range(plan.get_key()); element != end;
       ++element) {
    Entry& entry = *element->second;
    const uint64_t distance = entry.measure_distance(plan);
    if (entry.feed != feed || !entry.takes_scans() ||
        distance > std::min(entry.max_distance, best_distance))
      continue;
    best_entry = &entry;
    best_distance = distance;
  }
  return best_entry;
}

bool ViewCache::admit_plan(PlanStatistics& statistics, const exec::ViewPlan& plan) {
  if (statistics.penalty_scan_count != 0) {
    --statistics.penalty_scan_count;
    return false;
  }
  statistics.add_tokens(1);
  if (statistics.token_count < kTokensPerBuild || build_count_ >= kMaxBuildCount ||
      plan.get_key().size() * kBytesPerKeyByte > options_.limit_bytes / 4) {
    return false;
  }
  // If views in use evicted each other, each would be built again and again without a hit.
  while (metrics_.size_bytes > options_.limit_bytes / 3 * 2 || entries_.size() == kMaxEntryCount) {
    if (entries_.empty() ||
        entries_.front().last_lookup_number + kMinIdleLookupCount > lookup_count_) {
      return false;
    }
    remove_entry(entries_.front(), ViewCounter::kMemoryDrops, "another view needs its memory");
  }
  statistics.token_count -= kTokensPerBuild;
  return true;
}

std::shared_ptr<MarginLoader> ViewCache::add_feed(const Scan& scan) {
  auto margins = std::make_shared<MarginLoader>(
      context_,
      std::make_shared<ChangeFeed>(
          context_, TabletSet{{scan.routes}, {scan.tablets.begin(), scan.tablets.end()}}));
  std::erase_if(feeds_, [](const auto& element) { return element.second.expired(); });
  feeds_.emplace(scan.routes->table->id, margins);
  return margins;
}

ViewCache::Entry& ViewCache::add_entry(std::shared_ptr<MarginLoader> margins,
                                       std::shared_ptr<const exec::ViewPlan> plan,
                                       PlanStatistics& statistics) {
  Entry& entry = entries_.emplace_back(*this, std::move(margins), std::move(plan), statistics);
  entry.list_position = std::prev(entries_.end());
  entries_by_key_.emplace(entry.plan->get_key(), &entry);
  entry.count_build();
  ++context_.statistics.view_build_count;
  metrics_.add_count(ViewCounter::kBuilds);
  ++metrics_.view_count;
  return entry;
}

void ViewCache::remove_entry(Entry& entry, ViewCounter counter, std::string_view cause) {
  spdlog::debug("dropped a view: table={} size_bytes={}: {}",
                entry.feed->get_tablets().owners[0]->table->name, entry.size_bytes, cause);
  entry.driver->stop_view();
  entry.end_refresh();
  metrics_.add_count(counter);
  --metrics_.view_count;
  metrics_.size_bytes -= entry.size_bytes;
  entry.count_build();
  const auto [first, end] = entries_by_key_.equal_range(entry.plan->get_key());
  entries_by_key_.erase(
      std::find_if(first, end, [&](const auto& element) { return element.second == &entry; }));
  removed_entries_.splice(removed_entries_.end(), entries_, entry.list_position);
  removal_timer_.start_timer({}, [this] { removed_entries_.clear(); });
}

}  // namespace nyala::client_internal
