#include "workload/operations.h"

#include <algorithm>
#include <ranges>

namespace nyala::workload {
namespace {

constexpr uint64_t kOperationsPerInsert = 20;
constexpr double kDeleteFraction = 0.001;
constexpr double kBillingFraction = 0.1;
constexpr double kLateFraction = 0.02;
constexpr double kUniformFraction = 1.0 / 6;
/// A shipment becomes active after this many further inserts, by when its own has usually applied.
constexpr uint64_t kActivationDelayRows = 10'000;
/// A prime above every active row count, so multiplying by it permutes the ranks.
constexpr uint64_t kRankMultiplier = 4'294'967'311;

}  // namespace

EventGenerator::EventGenerator(const Dataset& dataset, const WriteMixOptions& options,
                               size_t writer_index, size_t writer_count)
    : dataset_(dataset),
      options_(options),
      writer_index_(writer_index),
      writer_count_(writer_count),
      distribution_(options.active_row_count),
      random_(Random(dataset.get_seed() + writer_index + (options.first_operation_index << 20))
                  .draw_uint64()) {}

uint64_t get_next_shipment_id(const Dataset& dataset, uint64_t operation_index) {
  return dataset.get_initial_row_count() +
         (operation_index + kOperationsPerInsert - 1) / kOperationsPerInsert;
}

// Each disjoint writer owns the IDs with one remainder.
uint32_t EventGenerator::assign_to_writer(uint64_t shipment_id) const {
  return options_.has_disjoint_writers() ? shipment_id - shipment_id % writer_count_ + writer_index_
                                         : shipment_id;
}

uint64_t EventGenerator::draw_active_row(uint64_t next_shipment_id) {
  const uint64_t initial_count = dataset_.get_initial_row_count();
  if (options_.hot_row_fraction > 0 && random_.draw_bool(options_.hot_row_fraction))
    return initial_count - 1;
  const uint64_t count = options_.active_row_count;
  const uint64_t slot =
      random_.draw_bool(kUniformFraction)
          ? random_.draw_below(count)
          : distribution_.get_rank(random_.draw_fraction()) * kRankMultiplier % count;
  if (options_.scatters_active_rows) return slot * initial_count / count;
  // A slot keeps its shipment until that leaves the window, and then takes the newest.
  const uint64_t first_id = std::max(next_shipment_id, initial_count + kActivationDelayRows) -
                            kActivationDelayRows - count;
  return first_id + (slot + count - first_id % count) % count;
}

void EventGenerator::generate_update(uint64_t operation_index, std::vector<Event>& events) {
  const uint64_t next_shipment_id = get_next_shipment_id(operation_index);
  const uint32_t shipment_id = assign_to_writer(draw_active_row(next_shipment_id));
  // Versions are even, which leaves room for a late event just before each.
  const auto version = static_cast<uint32_t>(2 * (operation_index + 1));
  if (random_.draw_bool(kDeleteFraction)) {
    const uint64_t old_id = random_.draw_below(next_shipment_id - options_.active_row_count);
    events.push_back({.shipment_id = assign_to_writer(old_id), .kind = EventKind::kDelete});
  } else if (options_.churn_fraction > 0 && random_.draw_bool(options_.churn_fraction)) {
    events.push_back({.shipment_id = shipment_id, .kind = EventKind::kDelete});
    events.push_back({.shipment_id = shipment_id, .kind = EventKind::kInsert});
  } else if (random_.draw_bool(kBillingFraction)) {
    events.push_back({.shipment_id = shipment_id, .version = version, .kind = EventKind::kBilling});
  } else if (random_.draw_bool(kLateFraction) && !earlier_telemetry_.empty()) {
    Event event = earlier_telemetry_[random_.draw_below(earlier_telemetry_.size())];
    --event.version;
    event.is_late = true;
    events.push_back(event);
  } else {
    events.push_back(
        {.shipment_id = shipment_id, .version = version, .kind = EventKind::kTelemetry});
  }
}

std::vector<Event> EventGenerator::generate_batch(uint64_t batch_index) {
  std::vector<Event> events;
  events.reserve(options_.batch_row_count);
  for (uint64_t offset = 0; offset < options_.batch_row_count; ++offset) {
    const uint64_t operation_index =
        options_.first_operation_index + batch_index * options_.batch_row_count + offset;
    if (operation_index % kOperationsPerInsert != 0) {
      generate_update(operation_index, events);
      continue;
    }
    uint64_t shipment_id = get_next_shipment_id(operation_index);
    if (options_.has_disjoint_writers()) {
      // Renumbers the inserts of each round of batches so that every writer gets its own remainder.
      const uint64_t own_index = batch_index / writer_count_ * options_.batch_row_count + offset;
      shipment_id = get_next_shipment_id(options_.first_operation_index) +
                    own_index / kOperationsPerInsert * writer_count_;
    }
    events.push_back({.shipment_id = assign_to_writer(shipment_id), .kind = EventKind::kInsert});
  }
  std::ranges::stable_sort(events, {}, [](const Event& event) { return event.kind; });
  const auto is_timely_telemetry = [](const Event& event) {
    return event.kind == EventKind::kTelemetry && !event.is_late;
  };
  if (std::ranges::any_of(events, is_timely_telemetry)) {
    earlier_telemetry_.clear();
    std::ranges::copy_if(events, std::back_inserter(earlier_telemetry_), is_timely_telemetry);
  }
  return events;
}

std::vector<size_t> get_written_columns(const Dataset& dataset, EventKind kind) {
  std::vector<size_t> indexes = {0};
  for (size_t index = 1; index < get_shipment_columns().size(); ++index) {
    const ColumnGroup group = dataset.get_column_group(index);
    if (kind == EventKind::kInsert ||
        (kind == EventKind::kTelemetry && group == ColumnGroup::kTelemetry) ||
        (kind == EventKind::kBilling && group == ColumnGroup::kBilling)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::vector<WriteBatch> make_write_batches(const Dataset& dataset, const Schema& schema,
                                           std::span<const Event> events) {
  static const size_t guard_index = find_column_index("event_seq");
  std::vector<WriteBatch> batches;
  TextBuffer buffer;
  const auto has_same_kind = [](const Event& left, const Event& right) {
    return left.kind == right.kind;
  };
  for (const auto run : events | std::views::chunk_by(has_same_kind)) {
    const EventKind kind = run.front().kind;
    WriteBatch& batch = batches.emplace_back();
    batch.spec.kind = kind == EventKind::kDelete ? OperationKind::kDelete : OperationKind::kUpsert;
    batch.rows.row_count = run.size();
    for (const size_t index : get_written_columns(dataset, kind)) {
      const bool is_guard = kind == EventKind::kTelemetry && index == guard_index;
      if (index != 0) {
        batch.spec.assignments.push_back(
            {.column = schema.columns[index].id,
             .guard = is_guard ? VersionGuard::kGreater : VersionGuard::kNone});
      }
      Column& column = batch.rows.columns.emplace_back(schema.columns[index].type);
      column.reserve_rows(run.size());
      for (const Event& event : run) {
        column.append_value(
            dataset.generate_value(index, event.shipment_id, event.version, buffer));
      }
    }
  }
  return batches;
}

}  // namespace nyala::workload
