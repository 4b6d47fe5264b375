#include "master/catalog/consumer_service.h"

#include <algorithm>

namespace nyala {
namespace {

const pb::ChangeConsumer* find_valid_consumer(const Catalog& catalog, TableId table_id) {
  const auto table = catalog.get_tables().find(table_id);
  if (table == catalog.get_tables().end()) return nullptr;
  const auto& consumers = table->second.consumers().consumers();
  const auto consumer = std::ranges::find(consumers, false, &pb::ChangeConsumer::is_invalidated);
  return consumer == consumers.end() ? nullptr : &*consumer;
}

}  // namespace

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
  // A client of 0.5.0 copies the flag without knowing it, and is opening a batch.
  if (request.consumer().is_invalidated() && request.consumer().pending_lease_id() != 0)
    return reply(make_invalidated_consumer_error());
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

bool needs_invalidation_entries(const Catalog& catalog, TableId table_id) {
  return !catalog.is_feature_enabled(Feature::kConsumerInvalidation) &&
         find_valid_consumer(catalog, table_id) != nullptr;
}

void log_consumer_invalidations(CatalogReplica& replica, Random& random,
                                std::vector<TableId> table_ids, CompletionCallback on_done) {
  if (!replica.is_leader())
    return on_done(make_error(ErrorCode::kNotLeader, "this master has stopped leading"));
  const Catalog& catalog = replica.get_catalog();
  while (!table_ids.empty() && find_valid_consumer(catalog, table_ids.back()) == nullptr)
    table_ids.pop_back();
  if (table_ids.empty()) return on_done({});
  pb::CatalogEntry entry;
  pb::UpdateConsumerRequest& request = *entry.mutable_update_consumer();
  request.set_table_id(table_ids.back().value);
  pb::ChangeConsumer& consumer = *request.mutable_consumer() =
      *find_valid_consumer(catalog, table_ids.back());
  request.set_expected_revision(consumer.revision());
  // So every later update is of a record with the flag, which clients copy.
  consumer.set_revision(random.draw_uint64() | 1);
  consumer.set_is_invalidated(true);
  replica.propose_entry(entry, [&replica, &random, table_ids = std::move(table_ids),
                                on_done = std::move(on_done)](const Result<void>& applied) mutable {
    if (!applied) return on_done(applied);
    // If a client's update has preceded the entry, this finds the consumer again.
    log_consumer_invalidations(replica, random, std::move(table_ids), std::move(on_done));
  });
}

}  // namespace nyala
