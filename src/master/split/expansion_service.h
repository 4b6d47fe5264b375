// Lets a client have small tables split before it writes many rows to them.
#pragma once

#include "master/coordinator.h"
#include "master/membership/leader_gate.h"

namespace nyala {

/// Thread ownership: the event loop.
class ExpansionService {
 public:
  /// Registers the handler. The references must outlive this object.
  ExpansionService(LeaderGate& gate, CatalogReplica& replica, Coordinator& coordinator);

 private:
  void expand_tables(const pb::ExpandTablesRequest& request, Reply<pb::ExpandTablesResponse> reply);
  void reply_after_splits(const pb::ExpandTablesRequest& request,
                          Reply<pb::ExpandTablesResponse> reply);

  CatalogReplica& replica_;
  Coordinator& coordinator_;
};

}  // namespace nyala
