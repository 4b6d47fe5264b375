// Sends a read-only request to a set of tablets, one call per server, until each has served it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/operation.h"
#include "client/routing/router.h"
#include "client/scheduler.h"

namespace nyala::client_internal {

struct Context;

enum class Routing : uint8_t {
  /// Follows the leader.
  kLeader,
  /// One attempt at each presumed leader. Any transient failure gives kSnapshotNotConfirmed.
  kLeaderOnce,
  /// Any replica. A silent or stalled server's tablets are reissued to others.
  kLeaderFirst,
  kFollowerFirst,
  /// Only FanOutOptions::fixed_server.
  kFixedServer,
};

/// What happens to a tablet that turns out to be split.
enum class SplitHandling : uint8_t {
  /// The fan-out ends with kSchemaMismatch.
  kFail,
  /// It is asked again, for what it has recorded.
  kRetry,
  /// Its successors take its place, at new positions.
  kFollow,
  /// The same for only the first successor, which has inherited all that the request concerns.
  kFollowFirst,
};

struct FanOutOptions {
  RpcMethod method;
  Routing routing = Routing::kLeader;
  RemoteServer* fixed_server = nullptr;
  /// How long one tablet may keep failing.
  Duration retry_timeout{};
  /// If not zero, a tablet that requires a later version gives kSchemaMismatch once the router has
  /// loaded one.
  uint32_t schema_version = 0;
  /// The timestamp that the request names, if any.
  Timestamp snapshot;
  /// If not zero, no caller waits for the result, so retries back off exponentially to this delay.
  Duration max_background_delay{};
  /// A decrease of TabletError::retry_delay shows progress, and restarts the backoff.
  bool waits_in_queue = false;
  SplitHandling split_handling = SplitHandling::kFail;
  /// For index lookups, which every replica keeps cached. With kLeaderFirst, a leader whose
  /// RemoteServer::lookup_queue is long passes tablets to followers with shorter ones.
  bool balances_queues = false;
};

/// A subclass encodes requests and consumes responses. Invariant: claim_tablets succeeds exactly
/// once for each tablet before the fan-out succeeds. Finishing or destroying it cancels its
/// pending calls, so that the servers stop their work.
class FanOut {
 public:
  FanOut(Context& context, TabletSet tablets, FanOutOptions options);
  virtual ~FanOut() { cancel_calls(); }

  /// `on_done` never runs inside this call, and may destroy the fan-out.
  void start_calls(Callback<void> on_done);

 protected:
  /// `positions` are ascending within one attempt and index get_tablet_set().tablets.
  virtual std::string encode_request(std::span<const uint32_t> positions, Duration timeout) = 0;
  /// Claims the tablets that `response` served, and returns its errors for the others. An error of
  /// its own applies to every tablet that it did not claim, and is final if it claimed any.
  virtual Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& response) = 0;

  /// Marks all of `ids` served, or none if another call has served one of them. kCorruption if the
  /// current call did not request one.
  Result<bool> claim_tablets(std::span<const TabletId> ids);
  bool is_served(uint32_t position) const { return progress_[position].is_served; }
  /// Returns nothing unless the current call has requested the tablet.
  std::optional<uint32_t> find_position(TabletId id);
  /// Requires a tablet that the current call has claimed.
  uint32_t get_position(TabletId id) { return *find_position(id); }
  std::span<const uint32_t> get_current_positions() const { return current_call_->positions; }
  /// Call it with what the current response says of the wait before its work.
  void record_queue_wait(Duration wait) const;
  const Address& get_current_address() const { return current_call_->server->address; }
  /// Both count from start_calls.
  Duration get_current_call_start() const { return current_call_->start_time - start_time_; }
  Duration get_elapsed_time() const;
  /// Of the current call, which is that of encode_request or handle_response.
  const std::vector<TabletId>& get_tablet_ids() const { return current_call_->tablet_ids; }
  /// For `positions`, the tablets that the fan-out began with, or none if it has followed no split.
  std::vector<TabletId> get_initial_tablet_ids(std::span<const uint32_t> positions) const;
  /// Returns the position of the initial tablet that had the keys of the one at `position`.
  uint32_t get_initial_position(uint32_t position) const;
  const TabletSet& get_tablet_set() const { return tablets_; }

  Context& context_;

 private:
  /// It is small, because each response visits tablets all over progress_.
  struct TabletProgress {
    /// The latest attempt, or 0 between attempts. Only its failure causes a retry.
    uint32_t call_id = 0;
    uint32_t attempt_count : 30 = 0;
    bool is_served : 1 = false;
    bool is_reissued : 1 = false;
  };
  struct TabletFailures {
    MonotonicTime first_failure_time;
    uint32_t too_old_count = 0;
    /// These two are for FanOutOptions::waits_in_queue.
    Duration last_retry_delay = Duration::max();
    MonotonicTime progress_time;
  };

  struct Call {
    RemoteServer* server = nullptr;
    MonotonicTime start_time;
    std::vector<uint32_t> positions;
    /// Parallel to `positions`.
    std::vector<TabletId> tablet_ids;
    RpcCallId rpc_id;
    /// See ServerPool::record_confirmed_call.
    uint64_t call_number = 0;
  };

  RemoteServer& choose_server(uint32_t position);
  RemoteServer& choose_by_queue(const RemoteTablet& tablet, MonotonicTime now) const;
  void send_calls(std::span<const uint32_t> positions);
  void finish_call(uint32_t call_id, const Result<SharedBytes>& response);
  Result<void> account_for_tablets(uint32_t call_id, const Call& call,
                                   const Result<std::vector<TabletError>>& failures);
  Result<void> handle_failure(uint32_t position, const Call& call, const TabletError& failure);
  void schedule_retry(uint32_t position, Duration delay);
  void follow_split(uint32_t position);
  /// Reissues the tablets whose calls wait for a silent server. The original calls continue.
  void check_calls();
  /// Requires a silent or unresponsive server. Adds the positions that another should get.
  Result<void> check_call(uint32_t call_id, const Call& call, MonotonicTime now,
                          std::vector<uint32_t>& reissued_positions);
  /// True if the tablet should not wait for `call`, whose server is silent or unresponsive.
  bool should_leave_server(const RemoteTablet& tablet, const Call& call, MonotonicTime now) const;
  /// Returns false unless choose_server now returns a replica that can replace `server`.
  bool prepare_reissue(uint32_t position, const RemoteServer& server);
  bool has_timed_out(uint32_t position, const Call& call, MonotonicTime now) const;
  bool has_pending_call(const RemoteServer& server, uint32_t position) const;
  void cancel_calls();
  void finish_fan_out(Result<void> result);

  TabletSet tablets_;
  FanOutOptions options_;
  std::vector<TabletProgress> progress_;
  /// By position, for the tablets that have failed.
  absl::flat_hash_map<uint32_t, TabletFailures> failures_;
  size_t unserved_count_;
  /// Has each position that follow_split has added. See get_initial_position.
  std::map<uint32_t, uint32_t> initial_positions_;
  std::map<uint32_t, Call> calls_;
  uint32_t last_call_id_ = 0;

  /// The call whose request is being encoded, or whose response is being handled. Responses usually
  /// keep the request's order, which find_position follows with a cursor; otherwise it builds the
  /// index.
  const Call* current_call_ = nullptr;
  size_t cursor_ = 0;
  absl::flat_hash_map<TabletId, uint32_t> current_positions_;

  MonotonicTime start_time_;
  bool has_large_response_ = false;
  std::vector<uint32_t> retry_positions_;
  Timer retry_timer_;
  std::optional<Ticker> ticker_;
  Callback<void> on_done_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
