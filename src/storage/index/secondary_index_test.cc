// The selectivity and the costs of secondary indexes. StoreModelTest checks that they miss nothing.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "exec/block_scan.h"
#include "storage/cache/shared_context.h"
#include "storage/format/manifest.h"
#include "storage/testing/test_generator.h"
#include "storage/testing/test_machine.h"
#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr ColumnId kKeyColumn{1};
constexpr ColumnId kCodeColumn{2};
constexpr const char* kDirectory = "/data/tablet";
constexpr int64_t kBlockRowCount = 128;
constexpr int64_t kRowsetRowCount = 32 * kBlockRowCount;

class SecondaryIndexTest : public ::testing::Test {
 protected:
  void set_index(bool is_indexed) {
    ++schema_.version;
    schema_.columns[1].is_indexed = is_indexed;
    store_->alter_schema(schema_);
  }

  /// Gives each of `keys` the code key + `code_offset`.
  void write_codes(std::ranges::range auto keys, int64_t code_offset = 0) {
    write_rows(keys, [=](int64_t key) { return key + code_offset; });
  }
  void write_rows(std::ranges::range auto keys, auto get_code) {
    const Type type{TypeKind::kInt64};
    WriteBatch batch{{.kind = OperationKind::kUpsert, .assignments = {{kCodeColumn}}},
                     {0, {Column(type), Column(type)}}};
    for (const int64_t key : keys) {
      batch.rows.columns[0].append_int64(key);
      batch.rows.columns[1].append_int64(get_code(key));
      ++batch.rows.row_count;
    }
    std::vector<RowOutcome> outcomes;
    now_ = add_duration(now_, 10ms);
    check_ok(store_->apply_operations(now_, encode_batch(batch), outcomes));
  }
  static auto list_keys(int64_t begin, int64_t end) { return std::views::iota(begin, end); }

  void flush_store() { check_ok(store_->begin_flush({})->run_flush()); }
  size_t run_due_flushes() {
    size_t flush_count = 0;
    for (; store_->get_status().cleanup_score >= 1; ++flush_count) flush_store();
    return flush_count;
  }
  void restart_store() {
    store_.reset();
    machine_.restart_process(true);
    store_ = check_ok(TabletStore::open_store(*machine_.context, kDirectory));
  }

  /// Returns the number of blocks that a lookup of `code` reads, at `timestamp` or else now.
  size_t count_candidates(int64_t code, Timestamp timestamp = {}) {
    const auto snapshot = check_ok(store_->open_snapshot(timestamp ? timestamp : now_));
    const auto directory = snapshot->open_directory({});
    const std::array hashes{exec::hash_indexed_value(code)};
    size_t count = 0;
    for (const BlockRange range : directory->get_ranges()) {
      const BlockSet blocks =
          directory->find_indexed_blocks(range.rowset_index, kCodeColumn, hashes);
      for (size_t block = range.first_block; block < range.end_block; ++block)
        count += blocks[block];
    }
    return count;
  }
  ScanExecutor run_plan(const std::shared_ptr<const CompiledPlan>& plan, Timestamp timestamp) {
    exec::DirectoryList directories;
    directories.push_back(check_ok(store_->open_snapshot(timestamp))->open_directory({}));
    BlockScan scan(plan, std::move(directories), {});
    ScanExecutor executor(plan);
    for (BlockScan::Worker worker(scan); !check_ok(worker.run_step(executor, 8));) continue;
    return executor;
  }
  struct Lookup {
    std::vector<int64_t> keys;
    /// The rows of the blocks that the executor got.
    uint64_t scanned_row_count = 0;
  };
  Lookup look_up_code(int64_t code, Timestamp timestamp = {}) {
    const auto plan = check_ok(compile_scan_plan(
        {.filter = make_comparison(ExpressionKind::kEqual,
                                   make_column_reference(schema_.columns[1]), code),
         .projections = {make_column_reference(schema_.columns[0])}},
        schema_));
    ScanExecutor executor = run_plan(plan, timestamp ? timestamp : now_);
    const ColumnBatch rows = executor.take_rows();
    Lookup lookup{.scanned_row_count = executor.get_counters().scanned_row_count};
    if (rows.row_count != 0) lookup.keys.assign_range(rows.columns[0].get_int64_values());
    std::ranges::sort(lookup.keys);
    return lookup;
  }
  uint32_t read_format_version() {
    const StoreCheckpoint checkpoint = check_ok(store_->get_checkpoint());
    const auto file = check_ok(machine_.get_file_system().open_file(
        fmt::format("{}/{}", kDirectory, checkpoint.manifest), OpenMode::kRead));
    constexpr size_t kDistanceFromEnd = 16;
    std::string bytes(sizeof(uint32_t), '\0');
    check_ok(file->read_bytes(check_ok(file->get_size()) - kDistanceFromEnd, bytes));
    return load_unaligned<uint32_t>(bytes.data());
  }
  void check_all_entries() { check_ok(read_snapshot(*check_ok(store_->open_snapshot(now_)))); }

  Schema schema_{.columns = {{kKeyColumn, "key", {TypeKind::kInt64}, false},
                             {.id = kCodeColumn,
                              .name = "code",
                              .type = {TypeKind::kInt64},
                              .is_indexed = true}},
                 .key_columns = {kKeyColumn}};
  TestMachine machine_{1,
                       {.rows_per_block = kBlockRowCount, .max_rowset_row_count = kRowsetRowCount}};
  std::unique_ptr<TabletStore> store_ =
      TabletStore::create_store(*machine_.context, kDirectory, schema_);
  Timestamp now_ = make_timestamp(1000s);
};

TEST_F(SecondaryIndexTest, lookup_reads_one_block_before_and_after_flush_and_restart) {
  write_codes(list_keys(0, 3 * kRowsetRowCount + 5));
  const auto expect_selective_lookups = [&] {
    EXPECT_EQ(1, count_candidates(77));
    EXPECT_EQ(1, count_candidates(3 * kRowsetRowCount + 4));
    EXPECT_EQ(0, count_candidates(-1));
    check_all_entries();
  };
  expect_selective_lookups();
  flush_store();
  expect_selective_lookups();
  EXPECT_EQ(0, machine_.get_counter_value("index_builds"));
  restart_store();
  EXPECT_EQ(0, count_candidates(-1));
  EXPECT_EQ(4, machine_.get_counter_value("index_chunk_reads"));
  EXPECT_EQ(0, count_candidates(-1));
  EXPECT_EQ(4, machine_.get_counter_value("index_chunk_reads"));
  EXPECT_EQ(0, machine_.get_counter_value("directory_loads"));
  expect_selective_lookups();
  machine_.context->set_block_cache_limit(0);
  EXPECT_EQ(0, machine_.context->get_memory_usage().block_cache_bytes);
  expect_selective_lookups();
}

TEST_F(SecondaryIndexTest, flushes_build_the_index_of_existing_rows_and_resume_after_restart) {
  set_index(false);
  write_codes(list_keys(0, 20 * kRowsetRowCount));
  flush_store();
  set_index(true);
  EXPECT_EQ(20 * 32, count_candidates(77));
  ASSERT_GE(store_->get_status().cleanup_score, 1);
  flush_store();
  EXPECT_EQ(1 + 4 * 32, count_candidates(77));
  restart_store();
  EXPECT_GE(run_due_flushes(), 1);
  EXPECT_EQ(4, machine_.get_counter_value("index_builds"));
  EXPECT_EQ(1, count_candidates(77));

  const uint64_t row_bytes = store_->get_status().row_bytes;
  set_index(false);
  EXPECT_GE(run_due_flushes(), 1);
  EXPECT_GE(row_bytes - store_->get_status().row_bytes,
            20 * kRowsetRowCount * IndexRun{.has_rows = true}.get_entry_bytes());
}

TEST_F(SecondaryIndexTest, index_recreated_during_flush_has_the_writes_between_drop_and_creation) {
  write_codes(list_keys(0, kRowsetRowCount));
  const auto job = store_->begin_flush({});
  set_index(false);
  write_codes(list_keys(0, 1), 1'000'000);
  set_index(true);
  check_ok(job->run_flush());
  check_all_entries();
  run_due_flushes();
  EXPECT_EQ(1, count_candidates(1'000'000));
}

TEST_F(SecondaryIndexTest, rebuild_drops_overwritten_values_but_old_snapshot_finds_them) {
  write_codes(list_keys(0, kRowsetRowCount));
  flush_store();
  const Timestamp old_timestamp = now_;
  write_codes(list_keys(0, 100), 1'000'000);
  flush_store();
  EXPECT_EQ(1, count_candidates(77));
  EXPECT_EQ(1, count_candidates(77, old_timestamp));
  EXPECT_EQ(1, count_candidates(1'000'077));
  write_codes(list_keys(0, kRowsetRowCount), 2'000'000);
  flush_store();
  EXPECT_EQ(0, count_candidates(77));
  EXPECT_EQ(32, count_candidates(77, old_timestamp));
}

TEST_F(SecondaryIndexTest, deferred_writes_are_found_and_add_entries_only_for_new_values) {
  write_codes(list_keys(0, 2 * kRowsetRowCount + 1));
  flush_store();
  machine_.context->set_block_cache_limit(0);
  const auto scattered_keys = list_keys(0, 2 * kRowsetRowCount) | std::views::stride(50);
  write_codes(scattered_keys);
  flush_store();
  const double read_count = machine_.get_counter_value("index_chunk_reads");
  EXPECT_EQ(0, count_candidates(-1));
  EXPECT_EQ(read_count + 3, machine_.get_counter_value("index_chunk_reads")) << "no delta";

  write_codes(scattered_keys, 1'000'000);
  EXPECT_EQ(2 * scattered_keys.size(), machine_.get_counter_value("deferred_writes"));
  EXPECT_EQ(1, count_candidates(1'000'050));
  flush_store();
  EXPECT_EQ(1, count_candidates(1'000'050));
}

TEST_F(SecondaryIndexTest, outputs_of_a_merge_are_indexed_before_the_next_flush) {
  for (const int64_t first_key : {0, 1, 2, 3}) {
    write_codes(list_keys(first_key, 4 * kRowsetRowCount) | std::views::stride(4));
  }
  write_codes(list_keys(-1, 0));
  flush_store();
  machine_.environment->before_file_operation = [&] { write_codes(list_keys(5, 6), 1'000'000); };
  check_ok(store_->run_compaction());
  machine_.environment->before_file_operation = [] {};
  ASSERT_EQ(1, machine_.get_counter_value("merges"));
  EXPECT_EQ(1, count_candidates(77));
  EXPECT_EQ(1, count_candidates(1'000'005));
  check_all_entries();
}

TEST_F(SecondaryIndexTest, lookup_in_a_full_cache_decodes_only_the_cells_of_its_row) {
  constexpr int64_t kRowCount = 4 * kBlockRowCount;
  Random random(1);
  WriteBatch batch{{.kind = OperationKind::kUpdate}, {kRowCount, {Column({TypeKind::kInt64})}}};
  for (const int64_t key : list_keys(0, kRowCount)) batch.rows.columns[0].append_int64(key);
  ScanPlan plan;
  for (uint32_t id = 3; id < 200; ++id) {
    const Type type = kTestTypes[id % kTestTypes.size()];
    schema_.columns.push_back({{id}, fmt::format("c{}", id), type});
    plan.projections.push_back(make_column_reference(schema_.columns.back()));
    batch.spec.assignments.push_back({{id}});
    Column& column = batch.rows.columns.emplace_back(type);
    while (column.get_row_count() < kRowCount)
      column.append_value(view_value(draw_value(random, type, id)));
  }
  set_index(true);
  write_codes(list_keys(0, kRowCount));
  std::vector<RowOutcome> outcomes;
  check_ok(store_->apply_operations(++now_, encode_batch(batch), outcomes));
  flush_store();
  machine_.context->set_block_cache_limit(0);

  const auto codes = list_keys(0, kRowCount) | std::views::stride(7);
  for (const int64_t code : codes) {
    plan.filter =
        make_comparison(ExpressionKind::kEqual, make_column_reference(schema_.columns[1]), code);
    const auto compiled = check_ok(compile_scan_plan(plan, schema_));
    exec::DirectoryList directories;
    // With a key range, the cursor omits the first rows of the block.
    KeyRange range;
    append_key_column(range.lower, code - 3);
    const RowSelection selection{.key_ranges = {&range, code % 2 == 0 ? 1U : 0U}};
    directories.push_back(check_ok(store_->open_snapshot(now_))->open_directory(selection));
    BlockScan scan(compiled, std::move(directories), {});
    ScanExecutor executor(compiled);
    ASSERT_TRUE(check_ok(BlockScan::Worker(scan).run_step(executor, 8)));
    const ColumnBatch rows = executor.take_rows();
    ASSERT_EQ(1, rows.row_count);
    for (size_t index = 0; index < rows.columns.size(); ++index) {
      ASSERT_TRUE(is_same_value(batch.rows.columns[index + 1].get_value(code),
                                rows.columns[index].get_value(0)))
          << "code=" << code << " column_index=" << index;
    }
  }
  EXPECT_LT(machine_.get_counter_value("page_loads"), codes.size() * plan.projections.size() / 4);
}

TEST_F(SecondaryIndexTest, rare_value_reads_only_its_rows_and_frequent_value_its_blocks) {
  constexpr int64_t kRareCode = -1;
  constexpr int64_t kFrequentCode = -2;
  write_rows(list_keys(0, 2 * kRowsetRowCount), [](int64_t key) {
    return key % 64 == 0 ? kRareCode : key % 2 == 1 ? kFrequentCode : key;
  });
  flush_store();
  const auto rare_keys =
      list_keys(0, 2 * kRowsetRowCount) | std::views::stride(64) | std::ranges::to<std::vector>();
  EXPECT_EQ(rare_keys, look_up_code(kRareCode).keys);
  EXPECT_EQ(rare_keys.size(), look_up_code(kRareCode).scanned_row_count);
  EXPECT_EQ(kRowsetRowCount, look_up_code(kFrequentCode).keys.size());
  EXPECT_EQ(2 * kRowsetRowCount, look_up_code(kFrequentCode).scanned_row_count);

  restart_store();
  EXPECT_EQ(rare_keys, look_up_code(kRareCode).keys);
  EXPECT_EQ(rare_keys.size(), look_up_code(kRareCode).scanned_row_count);
}

TEST_F(SecondaryIndexTest, first_rows_of_a_value_skip_the_blocks_that_follow_them) {
  constexpr int64_t kRowCount = 8 * kRowsetRowCount;
  // Each block has one row with the code 0, and 16 with the code 2.
  write_rows(list_keys(0, kRowCount),
             [](int64_t key) { return key % kBlockRowCount == 0 ? 0 : 1 + (key + 7) % 8; });
  flush_store();
  for (const int64_t code : {0, 2}) {
    for (const bool is_descending : {false, true}) {
      ScanExecutor executor =
          run_plan(check_ok(compile_scan_plan(
                       {.filter = make_comparison(ExpressionKind::kEqual,
                                                  make_column_reference(schema_.columns[1]), code),
                        .projections = {make_column_reference(schema_.columns[0])},
                        .sort_keys = {{0, is_descending}},
                        .limit = 2},
                       schema_)),
                   now_);
      const ScanCounters counters = executor.get_counters();
      const int64_t step = code == 0 ? kBlockRowCount : 8;
      const int64_t first_key = is_descending ? kRowCount - step + code : code;
      EXPECT_THAT(check_ok(executor.take_result()).columns[0].get_int64_values(),
                  ::testing::ElementsAre(first_key, first_key + (is_descending ? -step : step)));
      // One task has 32 located rows, or 32 blocks.
      EXPECT_LE(code == 0 ? counters.scanned_row_count
                          : counters.scanned_block_count + counters.pruned_block_count,
                32);
    }
  }
}

TEST_F(SecondaryIndexTest, repeated_lookup_loads_the_pages_that_statistics_spare_a_cursor) {
  write_codes(list_keys(0, kRowsetRowCount));
  flush_store();
  restart_store();
  const Expression key = make_column_reference(schema_.columns[0]);
  const auto plan = check_ok(compile_scan_plan(
      {.filter =
           make_predicate(ExpressionKind::kAnd,
                          {make_comparison(ExpressionKind::kEqual,
                                           make_column_reference(schema_.columns[1]), int64_t{77}),
                           make_comparison(ExpressionKind::kGreaterOrEqual, key, int64_t{0})})},
      schema_));
  EXPECT_EQ(kBlockRowCount, run_plan(plan, now_).get_counters().scanned_row_count);
  for (size_t count = 0; count < 200; ++count) run_plan(plan, now_);
  EXPECT_EQ(1, run_plan(plan, now_).get_counters().scanned_row_count);
}

TEST_F(SecondaryIndexTest, located_rows_are_those_of_the_snapshot) {
  write_codes(list_keys(0, 4 * kBlockRowCount + 1));
  const Timestamp before_append = now_;
  write_codes(list_keys(4 * kBlockRowCount + 1, 4 * kBlockRowCount + 2));
  flush_store();
  const Timestamp before_changes = now_;
  // The code 1 moves to another row of its block, and the row of the code 200 is deleted.
  write_rows(list_keys(1, 3), [](int64_t key) { return 3 - key; });
  WriteBatch deletion{{.kind = OperationKind::kDelete}, {1, {Column({TypeKind::kInt64})}}};
  deletion.rows.columns[0].append_int64(200);
  std::vector<RowOutcome> outcomes;
  check_ok(store_->apply_operations(++now_, encode_batch(deletion), outcomes));
  using Keys = std::vector<int64_t>;
  for (size_t flush_count = 0; flush_count < 2; ++flush_count, flush_store()) {
    EXPECT_EQ(Keys{}, look_up_code(4 * kBlockRowCount + 1, before_append).keys);
    EXPECT_EQ(Keys{1}, look_up_code(1, before_changes).keys);
    EXPECT_EQ(Keys{2}, look_up_code(1).keys);
    EXPECT_EQ(Keys{200}, look_up_code(200, before_changes).keys);
    EXPECT_EQ(Keys{}, look_up_code(200).keys);
  }
}

TEST_F(SecondaryIndexTest, files_have_row_numbers_only_from_cluster_version_7_on) {
  store_.reset();
  machine_.cluster_version = 6;
  machine_.restart_process(true);
  store_ = TabletStore::create_store(*machine_.context, kDirectory, schema_);
  write_codes(list_keys(0, kRowsetRowCount + 1));
  flush_store();
  EXPECT_EQ(5, read_format_version());
  EXPECT_EQ(kBlockRowCount, look_up_code(77).scanned_row_count);

  machine_.environment->get_version_gate().observe_cluster_version(machine_.cluster_version = 7);
  write_codes(list_keys(kRowsetRowCount + 1, 2 * kRowsetRowCount + 1));
  flush_store();
  EXPECT_EQ(6, read_format_version());
  restart_store();
  check_all_entries();
  look_up_code(kRowsetRowCount + 77);
  EXPECT_EQ(kBlockRowCount, look_up_code(77).scanned_row_count);
  EXPECT_EQ(1, look_up_code(kRowsetRowCount + 77).scanned_row_count);
}

TEST_F(SecondaryIndexTest, repeated_misses_load_the_whole_run_unless_it_exceeds_its_share) {
  constexpr int64_t kRowCount = 1 << 15;
  constexpr int64_t kChunkCount = 32;
  store_.reset();
  machine_.options = {.rows_per_block = 1024, .max_rowset_row_count = kRowCount};
  machine_.restart_process(true);
  store_ = TabletStore::create_store(*machine_.context, kDirectory, schema_);
  write_codes(list_keys(0, kRowCount));
  flush_store();
  const auto count_chunk_reads = [&](int64_t lookup_count) {
    const double previous_count = machine_.get_counter_value("index_chunk_reads");
    for (const int64_t code : list_keys(0, lookup_count)) EXPECT_EQ(1, count_candidates(code));
    return machine_.get_counter_value("index_chunk_reads") - previous_count;
  };
  for (const bool is_cache_full : {false, true}) {
    restart_store();
    // Other contents make the cache count as full, without any eviction.
    MemoryCharge charge(static_cast<SharedContext&>(*machine_.context).accounts.cache);
    charge.set_bytes(is_cache_full ? machine_.options.block_cache_bytes / 32 * 31 : 0);
    EXPECT_EQ(1, count_chunk_reads(1));
    // A full cache has not admitted the first seven chunks.
    EXPECT_EQ(kChunkCount - 1 + (is_cache_full ? 7 : 0), count_chunk_reads(16));
    EXPECT_EQ(0, count_chunk_reads(1000));
  }
  machine_.context->set_block_cache_limit(0);
  EXPECT_LE(count_chunk_reads(16), 16);
}

TEST_F(SecondaryIndexTest, damaged_chunk_makes_lookups_scan_and_the_scrub_fail) {
  write_codes(list_keys(0, 4 * kBlockRowCount));
  flush_store();
  OpenFileCache open_files(*machine_.environment, 1);
  const Manifest manifest = check_ok(read_manifest(open_files, kDirectory, 1));
  const Extent& table = manifest.rowsets.at(0).indexes.at(0).base.chunk_table;
  const auto file =
      check_ok(machine_.get_file_system().open_file(table.file->path, OpenMode::kReadWrite));
  check_ok(file->write_bytes(table.offset - 1, "\x7f"));
  EXPECT_EQ(4, count_candidates(77));
  EXPECT_EQ(ErrorCode::kCorruption, store_->scrub_files(SIZE_MAX).error().code);
}

}  // namespace
}  // namespace nyala::storage::testing
