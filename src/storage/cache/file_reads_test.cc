// Counts the file reads of operations on a table that exceeds the cache.
#include <gtest/gtest.h>

#include "storage/block.h"
#include "storage/cache/shared_context.h"
#include "storage/cache_loading.h"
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
constexpr int64_t kBlockRowCount = kPreferredBlockRows;
constexpr int64_t kBlockCount = 12;
constexpr int64_t kRowCount = kBlockCount * kBlockRowCount;
/// The initial versions are below this.
constexpr int64_t kVersionLimit = int64_t{1} << 48;
constexpr size_t kCacheBytes = 64 << 20;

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

/// One complete rowset, of which each block was saved by another flush, and a tail of one row.
class FileReadsTest : public ::testing::Test {
 protected:
  FileReadsTest() {
    for (int64_t key = 0; key <= kRowCount; key += kBlockRowCount) {
      write_rows(kInsert, make_keys(key, key < kRowCount ? kBlockRowCount : 1));
      flush_store();
    }
    evict_cache();
  }

  /// The versions are random, from `min_version` on. An update is guarded by them.
  void write_rows(OperationKind kind, const std::vector<int64_t>& keys, int64_t min_version = 0) {
    WriteBatch batch{{kind}, {keys.size(), {Column({TypeKind::kInt64})}}};
    for (const int64_t key : keys) batch.rows.columns[0].append_int64(key);
    if (kind != kDelete) {
      batch.spec.assignments.push_back(
          {.column = kVersionColumn,
           .guard = kind == kUpdate ? VersionGuard::kGreater : VersionGuard::kNone});
      Column& versions = batch.rows.columns.emplace_back(Type{TypeKind::kInt64});
      for (int64_t& version : versions.extend_int64(keys.size())) {
        version = min_version + static_cast<int64_t>(random_.draw_below(kVersionLimit));
      }
    }
    now_ = add_duration(now_, 100s);
    std::vector<RowOutcome> outcomes;
    check_ok(store_->apply_operations(now_, encode_batch(batch), outcomes));
    EXPECT_EQ(model_.apply_batch(now_, batch), outcomes);
  }

  void flush_store() { check_ok(store_->begin_flush({})->run_flush()); }
  void evict_cache() {
    machine_.context->set_block_cache_limit(0);
    machine_.context->set_block_cache_limit(kCacheBytes);
  }

  /// Returns how much `counter` rises during a scan of the versions in the first rowset. With
  /// `selected_rows`, the scan reads them from the first block only.
  double measure_scan(const std::string& counter, std::span<const uint16_t> selected_rows = {}) {
    const double initial_value = machine_.get_counter_value(counter);
    const auto directory = check_ok(store_->open_snapshot(now_))->open_directory({});
    const auto cursor = directory->open_cursor({0, 0, kBlockCount}, /*reads_all_keys=*/true);
    while (check_ok(cursor->advance_block()) != 0) {
      check_ok(cursor->read_visible_rows());
      check_ok(cursor->read_column(kVersionColumn, selected_rows));
      if (!selected_rows.empty()) break;
    }
    return machine_.get_counter_value(counter) - initial_value;
  }

  /// Scans so often that the flush folds the deferred writes into the pages.
  void flush_after_scans() {
    for (size_t count = 0; count < BlockGroup::kScansPerFold * kBlockCount; ++count)
      measure_scan("file_reads");
    evict_cache();
    flush_store();
  }

  void TearDown() override {
    flush_store();
    store_.reset();
    machine_.restart_process(/*cuts_power=*/true);
    store_ = check_ok(TabletStore::open_store(*machine_.context, kDirectory));
    EXPECT_TRUE(
        are_contents_equal(read_model(model_, model_.schema, now_),
                           check_ok(read_snapshot(*check_ok(store_->open_snapshot(now_))))));
  }

  Random random_{1};
  TestMachine machine_{1, {.block_cache_bytes = 0, .max_rowset_row_count = kRowCount}};
  TableModel model_{make_schema()};
  Timestamp now_ = make_timestamp(1000s);
  std::unique_ptr<TabletStore> store_ =
      TabletStore::create_store(*machine_.context, kDirectory, make_schema());
};

/// The directory, the page lists and the bases of one column.
constexpr double kScanReadCount = 3;

TEST_F(FileReadsTest, column_of_a_complete_rowset_takes_one_read) {
  EXPECT_EQ(kScanReadCount, measure_scan("file_reads"));
}

TEST_F(FileReadsTest, deletions_from_different_flushes_add_no_read) {
  for (const int64_t key : make_keys(7, kBlockCount, kBlockRowCount)) {
    write_rows(kDelete, {key});
    flush_after_scans();
  }
  // This rewrites all page lists, and adds one run of deltas.
  write_rows(kUpdate, make_keys(0, kBlockCount, kBlockRowCount), kVersionLimit);
  flush_after_scans();
  evict_cache();
  EXPECT_EQ(kScanReadCount + 1, measure_scan("file_reads"));
}

TEST_F(FileReadsTest, bases_stay_adjacent_under_uneven_deferred_updates) {
  machine_.context->set_dirty_page_limit(0);
  size_t rewrite_count = 0;
  for (int64_t round = 1; round <= 20; ++round) {
    for (int64_t block = 0; block < kBlockCount; ++block) {
      write_rows(kUpdate, make_keys(block * kBlockRowCount + round * 100, 50 + 4 * block),
                 kVersionLimit);
    }
    flush_after_scans();
    evict_cache();
    const double read_count = measure_scan("file_reads");
    EXPECT_LE(read_count, kScanReadCount + 1) << "round=" << round;
    if (read_count == kScanReadCount) ++rewrite_count;
  }
  EXPECT_GT(rewrite_count, 0);
}

TEST_F(FileReadsTest, large_page_with_few_selected_rows_is_not_read_ahead) {
  const double dense_bytes = measure_scan("file_read_bytes");
  evict_cache();
  EXPECT_LT(measure_scan("file_read_bytes", std::array<uint16_t, 2>{1, 5}), dense_bytes / 4);
}

TEST_F(FileReadsTest, page_lists_are_evicted_after_the_pages) {
  measure_scan("file_reads");
  machine_.context->set_block_cache_limit(machine_.context->get_memory_usage().block_cache_bytes /
                                          8);
  EXPECT_EQ(0, measure_scan("page_list_loads"));
  EXPECT_GT(measure_scan("page_loads"), 0);
}

TEST_F(FileReadsTest, full_cache_admits_the_blocks_that_are_missed_again) {
  MemoryCharge charge(static_cast<SharedContext&>(*machine_.context).accounts.cache);
  charge.set_bytes(kCacheBytes / 5 * 4);
  // The first draws of the sample admit nothing.
  EXPECT_EQ(kBlockCount, measure_scan("page_loads"));
  EXPECT_EQ(kBlockCount, measure_scan("page_loads"));
  EXPECT_EQ(0, measure_scan("page_loads"));
}

TEST_F(FileReadsTest, full_cache_admits_the_blocks_of_a_warm_up_at_once) {
  MemoryCharge charge(static_cast<SharedContext&>(*machine_.context).accounts.cache);
  charge.set_bytes(kCacheBytes / 5 * 4);
  const auto directory = check_ok(store_->open_snapshot(now_))->open_directory({});
  const auto cursor = directory->open_cursor({0, 0, kBlockCount}, /*reads_all_keys=*/true);
  require_cache_admission(*cursor);
  while (check_ok(cursor->advance_block()) != 0) check_ok(cursor->read_column(kVersionColumn, {}));
  EXPECT_EQ(0, measure_scan("page_loads"));
}

TEST_F(FileReadsTest, guard_above_the_bounds_of_its_page_reads_no_cell) {
  machine_.context->set_block_cache_limit(0);
  const auto count_cell_reads = [&](int64_t first_key, int64_t min_version) {
    const double initial_count = machine_.get_counter_value("cell_reads");
    write_rows(kUpdate, make_keys(first_key, kBlockCount, kBlockRowCount), min_version);
    return machine_.get_counter_value("cell_reads") - initial_count;
  };
  // Each key counts as one.
  EXPECT_EQ(kBlockCount, count_cell_reads(1, 2 * kVersionLimit));
  EXPECT_EQ(2 * kBlockCount, count_cell_reads(2, 0));
}

TEST_F(FileReadsTest, repeated_write_of_a_key_searches_no_key_page) {
  // Other contents make the cache count as full, without any eviction.
  MemoryCharge charge(static_cast<SharedContext&>(*machine_.context).accounts.cache);
  charge.set_bytes(kCacheBytes / 5 * 4);
  const double initial_count = machine_.get_counter_value("cell_reads");
  for (int64_t round = 1; round <= 4; ++round) {
    write_rows(kUpdate, make_keys(9, kBlockCount, kBlockRowCount + 1), round * kVersionLimit);
    EXPECT_EQ(kBlockCount, machine_.get_counter_value("cell_reads") - initial_count);
    if (round == 2) flush_store();
  }
  for (const OperationKind kind : {kDelete, kUpdate, kInsert, kInsert}) write_rows(kind, {9});
}

TEST_F(FileReadsTest, chunks_of_disjoint_blocks_are_found_without_a_page) {
  constexpr size_t kChunkRowCount = 4 * kBlockRowCount;
  const auto snapshot = check_ok(store_->open_snapshot(now_));
  const double load_count = machine_.get_counter_value("page_loads");
  std::string start_key;
  for (const int64_t expected_key : {kChunkRowCount, 2 * kChunkRowCount}) {
    start_key = check_ok(snapshot->find_chunk_end(start_key, kChunkRowCount));
    std::string expected;
    append_key_column(expected, expected_key);
    EXPECT_EQ(expected, start_key);
  }
  EXPECT_EQ("", check_ok(snapshot->find_chunk_end(start_key, kChunkRowCount)));
  EXPECT_EQ(load_count, machine_.get_counter_value("page_loads"));
}

/// Occupies the cache until it is swept without its pin.
class PinnedMember final : public CacheMember {
 public:
  PinnedMember(MemoryAccount& account, size_t size_bytes) : charge_(account) {
    charge_.set_bytes(size_bytes);
  }

  bool sweep_cache() override {
    ++sweep_count;
    if (!is_pinned) charge_.set_bytes(0);
    return true;
  }

  bool is_pinned = true;
  size_t sweep_count = 0;

 private:
  MemoryCharge charge_;
};

TEST(EvictionTest, pins_above_the_limit_cause_few_sweeps_and_are_evicted_after_their_release) {
  constexpr size_t kMissCount = 1000;
  TestMachine machine(1, {.block_cache_bytes = kCacheBytes});
  auto& context = static_cast<SharedContext&>(*machine.context);
  PinnedMember member(context.accounts.cache, 2 * kCacheBytes);
  const auto handle = context.add_cache_member(member);
  for (size_t miss = 0; miss < kMissCount; ++miss) context.evict_excess();
  EXPECT_LT(member.sweep_count, kMissCount / 4);
  member.is_pinned = false;
  for (size_t miss = 0; miss < kMissCount / 10; ++miss) context.evict_excess();
  EXPECT_EQ(0, context.get_memory_usage().block_cache_bytes);
  context.remove_cache_member(handle);
}

}  // namespace
}  // namespace nyala::storage::testing
