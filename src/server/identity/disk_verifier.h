// Performs the I/O of a DiskCheck, and reports the replicas that wait for their other voters.
#pragma once

#include <memory>

#include "server/identity/data_directory.h"
#include "server/identity/disk_check.h"
#include "server/server.h"

namespace nyala {

/// Thread ownership: the event loop. The references must outlive this object.
class DiskVerifier {
 public:
  /// Requires that the host is passive.
  DiskVerifier(Environment& environment, DataDirectory& directory, ReplicaHost& host,
               std::shared_ptr<BootRecord> boot_record);

  /// Records DiskCheck::is_behind_boot_record in the identity. Blocks.
  Result<void> save_lost_writes();
  /// These two describe the disk as this process has found it. See DiskCheck.
  bool is_disk_current() const { return check_.is_current(); }
  bool is_disk_contradicted() const { return check_.is_contradicted(); }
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
  void handle_marked_replicas();
  std::vector<uint64_t> list_waiting_tablets() const;
  void schedule_warning(Duration delay);

  Environment& environment_;
  DataDirectory& directory_;
  ReplicaHost& host_;
  const std::shared_ptr<BootRecord> boot_record_;
  DiskCheck check_;
  bool has_finished_ = false;
};

}  // namespace nyala
