#include "workload/initial_load.h"

#include "workload/operations.h"

namespace nyala::workload {

Result<void> load_rows(RunContext& context, LoadPart part, size_t tablet_count) {
  const uint64_t first_id = part.row_count * part.index / part.count;
  const uint64_t end_id = part.row_count * (part.index + 1) / part.count;
  const uint64_t batch_row_count = std::clamp<uint64_t>(20 * tablet_count, 10'000, 60'000);
  std::atomic<uint64_t> next_id = first_id;
  context.run_threads(get_generator_thread_count(), [&](size_t) -> Result<void> {
    ASSIGN_OR_RETURN(const auto connection, context.connect_client());
    const auto session = connection.client->create_session();
    const auto on_result = [&](const WriteResult& result) {
      if (result.error) return context.stop_run(add_context(*result.error, "load").error());
      raise_atomic(context.max_commit_timestamp, result.max_commit_timestamp.value);
      context.acknowledged_row_count += result.outcomes.size();
    };
    for (uint64_t id;
         !context.is_stopped() && (id = next_id.fetch_add(batch_row_count)) < end_id;) {
      std::vector<Event> events(std::min(batch_row_count, end_id - id));
      for (Event& event : events) event.shipment_id = id++;
      const auto batches = make_write_batches(context.dataset, connection.table->schema, events);
      RETURN_IF_ERROR(
          connection.client->submit_write(*session, connection.table, batches, {}, on_result));
    }
    connection.client->flush_session(*session);
    return {};
  });
  return context.get_status();
}

}  // namespace nyala::workload
