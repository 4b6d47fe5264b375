// The requests that read: latest snapshots, scans, row stream chunks and checksums.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "tserver/read/cache_warmer.h"
#include "tserver/read/read_job.h"
#include "tserver/read/response_group.h"
#include "tserver/tablet_registry.h"
#include "tserver/timestamp/timestamp_source.h"
#include "tserver/transaction/decision_wait.h"

namespace nyala {

/// Waits, without a thread, until the replicas can serve a read's snapshot, and then starts a
/// ReadJob. A tablet whose files turn out to be damaged is failed, and the job is repeated without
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

  /// The arrival times of the first and the last request that continued a row stream.
  struct StreamTimes {
    MonotonicTime first_time;
    MonotonicTime last_time;
  };
  using RowStreams = std::map<std::pair<TableId, Timestamp>, StreamTimes>;

  /// Registers its handlers with `rpc_server`.
  ReadService(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
              TabletRegistry& registry, WorkScheduler& scheduler, ScanCache* scan_cache,
              ClusteredCopies* clustered_copies, TabletServerMetrics& metrics,
              TimestampSource& timestamps);

  /// Waits for the snapshot of `request`, whose tablets may be of any tables and schema versions,
  /// and responds with the result of a job, or passes its error to `on_error`. Requires that the
  /// call has not been cancelled.
  void start_task(ScanRequest request, const ReadLimits& limits,
                  std::function<std::shared_ptr<ReadJob>(ReadInput)> create_job,
                  RpcResponder responder, std::function<void(const Error&)> on_error) {
    start_read({.request = std::move(request),
                .limits = limits,
                .has_plan = false,
                .create_job = std::move(create_job),
                .responder = std::move(responder),
                .on_error = std::move(on_error)});
  }
  /// The same for tablets of one table with the schema version of `request`.
  void start_table_read(ScanRequest request, RpcResponder responder,
                        std::function<std::shared_ptr<ReadJob>(ReadInput)> create_job,
                        TableActivity::Kind kind = TableActivity::Kind::kRead) {
    start_read({.request = std::move(request),
                .kind = kind,
                .create_job = std::move(create_job),
                .responder = std::move(responder)});
  }
  CacheWarmer& get_warmer() { return warmer_; }
  ReadResources& get_resources() { return resources_; }
  GroupLimits& get_groups() { return groups_; }

  uint64_t get_started_count() const { return started_count_; }
  const std::list<RunningRead>& get_running_reads() const { return running_reads_; }
  /// Forgets the streams that have had no request for some seconds, and returns the others.
  const RowStreams& collect_row_streams(MonotonicTime now);

 private:
  struct Read {
    /// Its plan is not used here.
    ScanRequest request;
    TableActivity::Kind kind = TableActivity::Kind::kRead;
    /// start_read finds them, unless they are set.
    std::optional<ReadLimits> limits;
    GroupLimits::Slot group_slot;
    /// False for a checksum or a task, which take tablets of any table and schema version.
    bool has_plan = true;
    bool may_be_point_read = false;
    bool continues_stream = false;
    /// Its response is TrafficClass::kBackground.
    bool is_heavy = false;
    std::function<std::shared_ptr<ReadJob>(ReadInput)> create_job;
    RpcResponder responder;
    /// If set, it replaces RpcResponder::send_error.
    std::function<void(const Error&)> on_error;
    /// If set, it sends the response.
    std::shared_ptr<ResponseGroup> group;
    std::weak_ptr<void> call_token;
    MonotonicTime arrival_time;
    Duration snapshot_wait{};
    std::list<RunningRead>::iterator registration;
    /// With SnapshotMode::kLatest, the snapshot, if any tablet serves it.
    Timestamp latest_snapshot;
    /// See ReadChunkRequest.
    std::optional<ChangeSelection> changes;
  };

  void handle_latest_snapshot(const SharedBytes& encoded, RpcResponder responder);
  void handle_check_version(const SharedBytes& encoded, RpcResponder responder);
  void handle_scan(const SharedBytes& encoded, RpcResponder responder);
  void handle_scan_batch(const SharedBytes& encoded, RpcResponder responder);
  void handle_read_chunk(const SharedBytes& encoded, RpcResponder responder);
  void handle_checksum(const SharedBytes& encoded, RpcResponder responder);

  CheckVersionResponse check_versions(const CheckVersionRequest& request, const ReadGrant& grant);
  void record_row_stream(const ReadChunkRequest& request);
  void start_read(Read read);
  /// Chooses the timestamp of a read with SnapshotMode::kLatest.
  void fetch_snapshot(std::unique_ptr<Read> read);
  /// Like ReplicaHost::wait_until_safe, after TimestampSource::admit_read.
  void wait_until_safe(std::vector<TabletId> tablet_ids, Timestamp timestamp,
                       const IssuedTimestamp& issued, Duration timeout, ReadCallback on_grant);
  /// Continues with handle_grant once no held work precedes the snapshot. With kDecidedAndExecuted,
  /// the snapshot must also cover the transactions that were prepared before it.
  void wait_for_execution(std::unique_ptr<Read> read, Result<ReadGrant> grant, WaitTarget target);
  void raise_snapshot(std::unique_ptr<Read> read, ReadGrant grant, Timestamp timestamp,
                      WaitTarget target);
  void handle_grant(std::unique_ptr<Read> read, Result<ReadGrant> grant);
  Result<ReadInput> make_input(const Read& read, const ReadGrant& grant);
  void start_job(std::unique_ptr<Read> read, ReadInput input);
  /// Calls finish_read once Read::latest_snapshot is issued.
  void finish_job(std::unique_ptr<Read> read, Result<std::string> response);
  void log_outcome(const Read& read, const ReadJob::Outcome& outcome) const;
  void exclude_damaged_tablet(ReadInput& input, TabletId tablet_id, const Error& error);
  void finish_read(const Read& read, Result<std::string> response);
  std::vector<TabletError> convert_rejections(const std::vector<TabletRejection>& rejections) const;

  ReplicaHost& host_;
  TabletRegistry& registry_;
  TimestampSource& timestamps_;
  ReadResources resources_;
  GroupLimits groups_;
  CacheWarmer warmer_;
  std::list<RunningRead> running_reads_;
  /// Of the last read that has one.
  std::shared_ptr<ResponseGroup> response_group_;
  RowStreams row_streams_;
  uint64_t started_count_ = 0;
};

}  // namespace nyala
