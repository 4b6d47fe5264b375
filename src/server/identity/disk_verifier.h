// Decides whether the replicas of a starting server may vote with the disk that it has.
//
// The machine's boot record follows the durable WAL position ahead of every vote and
// acknowledgement. A disk that reaches that position is current. On any other disk, each replica
// waits for the other voters of its group (raft/raft_verification.cc). A disk below that position
// is refuted: it is known to have lost writes, so refuted voters are no proof for each other.
#pragma once

#include <memory>

#include "server/identity/data_directory.h"
#include "server/server.h"

namespace nyala {

/// Thread ownership: the event loop. The references must outlive this object.
class DiskVerifier {
 public:
  DiskVerifier(Environment& environment, DataDirectory& directory, ReplicaHost& host,
               std::shared_ptr<BootRecord> boot_record);

  /// Saves in the identity that the disk is refuted, if it is, before a reboot or this process can
  /// erase the evidence. Requires that the host is passive. Blocks.
  Result<void> save_lost_writes();
  /// True if the identity is new, or the boot record shows that the disk is current. Requires that
  /// the host is passive.
  bool is_disk_current() const;
  /// True if the server has run in this boot with a later or another state of the disk. Requires
  /// that the host is passive.
  bool is_disk_contradicted() const { return boot_record_->token != 0 && !is_disk_current(); }
  /// Requires that the host is passive, and is started next at `address`. Blocks.
  Result<void> start_verification(RpcServer& rpc_server, const Address& address);
  /// Implements `nyala trust-disk` after start_verification.
  pb::TrustDiskResponse handle_trust_request(bool accepts_data_loss);
  /// True from the first call after start_verification at which no replica is waiting.
  bool has_finished();
  /// Implements ReplicaHostOptions::on_wal_write.
  void record_wal_position(WalPosition position) { boot_record_->wal_position = position.value; }
  /// Implements ReplicaHostOptions::on_clock_upper_bound_write.
  void record_clock_upper_bound(Timestamp clock_upper_bound) {
    boot_record_->clock_upper_bound = clock_upper_bound.value;
  }
  /// Records that no tablet from `next_tablet_id` on existed when this process started.
  void lower_horizon(TabletId next_tablet_id);

 private:
  void apply_horizons();
  void handle_durable_verification_start(uint64_t token);
  std::vector<uint64_t> list_waiting_tablets() const;
  void schedule_warning(Duration delay);

  Environment& environment_;
  DataDirectory& directory_;
  ReplicaHost& host_;
  const std::shared_ptr<BootRecord> boot_record_;
  bool has_finished_ = false;
};

}  // namespace nyala
