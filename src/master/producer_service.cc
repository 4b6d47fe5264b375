#include "master/producer_service.h"

#include "master/removed_producers.h"

namespace nyala {

ProducerService::ProducerService(LeaderGate& gate, CatalogReplica& replica,
                                 Coordinator& coordinator)
    : replica_(replica), coordinator_(coordinator) {
  gate.register_handler(kSaveRemovedProducersMethod, Admission::kLeader, *this,
                        &ProducerService::save_producers);
  gate.register_handler(kGetRemovedProducerMethod, Admission::kConfirmedLeader, *this,
                        &ProducerService::get_producer);
}

void ProducerService::save_producers(const pb::SaveRemovedProducersRequest& request,
                                     Reply<pb::SaveRemovedProducersResponse> reply) {
  pb::CatalogEntry entry;
  *entry.mutable_save_removed_producers() = request;
  replica_.propose_entry(entry, [reply = std::move(reply)](const Result<void>& applied) {
    reply(applied.transform([] { return pb::SaveRemovedProducersResponse(); }));
  });
}

void ProducerService::get_producer(const pb::GetRemovedProducerRequest& request,
                                   Reply<pb::RemovedProducer> reply) {
  const auto table = replica_.get_catalog().find_table({request.table_id()}, {});
  // The tablets of a dropped table refuse the write themselves.
  if (!table) return reply(pb::RemovedProducer());
  reply(find_removed_producer((*table)->removed_producers(), {request.client_id()},
                              coordinator_.get_view().get_timestamp()));
}

}  // namespace nyala
