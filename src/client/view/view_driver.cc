#include "client/view/view_driver.h"

#include <algorithm>

#include "client/context.h"
#include "client/scan/table_scanner.h"
#include "exec/view/first_rows_view.h"

namespace nyala::client_internal {
namespace {

/// Steps that no scan follows wait until they have this RowChanges::cost, or are this many.
constexpr uint64_t kMinTaskCost = 2048;
constexpr size_t kMaxWaitingStepCount = 64;
/// The answers of a task wait for its last item.
constexpr size_t kMaxTaskScanCount = 32;
/// A margin may need a second load after one that ran already, and a third after it was too large.
constexpr uint32_t kMaxMarginLoadCount = 3;
/// A scan at a given snapshot needs another private step after each load or catch-up.
constexpr uint32_t kMaxPrivateStepCount = 4;
constexpr long kMaxPrivateReadCount = 64;
/// If its snapshot is this far ahead of the view, as in a blocking client, it waits for a round.
constexpr Duration kMaxPrivateLead = std::chrono::seconds(1);
/// What a decoded step takes for each of its encoded bytes.
constexpr size_t kDecodedStepFactor = 4;
/// About the least memory of a slice.
constexpr size_t kMinSliceBytes = 1024;

}  // namespace

ViewDriver::ViewDriver(Context& context, std::shared_ptr<ChangeFeed> feed,
                       std::shared_ptr<const exec::ViewPlan> plan, const exec::ViewOptions& options,
                       Observer& observer)
    : context_(context),
      feed_(std::move(feed)),
      options_(options),
      plan_(std::move(plan)),
      columns_(plan_->list_columns()),
      observer_(&observer),
      view_(exec::View::create_view(*plan_, options)) {}

void ViewDriver::start_subscription(const IssuedTimestamp& snapshot) {
  snapshot_ = last_snapshot_ = snapshot;
}

void ViewDriver::add_step(const std::shared_ptr<FeedStep>& step) {
  if (observer_ == nullptr) return;
  last_snapshot_ = step->snapshot;
  enqueue_item({step});
  if (queued_bytes_ * kDecodedStepFactor > 2 * options_.memory_limit_bytes) {
    return fail_view({ErrorCode::kResourceExhausted,
                      fmt::format("a view is too far behind: queued_bytes={}", queued_bytes_)});
  }
  observer_->observe_step(*step);
}

// The feed's error says nothing about the plan, so it must not count as a lasting one of the view.
void ViewDriver::end_subscription(const Error& cause) {
  fail_view({ErrorCode::kUnavailable, cause.message});
}

void ViewDriver::add_read(std::unique_ptr<ViewRead> read) {
  read->enter_stage(ViewRead::Stage::kRound);
  read->view_token = read_token_;
  if (read->snapshot &&
      read->snapshot->timestamp <= add_duration(last_snapshot_.timestamp, kMaxPrivateLead)) {
    return enqueue_read(std::move(read));
  }
  if (!read->snapshot && !plan_->get_scan_plan().is_aggregation) preload_slice(*read);
  auto waiter = [driver = weak_from_this(),
                 read = std::move(read)](const Result<const FeedStep*>& result) mutable {
    const std::shared_ptr<ViewDriver> self = driver.lock();
    if (self == nullptr) return;
    if (!result) return read->report_timeout(result.error());
    const FeedStep& step = **result;
    self->metadata_.add_metadata(step.metadata);
    read->min_timestamp = step.snapshot.timestamp;
    read->timing = step.timing;
    self->enqueue_read(std::move(read));
  };
  feed_->wait_for_latest(std::move(waiter));
}

void ViewDriver::add_stale_read(std::unique_ptr<ViewRead> read, const StalenessBound& bound) {
  // The next step then ends in time for the next scan.
  feed_->limit_idle_interval(
      (context_.scheduler.get_loop().get_monotonic_time() - bound.min_fetch_time) / 3);
  const std::optional<Timestamp> min_timestamp =
      context_.timestamps.get_recent_snapshots().find_min_timestamp(bound);
  if (!min_timestamp || last_snapshot_.timestamp < *min_timestamp) return add_read(std::move(read));
  read->view_token = read_token_;
  read->min_timestamp = *min_timestamp;
  enqueue_read(std::move(read));
}

void ViewDriver::preload_slice(ViewRead& read) {
  if (requested_slices_.size() > options_.memory_limit_bytes / kMinSliceBytes)
    requested_slices_.clear();
  const uint64_t hash = hash_bytes(exec::FirstRowsView::encode_slice_key(*read.plan));
  if (!requested_slices_.insert(hash).second || observer_ == nullptr || !last_snapshot_.timestamp ||
      !is_recent_snapshot(context_, last_snapshot_.timestamp)) {
    return;
  }
  read.is_preloaded = true;
  enqueue_item({ViewScan{read.plan}});
}

void ViewDriver::enqueue_read(std::unique_ptr<ViewRead> read) {
  if (observer_ == nullptr || read->is_cancelled()) return;
  read->enter_stage(is_suspended_ ? ViewRead::Stage::kLoad : ViewRead::Stage::kQueue);
  Item item{ViewScan{read->plan}};
  if (read->snapshot && read->snapshot->timestamp != last_snapshot_.timestamp) {
    if (++read->private_step_count > kMaxPrivateStepCount) return;
    item.private_read = start_private_read(*read->snapshot);
    if (item.private_read == nullptr) return;
    if (!is_suspended_) read->enter_stage(ViewRead::Stage::kRound);
  }
  item.read = std::move(read);
  enqueue_item(std::move(item));
}

std::unique_ptr<ViewDriver::PrivateRead> ViewDriver::start_private_read(
    const IssuedTimestamp& snapshot) {
  if (private_read_token_.use_count() > kMaxPrivateReadCount ||
      snapshot.tablet_id != last_snapshot_.tablet_id ||
      !is_recent_snapshot(context_, snapshot.timestamp)) {
    return nullptr;
  }
  context_.views.get_metrics().add_count(ViewCounter::kPrivateSteps);
  auto read = std::make_unique<PrivateRead>(last_snapshot_.timestamp, std::make_shared<FeedStep>(),
                                            nullptr, private_read_token_);
  read->step->snapshot = snapshot;
  read->step->columns = columns_;
  read->calls = feed_->make_step_read(last_snapshot_, *read->step, /*limits_rows=*/true);
  read->calls->start_calls([this, &read = *read](const Result<void>& result) {
    if (result) read.step->timing = read.calls->get_timing();
    read.step->is_gap |= !result;
    schedule_task();
    read.calls.reset();
  });
  return read;
}

bool ViewDriver::prepare_scan(Item& item) {
  ViewRead& read = *item.read;
  if (read.is_cancelled()) return false;
  const std::unique_ptr<PrivateRead> private_read = std::move(item.private_read);
  // A catch-up may have taken the view to another snapshot than the queue would have.
  if (!read.snapshot ? snapshot_.timestamp < read.min_timestamp
                     : snapshot_.timestamp !=
                           (private_read ? private_read->origin : read.snapshot->timestamp)) {
    add_read(std::move(item.read));
    return false;
  }
  if (private_read == nullptr) return true;
  const FeedStep& step = *private_read->step;
  if (step.is_gap || !feed_->has_same_epochs(step)) return false;
  metadata_.add_metadata(step.metadata);
  read.timing = step.timing;
  item.snapshot = step.snapshot;
  std::get<ViewScan>(item.work).private_step = private_read->step;
  return true;
}

void ViewDriver::enqueue_update(ViewUpdate update, UpdateCallback on_done) {
  enqueue_item({std::move(update), nullptr, std::move(on_done)});
}

void ViewDriver::submit_update(ViewUpdate update, UpdateCallback on_done) {
  submitted_items_.push_back({std::move(update), nullptr, std::move(on_done)});
  schedule_task();
}

void ViewDriver::enqueue_item(Item item) {
  if (const FeedStep* step = item.find_step()) {
    queued_cost_ += step->cost;
    queued_bytes_ += step->size_bytes;
  }
  urgent_item_count_ += item.is_urgent() ? 1 : 0;
  queue_.push_back(std::move(item));
  schedule_task();
}

ViewDriver::Item ViewDriver::dequeue_item() {
  Item item = std::move(queue_.front());
  queue_.pop_front();
  if (const FeedStep* step = item.find_step()) {
    snapshot_ = step->snapshot;
    metadata_.add_metadata(step->metadata);
    queued_cost_ -= step->cost;
    queued_bytes_ -= step->size_bytes;
  }
  urgent_item_count_ -= item.is_urgent() ? 1 : 0;
  return item;
}

bool ViewDriver::has_queued_reads() const {
  return std::ranges::any_of(queue_, [](const Item& item) { return item.read != nullptr; });
}

void ViewDriver::resume_queue() {
  is_suspended_ = false;
  schedule_task();
}

void ViewDriver::skip_steps() {
  for (size_t count = queue_.size(); count > 0; --count) {
    Item item = dequeue_item();
    if (item.read == nullptr) continue;
    item.read->enter_stage(ViewRead::Stage::kLoad);
    enqueue_item(std::move(item));
  }
}

void ViewDriver::replace_view() {
  ++task_number_;
  submitted_items_.clear();
  running_items_.clear();
  view_ = exec::View::create_view(*plan_, options_);
}

void ViewDriver::handle_gap() {
  context_.views.get_metrics().add_count(ViewCounter::kCatchUps);
  suspend_queue();
  gap_step_ = std::make_shared<FeedStep>();
  gap_step_->snapshot = queue_.front().find_step()->snapshot;
  gap_step_->columns = columns_;
  gap_read_ = feed_->make_step_read(snapshot_, *gap_step_, /*limits_rows=*/false);
  gap_read_->start_calls([this](const Result<void>& result) {
    if (!result || gap_step_->is_gap) {
      context_.views.get_metrics().add_count(ViewCounter::kFailedCatchUps);
      return fail_view({ErrorCode::kUnavailable, "the changes of a step are too many or unknown"});
    }
    gap_read_.reset();
    const FeedStep& gap = *queue_.front().find_step();
    queued_cost_ += gap_step_->cost - gap.cost;
    queued_bytes_ += gap_step_->size_bytes - gap.size_bytes;
    queue_.front().work = std::move(gap_step_);
    resume_queue();
  });
}

void ViewDriver::schedule_task() {
  const bool is_due = !submitted_items_.empty() ||
                      (!is_suspended_ && (urgent_item_count_ != 0 || queued_cost_ >= kMinTaskCost ||
                                          queue_.size() >= kMaxWaitingStepCount));
  if (!is_due || view_ == nullptr || std::exchange(is_task_scheduled_, true)) return;
  context_.scheduler.get_loop().defer_task([driver = weak_from_this()] {
    if (const std::shared_ptr<ViewDriver> self = driver.lock()) self->start_task();
  });
}

void ViewDriver::start_task() {
  is_task_scheduled_ = false;
  // take_items can schedule this call before its own task takes the view. That task's end repeats
  // it.
  if (observer_ == nullptr || view_ == nullptr) return;
  running_items_ = std::exchange(submitted_items_, {});
  take_items();
  if (running_items_.empty()) return;
  task_start_time_ = context_.scheduler.get_time();
  ViewWorkBatch batch{std::move(view_)};
  for (Item& item : running_items_) batch.work.push_back(std::move(item.work));
  context_.environment.get_executor().submit_task(
      TaskPriority::kShortScan, [&loop = context_.scheduler.get_loop(), driver = weak_from_this(),
                                 batch = std::move(batch), number = ++task_number_] mutable {
        batch.run_work();
        loop.post_task([driver = std::move(driver), batch = std::move(batch), number] mutable {
          const auto self = driver.lock();
          if (self != nullptr && self->task_number_ == number) self->finish_task(std::move(batch));
        });
      });
}

void ViewDriver::take_items() {
  for (size_t scan_count = 0;
       !is_suspended_ && !queue_.empty() && scan_count < kMaxTaskScanCount;) {
    if (const FeedStep* step = queue_.front().find_step(); step != nullptr && step->is_gap) {
      if (running_items_.empty()) handle_gap();
      return;
    }
    if (const Item& next = queue_.front();
        next.private_read && next.private_read->calls && !next.read->is_cancelled()) {
      return;
    }
    Item item = dequeue_item();
    item.snapshot = snapshot_;
    if (item.read != nullptr) {
      if (!prepare_scan(item)) continue;
      ++scan_count;
    }
    running_items_.push_back(std::move(item));
  }
}

void ViewDriver::finish_task(ViewWorkBatch batch) {
  if (observer_ == nullptr) return;
  context_.views.get_metrics().add_count(
      ViewCounter::kTaskMicroseconds,
      (context_.scheduler.get_time() - task_start_time_) / std::chrono::microseconds(1));
  if (!batch.result) return handle_failure(batch.result.error());
  view_ = std::move(batch.view);
  size_bytes_ = batch.view_bytes;
  covered_row_count_ = view_->get_covered_row_count();
  std::vector<Item> items = std::exchange(running_items_, {});
  // A scan's callback may stop this view.
  for (size_t index = 0; index < items.size() && observer_ != nullptr; ++index) {
    if (auto* scan = std::get_if<ViewScan>(&batch.work[index])) {
      for (exec::ViewLoad& load : scan->loads)
        schedule_load(std::move(load), items[index].snapshot);
      if (items[index].read != nullptr) handle_answer(items[index], std::move(scan->answer));
    } else if (const auto* load = std::get_if<LoadResult>(&batch.work[index])) {
      auto entry = loads_.extract(load->load_id);
      for (auto& read : entry.mapped().reads) enqueue_read(std::move(read));
    } else if (items[index].on_done) {
      items[index].on_done();
    }
  }
  if (observer_ == nullptr) return;
  inspect_view();
  schedule_task();
  observer_->observe_progress();
}

void ViewDriver::handle_answer(Item& item, exec::ViewAnswer answer) {
  ViewRead& read = *item.read;
  const uint32_t max_load_count = plan_->get_scan_plan().is_aggregation ? kMaxMarginLoadCount : 1;
  if (answer.rows) {
    if (read.load_count < max_load_count && !read.is_preloaded)
      observer_->observe_scan(*read.plan, ScanOutcome::kHit);
    plan_ = read.plan;
    ++context_.statistics.view_hit_count;
    return read.send_result(
        {*std::move(answer.rows), item.snapshot.timestamp, metadata_, std::move(read.timing)});
  }
  if ((answer.load_id == 0 && !answer.needs_margin) || read.load_count == max_load_count) {
    return observer_->observe_scan(*read.plan,
                                   answer.is_too_far ? ScanOutcome::kTooFar : ScanOutcome::kMiss);
  }
  // By the end of the load, the view has left a given snapshot, and the tablets are as fast.
  if (read.snapshot && !answer.needs_margin) return;
  ++read.load_count;
  read.enter_stage(ViewRead::Stage::kLoad);
  if (answer.needs_margin) return wait_for_margin(std::move(item.read));
  loads_.at(answer.load_id).reads.push_back(std::move(item.read));
}

void ViewDriver::schedule_load(exec::ViewLoad load, const IssuedTimestamp& snapshot) {
  loads_.try_emplace(load.id);
  feed_->run_with_next_round([driver = weak_from_this(), load = std::move(load), snapshot] mutable {
    const std::shared_ptr<ViewDriver> self = driver.lock();
    if (self != nullptr && !self->is_stopped()) self->start_load(std::move(load), snapshot);
  });
}

void ViewDriver::start_load(exec::ViewLoad load, const IssuedTimestamp& snapshot) {
  const TabletSet& tablets = feed_->get_tablets();
  std::shared_ptr<void>& operation = loads_.at(load.id).operation;
  context_.views.get_metrics().add_count(ViewCounter::kSliceLoads);
  const ScanOptions options{
      .snapshot = Snapshot{.timestamp = snapshot.timestamp,
                           .issued = std::make_shared<IssuedTimestamp>(snapshot)},
      .is_snapshot_leased = true,
      // The longer it waited for admission, the more writes it would have to revert.
      .may_reject = true,
      .allows_views = false};
  operation = std::make_shared<RowCollector>(
      context_, tablets.owners[0]->table, std::move(load.plan), options,
      [this, id = load.id](Result<ScanResult> result) {
        // These read the tablets, which is not the view's fault.
        if (!result) loads_.at(id).reads.clear();
        enqueue_item({LoadResult{id, std::move(result).transform([](ScanResult rows) {
                                   return rows.batches.empty() ? ColumnBatch()
                                                               : std::move(rows.batches[0]);
                                 })}});
      });
}

void ViewDriver::fail_view(const Error& cause) {
  if (observer_ != nullptr) observer_->observe_failure(cause);
  stop_view();
}

void ViewDriver::stop_view() {
  observer_ = nullptr;
  gap_read_.reset();
  submitted_items_.clear();
  queue_.clear();
  running_items_.clear();
  loads_.clear();
}

}  // namespace nyala::client_internal
