// A client's overload control. docs/internals/overload.md has the rules.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <memory>

#include "client/admission/read_permit.h"
#include "client/scheduler.h"

namespace nyala::client_internal {

/// Divides reads into classes by their source and their measured cost. Each class has a
/// ConcurrencyLimit, and a queue in order of arrival. A read waits there before it has a snapshot,
/// because a scan that waits on a server must revert every write since its snapshot.
///
/// Only a congested class whose backlog does not shrink rejects reads. An outage or a slow read
/// therefore rejects none. Permits must not outlive this object. Thread ownership: the event loop.
class ReadAdmission {
 public:
  /// A backlog is an overload once it has not shrunk for the time that belongs to the number of
  /// waiting reads. A smaller pool of connections only slows down.
  static constexpr size_t kLargeBacklogCount = 128;
  static constexpr Duration kLargeBacklogTime = std::chrono::milliseconds(150);
  static constexpr size_t kSmallBacklogCount = 32;
  static constexpr Duration kSmallBacklogTime = std::chrono::seconds(3);
  /// An overload lasts this long after its last rejection.
  static constexpr Duration kOverloadDuration = std::chrono::seconds(1);
  /// A read then runs regardless, so that it reports an outage within its timeout.
  static constexpr Duration kMaxWait = std::chrono::seconds(10);

  explicit ReadAdmission(Scheduler& scheduler);
  ~ReadAdmission();

  /// See client_internal::request_permit.
  std::unique_ptr<ReadPermit> request_permit(const ReadKind& kind, bool may_reject,
                                             Callback<void> on_done);
  /// True if a congested class has recently made a read wait.
  bool is_limiting() const;
  size_t get_waiting_count() const { return waiting_count_; }
  uint64_t get_delayed_count() const { return delayed_count_; }

 private:
  class Permit;
  struct ReadClass;
  struct Shape {
    Duration scale_delay(Duration delay, AccessPath path) const;

    /// The run time of a read that others do not delay much, and of one that they do not delay.
    Duration cost{};
    Duration least_cost{};
    uint8_t cost_level = 0;
  };
  using PermitList = std::list<Permit*>;

  ReadClass& get_class(const ReadKind& kind);
  /// Of all cost levels.
  size_t count_running_reads(uint64_t source_hash) const;
  bool is_overloaded(ReadClass& read_class, MonotonicTime now);
  /// Grants the permits that fit the limit, and ends the waits of kMaxWait.
  void advance_queue(ReadClass& read_class);
  void reject_excess(ReadClass& read_class, MonotonicTime now);
  /// Moves a waiting permit to ready_permits_.
  void finish_wait(Permit& permit);
  const Shape& update_shape(const Permit& permit, Duration run_time);

  Scheduler& scheduler_;
  absl::flat_hash_map<uint64_t, Shape> shapes_;
  std::map<std::pair<uint64_t, uint8_t>, std::unique_ptr<ReadClass>> classes_;
  size_t max_class_count_ = 0;
  size_t permit_count_ = 0;
  size_t waiting_count_ = 0;
  uint64_t delayed_count_ = 0;
  /// Those whose callbacks are due.
  PermitList ready_permits_;
  bool is_notification_deferred_ = false;
  MonotonicTime overload_end_time_ = MonotonicTime::min();
  MonotonicTime limiting_end_time_ = MonotonicTime::min();
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
