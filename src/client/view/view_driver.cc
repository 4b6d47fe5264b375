#include "client/view/view_driver.h"

#include <algorithm>

#include "client/context.h"
#include "client/scan/table_scanner.h"
#include "exec/result/partial_format.h"
#include "protocol/view_protocol.h"

namespace nyala::client_internal {
namespace {

/// Steps that no scan follows wait until they have this RowChanges::cost, or are this many.
constexpr uint64_t kMinTaskCost = 2048;
constexpr size_t kMaxWaitingStepCount = 64;
/// The answers of a task wait for its last item.
constexpr size_t kMaxTaskScanCount = 32;
/// A margin may need a second load after one that ran already, and a third after it was too large.
constexpr uint32_t kMaxMarginLoadCount = 3;
/// What a decoded step takes for each of its encoded bytes.
constexpr size_t kDecodedStepFactor = 4;

/// The view of a distinct count would bring all values to this client, and each hit would count
/// them again on one thread. Beyond this state on one server, a distributed query is faster.
constexpr size_t kMaxDistinctBuildBytes = 8 << 20;

size_t get_max_build_bytes(const ScanPlan& plan, const exec::ViewOptions& options) {
  return std::ranges::contains(plan.aggregates, AggregateKind::kCountDistinct, &Aggregate::kind)
             ? std::min(options.memory_limit_bytes, kMaxDistinctBuildBytes)
             : options.memory_limit_bytes;
}

}  // namespace

ViewDriver::ViewDriver(Context& context, std::shared_ptr<ChangeFeed> feed,
                       std::shared_ptr<const exec::ViewPlan> plan, const exec::ViewOptions& options,
                       Observer& observer)
    : context_(context),
      feed_(std::move(feed)),
      plan_(std::move(plan)),
      options_(options),
      columns_(plan_->list_columns()),
      observer_(&observer),
      view_(exec::View::create_view(*plan_, options)),
      is_built_(!plan_->get_scan_plan().is_aggregation) {}

void ViewDriver::start_subscription(const IssuedTimestamp& snapshot) {
  snapshot_ = snapshot;
  if (observer_ != nullptr && !is_built_) start_build();
}

void ViewDriver::start_build() {
  build_ = std::make_unique<PartialResultRead>(
      context_, feed_->get_tablets().tablets,
      feed_->make_read_settings(plan_->make_build_plan(), snapshot_, &metadata_),
      [this](const SharedBytes& result) -> Result<void> {
        build_results_.push_back(result);
        schedule_task();
        return {};
      },
      kBuildViewMethod,
      [this](ScanRequest scan) {
        return encode_message(BuildViewRequest{
            std::move(scan), get_max_build_bytes(plan_->get_scan_plan(), options_)});
      });
  build_->start_calls([this](const Result<void>& result) {
    if (!result) return fail_view(Error(result.error()));
    build_.reset();
    schedule_task();
  });
}

void ViewDriver::add_step(const std::shared_ptr<FeedStep>& step) {
  if (observer_ == nullptr) return;
  queue_.push_back({step});
  queued_cost_ += step->cost;
  queued_bytes_ += step->size_bytes;
  if (queued_bytes_ * kDecodedStepFactor > 2 * options_.memory_limit_bytes) {
    return fail_view({ErrorCode::kResourceExhausted,
                      fmt::format("a view is too far behind: queued_bytes={}", queued_bytes_)});
  }
  schedule_task();
  observer_->observe_step(*step);
}

// The feed's error says nothing about the plan, so it must not count as a lasting one of the view.
void ViewDriver::end_subscription(const Error& cause) {
  fail_view({ErrorCode::kUnavailable, cause.message});
}

void ViewDriver::add_read(std::unique_ptr<ViewRead> read) {
  read->enter_stage(ViewRead::Stage::kRound);
  const std::optional<IssuedTimestamp> snapshot = read->snapshot;
  auto waiter = [driver = weak_from_this(), read = std::move(read)](const FeedStep& step) mutable {
    const std::shared_ptr<ViewDriver> self = driver.lock();
    if (self == nullptr) return;
    self->metadata_.add_metadata(step.metadata);
    read->min_timestamp = step.snapshot.timestamp;
    read->timing = step.timing;
    self->enqueue_read(std::move(read));
  };
  snapshot ? feed_->wait_for_snapshot(*snapshot, std::move(waiter))
           : feed_->wait_for_latest(std::move(waiter));
}

void ViewDriver::enqueue_read(std::unique_ptr<ViewRead> read) {
  if (observer_ == nullptr || read->is_cancelled()) return;
  read->enter_stage(is_built_ ? ViewRead::Stage::kQueue : ViewRead::Stage::kLoad);
  ViewScan scan{read->plan};
  queue_.push_back({std::move(scan), std::move(read)});
  ++urgent_item_count_;
  schedule_task();
}

void ViewDriver::schedule_task() {
  const bool is_due = is_built_ ? urgent_item_count_ != 0 || queued_cost_ >= kMinTaskCost ||
                                      queue_.size() >= kMaxWaitingStepCount
                                : !build_results_.empty() || (snapshot_.timestamp && !build_);
  if (!is_due || view_ == nullptr || std::exchange(is_task_scheduled_, true)) return;
  context_.scheduler.get_loop().defer_task([driver = weak_from_this()] {
    if (const std::shared_ptr<ViewDriver> self = driver.lock()) self->start_task();
  });
}

void ViewDriver::start_task() {
  is_task_scheduled_ = false;
  if (observer_ == nullptr) return;
  for (SharedBytes& result : std::exchange(build_results_, {})) {
    running_items_.push_back({BuildResult{std::move(result)}});
  }
  if (is_built_) take_items();
  if (observer_ == nullptr) return;
  task_start_time_ = context_.scheduler.get_time();
  ViewWorkBatch batch{std::move(view_)};
  for (Item& item : running_items_) batch.work.push_back(std::move(item.work));
  context_.environment.get_executor().submit_task(
      TaskPriority::kShortScan, [&loop = context_.scheduler.get_loop(), driver = weak_from_this(),
                                 batch = std::move(batch)] mutable {
        batch.run_work();
        loop.post_task([driver = std::move(driver), batch = std::move(batch)] mutable {
          if (const auto self = driver.lock()) self->finish_task(std::move(batch));
        });
      });
}

void ViewDriver::take_items() {
  for (size_t scan_count = 0; !queue_.empty() && scan_count < kMaxTaskScanCount;) {
    Item item = std::move(queue_.front());
    queue_.pop_front();
    if (const auto* step = std::get_if<std::shared_ptr<FeedStep>>(&item.work)) {
      snapshot_ = (*step)->snapshot;
      metadata_.add_metadata((*step)->metadata);
      queued_cost_ -= (*step)->cost;
      queued_bytes_ -= (*step)->size_bytes;
    } else {
      --urgent_item_count_;
    }
    if (item.read != nullptr) {
      if (item.read->is_cancelled()) continue;
      // After a load, the view may be at the earlier snapshot of another scan.
      if (snapshot_.timestamp < item.read->min_timestamp && !item.read->snapshot) {
        add_read(std::move(item.read));
        continue;
      }
      if (item.read->snapshot && snapshot_.timestamp != item.read->snapshot->timestamp) continue;
      ++scan_count;
    }
    item.snapshot = snapshot_;
    running_items_.push_back(std::move(item));
  }
}

void ViewDriver::finish_task(ViewWorkBatch batch) {
  if (observer_ == nullptr) return;
  context_.views.get_metrics().add_count(
      ViewCounter::kTaskMicroseconds,
      (context_.scheduler.get_time() - task_start_time_) / std::chrono::microseconds(1));
  if (!batch.result) return fail_view(batch.result.error());
  view_ = std::move(batch.view);
  size_bytes_ = batch.view_bytes;
  covered_row_count_ = view_->get_covered_row_count();
  is_built_ |= build_ == nullptr && build_results_.empty();
  std::vector<Item> items = std::exchange(running_items_, {});
  // A scan's callback may stop this view.
  for (size_t index = 0; index < items.size() && observer_ != nullptr; ++index) {
    if (auto* scan = std::get_if<ViewScan>(&batch.work[index])) {
      for (exec::ViewLoad& load : scan->loads) start_load(std::move(load), items[index].snapshot);
      handle_answer(items[index], std::move(scan->answer));
    } else if (const auto* load = std::get_if<LoadResult>(&batch.work[index])) {
      auto entry = loads_.extract(load->load_id);
      for (auto& read : entry.mapped().reads) enqueue_read(std::move(read));
    }
  }
  if (observer_ == nullptr) return;
  schedule_task();
  observer_->observe_progress();
}

void ViewDriver::handle_answer(Item& item, exec::ViewAnswer answer) {
  ViewRead& read = *item.read;
  const uint32_t max_load_count = plan_->get_scan_plan().is_aggregation ? kMaxMarginLoadCount : 1;
  if (answer.rows) {
    if (read.load_count < max_load_count) observer_->observe_scan(*read.plan, ScanOutcome::kHit);
    ++context_.statistics.view_hit_count;
    return read.send_result(
        {*std::move(answer.rows), item.snapshot.timestamp, metadata_, std::move(read.timing)});
  }
  if (answer.load_id == 0 || read.load_count == max_load_count) {
    return observer_->observe_scan(*read.plan,
                                   answer.is_too_far ? ScanOutcome::kTooFar : ScanOutcome::kMiss);
  }
  // By the end of the load, the view has left a given snapshot.
  if (read.snapshot) return;
  ++read.load_count;
  read.enter_stage(ViewRead::Stage::kLoad);
  loads_.at(answer.load_id).reads.push_back(std::move(item.read));
}

void ViewDriver::start_load(exec::ViewLoad load, const IssuedTimestamp& snapshot) {
  const TabletSet& tablets = feed_->get_tablets();
  std::shared_ptr<void>& operation = loads_[load.id].operation;
  context_.views.get_metrics().add_count(load.plan.sort_keys.empty() ? ViewCounter::kMarginLoads
                                                                     : ViewCounter::kSliceLoads);
  if (!load.plan.sort_keys.empty()) {
    const ScanOptions options{
        .snapshot = Snapshot{.timestamp = snapshot.timestamp,
                             .issued = std::make_shared<IssuedTimestamp>(snapshot)},
        .is_snapshot_leased = true,
        .allows_views = false};
    operation = std::make_shared<RowCollector>(
        context_, tablets.owners[0]->table, std::move(load.plan), options,
        [this, id = load.id](Result<ScanResult> result) {
          finish_load(LoadResult{id, std::move(result).transform([](ScanResult rows) {
                                   return rows.batches.empty() ? ColumnBatch()
                                                               : std::move(rows.batches[0]);
                                 })});
        });
    return;
  }
  // Each server gets twice its share of the limit, so that they do not all send the whole.
  const auto result = std::make_shared<LoadResult>(LoadResult{load.id, {}, load.plan});
  const uint64_t limit = load.plan.limit.value();
  const uint64_t server_count = std::max<uint64_t>(context_.servers.get_server_count(), 2);
  load.plan.limit = 2 * limit / std::min<uint64_t>(server_count, tablets.tablets.size()) + 1;
  const auto read = std::make_shared<PartialResultRead>(
      context_, tablets.tablets, feed_->make_read_settings(load.plan, snapshot),
      [result, limit = *load.plan.limit](const SharedBytes& bytes) -> Result<void> {
        result->partial_results.push_back(bytes);
        if (exec::count_partial_rows(bytes.get_view()) < limit) return {};
        return make_error(ErrorCode::kLimitExceeded, "a margin exceeds limit={}", limit);
      });
  read->start_calls([this, result](const Result<void>& status) {
    finish_load(status ? std::move(*result)
                       : LoadResult{result->load_id, std::unexpected(status.error())});
  });
  operation = read;
}

void ViewDriver::finish_load(LoadResult result) {
  queue_.push_back({std::move(result)});
  ++urgent_item_count_;
  schedule_task();
}

void ViewDriver::fail_view(const Error& cause) {
  if (observer_ != nullptr) observer_->observe_failure(cause);
  stop_view();
}

void ViewDriver::stop_view() {
  observer_ = nullptr;
  build_.reset();
  build_results_.clear();
  queue_.clear();
  running_items_.clear();
  loads_.clear();
}

}  // namespace nyala::client_internal
