// The write mix: which operations each batch holds, and their rows.
#pragma once

#include <vector>

#include "common/data/row_operation.h"
#include "common/random.h"
#include "workload/options.h"
#include "workload/shipments.h"

namespace nyala::workload {

/// In the order in which a batch applies them.
enum class EventKind : uint8_t { kDelete, kInsert, kTelemetry, kBilling };

/// One row operation and, once it is acknowledged, its result.
struct Event {
  static constexpr uint32_t kUnacknowledged = UINT32_MAX;

  uint32_t shipment_id = 0;
  /// The position of its batch among all acknowledgements.
  uint32_t acknowledgement_index = kUnacknowledged;
  uint32_t version = 0;
  EventKind kind = EventKind::kInsert;
  bool is_late = false;
  /// kUnknown where the interface does not report it.
  RowOutcome outcome = RowOutcome::kUnknown;
  Timestamp commit_timestamp;
};
static_assert(sizeof(Event) == 24);

/// Event::version has 32 bits, and is twice the number of its operation.
inline constexpr uint64_t kMaxOperationCount = (uint64_t{1} << 31) - 1;

/// Returns one past the greatest shipment ID that the operations before `operation_index` insert.
uint64_t get_next_shipment_id(const Dataset& dataset, uint64_t operation_index);

/// Generates one writer's batches.
class EventGenerator {
 public:
  EventGenerator(const Dataset& dataset, const WriteMixOptions& options, size_t writer_index,
                 size_t writer_count);

  /// Returns the events of the batch at `batch_index` in the schedule of all writers, sorted by
  /// kind.
  std::vector<Event> generate_batch(uint64_t batch_index);
  uint64_t get_next_shipment_id(uint64_t operation_index) const {
    return workload::get_next_shipment_id(dataset_, operation_index);
  }

 private:
  uint64_t draw_active_row(uint64_t next_shipment_id);
  void generate_update(uint64_t operation_index, std::vector<Event>& events);
  uint32_t assign_to_writer(uint64_t shipment_id) const;

  const Dataset& dataset_;
  const WriteMixOptions options_;
  const size_t writer_index_;
  const size_t writer_count_;
  const ZipfDistribution distribution_;
  Random random_;
  /// The telemetry events of the last batch that had some, which late events precede.
  std::vector<Event> earlier_telemetry_;
};

/// Returns the indexes, in get_shipment_columns(), of the key and of the columns that `kind` sets.
std::vector<size_t> get_written_columns(const Dataset& dataset, EventKind kind);

/// Returns one batch per run of equal kinds, with the rows in the order of `events`.
std::vector<WriteBatch> make_write_batches(const Dataset& dataset, const Schema& schema,
                                           std::span<const Event> events);

}  // namespace nyala::workload
