// Remembers what other servers have reported of their disks, and decides whether a later report
// comes from an older one. It performs no I/O: StaleDiskDetector feeds and saves it.
//
// Invariants:
// 1. A server's incarnation, WAL position and disk generation never decrease. So a report that is
//    stale stays stale.
// 2. A disk generation is kDurable only after handle_saved_state has had it.
#pragma once

#include <map>

#include "replication/replica_host.h"
#include "server/server.pb.h"

namespace nyala {

using ClaimList = google::protobuf::RepeatedPtrField<pb::DiskStateReport>;

/// Returns true if `claim` comes from an older disk than the one that reported `known`.
bool is_claim_stale(const pb::DiskStateReport& known, const pb::DiskStateReport& claim);

class PeerDiskCheck {
 public:
  /// `saved_state` is a result of get_state.
  explicit PeerDiskCheck(const ClaimList& saved_state = {});

  /// Returns all zeros for an unknown server.
  const pb::DiskStateReport& get_report(ServerId server_id) const;
  uint64_t get_durable_disk_generation(ServerId server_id) const;

  /// Two copies of a directory claim the same incarnation, with different tokens. The second is
  /// stale only if `compares_tokens`.
  bool is_stale(const pb::DiskStateReport& claim, bool compares_tokens) const;
  /// Requires that `claim` is not stale.
  void record_claim(const pb::DiskStateReport& claim) { reports_[{claim.server_id()}] = claim; }
  /// Returns true if the state has changed.
  bool record_wal_position(ServerId server_id, uint64_t wal_position);
  /// Records `disk_generation` unless it is stale.
  DiskGenerationCheckResult admit_disk_generation(ServerId server_id, uint64_t disk_generation);

  ClaimList get_state() const;
  void handle_saved_state(const ClaimList& state);
  bool has_unsaved_disk_generation() const;

 private:
  pb::DiskStateReport& get_or_add_report(ServerId server_id);

  std::map<ServerId, pb::DiskStateReport> reports_;
  std::map<ServerId, uint64_t> durable_disk_generations_;
};

}  // namespace nyala
