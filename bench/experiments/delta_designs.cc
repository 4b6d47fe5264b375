// Three ways to update columnar rows, on the same writes and with the same pages and scan kernels.
// journal/design/latest-value-pages.md discusses the results.
//
// latest_value is the real store. The other two are optimistic models: they stay in memory, take
// no lock, find a row through an array, and keep no history beyond their last compaction.
#include <benchmark/benchmark.h>

#include <deque>
#include <set>

#include "../micro/shipment_stores.h"
#include "common/data/value_codec.h"
#include "exec/scan_merger.h"
#include "storage/format/column_layout.h"
#include "storage/format/value_bounds.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using storage::ColumnInfo;
using storage::Page;
using workload::Event;

/// One tablet of the dense profile and its share of the writes.
constexpr StoreShape kShape{1, 625'000, 21};
constexpr size_t kBatchCount = 120s / ShipmentStores::kBatchInterval;
constexpr size_t kBatchesPerScan = 251;
constexpr size_t kGuardColumn = 31;

struct ModelBlock {
  std::vector<Page> pages;
  std::vector<storage::ValueBounds> bounds;
  storage::RowBitmap live_rows{};
  size_t row_count = 0;
  size_t live_row_count = 0;
  /// REDO records of a row, a cell count and the cells, each a column index and a value.
  std::string redo;
};

/// The rows, which the subclasses update in their own way. A scan reads the latest state.
class ModelStore : public BlockCursor {
 public:
  explicit ModelStore(const Schema& schema) : layout_(schema, nullptr, account_) {}

  void apply_operations(std::string_view operations) {
    std::string scratch;
    for (reader_.reset_input(operations); reader_.advance_run();) {
      const WriteSpec& spec = reader_.get_spec();
      while (reader_.advance_row()) {
        const ValueView key = decode_key_column(reader_.get_key(), PhysicalType::kInt64, scratch);
        apply_row(spec, std::get<int64_t>(key), reader_.get_values());
      }
    }
  }
  virtual void compact_blocks() = 0;
  BlockCursor& start_scan() {
    next_block_ = 0;
    return *this;
  }

  /// The cells that updates and compactions have written, which a flush would have to save.
  double written_cell_count = 0;

 protected:
  struct Location {
    uint32_t block = 0;
    uint16_t row = 0;
    bool is_present = false;
    int64_t guard_value = 0;
  };

  virtual void update_row(Location& location, const WriteSpec& spec,
                          std::span<const ValueView> values) = 0;
  virtual std::span<const Page> get_scanned_pages(const ModelBlock& block) { return block.pages; }

  void append_row(std::span<const ValueView> values) {
    if (blocks_.empty() || blocks_.back().row_count == kPreferredBlockRows) {
      ModelBlock& block = blocks_.emplace_back();
      for (const ColumnInfo& column : layout_.get_columns().subspan(2)) {
        block.pages.emplace_back(column.physical_type, column.dictionary.get(), 8);
      }
      block.bounds.resize(block.pages.size());
    }
    ModelBlock& block = blocks_.back();
    for (size_t index = 0; index < values.size(); ++index) {
      block.pages[index].append_value(values[index]);
      block.bounds[index].add_value(values[index]);
    }
    Location& location = locations_[std::get<int64_t>(values[0])];
    location = {static_cast<uint32_t>(blocks_.size() - 1), static_cast<uint16_t>(block.row_count++),
                true, location.guard_value};
    storage::set_bit(block.live_rows.data(), location.row);
    ++block.live_row_count;
    written_cell_count += static_cast<double>(values.size());
  }

  void delete_row(Location& location) {
    storage::clear_bit(blocks_[location.block].live_rows.data(), location.row);
    --blocks_[location.block].live_row_count;
    location.is_present = false;
  }

  std::deque<ModelBlock> blocks_;
  std::vector<Location> locations_;
  std::vector<ValueView> row_;

 private:
  void apply_row(const WriteSpec& spec, int64_t key, std::span<const ValueView> values) {
    if (locations_.size() <= static_cast<size_t>(key)) locations_.resize(2 * key + 1);
    Location& location = locations_[key];
    if (spec.kind == OperationKind::kDelete) {
      if (location.is_present) delete_row(location);
      return;
    }
    // No value passes a guard on NULL.
    if (!location.is_present) location.guard_value = std::numeric_limits<int64_t>::max();
    for (size_t index = 0; index < values.size(); ++index) {
      if (spec.assignments[index].column.value - 1 != kGuardColumn) continue;
      const int64_t value = std::get<int64_t>(values[index]);
      const bool is_guarded =
          location.is_present && spec.assignments[index].guard != VersionGuard::kNone;
      if (is_guarded && value <= location.guard_value) return;
      location.guard_value = value;
    }
    if (location.is_present) return update_row(location, spec, values);
    row_.assign(layout_.get_schema().columns.size(), {});
    row_[0] = key;
    for (size_t index = 0; index < values.size(); ++index) {
      row_[spec.assignments[index].column.value - 1] = values[index];
    }
    append_row(row_);
  }

  Result<size_t> advance_block() override {
    scanned_pages_ = {};
    while (next_block_ < blocks_.size() && blocks_[next_block_].live_row_count == 0) ++next_block_;
    return next_block_ == blocks_.size() ? 0 : blocks_[next_block_++].row_count;
  }
  BlockStatistics get_statistics(ColumnId column) override {
    return blocks_[next_block_ - 1].bounds[column.value - 1].get_statistics(
        layout_.find_column(column)->physical_type, string_bounds_[column.value - 1]);
  }
  Result<const uint64_t*> read_visible_rows() override {
    return blocks_[next_block_ - 1].live_rows.data();
  }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t>) override {
    if (scanned_pages_.empty()) scanned_pages_ = get_scanned_pages(blocks_[next_block_ - 1]);
    return scanned_pages_[column.value - 1].get_vector(0);
  }

  storage::MemoryAccount account_;
  storage::ColumnLayout layout_;
  OperationReader reader_;
  size_t next_block_ = 0;
  std::span<const Page> scanned_pages_;
  std::array<storage::ValueBounds::StringScratch, 40> string_bounds_;
};

/// Keeps the oldest values in the pages, and replays every later change in each scan, as Kudu does.
class RedoStore final : public ModelStore {
 public:
  using ModelStore::ModelStore;

  void compact_blocks() override {
    for (ModelBlock& block : blocks_) {
      const uint64_t columns = replay_records(block.redo, block.pages, ~uint64_t{0});
      written_cell_count += static_cast<double>(std::popcount(columns) * block.row_count);
      block.redo.clear();
    }
  }

  /// One bit per column that the scan reads.
  uint64_t scanned_columns = 0;

 private:
  /// Returns the columns that the records change.
  static uint64_t replay_records(std::string_view redo, std::span<Page> pages, uint64_t columns) {
    uint64_t changed_columns = 0;
    ValueView value;
    for (ByteReader reader(redo); !reader.is_at_end();) {
      const auto row = reader.read_fixed<uint16_t>();
      for (size_t count = reader.read_fixed<uint8_t>(); count > 0; --count) {
        const auto column = reader.read_fixed<uint8_t>();
        value_codec::decode_value(reader, value);
        changed_columns |= uint64_t{1} << column;
        if (storage::is_bit_set(&columns, column)) pages[column].set_value(row, value);
      }
    }
    return changed_columns;
  }

  void update_row(Location& location, const WriteSpec& spec,
                  std::span<const ValueView> values) override {
    ModelBlock& block = blocks_[location.block];
    ByteWriter writer(block.redo);
    writer.write_fixed(location.row);
    writer.write_fixed(static_cast<uint8_t>(values.size()));
    for (size_t index = 0; index < values.size(); ++index) {
      const auto column = static_cast<uint8_t>(spec.assignments[index].column.value - 1);
      writer.write_fixed(column);
      write_value(writer, values[index]);
      block.bounds[column].add_value(values[index]);
    }
    written_cell_count += static_cast<double>(values.size());
  }

  std::span<const Page> get_scanned_pages(const ModelBlock& block) override {
    if (block.redo.empty()) return block.pages;
    patched_pages_.resize(block.pages.size());
    for (size_t column = 0; column < block.pages.size(); ++column) {
      if (storage::is_bit_set(&scanned_columns, column))
        patched_pages_[column] = block.pages[column];
    }
    replay_records(block.redo, patched_pages_, scanned_columns);
    return patched_pages_;
  }

  std::vector<Page> patched_pages_;
};

/// Marks the old row deleted and appends the whole new one, as StarRocks and Doris do.
class ReinsertStore final : public ModelStore {
 public:
  using ModelStore::ModelStore;

  /// Rewrites the blocks of which a quarter is deleted.
  void compact_blocks() override {
    for (size_t index = 0, end = blocks_.size() - 1; index < end; ++index) {
      ModelBlock& block = blocks_[index];
      if (block.pages.empty() || block.live_row_count > block.row_count / 4 * 3) continue;
      for (size_t row = 0; row < block.row_count; ++row) {
        if (!storage::is_bit_set(block.live_rows.data(), row)) continue;
        update_row(locations_[block.pages[0].get_int64(row)], {}, {});
      }
      block.pages.clear();
    }
  }

 private:
  void update_row(Location& location, const WriteSpec& spec,
                  std::span<const ValueView> values) override {
    const std::vector<Page>& pages = blocks_[location.block].pages;
    for (const Page& page : pages) page.prefetch_row(location.row);
    strings_.resize(pages.size());
    row_.resize(pages.size());
    for (size_t column = 0; column < pages.size(); ++column) {
      row_[column] = pages[column].get_value(location.row);
      // The append may reallocate the page that the string is in.
      if (pages[column].get_kind() == storage::PageKind::kString && !is_null(row_[column])) {
        row_[column] = strings_[column] = std::get<std::string_view>(row_[column]);
      }
    }
    for (size_t index = 0; index < values.size(); ++index) {
      row_[spec.assignments[index].column.value - 1] = values[index];
    }
    delete_row(location);
    append_row(row_);
  }

  std::vector<std::string> strings_;
};

std::set<std::vector<Value>> get_result_rows(const CompiledPlan& plan, ScanExecutor executor) {
  ScanMerger merger(get_scan_plan(plan));
  check_ok(merger.add_partial_result(executor.take_partial_result()));
  const ColumnBatch batch = check_ok(merger.take_result());
  std::set<std::vector<Value>> rows;
  for (size_t row = 0; row < batch.row_count; ++row) {
    std::vector<Value> values;
    for (const Column& column : batch.columns) values.push_back(copy_value(column.get_value(row)));
    rows.insert(std::move(values));
  }
  return rows;
}

struct Design {
  std::string name;
  /// Null for the real store.
  std::unique_ptr<ModelStore> model;
  Duration compaction_interval;
  double write_time = 0;
  std::vector<double> scan_times;
};

std::vector<Design> create_designs(const ShipmentStores& server) {
  std::vector<Design> designs;
  designs.push_back({"latest_value", nullptr, 30s});
  for (const std::chrono::seconds interval : {10s, 60s}) {
    auto model = std::make_unique<RedoStore>(server.schema);
    for (const char* name : {"status", "region", "created_at", "weight_kg", "eta"}) {
      storage::set_bit(&model->scanned_columns, workload::find_column_index(name));
    }
    designs.push_back({fmt::format("redo_{}s", interval.count()), std::move(model), interval});
  }
  designs.push_back({"reinsert", std::make_unique<ReinsertStore>(server.schema), 10s});
  std::vector<Event> events(kShape.rows_per_tablet);
  for (uint32_t id = 0; id < events.size(); ++id) events[id].shipment_id = id;
  const std::string operations = server.encode_events(events)[0];
  for (const Design& design : std::span(designs).subspan(1)) {
    design.model->apply_operations(operations);
    design.model->written_cell_count = 0;
  }
  return designs;
}

void scan_designs(const ShipmentStores& server, uint64_t end_id, std::vector<Design>& designs) {
  const uint64_t recent_count = server.dataset.get_recent_row_count();
  const auto plan = server.compile_status_board(end_id - recent_count);
  std::set<std::vector<Value>> expected;
  for (Design& design : designs) {
    ScanExecutor executor(plan);
    const double time = measure_nanoseconds([&] {
      if (design.model == nullptr) executor = server.execute_plan(plan, server.now);
      if (design.model != nullptr) check_ok(executor.consume_blocks(design.model->start_scan()));
    });
    design.scan_times.push_back(time / static_cast<double>(recent_count));
    const auto actual = get_result_rows(*plan, std::move(executor));
    if (design.model == nullptr) expected = actual;
    NYALA_CHECK(actual == expected, "design={}", design.name);
  }
}

void compare_designs(benchmark::State& state, double active_share, bool is_scattered) {
  NYALA_CHECK(workload::find_column_index("event_seq") == kGuardColumn);
  for (auto iteration : state) {
    ShipmentStores server(kShape);
    server.prepare_rows();
    std::vector<Design> designs = create_designs(server);
    workload::EventGenerator generator = server.create_generator(active_share, is_scattered);
    for (size_t batch = 1; batch <= kBatchCount; ++batch) {
      const TabletEntries entries = server.encode_events(generator.generate_batch(batch - 1));
      for (Design& design : designs) {
        const bool is_due =
            batch * ShipmentStores::kBatchInterval % design.compaction_interval == 0s;
        if (design.model == nullptr) {
          design.write_time +=
              server.apply_entries(entries) + (is_due ? server.run_maintenance() : 0);
          continue;
        }
        design.write_time += measure_nanoseconds([&] {
          design.model->apply_operations(entries[0]);
          if (is_due) design.model->compact_blocks();
        });
      }
      if (batch % kBatchesPerScan != 0) continue;
      scan_designs(server, generator.get_next_shipment_id(batch * kShape.batch_row_count), designs);
    }
    const double write_count = kBatchCount * kShape.batch_row_count;
    for (const Design& design : designs) {
      state.counters[design.name + ".scan_ns"] = get_median(design.scan_times);
      state.counters[design.name + ".write_ns"] = design.write_time / write_count;
      if (design.model == nullptr) continue;
      state.counters[design.name + ".cells"] = design.model->written_cell_count / write_count;
    }
  }
}

BENCHMARK_CAPTURE(compare_designs, newest, 1.0 / 15, false)->Iterations(1);
BENCHMARK_CAPTURE(compare_designs, scattered, 1.0 / 15, true)->Iterations(1);
BENCHMARK_CAPTURE(compare_designs, most, 0.6, false)->Iterations(1);

}  // namespace
}  // namespace nyala
