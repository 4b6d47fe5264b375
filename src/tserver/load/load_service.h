// The requests of loads, and when their builds run. docs/internals/loads.md describes them.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "tserver/load/build_job.h"
#include "tserver/load/builder_balancer.h"
#include "tserver/load/load_build.h"

namespace nyala {

struct LoadLimits {
  /// Responses are delayed while the builds hold more compressed writes than this.
  size_t max_held_bytes = 0;
  /// For the uncompressed writes of the jobs that are writing their files together.
  size_t max_running_bytes = 0;
  /// For one build. A smaller one than the minimum is not worth its syncs, and fails.
  size_t min_build_bytes = 0;
  size_t max_build_bytes = 0;
  size_t max_build_row_count = 0;
  /// Of a transfer.
  size_t chunk_bytes = 0;
};

LoadLimits choose_load_limits(const MemoryBudget& budget, const StorageOptions& storage,
                              size_t min_build_bytes);

/// A tablet's builds run one at a time and in order. A failure ends the later ones too, so the
/// writes of one client in them are always in order and without a gap.
/// Thread ownership: the event loop.
class LoadService {
 public:
  /// Registers its handlers with `rpc_server`.
  LoadService(Environment& environment, RpcServer& rpc_server, const CommandTarget& target,
              StorageContext& storage, const MemoryBudget& budget, TabletServerMetrics& metrics,
              ServerId server_id, const LoadLimits& limits);

  size_t get_memory_bytes() const { return held_bytes_ + running_bytes_; }

 private:
  struct TabletBuilds {
    /// Only the last may be open, and only the first may be running.
    std::list<LoadBuild> builds;
    bool is_running = false;
    /// The next poll tries to start the first build again.
    bool is_delayed = false;
    /// Of each client's last write in a build that has not failed.
    std::map<ClientId, uint64_t> last_sequences;
  };

  struct DelayedResponse {
    BuildRequest build;
    RpcResponder responder;
  };

  /// For an await that arrives after the end of its build.
  struct FinishedBuild {
    Result<Timestamp> result;
    std::set<ClientId> client_ids;
    MonotonicTime expiry_time;
  };

  void handle_rows(const SharedBytes& encoded, RpcResponder responder);
  void handle_await(const SharedBytes& encoded, RpcResponder responder);
  void handle_seal(const SharedBytes& encoded, const RpcResponder& responder);
  void handle_renewal(const SharedBytes& encoded, const RpcResponder& responder);
  Result<BuildId> add_write(LoadRowsRequest request);
  Result<void> check_write(const Tablet& tablet, const LoadRowsRequest& request) const;
  /// False if a file could not reach every member at present.
  bool are_members_ready(const Tablet& tablet) const;
  /// True while a member has so many files to fetch that another one would only wait.
  bool has_transfer_backlog(const Tablet& tablet) const;
  size_t choose_max_row_count(const TabletBuilds& state) const;
  LoadBuild* find_build(const BuildRequest& request);
  void send_response(const RpcResponder& responder, TabletId tablet_id, BuildId build_id,
                     const Result<Timestamp>& result) const;
  void send_delayed_responses();

  /// Repeats while there is any state.
  void poll_builds();
  void check_peers(MonotonicTime now);
  /// Offers a tablet whose build waits for a job to another member.
  void offer_waiting_tablet();
  void seal_build(TabletId tablet_id, LoadBuild& build);
  /// Seals the largest builds, so that the jobs free memory before the limit is reached.
  void limit_open_builds();
  void start_jobs();
  void start_job(TabletId tablet_id, TabletBuilds& state);
  void remove_absent_clients(TabletId tablet_id, TabletBuilds& state);
  void finish_job(TabletId tablet_id, const Result<Timestamp>& result);
  void finish_build(TabletId tablet_id, LoadBuild build, const Result<Timestamp>& result);
  /// Ends the tablet's builds that are not running.
  void fail_builds(TabletId tablet_id, const Error& error);

  Environment& environment_;
  const MemoryBudget& budget_;
  TabletServerMetrics& metrics_;
  const LoadLimits limits_;
  const ServerId server_id_;
  LoadFileTransfer transfer_;
  AttachProposer proposer_;
  const BuildContext context_;
  prometheus::Counter& attached_rows_;
  prometheus::Counter& received_bytes_;
  prometheus::Counter& returned_rows_;

  std::map<TabletId, TabletBuilds> tablets_;
  /// The tablets whose first build is sealed and may not be running, by how long they have waited.
  std::deque<TabletId> ready_tablets_;
  std::deque<DelayedResponse> delayed_responses_;
  std::map<BuildId, FinishedBuild> finished_builds_;
  /// LoadBuild::held_bytes of all builds until their files are written, and of the open ones.
  size_t held_bytes_ = 0;
  size_t open_bytes_ = 0;
  /// The jobs that are writing their files, and their LoadBuild::size_bytes.
  size_t running_count_ = 0;
  size_t running_bytes_ = 0;
  /// Their LoadBuild::held_bytes.
  size_t running_held_bytes_ = 0;
  bool is_polling_ = false;
  MonotonicTime poll_time_;
  /// When each peer that is unreachable was first found to be.
  std::map<ServerId, MonotonicTime> down_times_;
  BuilderBalancer balancer_;
};

}  // namespace nyala
