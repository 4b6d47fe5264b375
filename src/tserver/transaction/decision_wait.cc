#include "tserver/transaction/decision_wait.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "exec/plan/plan_codec.h"

namespace nyala {
namespace {

/// The client then asks again, perhaps another replica.
constexpr Duration kMaxDecisionWait = std::chrono::seconds(1);

/// The event loop decodes a plan, and tests its keys after each task of the tablet.
constexpr size_t kMaxDecodedPlanBytes = 32 << 10;

struct AwaitedTablet {
  TabletId tablet_id;
  /// Tells the replica from one that has replaced it.
  std::weak_ptr<TabletStore> store;
  /// A new leader does not know its predecessor's prepares until it has applied this entry.
  LogIndex min_applied_index;
};

/// Tells whether a read can pass a backlog. It decodes the plan on demand.
class ReadKeys {
 public:
  explicit ReadKeys(SharedBytes encoded_plan) : encoded_plan_(std::move(encoded_plan)) {}

  Timestamp get_first_unexecuted_time(const StateSummary& summary) {
    if (summary.backlog_keys == nullptr) return summary.first_unexecuted_time;
    if (const SharedBytes encoded_plan = std::exchange(encoded_plan_, {});
        encoded_plan.get_size() != 0) {
      Result<ScanPlan> plan = decode_scan_plan(encoded_plan.get_view());
      if (plan && plan->keys) keys_ = *std::move(plan->keys);
    }
    const auto may_be_written = [&](const std::string& key) {
      return summary.backlog_keys->may_contain_key(key);
    };
    return keys_.empty() || std::ranges::any_of(keys_, may_be_written)
               ? summary.first_unexecuted_time
               : summary.first_queued_time;
  }

 private:
  SharedBytes encoded_plan_;
  std::vector<std::string> keys_;
};

bool has_reached_target(const StateSummary& summary, LogIndex min_applied_index,
                        Timestamp timestamp, WaitTarget target, ReadKeys& keys) {
  if (summary.applied_index < min_applied_index) return false;
  const bool is_decided = timestamp < summary.first_undecided_time;
  if (target == WaitTarget::kDdlDecided) return is_decided || !summary.has_undecided_ddl;
  return (timestamp < summary.first_unexecuted_time ||
          timestamp < keys.get_first_unexecuted_time(summary)) &&
         (is_decided || target == WaitTarget::kExecuted);
}

LogIndex get_min_applied_index(const Tablet& tablet, WaitTarget target) {
  if (target != WaitTarget::kDdlDecided || tablet.has_applied_earlier_terms()) return {};
  return tablet.get_replica().get_commit_index();
}

/// Requires a tablet that has reached the target.
void accept_tablet(const Tablet& tablet, ReadGrant& grant, Timestamp& max_commit_time) {
  const StateSummary& summary = tablet.get_summary();
  if (summary.close_time <= grant.timestamp || summary.split) {
    grant.rejections.push_back({tablet.get_tablet_id(), ErrorCode::kNotFound});
  } else {
    max_commit_time = std::max(max_commit_time, summary.max_commit_time);
  }
}

class DecisionWait : public std::enable_shared_from_this<DecisionWait> {
 public:
  DecisionWait(EventLoop& loop, TabletRegistry& registry, ReadGrant grant, WaitTarget target,
               ReadKeys keys, DecisionCallback on_done)
      : loop_(loop),
        registry_(registry),
        grant_(std::move(grant)),
        target_(target),
        keys_(std::move(keys)),
        on_done_(std::move(on_done)) {}

  /// Requires that one of `tablets` has not reached the target.
  void start_wait(std::span<Tablet* const> tablets) {
    for (Tablet* tablet : tablets) {
      const LogIndex min_index = get_min_applied_index(*tablet, target_);
      tablets_.push_back({tablet->get_tablet_id(), tablet->get_store(), min_index});
      if (has_reached_target(tablet->get_summary(), min_index, grant_.timestamp, target_, keys_))
        continue;
      ++pending_count_;
      tablet->observe_summary(weak_from_this(), [this, min_index](const StateSummary* summary) {
        return handle_summary(summary, min_index);
      });
    }
    timer_ =
        loop_.start_timer(kMaxDecisionWait, [self = shared_from_this()] { self->finish_wait(); });
  }

 private:
  bool handle_summary(const StateSummary* summary, LogIndex min_index) {
    if (summary != nullptr &&
        !has_reached_target(*summary, min_index, grant_.timestamp, target_, keys_)) {
      return false;
    }
    if (--pending_count_ == 0) {
      loop_.defer_task([self = shared_from_this()] { self->finish_wait(); });
    }
    return true;
  }

  void finish_wait() {
    if (!on_done_) return;
    loop_.cancel_timer(timer_);
    Timestamp max_commit_time;
    for (const auto& [tablet_id, store, min_index] : tablets_) {
      const Tablet* tablet = registry_.find_tablet(tablet_id);
      if (tablet == nullptr || tablet->get_store() != store.lock()) {
        grant_.rejections.push_back({tablet_id, ErrorCode::kNotFound});
      } else if (has_reached_target(tablet->get_summary(), min_index, grant_.timestamp, target_,
                                    keys_)) {
        accept_tablet(*tablet, grant_, max_commit_time);
      } else {
        grant_.rejections.push_back(
            {tablet_id, ErrorCode::kConflict, tablet->get_replica().get_leader_hint()});
      }
    }
    std::exchange(on_done_, nullptr)(std::move(grant_), max_commit_time);
  }

  EventLoop& loop_;
  TabletRegistry& registry_;
  ReadGrant grant_;
  const WaitTarget target_;
  ReadKeys keys_;
  DecisionCallback on_done_;
  std::vector<AwaitedTablet> tablets_;
  size_t pending_count_ = 0;
  /// Its task owns this object.
  TimerId timer_;
};

}  // namespace

void wait_for_decisions(EventLoop& loop, TabletRegistry& registry,
                        std::span<const TabletId> tablet_ids, ReadGrant grant, WaitTarget target,
                        DecisionCallback on_done, const SharedBytes& encoded_plan) {
  ReadKeys keys(encoded_plan.get_size() <= kMaxDecodedPlanBytes ? encoded_plan : SharedBytes());
  absl::flat_hash_set<TabletId> rejected_ids;
  for (const TabletRejection& rejection : grant.rejections)
    rejected_ids.insert(rejection.tablet_id);
  absl::InlinedVector<Tablet*, 64> tablets;
  bool must_wait = false;
  for (const TabletId tablet_id : tablet_ids) {
    if (rejected_ids.contains(tablet_id)) continue;
    Tablet* tablet = registry.find_tablet(tablet_id);
    if (tablet == nullptr) {
      grant.rejections.push_back({tablet_id, ErrorCode::kNotFound});
      continue;
    }
    tablets.push_back(tablet);
    must_wait |= !has_reached_target(tablet->get_summary(), get_min_applied_index(*tablet, target),
                                     grant.timestamp, target, keys);
  }
  if (must_wait) {
    return std::make_shared<DecisionWait>(loop, registry, std::move(grant), target, std::move(keys),
                                          std::move(on_done))
        ->start_wait(tablets);
  }
  Timestamp max_commit_time;
  for (const Tablet* tablet : tablets) accept_tablet(*tablet, grant, max_commit_time);
  on_done(std::move(grant), max_commit_time);
}

}  // namespace nyala
