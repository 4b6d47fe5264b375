#include "tserver/producer_handover.h"

#include "protocol/master_conversion.h"

namespace nyala {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr Duration kSaveTimeout = std::chrono::seconds(5);

}  // namespace

void save_removed_producers(EventLoop& loop, TabletRegistry& registry, MasterClient& master,
                            TabletId tablet_id, Task on_saved) {
  const Tablet* tablet = registry.find_tablet(tablet_id);
  // The replica may have been replaced by an older checkpoint meanwhile.
  if (tablet == nullptr || tablet->get_summary().close_time == kMaxTimestamp) return;
  const ProducerHistories* histories = tablet->find_producer_histories();
  if (histories == nullptr) {
    loop.start_timer(kPollInterval, [&, tablet_id, on_saved = std::move(on_saved)]() mutable {
      save_removed_producers(loop, registry, master, tablet_id, std::move(on_saved));
    });
    return;
  }
  pb::SaveRemovedProducersRequest request;
  for (const auto& [client_id, sequence] : histories->list_highest_sequences()) {
    pb::RemovedProducer& producer = *request.add_producers();
    producer.set_client_id(client_id.value);
    producer.set_highest_sequence(sequence);
  }
  if (request.producers().empty()) return on_saved();
  request.set_table_id(tablet->get_descriptor()->table_id.value);
  *request.mutable_range() = convert_to_message(tablet->get_descriptor()->partition.range);
  request.set_timestamp(tablet->get_summary().close_time.value);
  master.send_call(kSaveRemovedProducersMethod, request, kSaveTimeout,
                   [on_saved = std::move(on_saved)](const auto& response) mutable {
                     if (response) on_saved();
                   });
}

}  // namespace nyala
