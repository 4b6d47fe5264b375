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

}  // namespace nyala
