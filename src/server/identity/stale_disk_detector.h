// Detection of old disks. A server that was restored from an image has the right identity and has
// forgotten acknowledgements and votes, so before it joins its Raft groups it presents a claim (its
// incarnation and WAL position) to servers that remember what it reported earlier. A witness can
// reject a claim, but its acceptance is no proof: see disk_check.h.
//
// Thread ownership: everything here belongs to the event loop.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "io/rpc.h"
#include "server/identity/peer_disk_check.h"

namespace nyala {

/// Answers the claims of this server's Raft peers, and persists what it has seen of them.
class StaleDiskDetector {
 public:
  struct Callbacks {
    std::function<const pb::ServerIdentity&()> get_identity;
    /// See pb::CheckClaimResponse.
    std::function<bool()> has_data;
    std::function<std::vector<PeerStatus>()> get_peers;
    /// Returns 0 unless this server leads the masters.
    std::function<size_t()> count_led_masters;
    /// Runs when a peer rejects the frames of this server, because it knows a later disk
    /// generation.
    std::function<void()> on_disk_generation_rejection;
  };

  /// Loads the state from `path`, blocking. An absent or damaged file is an empty state.
  StaleDiskDetector(Environment& environment, RpcServer& rpc_server, std::string path,
                    Callbacks callbacks);

  /// False if the file was absent or damaged.
  bool has_loaded_state() const { return has_loaded_state_; }
  /// Returns the highest position of a peer as of the last save, or 0.
  uint64_t get_wal_position(ServerId server_id) const {
    return check_.get_report(server_id).wal_position();
  }
  /// Returns the latest known disk generation of a peer, or 0.
  uint64_t get_disk_generation(ServerId server_id) const {
    return check_.get_report(server_id).disk_generation();
  }
  /// Makes the responses to claims tell whether `record` fences the claimant. `record` must stay
  /// valid while the event loop runs.
  void set_fence_record(const pb::FenceRecord& record) { fence_record_ = &record; }

  /// Implements ReplicaHostOptions::admit_disk_generation, and tells a stale peer at `address`.
  DiskGenerationCheckResult admit_disk_generation(ServerId server_id, uint64_t disk_generation,
                                                  std::string_view address);
  /// Sends the disk generations of the unresponsive group members to the others, which may have
  /// joined later and never have heard them.
  void share_disk_generations();
  /// Makes every claim and disk generation of `server_id` stale.
  void reject_server(ServerId server_id) { admit_disk_generation(server_id, UINT64_MAX, {}); }

  /// The highest catalog version seen, by which a master detects that its catalog is stale.
  uint64_t get_catalog_version() const { return catalog_version_; }
  void observe_catalog_version(uint64_t catalog_version);
  /// See pb::HeartbeatResponse.
  uint64_t get_recovery_count() const { return recovery_count_; }
  void set_recovery_count(uint64_t recovery_count);
  /// The masters as last reported, which may differ from the configured ones.
  const std::vector<Address>& get_master_addresses() const { return master_addresses_; }
  void set_master_addresses(std::vector<Address> addresses);
  /// The highest WAL position seen of each current master.
  const ClaimList& get_master_positions() const { return master_positions_; }
  void observe_master_positions(ClaimList positions);
  /// See pb::WitnessState for these three.
  const std::map<ServerId, Address>& get_tablet_servers() const { return tablet_servers_; }
  bool has_timestamp_voters() const { return has_timestamp_voters_; }
  void set_tablet_servers(std::map<ServerId, Address> tablet_servers, bool are_timestamp_voters);

 private:
  void handle_claim(const SharedBytes& request_bytes, RpcResponder responder);
  void handle_disk_generation_rejection(const SharedBytes& claim_bytes, const RpcResponder&) const;
  void handle_shared_disk_generations(const SharedBytes& state_bytes, const RpcResponder&);
  void collect_peer_positions();
  void run_periodic_save();
  void start_save();

  Environment& environment_;
  const std::string path_;
  const Callbacks callbacks_;
  RpcClient rpc_client_;
  PeerDiskCheck check_;
  uint64_t catalog_version_ = 0;
  uint64_t recovery_count_ = 0;
  std::vector<Address> master_addresses_;
  ClaimList master_positions_;
  std::map<ServerId, Address> tablet_servers_;
  bool has_timestamp_voters_ = false;
  const pb::FenceRecord* fence_record_ = &pb::FenceRecord::default_instance();
  bool has_loaded_state_ = false;
  bool is_dirty_ = false;
  bool is_saving_ = false;
  /// The next save must not wait for its interval.
  bool is_save_urgent_ = false;
  /// The requests that are answered after the next save.
  std::vector<std::pair<RpcResponder, std::string>> pending_responses_;
};

/// Presents one claim to a set of witnesses, and retries each until it has answered.
class WitnessPoll {
 public:
  /// `on_progress` runs after each answer and when the grace period ends. It may destroy the poll.
  WitnessPoll(Environment& environment, const pb::CheckClaimRequest& request,
              std::vector<Address> addresses, std::function<void()> on_progress);
  ~WitnessPoll();

  bool is_disk_stale() const { return is_disk_stale_; }
  size_t get_witness_count() const { return addresses_.size(); }
  size_t get_acceptance_count() const { return acceptance_count_; }
  /// The number of witnesses that belong to another cluster.
  size_t get_foreign_count() const { return foreign_count_; }
  /// The number of voting masters according to their leader, or 0 if no leader has accepted.
  size_t get_master_count() const { return master_count_; }
  /// The cluster of an accepting witness, or 0 if none of them has joined one.
  ClusterId get_cluster_id() const { return cluster_id_; }
  /// These three summarize the fields of the accepting witnesses' pb::CheckClaimResponse.
  size_t get_started_count() const { return started_count_; }
  bool is_claimant_fenced() const { return is_claimant_fenced_; }
  bool has_witness_with_data() const { return has_witness_with_data_; }
  /// True once every witness has answered or the grace period has ended. A single witness may be
  /// the only one that saw a lost acknowledgement, so a quorum is not a reason to stop earlier.
  bool has_waited_for_all() const;

 private:
  void send_claim(size_t index);
  void handle_response(size_t index, Result<SharedBytes> response_bytes);
  void report_progress();

  EventLoop& loop_;
  RpcClient rpc_client_;
  const std::string request_;
  const ClusterId claimed_cluster_id_;
  const std::vector<Address> addresses_;
  const std::function<void()> on_progress_;
  std::vector<TimerId> retry_timers_;
  TimerId grace_timer_;
  TimerId progress_timer_;
  bool is_disk_stale_ = false;
  bool is_claimant_fenced_ = false;
  bool has_witness_with_data_ = false;
  size_t started_count_ = 0;
  size_t acceptance_count_ = 0;
  size_t foreign_count_ = 0;
  size_t master_count_ = 0;
  ClusterId cluster_id_;
};

}  // namespace nyala
