// Keeps the masters' side of a partition from outnumbering the other side with new witnesses.
#pragma once

#include <set>

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

/// Tablet servers that are cut off from the masters keep their last list of the write leases'
/// witnesses. So a list stays *agreed* until so many of its servers have sent a later heartbeat
/// that the others can have no lease by it. docs/internals/replication.md has the argument.
///
/// Sans-IO, and never persisted.
class WitnessAgreement {
 public:
  /// Takes the lists of `response`, and adds former_witness_addresses while the servers that are
  /// not live could have a lease. `term` is that of this leader.
  void update_response(const Catalog& catalog, const ClusterView& view, Term term,
                       pb::HeartbeatResponse& response);

 private:
  struct ServerList {
    /// True if the servers that `is_counted` rejects can have no lease without the others.
    template <class Predicate>
    bool has_quorum(Predicate is_counted) const;

    MonotonicTime creation_time;
    std::set<ServerId> witness_ids;
    /// The servers that were live, with or without replicas.
    std::set<ServerId> running_ids;
  };

  Term term_;
  ServerList agreed_list_;
  ServerList proposed_list_;
  /// The last agreed list that lacked a live quorum. It is sent until former_list_expiry_.
  ServerList former_list_;
  MonotonicTime former_list_expiry_ = MonotonicTime::min();
};

}  // namespace nyala
