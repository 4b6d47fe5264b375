#include "workload/initial_load.h"

#include "client/bulk_writer.h"
#include "workload/operations.h"

namespace nyala::workload {
namespace {

constexpr uint64_t kBatchRowCount = 5000;
/// The parts take turns in stripes of at least this many rows per tablet. So the IDs of each tablet
/// ascend over time as they do with one loader, and each log entry has consecutive ones.
constexpr uint64_t kStripeRowsPerTablet = 250;

}  // namespace

Result<void> load_rows(RunContext& context, LoadPart part, size_t tablet_count) {
  ASSIGN_OR_RETURN(const auto connection, context.connect_client());
  ASSIGN_OR_RETURN(const auto writer,
                   BulkWriter::create_writer(context.get_connect_options(), connection.table));
  const uint64_t stripe_batch_count = kStripeRowsPerTablet * tablet_count / kBatchRowCount + 1;
  std::atomic<uint64_t> next_batch_index = 0;
  const auto take_first_id = [&] {
    const uint64_t index = next_batch_index++;
    const uint64_t stripe_index = index / stripe_batch_count * part.count + part.index;
    return (stripe_index * stripe_batch_count + index % stripe_batch_count) * kBatchRowCount;
  };
  const auto record_progress = [&] {
    raise_atomic(context.acknowledged_row_count, writer->get_acknowledged_row_count());
  };
  context.run_threads(
      std::max<size_t>(get_generator_thread_count(), 2), [&](size_t) -> Result<void> {
        for (uint64_t id; !context.is_stopped() && (id = take_first_id()) < part.row_count;) {
          std::vector<Event> events(std::min(kBatchRowCount, part.row_count - id));
          for (Event& event : events) event.shipment_id = id++;
          ASSIGN_OR_RETURN(EncodedRows rows,
                           writer->encode_rows(make_write_batches(
                               context.dataset, connection.table->schema, events)));
          if (const Result<void> written = writer->write_rows(std::move(rows)); !written)
            return add_context(written.error(), "load");
          record_progress();
        }
        return {};
      });
  RETURN_IF_ERROR(context.get_status());
  const Result<Timestamp> commit_timestamp = writer->finish_writes();
  if (!commit_timestamp) return add_context(commit_timestamp.error(), "load");
  raise_atomic(context.max_commit_timestamp, commit_timestamp->value);
  record_progress();
  return {};
}

}  // namespace nyala::workload
