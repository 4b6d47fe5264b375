// The tablet stores of one server under the `shipments` workload, driven by one thread in log time.
// Files go under TMPDIR.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <set>

#include "common/check.h"
#include "common/version_gate.h"
#include "exec/expression_builder.h"
#include "exec/scan_executor.h"
#include "exec/scan_merger.h"
#include "storage/tablet_store.h"
#include "workload/operations.h"

namespace nyala {

/// Returns the CPU time that `function` takes on this thread, in nanoseconds.
template <class Function>
double measure_nanoseconds(Function function) {
  const auto read_clock = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  const Duration start = read_clock();
  function();
  return static_cast<double>((read_clock() - start).count());
}

inline double get_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

inline std::multiset<std::string> finalize_rows(const ScanPlan& plan,
                                                std::string_view partial_result) {
  ScanMerger merger(plan);
  check_ok(merger.add_partial_result(partial_result));
  const ColumnBatch batch = check_ok(merger.take_result());
  std::multiset<std::string> rows;
  for (size_t index = 0; index < batch.row_count; ++index) {
    std::string row;
    ByteWriter writer(row);
    for (const Column& column : batch.columns) write_value(writer, column.get_value(index));
    rows.insert(std::move(row));
  }
  return rows;
}

struct StoreShape {
  size_t tablet_count = 0;
  size_t rows_per_tablet = 0;
  /// The share of one 1,000-row batch that these tablets receive every 4 ms.
  size_t batch_row_count = 0;
};

inline constexpr StoreShape kDenseShape{12, 625'000, 250};
inline constexpr StoreShape kWideShape{600, 10'000, 200};

/// The encoded operations of one batch, by tablet.
using TabletEntries = std::vector<std::string>;

class ShipmentStores {
 public:
  static constexpr Duration kBatchInterval = std::chrono::milliseconds(4);

  explicit ShipmentStores(StoreShape shape,
                          const StorageOptions& options = {.block_cache_bytes = size_t{8} << 30})
      : shape(shape),
        dataset(1, shape.tablet_count * shape.rows_per_tablet),
        directory_(std::filesystem::temp_directory_path() /
                   fmt::format("nyala-stores-{}", getpid())),
        environment_(check_ok(create_real_environment({}))),
        context(StorageContext::create_context(*environment_, options)) {
    environment_->get_version_gate().observe_cluster_version(kSupportedVersions.newest);
    for (const workload::ColumnDefinition& column : workload::get_shipment_columns()) {
      const ColumnId id{static_cast<uint32_t>(schema.columns.size() + 1)};
      schema.columns.push_back({id, std::string(column.name), column.type, id != ColumnId{1}});
    }
    schema.key_columns = {ColumnId{1}};
    create_stores(schema);
  }
  ~ShipmentStores() { std::filesystem::remove_all(directory_); }

  /// Replaces the stores, which must not have been flushed.
  void create_stores(const Schema& store_schema) {
    stores.clear();
    for (size_t index = 0; index < shape.tablet_count; ++index) {
      stores.push_back(
          TabletStore::create_store(*context, directory_ / std::to_string(index), store_schema));
    }
  }

  size_t get_tablet_index(std::string_view key) const {
    return hash_bytes(key, 1) % shape.tablet_count;
  }

  TabletEntries encode_batches(std::span<const WriteBatch> batches) const {
    TabletEntries entries(shape.tablet_count);
    for (const WriteBatch& batch : batches) {
      const OperationEncoder encoder(batch);
      std::vector<std::vector<uint32_t>> rows(shape.tablet_count);
      for (uint32_t row = 0; row < batch.rows.row_count; ++row) {
        rows[get_tablet_index(encoder.get_key(row))].push_back(row);
      }
      for (size_t index = 0; index < rows.size(); ++index) {
        if (!rows[index].empty()) encoder.append_run(entries[index], rows[index]);
      }
    }
    return entries;
  }

  TabletEntries encode_events(std::span<const workload::Event> events) const {
    return encode_batches(make_write_batches(dataset, schema, events));
  }

  /// Applies one batch interval, as a tablet server does, and returns the CPU nanoseconds.
  double apply_entries(const TabletEntries& entries) {
    now = add_duration(now, kBatchInterval);
    return measure_nanoseconds([&] {
      for (size_t index = 0; index < entries.size(); ++index) {
        if (entries[index].empty()) continue;
        outcomes_.clear();
        if (entries[index].size() > kMaxInlineBytes ||
            !check_ok(stores[index]->try_apply_operations(now, entries[index], outcomes_))) {
          check_ok(stores[index]->apply_operations(now, entries[index], outcomes_));
        }
      }
    });
  }

  /// Inserts the initial rows, and returns the CPU nanoseconds of the stores.
  double load_rows() {
    double nanoseconds = 0;
    std::vector<workload::Event> events;
    for (uint32_t id = 0; id < dataset.get_initial_row_count(); ++id) {
      events.push_back({.shipment_id = id});
      if (events.size() < 10 * shape.batch_row_count && id + 1 < dataset.get_initial_row_count())
        continue;
      std::ranges::shuffle(events, random);
      nanoseconds += apply_entries(encode_events(events));
      events.clear();
    }
    return nanoseconds;
  }

  /// Flushes every store, runs the merges that are due, and returns the CPU nanoseconds.
  double run_maintenance() {
    return measure_nanoseconds([&] {
      for (const auto& store : stores) {
        check_ok(store->begin_flush({})->run_flush());
        while (store->get_status().compaction_score >= 1) check_ok(store->run_compaction());
      }
    });
  }

  /// Loads the rows, and saves them without history.
  void prepare_rows() {
    load_rows();
    discard_history();
  }

  /// The same with NULL in the other columns, which shortens the load. The first name is the key's.
  void prepare_columns(const std::vector<std::string_view>& names) {
    constexpr uint64_t kBatchRowCount = 20'000;
    const uint64_t row_count = dataset.get_initial_row_count();
    workload::TextBuffer buffer;
    for (uint64_t first_id = 0; first_id < row_count; first_id += kBatchRowCount) {
      WriteBatch batch{.rows = {.row_count = std::min(kBatchRowCount, row_count - first_id)}};
      for (const std::string_view name : names) {
        const size_t index = workload::find_column_index(name);
        if (index != 0) batch.spec.assignments.push_back({.column = schema.columns[index].id});
        Column& column = batch.rows.columns.emplace_back(schema.columns[index].type);
        for (uint64_t id = first_id; id < first_id + batch.rows.row_count; ++id) {
          column.append_value(dataset.generate_value(index, id, 0, buffer));
        }
      }
      apply_entries(encode_batches({&batch, 1}));
    }
    discard_history();
  }

  void discard_history() {
    now = add_duration(now, std::chrono::minutes(2));
    for (const auto& store : stores) store->advance_log_time(now);
    run_maintenance();
  }

  workload::EventGenerator create_generator(double active_share, bool is_scattered) const {
    const auto active_row_count =
        static_cast<uint64_t>(active_share * static_cast<double>(dataset.get_initial_row_count()));
    return {dataset,
            {.batch_row_count = shape.batch_row_count,
             .active_row_count = active_row_count,
             .scatters_active_rows = is_scattered},
            0,
            1};
  }

  Expression make_column(std::string_view name) const {
    return make_column_reference(*schema.find_column(name));
  }

  /// The status board over the rows from `first_id` on.
  std::shared_ptr<const CompiledPlan> compile_status_board(uint64_t first_id) const {
    using enum ExpressionKind;
    const Expression filter = make_predicate(
        kAnd, {make_comparison(kGreaterOrEqual, make_column("created_at"),
                               dataset.get_creation_time(first_id)),
               make_predicate(kIn, {make_column("region")}, {"baltic", "iberia", "italy"})});
    return check_ok(
        compile_scan_plan({.filter = filter,
                           .projections = {make_column("status")},
                           .aggregates = {{},
                                          {AggregateKind::kSum, make_column("weight_kg")},
                                          {AggregateKind::kMax, make_column("eta")}},
                           .is_aggregation = true},
                          schema));
  }

  ScanExecutor execute_plan(const std::shared_ptr<const CompiledPlan>& plan,
                            Timestamp timestamp) const {
    ScanExecutor executor(plan);
    const RowSelection selection{.is_descending = prefers_descending_order(get_scan_plan(*plan))};
    for (const auto& store : stores) {
      check_ok(executor.consume_blocks(
          *check_ok(store->open_snapshot(timestamp))->open_cursor(selection)));
    }
    return executor;
  }

  /// Scans every store at `timestamp`, and returns the CPU nanoseconds.
  double scan_stores(const std::shared_ptr<const CompiledPlan>& plan, Timestamp timestamp) const {
    return measure_nanoseconds([&] { execute_plan(plan, timestamp).take_partial_result(); });
  }

  void evict_page_cache() const {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_)) {
      const int descriptor = open(entry.path().c_str(), O_RDONLY);
      posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      close(descriptor);
    }
  }

  /// Requires that they are null.
  void open_stores() {
    for (size_t index = 0; index < stores.size(); ++index) {
      stores[index] =
          check_ok(TabletStore::open_store(*context, directory_ / std::to_string(index)));
    }
  }

  double sum_status(auto StoreStatus::* member) const {
    double sum = 0;
    for (const auto& store : stores) sum += static_cast<double>(store->get_status().*member);
    return sum;
  }

  double get_counter_value(const std::string& name) const {
    return get_counter(environment_->get_metrics(), "nyala_storage_" + name + "_total", "").Value();
  }

  const StoreShape shape;
  const workload::Dataset dataset;
  Schema schema;
  Timestamp now = make_timestamp(std::chrono::seconds(1'800'000'000));
  Random random{1};

 private:
  static constexpr size_t kMaxInlineBytes = 2048;

  const std::filesystem::path directory_;
  std::unique_ptr<Environment> environment_;
  std::vector<RowOutcome> outcomes_;

 public:
  std::unique_ptr<StorageContext> context;
  std::vector<std::unique_ptr<TabletStore>> stores;
};

}  // namespace nyala
