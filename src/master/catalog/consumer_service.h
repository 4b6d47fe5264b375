// The masters' methods for change_consumers.h.
#pragma once

#include "master/membership/leader_gate.h"
#include "protocol/consumer_methods.h"

namespace nyala {

/// Thread ownership: the event loop.
class ConsumerService {
 public:
  /// Registers the handlers. The references must outlive this object.
  ConsumerService(LeaderGate& gate, CatalogReplica& replica);

 private:
  void list_consumers(const pb::ListConsumersRequest& request, Reply<pb::ConsumerList> reply);
  void update_consumer(const pb::UpdateConsumerRequest& request, Reply<pb::ConsumerList> reply);
  Result<pb::ConsumerList> get_consumers(TableId table_id) const;

  CatalogReplica& replica_;
};

/// True if the table has a valid consumer that the entry of a recovery would not invalidate, which
/// is only so before Feature::kConsumerInvalidation.
bool needs_invalidation_entries(const Catalog& catalog, TableId table_id);

/// Logs an ordinary update for each such consumer of `table_ids`, which masters of 0.5.0 apply
/// equally. The caller logs the recovery only afterwards, so that no crash or change of the leader
/// omits a consumer. `on_done` gets an error of CatalogReplica::propose_entry, possibly inside this
/// call.
void log_consumer_invalidations(CatalogReplica& replica, Random& random,
                                std::vector<TableId> table_ids, CompletionCallback on_done);

}  // namespace nyala
