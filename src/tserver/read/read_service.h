// The requests that read: latest snapshots, scans, row stream chunks and checksums.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "io/slow_event_log.h"
#include "tserver/flow/query_admission.h"
#include "tserver/read/follower_warmer.h"
#include "tserver/read/read_job.h"
#include "tserver/tablet_registry.h"
#include "tserver/transaction/decision_wait.h"

namespace nyala {

/// Waits, without a thread, until the replicas can serve a read's snapshot, and then starts a
/// ReadJob. A tablet whose files turn out to be corrupt is failed, and the job is repeated without
/// it. Thread ownership: the event loop.
class ReadService {
 public:
  /// Further reads are rejected with kResourceExhausted.
  static constexpr size_t kMaxReadCount = 4096;

  struct RunningRead {
    MonotonicTime arrival_time;
    /// One of its tablets, or 0 if it has none.
    TabletId tablet_id;
  };

  /// Registers its handlers with `rpc_server`.
  ReadService(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
              TabletRegistry& registry, ReadMemory& memory, ScanCache* scan_cache,
              TabletServerMetrics& metrics, Duration slow_request_threshold);

  using JobFactory = std::function<std::shared_ptr<ReadJob>(ReadInput)>;

  /// Runs the job of another service's request as it runs a scan.
  void start_custom_read(ScanRequest request, JobFactory create_job, RpcResponder responder) {
    start_read({.request = std::move(request),
                .create_job = std::move(create_job),
                .responder = std::move(responder)});
  }

  ReadResources& get_resources() { return resources_; }
  uint64_t get_started_count() const { return started_count_; }
  /// Returns the longest wait for a snapshot since the last call.
  Duration take_max_snapshot_wait() { return std::exchange(max_snapshot_wait_, {}); }
  const std::list<RunningRead>& get_running_reads() const { return running_reads_; }

 private:
  struct Read {
    /// Its plan is not used here.
    ScanRequest request;
    /// False for a checksum, which takes tablets of any table and schema version.
    bool has_plan = true;
    bool may_be_point_read = false;
    JobFactory create_job;
    RpcResponder responder;
    std::weak_ptr<void> call_token;
    MonotonicTime arrival_time;
    Duration snapshot_wait{};
    std::list<RunningRead>::iterator registration;
  };

  void handle_latest_snapshot(const SharedBytes& encoded, RpcResponder responder);
  void handle_voter_state(const SharedBytes& encoded, RpcResponder responder);
  void handle_scan(const SharedBytes& encoded, RpcResponder responder);
  void handle_read_chunk(const SharedBytes& encoded, RpcResponder responder);
  void handle_checksum(const SharedBytes& encoded, RpcResponder responder);

  void confirm_leadership(const LatestSnapshotRequest& request, RpcResponder responder);
  void start_read(Read read);
  /// Makes the client ask for the snapshot in a request of its own.
  ReadGrant refuse_snapshot(const ScanRequest& request) const;
  /// Continues with handle_grant once no held work precedes the snapshot. With `must_be_latest`,
  /// the snapshot must also cover the transactions that were prepared before it.
  void wait_for_execution(std::unique_ptr<Read> read, Result<ReadGrant> grant, bool must_be_latest);
  void raise_snapshot(std::unique_ptr<Read> read, ReadGrant grant, Timestamp timestamp);
  void handle_grant(std::unique_ptr<Read> read, Result<ReadGrant> grant);
  Result<ReadInput> make_input(const Read& read, const ReadGrant& grant);
  void start_job(std::unique_ptr<Read> read, ReadInput input);
  void log_outcome(const Read& read, const ReadJob::Outcome& outcome);
  void exclude_corrupt_tablet(ReadInput& input, TabletId tablet_id, const Error& error);
  void finish_read(const Read& read, const Result<std::string>& response);
  std::vector<TabletError> convert_refusals(const std::vector<TabletRefusal>& refusals) const;

  ReplicaHost& host_;
  TabletRegistry& registry_;
  ReadResources resources_;
  QueryAdmission admission_;
  FollowerWarmer warmer_;
  SlowEventLog slow_read_log_;
  std::list<RunningRead> running_reads_;
  Duration max_snapshot_wait_{};
  uint64_t started_count_ = 0;
};

}  // namespace nyala
