// What a tablet server knows of the timestamp tablet: its route and its state, merged from the
// masters, from fetches and from the log of the server's own replica. The file "fence" keeps it,
// with the server's registration, for restarts without the masters.
#pragma once

#include <atomic>
#include <set>

#include "server/fence/timestamp_tablet.h"
#include "server/server_core.h"
#include "server/timestamp_membership.h"

namespace nyala {

/// Thread ownership: the event loop.
class FenceStore final : public TimestampMembership {
 public:
  /// `on_tablet_id_saved` runs when get_saved_tablet_id has changed.
  FenceStore(Environment& environment, std::function<void()> on_tablet_id_saved)
      : environment_(environment), on_tablet_id_saved_(std::move(on_tablet_id_saved)) {}

  /// Reads the file, blocking. Only merge_state may precede this call. `core` must stay valid while
  /// the event loop runs. Errors: resource errors.
  Result<void> load_file(ServerCore& core);
  /// False if the file was absent or damaged. The server may then have forgotten that it is fenced,
  /// or that a timestamp tablet was replaced, so it must not start without the masters.
  bool has_loaded_file() const { return has_loaded_file_; }
  /// Saves the file, blocking, and from then on in the background. Call it just before the host
  /// starts.
  void start_saving();
  /// Applies the record to the replicas from now on, and serves kLogFenceMethod. Call it just after
  /// the host has started.
  void start_enforcement();

  const pb::TimestampTabletState& get_state() const { return file_.state(); }
  void merge_state(const pb::TimestampTabletState& update);
  /// Like observe_timestamp_voters, but also takes the other fields, and new addresses.
  void adopt_master_route(const pb::TimestampRoute& route);
  /// No restart makes this server accept the timestamps of a tablet with a lower ID.
  TabletId get_saved_tablet_id() const { return saved_origin_.tablet_id; }
  /// No restart makes this server vote with a record of a lower epoch. Thread-safe.
  uint64_t get_saved_epoch() const { return saved_epoch_; }

  uint64_t get_registration_epoch() const { return file_.registration_epoch(); }
  /// See pb::RegisterServerRequest::is_takeover.
  bool is_takeover_pending() const { return file_.is_takeover_pending(); }
  /// True while an earlier process with this server's ID may not be fenced yet.
  bool awaits_takeover_fence() const {
    return is_takeover_pending() || file_.unenforced_takeover_epoch() != 0;
  }
  /// True if this process must register again before it serves.
  bool is_fenced() const { return is_fenced_; }
  /// `lifts_fence` requires that the replicas of the response's retired IDs are durably deleted.
  void apply_registration(const pb::RegisterServerResponse& response, bool lifts_fence);
  void apply_heartbeat(const pb::HeartbeatResponse& response);
  /// Implements ReplicaHostOptions::may_lead.
  bool may_lead(const LeadershipClaim& claim) const;
  /// These two implement the functions of ReplicaHostOptions with the same names.
  TimestampOrigin get_timestamp_origin() const {
    return {{file_.route().tablet_id()}, {file_.max_replaced_timestamp()}};
  }
  bool admit_timestamp_origin(TimestampOrigin origin);
  /// Returns the servers that have fetched a timestamp here since the last call.
  std::set<ServerId> take_fetcher_ids() { return std::exchange(fetcher_ids_, {}); }
  /// Returns what a starting master needs of this server.
  pb::MasterEvidence make_master_evidence() const;

  const pb::TimestampRoute& get_timestamp_route() const override { return file_.route(); }
  void observe_timestamp_voters(const pb::TimestampRoute& route) override;
  Timestamp get_adoption_timestamp() const override {
    return {std::max(file_.adoption_timestamp(), file_.max_replaced_timestamp())};
  }
  bool may_lack_earlier_commits(TableId table_id, Timestamp snapshot) const override;
  void observe_fetcher(ServerId server_id) override { fetcher_ids_.insert(server_id); }
  uint64_t get_disk_generation(ServerId server_id) const override;
  const pb::LoggedFence* find_logged_fence(TabletId tablet_id) const override;
  const pb::LoggedFence& get_adopted_fence() const override { return encoded_record_; }
  void adopt_fence(const pb::LoggedFence& fence) override;
  Result<void> check_fence() const override;

 private:
  void merge_record(const pb::FenceRecord& record);
  /// Updates everything that is derived from the record and the registration.
  void apply_record();
  void discard_abandoned_replica(const pb::FenceRecord::Tablet& tablet);
  void schedule_save();
  void finish_save(TimestampOrigin origin, uint64_t epoch, const Result<void>& saved);
  Result<void> write_file(const std::string& contents) const;

  Environment& environment_;
  const std::function<void()> on_tablet_id_saved_;
  /// Both are set by load_file.
  ServerCore* core_ = nullptr;
  std::string path_;
  pb::FenceFile file_;
  pb::LoggedFence encoded_record_;
  TimestampOrigin saved_origin_;
  std::atomic<uint64_t> saved_epoch_ = 0;
  /// The fenced replicas whose deletion has not finished.
  std::set<TabletId> discarded_ids_;
  std::set<ServerId> fetcher_ids_;
  bool has_loaded_file_ = false;
  bool is_enforcing_ = false;
  bool is_fenced_ = false;
  bool is_dirty_ = false;
  /// Also true before start_saving, and while a failed save waits for its retry.
  bool is_saving_ = true;
};

}  // namespace nyala
