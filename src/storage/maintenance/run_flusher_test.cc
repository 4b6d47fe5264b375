// Write runs, in a table that exceeds the cache. The model test covers their contents.
#include <gtest/gtest.h>

#include "storage/block.h"
#include "storage/format/manifest.h"
#include "storage/testing/test_generator.h"
#include "storage/testing/test_machine.h"
#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {
namespace {

using namespace std::chrono_literals;
using enum OperationKind;

constexpr const char* kDirectory = "/data/tablet";
constexpr ColumnId kKeyColumn{1};
constexpr ColumnId kVersionColumn{2};
constexpr ColumnId kTextColumn{3};
constexpr int64_t kBlockRowCount = 1024;
constexpr int64_t kRowsetRowCount = 16 * kBlockRowCount;
constexpr int64_t kRowCount = 2 * kRowsetRowCount;
constexpr int64_t kBlockCount = kRowCount / kBlockRowCount;

Schema make_schema() {
  return {.columns = {{kKeyColumn, "key", {TypeKind::kInt64}, false},
                      {kVersionColumn, "version", {TypeKind::kInt64}}},
          .key_columns = {kKeyColumn}};
}

std::vector<int64_t> make_keys(int64_t first_key, int64_t count, int64_t stride = 1) {
  std::vector<int64_t> keys(count);
  for (int64_t index = 0; index < count; ++index) keys[index] = first_key + index * stride;
  return keys;
}

/// Two complete rowsets and a tail of one row, without history.
class RunFlusherTest : public ::testing::Test {
 protected:
  explicit RunFlusherTest(ClusterVersion version = kSupportedVersions.newest)
      : machine_(1,
                 {.block_cache_bytes = 0,
                  .rows_per_block = kBlockRowCount,
                  .max_rowset_row_count = kRowsetRowCount},
                 version) {
    store_->set_history_policy({.window = 0s});
    write_rows(kInsert, make_keys(0, kRowCount + 1));
    flush_store();
    evict_cache();
  }

  /// The versions are random. An update is guarded by them, unless `always_applies`.
  void write_rows(OperationKind kind, const std::vector<int64_t>& keys, Duration time_step = 1s,
                  bool always_applies = true) {
    WriteBatch batch{{kind}, {keys.size(), {Column({TypeKind::kInt64})}}};
    for (const int64_t key : keys) batch.rows.columns[0].append_int64(key);
    if (kind != kDelete) {
      batch.spec.assignments.push_back(
          {.column = kVersionColumn,
           .guard = always_applies ? VersionGuard::kNone : VersionGuard::kGreater});
      Column& versions = batch.rows.columns.emplace_back(Type{TypeKind::kInt64});
      for (int64_t& version : versions.extend_int64(keys.size()))
        version = static_cast<int64_t>(random_() >> 8);
    }
    write_batch(batch, time_step);
  }
  void write_batch(const WriteBatch& batch, Duration time_step = 1s) {
    now_ = add_duration(now_, time_step);
    std::vector<RowOutcome> outcomes;
    check_ok(store_->apply_operations(now_, encode_batch(batch), outcomes));
    EXPECT_EQ(model_.apply_batch(now_, batch), outcomes);
  }
  void add_text_column() {
    model_.schema.columns.push_back({kTextColumn, "text", {TypeKind::kText}});
    store_->alter_schema(model_.schema);
  }
  void write_text(int64_t key, std::string_view text) {
    WriteBatch batch{{.kind = kUpdate, .assignments = {{kTextColumn}}},
                     {1, {Column({TypeKind::kInt64}), Column({TypeKind::kText})}}};
    batch.rows.columns[0].append_int64(key);
    batch.rows.columns[1].append_bytes(text);
    write_batch(batch);
  }
  void update_each_block(int64_t row) {
    write_rows(kUpdate, make_keys(row, kBlockCount, kBlockRowCount));
  }

  void flush_store() { check_ok(store_->begin_flush({})->run_flush()); }
  void evict_cache() {
    machine_.context->set_block_cache_limit(0);
    machine_.context->set_block_cache_limit(64 << 20);
  }
  void restart_store() {
    store_.reset();
    machine_.restart_process(/*cuts_power=*/true);
    store_ = check_ok(TabletStore::open_store(*machine_.context, kDirectory));
    store_->set_history_policy({.window = 0s});
  }

  /// Returns the saved runs of the first rowset, without their files.
  std::vector<WriteRun> read_runs() {
    const std::string name = check_ok(store_->get_checkpoint()).manifest;
    OpenFileCache open_files(*machine_.environment, 4);
    std::vector<WriteRun> runs =
        check_ok(read_manifest(open_files, kDirectory, std::stoull(name))).rowsets[0].stored->runs;
    for (WriteRun& run : runs) run.index.file.reset();
    return runs;
  }

  /// Returns how much `counter` rises during `action`.
  double measure_counter(const std::string& counter, const std::function<void()>& action) {
    const double initial_value = machine_.get_counter_value(counter);
    action();
    return machine_.get_counter_value(counter) - initial_value;
  }

  Result<TableContents> read_store(const RowSelection& selection = {}) {
    return read_snapshot(*check_ok(store_->open_snapshot(now_)), selection);
  }
  void expect_model_contents(const RowSelection& selection = {}) {
    EXPECT_TRUE(are_contents_equal(read_model(model_, model_.schema, now_, selection),
                                   check_ok(read_store(selection))));
  }

  Random random_{1};
  TestMachine machine_;
  TableModel model_{make_schema()};
  Timestamp now_ = make_timestamp(1000s);
  std::unique_ptr<TabletStore> store_ =
      TabletStore::create_store(*machine_.context, kDirectory, make_schema());
};

TEST_F(RunFlusherTest, unsaved_write_pins_no_directory) {
  write_rows(kUpdate, {5});
  evict_cache();
  const StorageMemoryUsage usage = machine_.context->get_memory_usage();
  EXPECT_LT(usage.buffer_bytes + usage.block_cache_bytes, 2 * sizeof(Block) + 512);
  expect_model_contents();
}

TEST_F(RunFlusherTest, flush_of_scattered_writes_reads_nothing_and_writes_little) {
  update_each_block(7);
  evict_cache();
  const uint64_t initial_bytes = machine_.context->get_written_bytes();
  EXPECT_EQ(0, measure_counter("file_reads", [&] { flush_store(); }));
  EXPECT_LT(machine_.context->get_written_bytes() - initial_bytes, 100 * kBlockCount);
  EXPECT_EQ(0, store_->get_status().buffer_bytes);
  restart_store();
  expect_model_contents();
}

TEST_F(RunFlusherTest, only_accesses_to_a_saved_row_read_its_run) {
  update_each_block(7);
  flush_store();
  const auto count_section_reads = [&](int64_t key) {
    evict_cache();
    return measure_counter("run_section_reads",
                           [&] { write_rows(kUpdate, {key}, 1s, /*always_applies=*/false); });
  };
  EXPECT_EQ(0, count_section_reads(8));
  EXPECT_EQ(1, count_section_reads(7));
  // Its unsaved write decides the row, or no column does.
  const int64_t key = kBlockRowCount + 7;
  EXPECT_EQ(0, measure_counter("run_section_reads", [&] { write_rows(kUpdate, {key}); }));
  EXPECT_EQ(0, count_section_reads(key));

  write_rows(kDelete, {key});
  flush_store();
  EXPECT_GT(measure_counter("run_section_reads", [&] { write_rows(kUpdate, {key}); }), 0);
}

TEST_F(RunFlusherTest, runs_are_merged_and_then_folded) {
  size_t max_run_count = 0;
  size_t fold_count = 0;
  for (int64_t row = 0; row < kBlockRowCount / 9; ++row) {
    update_each_block(row);
    flush_store();
    const size_t run_count = read_runs().size();
    max_run_count = std::max(max_run_count, run_count);
    if (run_count == 0) ++fold_count;
  }
  EXPECT_GT(max_run_count, 5);
  EXPECT_LE(max_run_count, 15);
  EXPECT_GE(fold_count, 1);
  EXPECT_LE(fold_count, 2);
  restart_store();
  expect_model_contents();
}

TEST_F(RunFlusherTest, repeated_scans_make_a_fold_due) {
  update_each_block(7);
  flush_store();
  size_t scan_count = 0;
  for (; store_->get_status().cleanup_score < 1; ++scan_count) {
    ASSERT_LT(scan_count, BlockGroup::kScansPerFold);
    expect_model_contents();
  }
  EXPECT_GT(scan_count, 0);
  flush_store();
  EXPECT_TRUE(read_runs().empty());
  EXPECT_EQ(0, measure_counter("run_section_reads", [&] { expect_model_contents(); }));
}

TEST_F(RunFlusherTest, fold_waits_for_free_disk_space) {
  update_each_block(7);
  flush_store();
  for (size_t count = 0; count < BlockGroup::kScansPerFold; ++count) expect_model_contents();
  // The disk reports no free space, but has enough once the flush writes.
  machine_.machine.set_disk_full(true);
  machine_.environment->before_file_operation = [&] { machine_.machine.set_disk_full(false); };
  flush_store();
  EXPECT_FALSE(read_runs().empty());
  EXPECT_LT(store_->get_status().cleanup_score, 1);
}

TEST_F(RunFlusherTest, deletion_of_a_few_long_rows_makes_a_merge_due) {
  add_text_column();
  std::string text(2 << 20, ' ');
  for (char& letter : text) letter = static_cast<char>('a' + random_.draw_below(26));
  for (int64_t block = 0; block < 6; ++block) write_text(block * kBlockRowCount, text);
  flush_store();
  evict_cache();
  write_rows(kDelete, make_keys(0, 6, kBlockRowCount));
  evict_cache();
  flush_store();
  EXPECT_GE(store_->get_status().compaction_score, 1);
}

TEST_F(RunFlusherTest, long_strings_are_folded_early_however_well_they_compress) {
  add_text_column();
  for (int64_t key = 0; key == 0 || !read_runs().empty(); ++key) {
    ASSERT_LT(key, 40);
    write_text(key, std::string(32 << 10, 'a'));
    flush_store();
  }
  expect_model_contents();
}

// The delta of an update in place has the rows that were written after the time of the base.
TEST_F(RunFlusherTest, write_at_the_time_of_the_base_survives_a_late_fold) {
  write_rows(kUpdate, {5}, 0s);
  for (int count = 0; count < 3; ++count) {
    flush_store();
    write_rows(kUpdate, {kBlockRowCount + count});
  }
  ASSERT_FALSE(read_runs().empty());
  write_rows(kUpdate, std::vector<int64_t>(kBlockRowCount / 4, 6));
  flush_store();
  ASSERT_TRUE(read_runs().empty());
  restart_store();
  expect_model_contents();
}

TEST_F(RunFlusherTest, damaged_section_fails_its_reads_and_the_scrub) {
  update_each_block(7);
  flush_store();
  const WriteRun run = read_runs().at(0);
  const std::string path =
      fmt::format("{}/{}", kDirectory, check_ok(store_->get_checkpoint()).manifest);
  check_ok(check_ok(machine_.get_file_system().open_file(path, OpenMode::kReadWrite))
               ->write_bytes(run.index.offset - run.section_bytes, "\xff"));
  EXPECT_EQ(ErrorCode::kCorruption, read_store().error().code);
  EXPECT_EQ(ErrorCode::kCorruption, store_->scrub_files(SIZE_MAX).error().code);
}

class PreviousVersionRunTest : public RunFlusherTest {
 protected:
  PreviousVersionRunTest() : RunFlusherTest(kSupportedVersions.oldest) {}
};

TEST_F(PreviousVersionRunTest, writes_no_run) {
  update_each_block(7);
  evict_cache();
  flush_store();
  EXPECT_TRUE(read_runs().empty());
  restart_store();
  expect_model_contents();
}

}  // namespace
}  // namespace nyala::storage::testing
