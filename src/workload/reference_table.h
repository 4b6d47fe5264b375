// The expected contents of `shipments` at any snapshot, replayed from the writers' records. It
// shares no logic with the storage engine or the scan executor.
#pragma once

#include <algorithm>
#include <memory>

#include "workload/queries.h"
#include "workload/sql_connection.h"
#include "workload/write_load.h"

namespace nyala::workload {

/// Which write last set each column group of a row.
struct RowVersions {
  /// A group that no write has set is NULL, as after an upsert of other columns of an absent row.
  static constexpr int64_t kUnset = -1;

  int64_t versions[3] = {kUnset, kUnset, kUnset};

  int64_t get_version(ColumnGroup group) const { return versions[std::to_underlying(group)]; }
  bool is_present() const { return std::ranges::max(versions) != kUnset; }
  bool operator==(const RowVersions&) const = default;
};

/// A row that differs from the loaded table.
struct ChangedRow {
  uint32_t shipment_id = 0;
  /// Each is one more than that of RowVersions, so the default is an absent row.
  std::array<uint32_t, 3> shifted_versions{};
};

class ReferenceTable {
 public:
  /// Starts with the loaded rows and `changed_rows`, which must outlive it. A later element
  /// overrides an earlier one. Consumes `records`, whose events must all be acknowledged.
  ReferenceTable(const Dataset& dataset, std::span<const ChangedRow> changed_rows,
                 std::vector<WriterRecord>& records);

  /// Returns to the state before the first event.
  void rewind_events();
  std::vector<ChangedRow> list_changed_rows() const;
  /// Applies the events committed at or before `timestamp`, which must not decrease between calls.
  void advance_to(Timestamp timestamp);
  /// The number of applied events whose reported outcome differs from the expected one.
  uint64_t get_wrong_outcome_count() const { return wrong_outcome_count_; }
  /// The number of events that committed before an earlier submission of their writer to the same
  /// row.
  uint64_t get_reordered_event_count() const { return reordered_event_count_; }
  /// Calls `visit_event` for every event, from several threads.
  void visit_events(const std::function<void(const Event&)>& visit_event) const;

  const Dataset& get_dataset() const { return dataset_; }
  /// Exceeds every shipment ID that was ever present.
  uint64_t get_end_id() const { return end_id_; }
  RowVersions get_versions(uint64_t shipment_id) const;
  /// Requires a present row.
  ValueView get_value(uint64_t shipment_id, const RowVersions& versions, size_t column_index,
                      TextBuffer& buffer) const;

 private:
  static constexpr uint64_t kPageRows = 64;
  static constexpr size_t kShardCount = 64;
  using Page = std::array<RowVersions, kPageRows>;

  /// The events of the pages whose index has one remainder, in commit order.
  struct Shard {
    std::vector<Event> events;
    size_t applied_count = 0;
  };

  static size_t get_shard_index(const Event& event) {
    return event.shipment_id / kPageRows % kShardCount;
  }
  void reserve_shards(const std::vector<WriterRecord>& records);
  void add_events(WriterRecord& record);
  RowVersions get_loaded_versions(uint64_t shipment_id) const;
  RowVersions& get_mutable_versions(uint64_t shipment_id);
  RowOutcome apply_event(const Event& event);

  const Dataset& dataset_;
  const std::span<const ChangedRow> changed_rows_;
  uint64_t end_id_;
  std::array<Shard, kShardCount> shards_;
  /// A page is allocated when one of its rows is first written.
  std::vector<std::unique_ptr<Page>> pages_;
  std::atomic<uint64_t> wrong_outcome_count_ = 0;
  std::atomic<uint64_t> reordered_event_count_ = 0;
};

/// Returns the answer of `query` on the current state of `table`, in the form of
/// QueryRecord::answer.
std::vector<Row> compute_answer(const ReferenceTable& table, const Query& query);

}  // namespace nyala::workload
