// Decides whether the replicas of a starting server may vote with the disk that it has found. It
// performs no I/O: DiskVerifier does that between the steps.
//
// The machine's boot record follows the durable WAL position ahead of every vote and
// acknowledgement. A disk with the record's token that reaches that position is current. On any
// other disk, each replica is marked as unverified, and waits for the other voters of its group
// (raft/replica_check.h).
//
// Invariants, wherever a process crashes and whichever image of the disk is restored:
// 1. A disk is current only if it has all that the server has acknowledged since its replicas were
//    last marked, and those marks.
// 2. A current disk stays current until it is replaced or the machine reboots.
// 3. Each start with another disk begins a disk generation (disk_generation.h).
// 4. A disk that is known to have lost writes keeps that status until its replicas have it.
#pragma once

#include "io/file/boot_record.h"
#include "server/server.pb.h"

namespace nyala {

/// The steps are begin_start, update_identity, handle_saved_identity and, unless is_current(),
/// handle_marked_replicas. The const methods always describe the disk as it was found.
class DiskCheck {
 public:
  /// `boot_record` must outlive this object. `wal_position` is the disk's durable position.
  DiskCheck(BootRecord& boot_record, const pb::ServerIdentity& identity, bool is_identity_new,
            uint64_t wal_position);

  /// True if the identity is new, or the boot record shows that the disk is current.
  bool is_current() const { return is_current_; }
  /// True if the server has run in this boot with a later or another state of the disk.
  bool is_contradicted() const { return has_run_in_boot_ && !is_current_; }
  /// If true, ServerIdentity.has_lost_writes must be durable before begin_start or a reboot erases
  /// the evidence. It may be cleared after handle_marked_replicas.
  bool is_behind_boot_record() const { return is_behind_boot_record_; }

  void begin_start(uint64_t random_bits);
  /// The result must be durable before the next step.
  void update_identity(pb::ServerIdentity& identity) const;
  /// The WAL may be written from here on.
  void handle_saved_identity();
  /// Requires that every replica is durably marked as unverified.
  void handle_marked_replicas();

 private:
  enum class Phase : uint8_t { kFound, kSavingIdentity, kMarkingReplicas, kRunning };

  void advance_phase(Phase expected_phase, Phase next_phase);

  BootRecord& boot_record_;
  const uint64_t found_token_;
  const uint64_t found_wal_position_;
  const bool has_run_in_boot_;
  const bool is_behind_boot_record_;
  const bool is_current_;
  uint64_t token_ = 0;
  Phase phase_ = Phase::kFound;
};

}  // namespace nyala
