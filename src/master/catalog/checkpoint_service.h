// Serves the methods of protocol/checkpoint_methods.h.
#pragma once

#include "master/catalog/catalog_replica.h"
#include "master/membership/leader_gate.h"
#include "protocol/checkpoint_methods.h"

namespace nyala {

class CheckpointService {
 public:
  CheckpointService(LeaderGate& gate, CatalogReplica& replica);

 private:
  void save_checkpoint(const pb::CatalogCheckpoint& checkpoint,
                       Reply<pb::SaveCheckpointResponse> reply);
  void read_checkpoint(const pb::ReadCheckpointRequest& request,
                       Reply<pb::ReadCheckpointResponse> reply);
  void check_ddl_backlog(const pb::CheckDdlBacklogRequest& request,
                         Reply<pb::CheckDdlBacklogResponse> reply);

  CatalogReplica& replica_;
};

}  // namespace nyala
