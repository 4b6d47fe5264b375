#include "client/admission/read_admission.h"

#include <algorithm>
#include <array>

#include "client/admission/concurrency_limit.h"
#include "client/scan/combined_lookup.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

struct CostLevel {
  Duration max_cost{};
  /// Cheaper classes accept more delay, so the expensive ones yield a shared bottleneck to them.
  Duration target_delay{};
  size_t initial_limit = 0;
};

/// The first is for a shape without a sample.
constexpr std::array kCostLevels = {CostLevel{0s, 100ms, 32}, CostLevel{4ms, 150ms, 128},
                                    CostLevel{32ms, 100ms, 64}, CostLevel{256ms, 60ms, 32},
                                    CostLevel{Duration::max(), 60ms, 16}};
constexpr size_t kInitialIndexLimit = 128;
constexpr size_t kInitialLookupLimit = 8;
/// The delay of a view's reads does not include that of the servers.
constexpr Duration kViewTargetDelay = 100ms;
/// The limit of a class while its reads wait for other work, such as the build of their view.
constexpr size_t kBacklogLimit = 32;
/// A greater run time of a read that ran beside others may be mostly their delay.
constexpr Duration kMaxContendedCost = 64ms;
/// A scan of all rows reverts the writes of its delay, which lowers the capacity. So the two delays
/// above shrink, down to this fraction, with the least cost of a plan below kFullDelayCost. A
/// greater least cost shows a slow network, whose noise must not count as congestion.
constexpr double kMinDelayScale = 0.25;
constexpr Duration kFullDelayCost = 20ms;
/// A client that runs one scan of all rows at a time cannot lower its concurrency. So it pauses for
/// this multiple of the servers' excess queueing delay, which moves most of the wait of many such
/// clients ahead of their snapshots.
constexpr int kPauseFactor = 8;
constexpr Duration kMaxPause = 2s;
constexpr size_t kMaxShapeCount = 4096;
constexpr size_t kMinMaxClassCount = 1024;

size_t get_initial_limit(AccessPath path, uint8_t cost_level) {
  using enum AccessPath;
  // The reads of one such class need different tablets, so those that wait for an unavailable one
  // must not fill it.
  if (path == kKeys || path == kOneTablet || path == kView) return ConcurrencyLimit::kMaxLimit;
  if (path == kLookup) return kInitialLookupLimit;
  return path == kIndex && cost_level == 0 ? kInitialIndexLimit
                                           : kCostLevels[cost_level].initial_limit;
}

/// A shape keeps its level until its cost is twice beyond the level's bounds.
uint8_t choose_cost_level(uint8_t level, Duration cost) {
  if (level != 0 && cost * 2 >= kCostLevels[level - 1].max_cost &&
      cost / 2 <= kCostLevels[level].max_cost) {
    return level;
  }
  for (level = 1; cost > kCostLevels[level].max_cost;) ++level;
  return level;
}

}  // namespace

struct ReadAdmission::ReadClass {
  ReadClass(Scheduler& scheduler, const ReadKind& kind, uint8_t cost_level)
      : source_hash(kind.source_hash),
        path(kind.path),
        limit(get_initial_limit(kind.path, cost_level)),
        target_delay(kind.path == AccessPath::kView ? kViewTargetDelay
                                                    : kCostLevels[cost_level].target_delay),
        wait_timer(scheduler) {}

  size_t count_reads() const { return running_count + queue.size(); }
  /// Under overload, a read waits for about half of the latency of a running one.
  size_t get_max_queue_length() const { return get_max_running_count() / 2 + 1; }
  /// The limit counts plans, and a plan of lookups has many at almost the cost of one.
  size_t get_reads_per_plan() const {
    return path == AccessPath::kLookup ? CombinedLookup::kMaxMemberCount : 1;
  }
  size_t get_max_running_count() const { return limit.get_limit() * get_reads_per_plan(); }
  size_t count_plans(size_t read_count) const {
    return (read_count + get_reads_per_plan() - 1) / get_reads_per_plan();
  }

  bool has_capacity(MonotonicTime now) const {
    return running_count < get_max_running_count() && !is_paused(now);
  }
  /// A second read shows that the client is not sequential.
  bool is_paused(MonotonicTime now) const { return now < pause_end_time && count_reads() <= 1; }
  void record_queue_wait(Duration excess_wait, MonotonicTime now) {
    std::shift_left(excess_waits.begin(), excess_waits.end(), 1);
    excess_waits.back() = excess_wait;
    pause_end_time =
        now + std::clamp(kPauseFactor * std::ranges::min(excess_waits), Duration(), kMaxPause);
  }

  const uint64_t source_hash;
  const AccessPath path;
  ConcurrencyLimit limit;
  const Duration target_delay;
  size_t running_count = 0;
  PermitList queue;
  Timer wait_timer;
  /// Since when the class has been congested with a queue, and count_reads and permit_count_ then.
  MonotonicTime backlog_start_time;
  size_t backlog_start_count = 0;
  size_t backlog_start_permit_count = 0;
  MonotonicTime overload_end_time = MonotonicTime::min();
  /// Of the last reads; see kPauseFactor. Fewer long ones usually show a stall.
  std::array<Duration, 4> excess_waits{};
  MonotonicTime pause_end_time = MonotonicTime::min();
};

class ReadAdmission::Permit final : public ReadPermit {
 public:
  Permit(ReadAdmission& admission, ReadClass& owner, uint64_t shape)
      : read_class(&owner), shape_hash(shape), admission_(admission) {
    ++admission_.permit_count_;
  }
  Permit(const Permit&) = delete;
  ~Permit() override {
    --admission_.permit_count_;
    if (list != nullptr) list->erase(position);
    if (read_class == nullptr) return;
    if (!is_running()) {
      --admission_.waiting_count_;
      return;
    }
    --read_class->running_count;
    admission_.advance_queue(*read_class);
  }

  bool is_granted() const override { return is_running() && list == nullptr; }
  bool is_running() const { return running_count != 0; }
  void start_read(MonotonicTime now) {
    running_count = ++read_class->running_count;
    start_time = now;
    is_uncontended =
        admission_.count_running_reads(read_class->source_hash) <= ConcurrencyLimit::kMinLimit;
  }

  void record_success(Duration queue_wait, Duration unrelated_wait) override {
    if (has_backlog_) return;
    const MonotonicTime now = admission_.scheduler_.get_time();
    const Duration run_time = std::max(now - start_time - queue_wait - unrelated_wait, Duration());
    const Shape& shape = admission_.update_shape(*this, run_time);
    const Duration cost = shape.cost;
    const Duration target_delay =
        shape.scale_delay(read_class->target_delay, read_class->path) + cost / 4;
    const bool is_sequential = cpu_time_ && running_count == 1 && read_class->count_reads() == 1;
    if (read_class->path == AccessPath::kTablets)
      read_class->record_queue_wait(
          is_sequential ? queue_wait - *cpu_time_ - target_delay : Duration(), now);
    read_class->limit.add_sample({.running_count = read_class->count_plans(running_count),
                                  .latency = now - start_time,
                                  .delay = queue_wait + std::max(run_time - cost, Duration()),
                                  .target_delay = target_delay},
                                 read_class->count_plans(read_class->running_count), now);
  }
  void record_cpu_time(Duration cpu_time) override { cpu_time_ = cpu_time; }
  void record_backlog() override {
    has_backlog_ = true;
    read_class->limit.set_congested(kBacklogLimit, admission_.scheduler_.get_time());
  }

  /// Null once it is rejected.
  ReadClass* read_class;
  const uint64_t shape_hash;
  bool may_reject = false;
  /// Of the wait, and then of the read.
  MonotonicTime start_time;
  /// See ConcurrencyLimit::Sample. 0 until the grant.
  size_t running_count = 0;
  bool is_uncontended = false;
  /// The queue of its class, ready_permits_ or null.
  PermitList* list = nullptr;
  PermitList::iterator position;
  Result<void> result;
  Callback<void> on_done;

 private:
  ReadAdmission& admission_;
  bool has_backlog_ = false;
  /// The read's own work may explain this much of its wait. Without it, no pause follows.
  std::optional<Duration> cpu_time_;
};

ReadAdmission::ReadAdmission(Scheduler& scheduler) : scheduler_(scheduler) {}

ReadAdmission::~ReadAdmission() = default;

bool ReadAdmission::is_limiting() const { return scheduler_.get_time() < limiting_end_time_; }

ReadAdmission::ReadClass& ReadAdmission::get_class(const ReadKind& kind) {
  const auto shape = shapes_.find(kind.shape_hash);
  const uint8_t cost_level =
      shape != shapes_.end() && kind.path != AccessPath::kView ? shape->second.cost_level : 0;
  if (classes_.size() > max_class_count_) {
    std::erase_if(classes_, [](const auto& entry) { return entry.second->count_reads() == 0; });
    max_class_count_ = std::max(kMinMaxClassCount, 2 * classes_.size());
  }
  std::unique_ptr<ReadClass>& read_class = classes_[{kind.source_hash, cost_level}];
  if (!read_class) read_class = std::make_unique<ReadClass>(scheduler_, kind, cost_level);
  return *read_class;
}

size_t ReadAdmission::count_running_reads(uint64_t source_hash) const {
  size_t running_count = 0;
  for (auto entry = classes_.lower_bound({source_hash, 0});
       entry != classes_.end() && entry->first.first == source_hash; ++entry) {
    running_count += entry->second->running_count;
  }
  return running_count;
}

std::unique_ptr<ReadPermit> ReadAdmission::request_permit(const ReadKind& kind, bool may_reject,
                                                          Callback<void> on_done) {
  ReadClass& read_class = get_class(kind);
  auto permit = std::make_unique<Permit>(*this, read_class, kind.shape_hash);
  const MonotonicTime now = scheduler_.get_time();
  if (read_class.count_reads() == 0) read_class.limit.end_old_congestion(now);
  if (read_class.queue.empty() && read_class.has_capacity(now)) {
    permit->start_read(now);
    return permit;
  }
  const bool rejects_excess =
      is_overloaded(read_class, now) && (!kind.has_waited || now < read_class.overload_end_time);
  if (read_class.limit.is_congested()) limiting_end_time_ = now + kOverloadDuration;
  permit->may_reject = may_reject;
  permit->start_time = now;
  permit->on_done = std::move(on_done);
  permit->list = &read_class.queue;
  permit->position = read_class.queue.insert(read_class.queue.end(), permit.get());
  ++waiting_count_;
  ++delayed_count_;
  if (rejects_excess) reject_excess(read_class, now);
  advance_queue(read_class);
  return permit;
}

bool ReadAdmission::is_overloaded(ReadClass& read_class, MonotonicTime now) {
  if (read_class.limit.is_congested()) {
    if (now < read_class.overload_end_time) return true;
    if (!read_class.queue.empty()) {
      const bool is_large = waiting_count_ >= kLargeBacklogCount || now < overload_end_time_;
      if ((!is_large && waiting_count_ < kSmallBacklogCount) ||
          now - read_class.backlog_start_time < (is_large ? kLargeBacklogTime : kSmallBacklogTime))
        return false;
      // After a stall, the backlog of one class can grow while those of the others shrink.
      if (read_class.count_reads() >= read_class.backlog_start_count &&
          permit_count_ >= read_class.backlog_start_permit_count) {
        return true;
      }
    }
  }
  read_class.backlog_start_time = now;
  read_class.backlog_start_count = read_class.count_reads();
  read_class.backlog_start_permit_count = permit_count_;
  return false;
}

void ReadAdmission::reject_excess(ReadClass& read_class, MonotonicTime now) {
  PermitList& queue = read_class.queue;
  // During an overload, only the newest permit can be an excess that may be rejected.
  const bool checks_all = now >= read_class.overload_end_time;
  for (auto end = queue.end();
       end != queue.begin() && queue.size() > read_class.get_max_queue_length();) {
    Permit& permit = **std::prev(end);
    if (permit.may_reject) {
      permit.result = make_error(
          ErrorCode::kResourceExhausted,
          "the cluster is overloaded with reads of this kind, retry later: running_reads={}",
          read_class.running_count);
      finish_wait(permit);
      permit.read_class = nullptr;
      overload_end_time_ = read_class.overload_end_time = now + kOverloadDuration;
    } else {
      --end;
    }
    if (!checks_all) break;
  }
}

void ReadAdmission::advance_queue(ReadClass& read_class) {
  if (read_class.queue.empty()) return;
  const MonotonicTime now = scheduler_.get_time();
  while (!read_class.queue.empty()) {
    Permit& permit = *read_class.queue.front();
    const Duration remaining_time = permit.start_time + kMaxWait - now;
    if (!read_class.has_capacity(now) && remaining_time > 0s) {
      const Duration delay = read_class.is_paused(now)
                                 ? std::min(read_class.pause_end_time - now, remaining_time)
                                 : remaining_time;
      if (read_class.wait_timer.is_pending() && !read_class.is_paused(now)) return;
      return read_class.wait_timer.start_timer(delay,
                                               [this, &read_class] { advance_queue(read_class); });
    }
    read_class.pause_end_time = now;
    permit.start_read(now);
    finish_wait(permit);
  }
}

// The reads that one batch of responses admits start in one iteration, and so share a round.
void ReadAdmission::finish_wait(Permit& permit) {
  ready_permits_.splice(ready_permits_.end(), *permit.list, permit.position);
  permit.list = &ready_permits_;
  --waiting_count_;
  if (std::exchange(is_notification_deferred_, true)) return;
  scheduler_.get_loop().defer_task(lifetime_.guard_callback([this] {
    while (!ready_permits_.empty()) {
      Permit& ready = *ready_permits_.front();
      ready_permits_.pop_front();
      ready.list = nullptr;
      std::exchange(ready.on_done, nullptr)(std::move(ready.result));
    }
    is_notification_deferred_ = false;
  }));
}

Duration ReadAdmission::Shape::scale_delay(Duration delay, AccessPath path) const {
  if (path != AccessPath::kTablets) return delay;
  const double scale = std::chrono::duration<double>(least_cost) / kFullDelayCost;
  return duration_cast<Duration>(delay * std::clamp(scale, kMinDelayScale, 1.0));
}

const ReadAdmission::Shape& ReadAdmission::update_shape(const Permit& permit, Duration run_time) {
  if (shapes_.size() == kMaxShapeCount) shapes_.clear();
  Shape& shape = shapes_.try_emplace(permit.shape_hash, run_time, run_time).first->second;
  // If the cost followed a delay that the limit is to prevent, nothing would count as a delay.
  const auto add_sample = [&](Duration& mean, Duration max_contended_cost) {
    const Duration max_sample =
        permit.is_uncontended ? run_time : std::max(mean, max_contended_cost);
    mean += (std::min(run_time, max_sample) - mean) / 8;
  };
  add_sample(shape.least_cost, {});
  add_sample(shape.cost, shape.scale_delay(kMaxContendedCost, permit.read_class->path));
  const uint8_t cost_level = choose_cost_level(shape.cost_level, shape.cost);
  const ReadClass& old_class = *permit.read_class;
  if (std::exchange(shape.cost_level, cost_level) == cost_level || !old_class.limit.is_congested())
    return shape;
  // The initial limit of an unused class would admit the excess again.
  ReadClass& new_class = get_class({old_class.path, old_class.source_hash, permit.shape_hash});
  if (new_class.count_reads() == 0) {
    new_class.limit.set_congested(old_class.limit.get_limit(), scheduler_.get_time());
    new_class.overload_end_time = old_class.overload_end_time;
  }
  return shape;
}

}  // namespace nyala::client_internal
