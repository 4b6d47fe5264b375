#include "master/catalog/consumer_service.h"

namespace nyala {

ConsumerService::ConsumerService(LeaderGate& gate, CatalogReplica& replica) : replica_(replica) {
  gate.register_handler(kListConsumersMethod, Admission::kConfirmedLeader, *this,
                        &ConsumerService::list_consumers);
  gate.register_handler(kUpdateConsumerMethod, Admission::kLeader, *this,
                        &ConsumerService::update_consumer);
}

void ConsumerService::list_consumers(const pb::ListConsumersRequest& request,
                                     Reply<pb::ConsumerList> reply) {
  reply(get_consumers({request.table_id()}));
}

void ConsumerService::update_consumer(const pb::UpdateConsumerRequest& request,
                                      Reply<pb::ConsumerList> reply) {
  pb::CatalogEntry entry;
  *entry.mutable_update_consumer() = request;
  replica_.propose_entry(entry, [this, table_id = TableId{request.table_id()},
                                 reply = std::move(reply)](const Result<void>& applied) {
    reply(applied.and_then([&] { return get_consumers(table_id); }));
  });
}

Result<pb::ConsumerList> ConsumerService::get_consumers(TableId table_id) const {
  if (!replica_.is_leader()) {
    return make_error(ErrorCode::kNotLeader, "this master has stopped leading");
  }
  ASSIGN_OR_RETURN(const pb::TableRecord* table, replica_.get_catalog().find_table(table_id, {}));
  return table->consumers();
}

}  // namespace nyala
