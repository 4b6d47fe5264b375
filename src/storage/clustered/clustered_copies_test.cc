// When clustered copies are built, used and removed. StoreModelTest checks them on random
// histories.
#include <gtest/gtest.h>

#include <ranges>
#include <thread>

#include "storage/testing/test_clustering.h"
#include "storage/testing/test_machine.h"

namespace nyala::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kBlockRowCount = 128;
constexpr int64_t kTabletCount = 3;
constexpr int64_t kRowCount = kTabletCount * 20 * kBlockRowCount;
constexpr int64_t kOwnerCount = 101;
constexpr Type kBigint{TypeKind::kInt64};

class ClusteredCopiesTest : public ::testing::Test {
 protected:
  struct ScanOutcome {
    size_t row_count = 0;
    uint64_t block_count = 0;
    bool uses_copy = false;
  };

  ClusteredCopiesTest() {
    for (int64_t index = 0; index < kTabletCount; ++index) {
      stores_.push_back(
          TabletStore::create_store(*machine_.context, fmt::format("/data/{}", index), schema_));
    }
  }

  /// Gives each of `keys` the owner `get_owner(key)`, or deletes it if that is negative.
  void write_rows(std::ranges::range auto keys, auto get_owner, std::string_view note = "note") {
    now_ = add_duration(now_, 1ms);
    for (const int64_t key : keys) {
      WriteBatch batch{{.kind = OperationKind::kDelete}, {1, {Column(kBigint)}}};
      batch.rows.columns[0].append_int64(key);
      if (const int64_t owner = get_owner(key); owner >= 0) {
        batch.spec = {.kind = OperationKind::kUpsert, .assignments = {{{2}}, {{3}}}};
        batch.rows.columns.emplace_back(kBigint).append_int64(owner);
        batch.rows.columns.emplace_back(Type{TypeKind::kText}).append_value(note);
      }
      std::vector<RowOutcome> outcomes;
      check_ok(stores_[key % kTabletCount]->apply_operations(now_, encode_batch(batch), outcomes));
    }
  }
  static auto list_keys(int64_t begin, int64_t end) { return std::views::iota(begin, end); }
  void load_rows(int64_t owner_count = kOwnerCount) {
    write_rows(list_keys(0, kRowCount), [=](int64_t key) { return key % owner_count; });
  }

  /// Reads the rows of `owner` from min_key_ on, in the first tablet_count_ tablets.
  ScanOutcome scan_owner(int64_t owner, Timestamp timestamp = {}) {
    const auto get_column = [&](size_t index) {
      return make_column_reference(schema_.columns[index]);
    };
    const auto plan = check_ok(compile_scan_plan(
        {.filter = make_predicate(
             ExpressionKind::kAnd,
             {make_comparison(ExpressionKind::kEqual, get_column(1), owner),
              make_comparison(ExpressionKind::kGreaterOrEqual, get_column(0), min_key_)}),
         .projections = {get_column(2)}},
        schema_));
    exec::DirectoryList directories;
    for (const auto& store : std::span(stores_).first(tablet_count_)) {
      directories.push_back(
          check_ok(store->open_snapshot(timestamp ? timestamp : now_))->open_directory({}));
    }
    const bool uses_copy = copies_->substitute_blocks({}, *plan, directories).uses_copy;
    BlockScan scan(plan, std::move(directories), {});
    ScanExecutor executor(plan);
    for (BlockScan::Worker worker(scan); !check_ok(worker.run_step(executor, 32));) continue;
    return {executor.take_rows().row_count, executor.get_counters().scanned_block_count, uses_copy};
  }
  void run_scans(int64_t scan_count = 60) {
    for (int64_t index = 0; index < scan_count; ++index) scan_owner(index % 4);
  }

  const Schema schema_{
      .columns = {{{1}, "key", kBigint, false},
                  {.id = {2}, .name = "owner", .type = kBigint, .is_indexed = true},
                  {{3}, "note", {TypeKind::kText}}},
      .key_columns = {{1}}};
  TestMachine machine_{
      1, {.rows_per_block = kBlockRowCount, .max_rowset_row_count = 8 * kBlockRowCount}};
  std::vector<std::unique_ptr<TabletStore>> stores_;
  std::unique_ptr<ClusteredCopies> copies_ = ClusteredCopies::create_copies(
      *machine_.context, {.limit_bytes = 16 << 20, .expiry_check_interval = 4});
  Timestamp now_ = make_timestamp(1000s);
  int64_t min_key_ = 0;
  size_t tablet_count_ = kTabletCount;
};

TEST_F(ClusteredCopiesTest, value_that_was_never_scanned_reads_a_few_chunks) {
  load_rows();
  EXPECT_EQ(kRowCount / kBlockRowCount, scan_owner(7).block_count);
  run_scans();
  const ScanOutcome outcome = scan_owner(50);
  EXPECT_EQ(kRowCount / kOwnerCount, outcome.row_count);
  EXPECT_LE(outcome.block_count, 3);
}

TEST_F(ClusteredCopiesTest, writes_are_applied_and_older_snapshots_read_the_changed_blocks) {
  load_rows();
  run_scans();
  const Timestamp earlier = now_;
  write_rows(std::array{0, 1, 2, 50}, [](int64_t key) { return key == 50 ? -1 : 50; });
  const ScanOutcome latest = scan_owner(50);
  EXPECT_EQ(kRowCount / kOwnerCount + 2, latest.row_count);
  EXPECT_LE(latest.block_count, 3);
  const ScanOutcome older = scan_owner(50, earlier);
  EXPECT_EQ(kRowCount / kOwnerCount, older.row_count);
  EXPECT_EQ(latest.block_count + kTabletCount, older.block_count);
}

TEST_F(ClusteredCopiesTest, copy_of_an_older_snapshot_gets_the_writes_from_before_a_restart) {
  load_rows();
  const Timestamp earlier = now_;
  write_rows(std::array{0, 1, 2}, [](int64_t) { return 50; });
  for (auto [index, store] : std::views::enumerate(stores_)) {
    check_ok(store->begin_flush({})->run_flush());
    store.reset();
    store = check_ok(TabletStore::open_store(*machine_.context, fmt::format("/data/{}", index)));
  }
  for (int64_t index = 0; index < 60; ++index) scan_owner(index % 4, earlier);
  const ScanOutcome latest = scan_owner(50);
  EXPECT_TRUE(latest.uses_copy);
  EXPECT_EQ(kRowCount / kOwnerCount + 3, latest.row_count);
}

TEST_F(ClusteredCopiesTest, scans_ignore_the_rows_that_another_thread_is_adding) {
  load_rows();
  for (int round = 0; round < 20; ++round) {
    copies_ = ClusteredCopies::create_copies(*machine_.context,
                                             {.limit_bytes = 16 << 20, .min_miss_count = 1});
    std::array<std::jthread, 4> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([this] {
        for (ScanOutcome outcome; outcome.block_count == 0 || outcome.block_count > 3;) {
          outcome = scan_owner(50);
          ASSERT_EQ(kRowCount / kOwnerCount, outcome.row_count);
        }
      });
    }
  }
}

TEST_F(ClusteredCopiesTest, unique_values_are_not_copied) {
  load_rows(kRowCount);
  run_scans(200);
  EXPECT_EQ(0, copies_->get_size_bytes());
}

TEST_F(ClusteredCopiesTest, column_with_few_values_is_not_copied) {
  load_rows(4);
  run_scans(200);
  EXPECT_FALSE(scan_owner(1).uses_copy);
}

TEST_F(ClusteredCopiesTest, block_that_gets_a_long_string_is_read_instead) {
  load_rows();
  run_scans();
  const size_t size_bytes = copies_->get_size_bytes();
  write_rows(std::array{0}, [](int64_t) { return 50; }, std::string(1 << 20, 'x'));
  run_scans(200);
  EXPECT_EQ(kRowCount / kOwnerCount + 1, scan_owner(50).row_count);
  EXPECT_LT(copies_->get_size_bytes(), size_bytes + (1 << 19));
}

TEST_F(ClusteredCopiesTest, blocks_that_scans_no_longer_need_are_freed) {
  load_rows();
  run_scans();
  const size_t full_bytes = copies_->get_size_bytes();
  tablet_count_ = 1;
  run_scans(200);
  const size_t tablet_bytes = copies_->get_size_bytes();
  EXPECT_LT(tablet_bytes, full_bytes);
  min_key_ = kRowCount - kTabletCount * kOwnerCount;
  run_scans(800);
  EXPECT_LT(copies_->get_size_bytes(), tablet_bytes / 2);
  const ScanOutcome outcome = scan_owner(50);
  EXPECT_TRUE(outcome.uses_copy);
  EXPECT_EQ(1, outcome.row_count);
}

TEST_F(ClusteredCopiesTest, memory_is_limited_and_evicted_with_the_block_cache) {
  constexpr size_t kLimitBytes = 30'000;
  copies_ = ClusteredCopies::create_copies(*machine_.context, {.limit_bytes = kLimitBytes});
  load_rows();
  run_scans(200);
  EXPECT_TRUE(scan_owner(50).uses_copy);
  EXPECT_GT(scan_owner(50).block_count, 10);
  EXPECT_LT(copies_->get_size_bytes(), 2 * kLimitBytes);
  EXPECT_GE(machine_.context->get_memory_usage().block_cache_bytes, copies_->get_size_bytes());
  machine_.context->set_block_cache_limit(0);
  EXPECT_EQ(0, copies_->get_size_bytes());
  EXPECT_EQ(kRowCount / kOwnerCount, scan_owner(50).row_count);
}

TEST_F(ClusteredCopiesTest, scans_of_any_tablets_and_snapshots_are_exact) {
  Random random(1);
  const auto draw_owner = [&](int64_t) {
    return static_cast<int64_t>(random.draw_below(1 + random.draw_below(30))) - 1;
  };
  const auto write_random_rows = [&] {
    std::set<int64_t> keys;
    while (keys.size() < 20) keys.insert(static_cast<int64_t>(random.draw_below(3000)));
    write_rows(keys, draw_owner, std::to_string(random.draw_below(100'000)));
  };
  ClusteringChecker checker(*machine_.context, 1);
  for (size_t step = 0; step < 1000 && !HasFailure(); ++step) {
    write_random_rows();
    TabletStore& store = *stores_[random.draw_below(kTabletCount)];
    if (random.draw_bool(0.05)) check_ok(store.begin_flush({})->run_flush());
    if (random.draw_bool(0.02)) check_ok(store.run_compaction());
    const Timestamp timestamp =
        add_duration(now_, -1ms * static_cast<int64_t>(random.draw_below(4)));
    SnapshotList snapshots(1 + random.draw_below(5));
    for (auto& snapshot : snapshots) {
      snapshot = check_ok(stores_[random.draw_below(kTabletCount)]->open_snapshot(timestamp));
    }
    // The nested scan changes chunks that the outer one refers to.
    check_ok(checker.check_snapshots(snapshots, [&] {
      if (!random.draw_bool(0.2)) return;
      write_random_rows();
      check_ok(checker.check_snapshots({check_ok(store.open_snapshot(now_))}, [] {}));
    }));
  }
  EXPECT_GT(checker.clustered_row_count, 100'000);
}

}  // namespace
}  // namespace nyala::storage::testing
