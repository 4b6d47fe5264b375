#include "workload/reference_table.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>

namespace nyala::workload {

ReferenceTable::ReferenceTable(const Dataset& dataset, std::span<const ChangedRow> changed_rows,
                               std::vector<WriterRecord>& records)
    : dataset_(dataset), changed_rows_(changed_rows), end_id_(dataset.get_initial_row_count()) {
  for (const ChangedRow& row : changed_rows)
    end_id_ = std::max(end_id_, uint64_t{row.shipment_id} + 1);
  reserve_shards(records);
  for (WriterRecord& record : records) add_events(record);
  pages_.resize(end_id_ / kPageRows + 1);
  // Events with one timestamp are from one submission, and apply in its order.
  run_in_parallel(kShardCount, [&](size_t index) {
    std::ranges::stable_sort(shards_[index].events, {}, &Event::commit_timestamp);
  });
  rewind_events();
}

void ReferenceTable::rewind_events() {
  for (auto& page : pages_) page.reset();
  for (Shard& shard : shards_) shard.applied_count = 0;
  wrong_outcome_count_ = 0;
  for (const ChangedRow& row : changed_rows_) {
    std::ranges::transform(row.shifted_versions, get_mutable_versions(row.shipment_id).versions,
                           [](int64_t shifted_version) { return shifted_version - 1; });
  }
}

std::vector<ChangedRow> ReferenceTable::list_changed_rows() const {
  std::vector<ChangedRow> rows;
  for (uint64_t page_index = 0; page_index < pages_.size(); ++page_index) {
    for (uint64_t offset = 0; pages_[page_index] && offset < kPageRows; ++offset) {
      const uint64_t shipment_id = page_index * kPageRows + offset;
      const RowVersions& row = (*pages_[page_index])[offset];
      if (row == get_loaded_versions(shipment_id)) continue;
      std::ranges::transform(row.versions, rows.emplace_back(shipment_id).shifted_versions.begin(),
                             [](int64_t version) { return version + 1; });
    }
  }
  return rows;
}

// The events of a long run take many gigabytes, which growing vectors would double.
void ReferenceTable::reserve_shards(const std::vector<WriterRecord>& records) {
  std::array<size_t, kShardCount> event_counts{};
  for (const WriterRecord& record : records) {
    for (const Event& event : record.batches | std::views::join)
      ++event_counts[get_shard_index(event)];
  }
  for (size_t index = 0; index < kShardCount; ++index)
    shards_[index].events.reserve(event_counts[index]);
}

void ReferenceTable::add_events(WriterRecord& record) {
  std::array<size_t, kShardCount> first_indexes;
  std::ranges::transform(shards_, first_indexes.begin(),
                         [](const Shard& shard) { return shard.events.size(); });
  for (; !record.batches.empty(); record.batches.pop_front()) {
    for (const Event& event : record.batches.front()) {
      shards_[get_shard_index(event)].events.push_back(event);
      end_id_ = std::max(end_id_, uint64_t{event.shipment_id} + 1);
    }
  }
  run_in_parallel(kShardCount, [&](size_t index) {
    absl::flat_hash_map<uint32_t, Timestamp> last_timestamps;
    for (const Event& event : std::span(shards_[index].events).subspan(first_indexes[index])) {
      if (std::exchange(last_timestamps[event.shipment_id], event.commit_timestamp) >
          event.commit_timestamp) {
        ++reordered_event_count_;
      }
    }
  });
}

void ReferenceTable::advance_to(Timestamp timestamp) {
  run_in_parallel(kShardCount, [&](size_t index) {
    Shard& shard = shards_[index];
    for (; shard.applied_count < shard.events.size(); ++shard.applied_count) {
      const Event& event = shard.events[shard.applied_count];
      if (event.commit_timestamp > timestamp) break;
      const RowOutcome expected_outcome = apply_event(event);
      if (event.outcome != RowOutcome::kUnknown && event.outcome != expected_outcome)
        ++wrong_outcome_count_;
    }
  });
}

void ReferenceTable::visit_events(const std::function<void(const Event&)>& visit_event) const {
  run_in_parallel(kShardCount, [&](size_t index) {
    std::ranges::for_each(shards_[index].events, std::cref(visit_event));
  });
}

RowVersions& ReferenceTable::get_mutable_versions(uint64_t shipment_id) {
  const uint64_t page_index = shipment_id / kPageRows;
  if (!pages_[page_index]) {
    auto page = std::make_unique<Page>();
    for (uint64_t offset = 0; offset < kPageRows; ++offset)
      (*page)[offset] = get_loaded_versions(page_index * kPageRows + offset);
    pages_[page_index] = std::move(page);
  }
  return (*pages_[page_index])[shipment_id % kPageRows];
}

RowOutcome ReferenceTable::apply_event(const Event& event) {
  RowVersions& row = get_mutable_versions(event.shipment_id);
  const bool was_present = row.is_present();
  const auto version = static_cast<int64_t>(event.version);
  switch (event.kind) {
    case EventKind::kDelete:
      row = {};
      return was_present ? RowOutcome::kDeleted : RowOutcome::kNotFound;
    case EventKind::kInsert:
      row = {{0, 0, 0}};
      break;
    case EventKind::kBilling:
      row.versions[std::to_underlying(ColumnGroup::kBilling)] = version;
      break;
    case EventKind::kTelemetry: {
      int64_t& stored_version = row.versions[std::to_underlying(ColumnGroup::kTelemetry)];
      if (was_present && (stored_version == RowVersions::kUnset || version <= stored_version))
        return RowOutcome::kSkipped;
      stored_version = version;
      break;
    }
  }
  return was_present ? RowOutcome::kUpdated : RowOutcome::kInserted;
}

RowVersions ReferenceTable::get_versions(uint64_t shipment_id) const {
  const uint64_t page_index = shipment_id / kPageRows;
  if (page_index < pages_.size() && pages_[page_index])
    return (*pages_[page_index])[shipment_id % kPageRows];
  return get_loaded_versions(shipment_id);
}

RowVersions ReferenceTable::get_loaded_versions(uint64_t shipment_id) const {
  return shipment_id < dataset_.get_initial_row_count() ? RowVersions{{0, 0, 0}} : RowVersions{};
}

ValueView ReferenceTable::get_value(uint64_t shipment_id, const RowVersions& versions,
                                    size_t column_index, TextBuffer& buffer) const {
  const int64_t version =
      column_index == 0 ? 0 : versions.get_version(dataset_.get_column_group(column_index));
  if (version == RowVersions::kUnset) return {};
  return dataset_.generate_value(column_index, shipment_id, version, buffer);
}

}  // namespace nyala::workload
