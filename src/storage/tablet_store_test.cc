// Scenarios with a known cause, and the bounds on space and files that the model test cannot see.
#include "storage/tablet_store.h"

#include <gtest/gtest.h>

#include <numeric>
#include <ranges>

#include "storage/format/manifest.h"
#include "storage/testing/test_generator.h"
#include "storage/testing/test_machine.h"
#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {
namespace {

using namespace std::chrono_literals;
using enum OperationKind;

constexpr ColumnId kKeyColumn{1};
constexpr ColumnId kNumberColumn{2};
constexpr ColumnId kTextColumn{3};
constexpr const char* kDirectory = "/data/tablet";

Schema make_schema() {
  return {.columns = {{kKeyColumn, "key", {TypeKind::kInt64}, false},
                      {kNumberColumn, "number", {TypeKind::kInt64}},
                      {kTextColumn, "text", {TypeKind::kText}}},
          .key_columns = {kKeyColumn}};
}

std::vector<int64_t> make_keys(int64_t begin, int64_t end) {
  std::vector<int64_t> keys(end - begin);
  std::iota(keys.begin(), keys.end(), begin);
  return keys;
}

std::string encode_key(int64_t key) {
  std::string encoded;
  append_key_column(encoded, key);
  return encoded;
}

class TabletStoreTest : public ::testing::Test {
 protected:
  explicit TabletStoreTest(const StorageOptions& options = {.rows_per_block = 256,
                                                            .max_rowset_row_count = 1024})
      : machine_(1, options),
        store_(TabletStore::create_store(*machine_.context, kDirectory, make_schema())) {}

  /// Sets the number to a random value, and the text to `text_size` random letters if that is
  /// positive.
  WriteBatch make_batch(OperationKind kind, const std::vector<int64_t>& keys,
                        size_t text_size = 0) {
    WriteBatch batch{{kind}, {keys.size(), {Column({TypeKind::kInt64})}}};
    for (const int64_t key : keys) batch.rows.columns[0].append_int64(key);
    if (kind == kDelete) return batch;
    batch.spec.assignments.push_back({kNumberColumn});
    for (int64_t& number :
         batch.rows.columns.emplace_back(Type{TypeKind::kInt64}).extend_int64(keys.size())) {
      number = static_cast<int64_t>(random_() >> 32);
    }
    if (text_size == 0) return batch;
    batch.spec.assignments.push_back({kTextColumn});
    Column& texts = batch.rows.columns.emplace_back(Type{TypeKind::kText});
    for (std::string text(text_size, ' '); texts.get_row_count() < keys.size();) {
      for (char& letter : text) letter = static_cast<char>('a' + random_.draw_below(26));
      texts.append_bytes(text);
    }
    return batch;
  }

  void write_batch(const WriteBatch& batch, Duration time_step = 100ms) {
    now_ = add_duration(now_, time_step);
    std::vector<RowOutcome> outcomes;
    check_ok(store_->apply_operations(now_, encode_batch(batch), outcomes));
    EXPECT_EQ(model_.apply_batch(now_, batch), outcomes);
  }
  void write_rows(OperationKind kind, const std::vector<int64_t>& keys, size_t text_size = 0) {
    write_batch(make_batch(kind, keys, text_size));
  }

  void flush_store() { check_ok(store_->begin_flush({})->run_flush()); }
  void expire_history() { store_->advance_log_time(now_ = add_duration(now_, 100s)); }
  void run_due_maintenance() {
    flush_store();
    while (store_->get_status().compaction_score >= 1) check_ok(store_->run_compaction());
    while (store_->get_status().cleanup_score >= 1) flush_store();
  }
  Result<void> restart_store() {
    store_.reset();
    machine_.restart_process(true);
    ASSIGN_OR_RETURN(store_, TabletStore::open_store(*machine_.context, kDirectory));
    return {};
  }

  Result<TableContents> read_store(Timestamp timestamp, const RowSelection& selection = {}) {
    ASSIGN_OR_RETURN(const auto snapshot, store_->open_snapshot(timestamp));
    return read_snapshot(*snapshot, selection);
  }
  void expect_model_contents(Timestamp timestamp) {
    EXPECT_TRUE(are_contents_equal(read_model(model_, model_.schema, timestamp),
                                   check_ok(read_store(timestamp))));
  }

  Random random_{1};
  TestMachine machine_;
  TableModel model_{make_schema()};
  Timestamp now_ = make_timestamp(1000s);
  std::unique_ptr<TabletStore> store_;
};

class FullSizeStoreTest : public TabletStoreTest {
 protected:
  FullSizeStoreTest() : TabletStoreTest(StorageOptions()) {}
};

// KUDU-3291.
TEST_F(TabletStoreTest, key_repeated_in_one_write_keeps_its_last_value_across_flush) {
  write_rows(kUpsert, {5, 5, 6, 5});
  const Timestamp first_write = now_;
  auto job = store_->begin_flush({});
  write_rows(kUpsert, std::vector<int64_t>(100, 5));
  check_ok(std::exchange(job, nullptr)->run_flush());
  expect_model_contents(first_write);
  flush_store();
  check_ok(restart_store());
  for (const Timestamp timestamp : {first_write - 1, first_write, now_ - 1, now_}) {
    expect_model_contents(timestamp);
  }
}

TEST_F(TabletStoreTest, reads_the_changes_of_contained_rows_while_their_history_is_in_memory) {
  constexpr const char* kCloneDirectory = "/data/clone";
  write_rows(kInsert, make_keys(0, 10));
  flush_store();
  check_ok(machine_.get_file_system().create_directories(kCloneDirectory));
  check_ok(TabletStore::clone_store(*machine_.context, kDirectory, kCloneDirectory,
                                    [](const FlushMark& mark) { return mark; }));
  store_ = check_ok(TabletStore::open_store(*machine_.context, kCloneDirectory));
  store_->set_key_filter([](std::string_view key) { return key < encode_key(5); });
  const Timestamp origin = now_;
  write_rows(kUpsert, {1, 2, 1});
  write_rows(kDelete, {2, 3});

  using KeyLists = std::pair<std::vector<int64_t>, std::vector<int64_t>>;
  const auto read_changed_keys = [&](Timestamp from, Timestamp to) {
    const ColumnBatch rows{.columns = {2, Column({TypeKind::kInt64})}};
    RowChanges changes{{kKeyColumn, kNumberColumn}, rows, rows, 0, /*max_cost=*/100};
    check_ok(store_->read_changes(store_->get_schema()->version, from, to, changes));
    const auto list_keys = [](const ColumnBatch& batch) {
      return std::ranges::to<std::vector>(batch.columns[0].get_int64_values());
    };
    return KeyLists{list_keys(changes.removed_rows), list_keys(changes.added_rows)};
  };
  EXPECT_EQ(KeyLists({1, 2, 3}, {1}), read_changed_keys(origin, now_));
  EXPECT_EQ(KeyLists({1}, {1, 2, 3}), read_changed_keys(now_, origin));
  EXPECT_EQ(5, check_ok(read_store(origin)).size());
  flush_store();
  EXPECT_EQ(KeyLists({1, 2, 3}, {1}), read_changed_keys(origin, now_));
}

TEST_F(TabletStoreTest, leases_retain_only_the_contained_rows_of_inherited_rowsets) {
  constexpr const char* kCloneDirectory = "/data/clone";
  constexpr int64_t kContainedCount = 100;
  const std::vector<KeyRange> contained_range = {{"", encode_key(kContainedCount)}};
  HistoryPolicy policy{.window = 1s};
  std::vector<TableContents> expected_contents;
  write_rows(kInsert, make_keys(0, 4000), 200);
  for (const int64_t key : {1, 2}) {
    policy.leased_timestamps.push_back(now_);
    store_->set_history_policy(policy);
    expected_contents.push_back(check_ok(read_store(now_, {.key_ranges = contained_range})));
    write_rows(kUpdate, {key + 10}, 200);
    write_rows(kDelete, {key});
  }
  flush_store();
  const uint64_t source_bytes = store_->get_status().disk_bytes;
  check_ok(machine_.get_file_system().create_directories(kCloneDirectory));
  check_ok(TabletStore::clone_store(*machine_.context, kDirectory, kCloneDirectory,
                                    [](const FlushMark& mark) { return mark; }));
  for (int open_count = 0; open_count < 2; ++open_count) {
    store_.reset();
    store_ = check_ok(TabletStore::open_store(*machine_.context, kCloneDirectory));
    store_->set_key_filter([&](std::string_view key) { return key < contained_range[0].upper; });
    store_->set_history_policy(policy);
    run_due_maintenance();
    expire_history();
    run_due_maintenance();
    EXPECT_LT(store_->get_status().disk_bytes, source_bytes / 4);
    for (const auto& [timestamp, expected] :
         std::views::zip(policy.leased_timestamps, expected_contents)) {
      EXPECT_TRUE(are_contents_equal(expected, check_ok(read_store(timestamp))));
    }
  }
}

TEST_F(TabletStoreTest, intermediate_versions_of_a_string_take_no_memory) {
  constexpr size_t kTextSize = 100'000;
  write_rows(kInsert, make_keys(0, 1000), 5);
  // Without room for dirty pages, writes are deferred.
  for (const size_t dirty_page_limit : {SIZE_MAX, size_t{0}}) {
    flush_store();
    machine_.context->set_dirty_page_limit(dirty_page_limit);
    write_rows(kUpdate, {999});
    const Timestamp before_writes = now_;
    write_rows(kUpdate, std::vector<int64_t>(50, 7), kTextSize);
    for (size_t index = 0; index < 50; ++index)
      write_batch(make_batch(kUpdate, {7}, kTextSize), 0s);
    EXPECT_LT(store_->get_status().buffer_bytes, 10 * kTextSize);
    expect_model_contents(before_writes);
    expect_model_contents(now_);
  }
}

TEST_F(TabletStoreTest, strings_overwritten_at_one_timestamp_survive_flushes_and_merges) {
  const auto overwrite_rows = [&] {
    for (size_t count = random_.draw_below(4); count > 0; --count) {
      const auto key = static_cast<int64_t>(700 + random_.draw_below(3));
      write_batch(make_batch(random_.draw_below(5) == 0 ? kDelete : kUpsert, {key, key}, 300), 0s);
    }
  };
  std::vector<Timestamp> timestamps;
  for (size_t round = 0; round < 30; ++round) {
    machine_.context->set_dirty_page_limit(round % 2 == 0 ? SIZE_MAX : 0);
    write_rows(kUpsert, make_keys(0, 1000), 130);
    write_rows(kDelete, make_keys(0, 600));
    flush_store();
    overwrite_rows();
    machine_.environment->before_file_operation = overwrite_rows;
    check_ok(store_->run_compaction());
    overwrite_rows();
    // The restart loses the writes that overlap the flush.
    const TableModel flushed_model = model_;
    flush_store();
    expect_model_contents(now_);
    check_ok(restart_store());
    model_ = flushed_model;
    expect_model_contents(now_);
    overwrite_rows();
    timestamps.push_back(now_);
  }
  for (const Timestamp timestamp : timestamps) {
    expect_model_contents(timestamp - 1);
    expect_model_contents(timestamp);
  }
}

TEST_F(FullSizeStoreTest, one_merge_splits_a_block_of_unequal_rows) {
  // The store does not limit one value, so one column stands for two.
  for (const auto& [key, size_mib] : {std::pair(4, 30), {1, 3}, {2, 30}, {3, 3}}) {
    write_rows(kInsert, {key}, static_cast<size_t>(size_mib) << 20);
  }
  flush_store();
  ASSERT_GE(store_->get_status().compaction_score, 1);
  check_ok(store_->run_compaction());
  EXPECT_LT(store_->get_status().compaction_score, 1);
  expect_model_contents(now_);
}

// KUDU-969 and KUDU-1341.
TEST_F(TabletStoreTest, row_reinserted_during_the_merge_that_purges_it_survives) {
  write_rows(kInsert, make_keys(0, 1000), 5);
  write_rows(kDelete, make_keys(0, 600));
  const Timestamp before_merge = now_;
  flush_store();
  int64_t next_key = 0;
  machine_.environment->before_file_operation = [&] {
    write_rows(kInsert, {next_key++});
    write_rows(kUpdate, {0, 700});
    write_rows(kDelete, {800 + next_key});
  };
  check_ok(store_->run_compaction());
  machine_.environment->before_file_operation = [] {};
  EXPECT_EQ(400 + next_key, store_->get_status().row_count_bound);
  write_rows(kInsert, {0, 599});
  flush_store();
  check_ok(restart_store());
  expect_model_contents(before_merge);
  expect_model_contents(now_);
}

// KUDU-2233 and KUDU-2463.
TEST_F(TabletStoreTest, merge_after_restart_without_writes_keeps_history) {
  const Timestamp before_writes = now_;
  write_rows(kInsert, make_keys(0, 1000));
  const Timestamp after_insert = now_;
  write_rows(kDelete, make_keys(0, 600));
  flush_store();
  check_ok(restart_store());
  run_due_maintenance();
  check_ok(restart_store());
  EXPECT_EQ(400, store_->get_status().row_count_bound);
  for (const Timestamp timestamp : {before_writes, after_insert, now_}) {
    expect_model_contents(timestamp);
  }
}

// KUDU-1893. read_store also checks each value against the statistics that filters prune by.
TEST_F(TabletStoreTest, added_column_has_its_default_in_old_files) {
  write_rows(kInsert, make_keys(0, 600));
  flush_store();
  model_.schema.version = 2;
  model_.schema.columns.push_back({ColumnId{4}, "added", {TypeKind::kText}, false, "default"});
  model_.schema.columns.push_back({ColumnId{5}, "nullable", {TypeKind::kFloat64}});
  store_->alter_schema(model_.schema);
  expect_model_contents(now_);
  flush_store();
  check_ok(restart_store());
  write_rows(kUpsert, {3, 700});
  expect_model_contents(now_);
}

// KUDU-1538.
TEST_F(TabletStoreTest, file_names_ascend_across_restarts) {
  std::string previous_name;
  for (int64_t key = 0; key < 5; ++key) {
    write_rows(kInsert, {key});
    flush_store();
    const std::string name = check_ok(store_->get_checkpoint()).manifest;
    EXPECT_GT(name, std::exchange(previous_name, name));
    check_ok(restart_store());
  }
}

TEST_F(TabletStoreTest, lease_on_an_empty_table_stays_empty_after_merges_and_restart) {
  const HistoryPolicy policy{.leased_timestamps = {now_}};
  store_->set_history_policy(policy);
  write_rows(kInsert, make_keys(0, 1000));
  write_rows(kDelete, make_keys(0, 600));
  run_due_maintenance();
  expire_history();
  flush_store();
  check_ok(restart_store());
  store_->set_history_policy(policy);
  EXPECT_TRUE(check_ok(read_store(policy.leased_timestamps[0])).empty());
}

TEST_F(TabletStoreTest, lease_retains_one_version_per_cell_until_it_ends) {
  write_rows(kInsert, make_keys(0, 500));
  const Timestamp leased = now_;
  store_->set_history_policy({.window = 0s, .leased_timestamps = {leased}});
  for (int round = 0; round < 200; ++round) {
    write_rows(kUpdate, make_keys(0, 500));
    if (round % 10 == 9) flush_store();
  }
  constexpr size_t kMaxBytesPerVersion = 32;
  EXPECT_LT(store_->get_status().history_bytes, 500 * kMaxBytesPerVersion);
  expect_model_contents(leased);
  EXPECT_EQ(ErrorCode::kSnapshotTooOld, store_->open_snapshot(leased + 1).error().code);

  store_->set_history_policy({.window = 0s});
  EXPECT_GE(store_->get_status().cleanup_score, 1);
  flush_store();
  EXPECT_EQ(0, store_->get_status().history_bytes);
  check_ok(restart_store());
  store_->set_history_policy({.window = 1h, .leased_timestamps = {leased}});
  EXPECT_EQ(ErrorCode::kSnapshotTooOld, store_->open_snapshot(leased).error().code);
}

TEST_F(TabletStoreTest, a_cached_only_lookup_reads_no_file) {
  write_rows(kInsert, make_keys(0, 3000));
  flush_store();
  check_ok(restart_store());
  const std::string keys[] = {encode_key(2000)};
  const double load_count = machine_.get_counter_value("page_loads");
  EXPECT_EQ(read_store(now_, {.keys = keys, .is_cached_only = true}).error().code,
            ErrorCode::kUnavailable);
  EXPECT_EQ(load_count, machine_.get_counter_value("page_loads"));
  const TableContents expected = check_ok(read_store(now_, {.keys = keys}));
  EXPECT_TRUE(are_contents_equal(
      expected, check_ok(read_store(now_, {.keys = keys, .is_cached_only = true}))));
}

TEST_F(TabletStoreTest, try_apply_changes_nothing_until_every_page_is_cached) {
  write_rows(kInsert, make_keys(0, 3000));
  flush_store();
  check_ok(restart_store());
  write_rows(kUpdate, {1});
  std::vector<int64_t> keys = make_keys(0, 100);
  keys.push_back(2000);
  const double load_count = machine_.get_counter_value("page_loads");
  std::vector<RowOutcome> outcomes;
  const std::string operations = encode_batch(make_batch(kUpdate, keys));
  EXPECT_FALSE(check_ok(store_->try_apply_operations(now_ + 1, operations, outcomes)));
  EXPECT_TRUE(outcomes.empty());
  EXPECT_EQ(load_count, machine_.get_counter_value("page_loads"));
  expect_model_contents(now_ + 1);
  write_rows(kUpdate, {2000});
  EXPECT_TRUE(check_ok(store_->try_apply_operations(now_ + 1, operations, outcomes)));
}

TEST_F(TabletStoreTest, files_and_space_level_off_under_updates) {
  write_rows(kInsert, make_keys(0, 5000), 20);
  run_due_maintenance();
  const uint64_t loaded_bytes = store_->get_status().disk_bytes;
  store_->set_history_policy({.window = 1s});
  for (int round = 0; round < 300; ++round) {
    write_rows(kUpdate, {static_cast<int64_t>(random_.draw_below(5000)), round});
    flush_store();
    ASSERT_LE(store_->get_status().file_count, 16);
    ASSERT_LE(store_->get_status().disk_bytes, 2 * loaded_bytes);
  }
  expect_model_contents(now_);
}

TEST_F(FullSizeStoreTest, unchanged_pages_are_moved_only_once) {
  const std::vector<int64_t> keys = make_keys(0, 20'000);
  write_rows(kInsert, keys, 30);
  std::vector<double> flush_sizes;
  for (int round = 0; round < 10; ++round) {
    expire_history();
    write_rows(kUpdate, keys);
    const double written_bytes = machine_.get_counter_value("flush_bytes");
    flush_store();
    if (round >= 4)
      flush_sizes.push_back(machine_.get_counter_value("flush_bytes") - written_bytes);
  }
  EXPECT_LT(std::ranges::max(flush_sizes), 1.1 * std::ranges::min(flush_sizes));
  check_ok(restart_store());
  expect_model_contents(now_);
}

TEST_F(TabletStoreTest, removal_of_a_small_file_waits_for_the_flush_of_new_writes) {
  write_rows(kInsert, {1});
  flush_store();
  std::optional<StoreCheckpoint> checkpoint = check_ok(store_->get_checkpoint());
  for (int round = 0; round < 20; ++round) {
    expire_history();
    write_rows(kUpdate, {1});
    flush_store();
  }
  EXPECT_LT(store_->get_status().cleanup_score, 1);
  checkpoint.reset();
  EXPECT_GE(store_->get_status().cleanup_score, 1);
  write_rows(kUpdate, {1});
  EXPECT_LT(store_->get_status().cleanup_score, 1);
}

TEST_F(TabletStoreTest, deleting_few_rows_with_most_of_the_bytes_frees_them) {
  write_rows(kInsert, make_keys(0, 5000));
  std::vector<int64_t> keys;
  for (int64_t key = 0; key < 5000; key += 10) keys.push_back(key);
  write_rows(kUpdate, keys, 2000);
  expire_history();
  run_due_maintenance();
  const uint64_t loaded_bytes = store_->get_status().disk_bytes;
  write_rows(kDelete, keys);
  flush_store();
  check_ok(restart_store());
  run_due_maintenance();
  expire_history();
  run_due_maintenance();
  EXPECT_LT(store_->get_status().disk_bytes, loaded_bytes / 5);
  expect_model_contents(now_);
}

TEST_F(TabletStoreTest, merges_bound_the_overlap_of_random_keys) {
  store_->set_history_policy({.window = 0s});
  std::vector<int64_t> keys = make_keys(0, 100'000);
  std::ranges::shuffle(keys, random_);
  for (auto first = keys.begin(); first != keys.end(); first += 1000) {
    write_rows(kInsert, {first, first + 1000});
    run_due_maintenance();
  }
  const KeyRange range{encode_key(50'000), encode_key(50'001)};
  check_ok(restart_store());
  EXPECT_EQ(1, check_ok(read_store(now_, {.key_ranges = {&range, 1}})).size());
  // One key page for each of the 100 rowsets that overlaps, and the pages of the row.
  EXPECT_LT(machine_.get_counter_value("page_loads"), 25);
}

TEST_F(FullSizeStoreTest, lookup_after_eviction_reads_one_block_of_the_tail) {
  for (const bool is_shuffled : {false, true}) {
    std::vector<int64_t> keys = make_keys(is_shuffled ? 50'000 : 0, is_shuffled ? 100'000 : 50'000);
    if (is_shuffled) std::ranges::shuffle(keys, random_);
    write_rows(kInsert, keys);
    flush_store();
    check_ok(restart_store());
    write_rows(kUpdate, {keys[100]});
    // The row's four pages, and the keys of the last block, which has no Bloom filter.
    EXPECT_LE(machine_.get_counter_value("page_loads"), 6);
  }
}

TEST_F(FullSizeStoreTest, parallel_load_of_ascending_keys_needs_no_merge) {
  constexpr int64_t kDisorderRowCount = 40'000;
  for (int64_t first = 0; first < 900'000; first += kDisorderRowCount) {
    std::vector<int64_t> keys = make_keys(first, first + kDisorderRowCount);
    std::ranges::shuffle(keys, random_);
    std::vector<RowOutcome> outcomes;
    check_ok(store_->apply_operations(++now_, encode_batch(make_batch(kInsert, keys)), outcomes));
  }
  flush_store();
  EXPECT_EQ(4, store_->get_status().rowset_count);
  EXPECT_LT(store_->get_status().compaction_score, 1);
}

TEST_F(TabletStoreTest, chunks_have_about_the_requested_size) {
  std::vector<int64_t> keys = make_keys(0, 20'000);
  std::shuffle(keys.begin() + 10'000, keys.end(), random_);
  write_rows(kInsert, keys);
  const auto snapshot = check_ok(store_->open_snapshot(now_));
  for (KeyRange chunk;; chunk.lower = chunk.upper) {
    chunk.upper = check_ok(snapshot->find_chunk_end(chunk.lower, 2000));
    const size_t row_count = check_ok(read_snapshot(*snapshot, {.key_ranges = {&chunk, 1}})).size();
    EXPECT_LT(row_count, 3000);
    if (chunk.upper.empty()) break;
    EXPECT_GT(row_count, 1000);
  }
}

TEST_F(TabletStoreTest, data_ten_times_larger_than_the_cache_stays_within_the_limit) {
  constexpr size_t kLimitBytes = 200'000;
  machine_.context->set_block_cache_limit(kLimitBytes);
  write_rows(kInsert, make_keys(0, 20'000), 100);
  flush_store();
  ASSERT_GT(store_->get_status().disk_bytes, 5 * kLimitBytes);
  size_t peak_bytes = 0;
  const auto snapshot = check_ok(store_->open_snapshot(now_));
  const TableContents contents = check_ok(read_snapshot(*snapshot, {}, 1, [&] {
    peak_bytes = std::max(peak_bytes, machine_.context->get_memory_usage().block_cache_bytes);
  }));
  EXPECT_TRUE(are_contents_equal(read_model(model_, model_.schema, now_), contents));
  EXPECT_LT(peak_bytes, kLimitBytes * 5 / 4);
  EXPECT_EQ(0, machine_.context->get_memory_usage().buffer_bytes);
}

TEST_F(FullSizeStoreTest, metadata_of_saved_blocks_is_neither_pinned_nor_read_at_a_restart) {
  write_rows(kInsert, make_keys(0, 100 * kPreferredBlockRows), 20);
  expire_history();
  run_due_maintenance();
  machine_.context->set_block_cache_limit(0);
  const StorageMemoryUsage usage = machine_.context->get_memory_usage();
  EXPECT_EQ(0, usage.block_cache_bytes + usage.buffer_bytes);
  EXPECT_LT(store_->get_status().metadata_bytes, store_->get_status().disk_bytes * 3 / 4000);
  check_ok(restart_store());
  // The footer and the manifest.
  EXPECT_EQ(2, machine_.get_counter_value("file_reads"));
  flush_store();
  EXPECT_EQ(2, machine_.get_counter_value("file_reads"));
  write_rows(kUpdate, {5000});
  flush_store();
  EXPECT_EQ(2, machine_.get_counter_value("directory_loads"));
  EXPECT_EQ(1, machine_.get_counter_value("page_list_loads"));
  expect_model_contents(now_);
}

TEST_F(FullSizeStoreTest, cold_scan_reads_each_column_of_many_blocks_with_one_request) {
  constexpr int64_t kBlockCount = 32;
  write_rows(kInsert, make_keys(0, kBlockCount * kPreferredBlockRows));
  flush_store();
  check_ok(restart_store());
  expect_model_contents(now_);
  EXPECT_GE(machine_.get_counter_value("page_loads"), 3 * kBlockCount);
  EXPECT_LE(machine_.get_counter_value("file_reads"), 10);
}

TEST_F(FullSizeStoreTest, lookups_of_one_write_share_their_reads) {
  constexpr int64_t kRowCount = 20 * kPreferredBlockRows;
  write_rows(kInsert, make_keys(0, kRowCount));
  flush_store();
  check_ok(restart_store());
  machine_.context->set_dirty_page_limit(0);
  std::vector<int64_t> keys;
  for (int64_t key = 7; key < kRowCount; key += kPreferredBlockRows) keys.push_back(key);
  write_rows(kUpdate, keys);
  EXPECT_LE(machine_.get_counter_value("file_reads"), 10);
  expect_model_contents(now_);
}

TEST_F(TabletStoreTest, scan_of_a_large_table_leaves_the_pages_in_use_cached) {
  constexpr size_t kLimitBytes = 400'000;
  write_rows(kInsert, make_keys(0, 60'000), 100);
  flush_store();
  ASSERT_GT(store_->get_status().disk_bytes, 8 * kLimitBytes);
  check_ok(restart_store());
  machine_.context->set_block_cache_limit(kLimitBytes);
  const std::string keys[] = {encode_key(1000), encode_key(30'000)};
  for (int count = 0; count < 8; ++count) check_ok(read_store(now_, {.keys = keys}));
  expect_model_contents(now_);
  EXPECT_TRUE(read_store(now_, {.keys = keys, .is_cached_only = true}));
}

TEST_F(TabletStoreTest, every_damaged_bit_gives_corruption_or_the_right_rows) {
  write_rows(kInsert, make_keys(0, 1500), 3);
  const Timestamp after_insert = now_;
  flush_store();
  write_rows(kUpsert, {1, 300, 1400, 1600}, 3);
  flush_store();
  store_.reset();
  const std::shared_ptr<const DiskImage> image = machine_.machine.save_disk();
  size_t detected_count = 0;
  for (int attempt = 0; attempt < 200; ++attempt) {
    store_.reset();
    machine_.restart_process(true, image);
    ASSERT_TRUE(machine_.machine.corrupt_file("tablet"));
    const auto read_all = [&]() -> Result<void> {
      ASSIGN_OR_RETURN(store_, TabletStore::open_store(*machine_.context, kDirectory));
      for (const Timestamp timestamp : {after_insert, now_}) {
        ASSIGN_OR_RETURN(const TableContents contents, read_store(timestamp));
        EXPECT_TRUE(are_contents_equal(read_model(model_, model_.schema, timestamp), contents));
      }
      return {};
    };
    if (const Result<void> result = read_all(); !result) {
      EXPECT_EQ(ErrorCode::kCorruption, result.error().code);
      ++detected_count;
    }
  }
  EXPECT_GT(detected_count, 100);
}

TEST_F(TabletStoreTest, damaged_or_incomplete_checkpoint_is_rejected) {
  write_rows(kInsert, make_keys(0, 3000), 30);
  flush_store();
  write_rows(kUpdate, {1});
  flush_store();
  const StoreCheckpoint checkpoint = check_ok(store_->get_checkpoint());
  ASSERT_EQ(2, checkpoint.files.size());
  const auto install_copy = [&](const std::string& directory, auto damage_file, size_t file_index) {
    check_ok(machine_.copy_checkpoint(checkpoint, kDirectory, directory));
    damage_file(directory + "/" + checkpoint.files[file_index].name);
    const auto copy =
        TabletStore::install_checkpoint(*machine_.context, directory, checkpoint.manifest);
    return copy ? ErrorCode::kInternal : copy.error().code;
  };
  FileSystem& files = machine_.get_file_system();
  const auto remove_file = [&](const std::string& path) { check_ok(files.remove_path(path)); };
  const auto overwrite_page = [&](const std::string& path) {
    check_ok(check_ok(files.open_file(path, OpenMode::kReadWrite))->write_bytes(50'000, "damage"));
  };
  EXPECT_EQ(ErrorCode::kCorruption, install_copy("/copy0", remove_file, 0));
  EXPECT_EQ(ErrorCode::kCorruption, install_copy("/copy1", remove_file, 1));
  EXPECT_EQ(ErrorCode::kCorruption, install_copy("/copy2", overwrite_page, 0));
}

TEST_F(TabletStoreTest, failed_write_disables_the_store) {
  write_rows(kInsert, make_keys(0, 100));
  flush_store();
  check_ok(restart_store());
  const std::string path =
      std::string(kDirectory) + "/" + check_ok(store_->get_checkpoint()).manifest;
  check_ok(
      check_ok(machine_.get_file_system().open_file(path, OpenMode::kReadWrite))->resize_file(1));
  std::vector<RowOutcome> outcomes;
  const std::string operations = encode_batch(make_batch(kUpdate, {1}));
  EXPECT_EQ(ErrorCode::kCorruption,
            store_->apply_operations(now_ + 1, operations, outcomes).error().code);
  EXPECT_FALSE(store_->open_snapshot(now_));
  EXPECT_FALSE(store_->begin_flush({})->run_flush());
}

TEST_F(TabletStoreTest, damaged_metadata_with_a_valid_checksum_is_rejected_or_decoded) {
  write_rows(kInsert, make_keys(0, 600), 3);
  flush_store();
  OpenFileCache open_files(*machine_.environment, 10);
  const Manifest manifest = check_ok(read_manifest(open_files, kDirectory, 1));
  MemoryAccount account;
  const auto layout = std::make_shared<const ColumnLayout>(manifest.schema, nullptr, account);
  const std::string directory = check_ok(manifest.rowsets.at(0).directory.read_contents());
  const std::shared_ptr<const DataFile> file = manifest.files.at(1);
  const std::string encoded_manifest = encode_manifest(manifest, 1);
  const StoredBlock block =
      *check_ok(decode_directory(directory, layout, manifest.files, false)).at(0).block;
  const std::string page_list = check_ok(block.page_list.read_contents());
  size_t rejected_count = 0;
  for (int attempt = 0; attempt < 10'000; ++attempt) {
    rejected_count +=
        !decode_directory(damage_bytes(random_, directory), layout, manifest.files, false);
    rejected_count +=
        !StoredPageList::decode_list(damage_bytes(random_, page_list), *layout, block.page_shares);
    rejected_count +=
        !decode_manifest(damage_bytes(random_, encoded_manifest), open_files, kDirectory, file);
  }
  EXPECT_GT(rejected_count, 15'000);
}

TEST_F(FullSizeStoreTest, sparse_update_writes_deltas_and_not_pages) {
  write_rows(kInsert, make_keys(0, 40'960), 20);
  flush_store();
  const double loaded_bytes = machine_.get_counter_value("flush_bytes");
  std::vector<int64_t> keys;
  for (int64_t key = 0; key < 40'960; key += 1000) keys.push_back(key);
  write_rows(kUpdate, keys);
  flush_store();
  EXPECT_LT(machine_.get_counter_value("flush_bytes") - loaded_bytes, loaded_bytes / 50);
  check_ok(restart_store());
  expect_model_contents(now_);
}

TEST_F(FullSizeStoreTest, scattered_updates_without_cache_read_only_keys_and_pin_no_page) {
  constexpr int64_t kBlockCount = 10;
  constexpr int64_t kRowCount = kBlockCount * kPreferredBlockRows;
  write_rows(kInsert, make_keys(0, kRowCount), 20);
  flush_store();
  machine_.context->set_block_cache_limit(0);
  const Timestamp loaded_time = now_;
  const double load_count = machine_.get_counter_value("page_loads");
  std::vector<int64_t> keys;
  for (int64_t key = 0; key < kRowCount; key += kPreferredBlockRows) keys.push_back(key + 7);
  write_rows(kUpdate, keys, 20);
  EXPECT_EQ(load_count, machine_.get_counter_value("page_loads"));
  EXPECT_EQ(kBlockCount, machine_.get_counter_value("cell_reads"));
  EXPECT_LT(store_->get_status().buffer_bytes, kBlockCount * 1000);
  const Timestamp updated_time = now_;
  write_rows(kDelete, {keys[0]});
  for (const bool is_restarted : {false, true}) {
    if (is_restarted) {
      flush_store();
      check_ok(restart_store());
    }
    for (const Timestamp timestamp : {loaded_time, updated_time, now_}) {
      expect_model_contents(timestamp);
    }
  }
}

TEST_F(FullSizeStoreTest, deferred_writes_add_only_changed_cells_to_deltas) {
  constexpr size_t kTextSize = 100;
  constexpr int64_t kUpdatedRowCount = 400;
  write_rows(kInsert, make_keys(0, 2 * kPreferredBlockRows), kTextSize);
  flush_store();
  machine_.context->set_block_cache_limit(0);
  for (const int64_t key : {500, 501, 502}) {
    const double flushed_bytes = machine_.get_counter_value("flush_bytes");
    write_rows(kUpdate, make_keys(0, kUpdatedRowCount));
    write_rows(kUpdate, {key}, kTextSize);
    flush_store();
    EXPECT_LT(machine_.get_counter_value("flush_bytes") - flushed_bytes,
              kUpdatedRowCount * kTextSize / 3);
    expect_model_contents(now_);
  }
}

TEST_F(TabletStoreTest, block_with_many_writes_stops_deferring_them) {
  write_rows(kInsert, make_keys(0, 1000));
  flush_store();
  machine_.context->set_dirty_page_limit(0);
  write_rows(kUpdate, {1});
  const Timestamp deferred_time = now_;
  write_rows(kUpdate, std::vector<int64_t>(500, 1));
  EXPECT_EQ(machine_.options.rows_per_block / 8, machine_.get_counter_value("deferred_writes"));
  expect_model_contents(deferred_time);
  expect_model_contents(now_);
}

TEST_F(TabletStoreTest, repeated_scan_of_an_old_snapshot_reads_no_undo) {
  write_rows(kInsert, make_keys(0, 1000));
  const Timestamp timestamp = now_;
  for (int round = 0; round < 3; ++round) write_rows(kUpsert, make_keys(0, 1010));
  flush_store();
  expect_model_contents(timestamp);
  const double read_count = machine_.get_counter_value("undo_reads");
  EXPECT_GT(read_count, 0);
  write_rows(kUpdate, make_keys(0, 1000));
  expect_model_contents(timestamp);
  EXPECT_EQ(read_count, machine_.get_counter_value("undo_reads"));
}

TEST_F(TabletStoreTest, first_read_of_a_leased_snapshot_of_hot_rows_reads_no_undo) {
  write_rows(kInsert, make_keys(0, 300));
  const Timestamp timestamp = now_;
  store_->set_history_policy({.window = 10s, .leased_timestamps = {timestamp}});
  for (int round = 1; round <= 200; ++round) {
    write_rows(kUpsert, make_keys(0, 310));
    if (round % 50 == 0) flush_store();
  }
  write_rows(kUpdate, make_keys(0, 300));
  const double read_count = machine_.get_counter_value("undo_reads");
  expect_model_contents(timestamp);
  EXPECT_EQ(read_count, machine_.get_counter_value("undo_reads"));

  // An evicted version is rebuilt by its next reader, and not by each flush.
  machine_.context->set_block_cache_limit(0);
  machine_.context->set_block_cache_limit(machine_.options.block_cache_bytes);
  flush_store();
  EXPECT_EQ(read_count, machine_.get_counter_value("undo_reads"));
  expect_model_contents(timestamp);
}

TEST_F(TabletStoreTest, merge_backlog_counts_overlapping_rowsets_until_they_are_merged) {
  std::vector<int64_t> keys = make_keys(0, 10 * 1024);
  std::ranges::shuffle(keys, random_);
  write_rows(kInsert, keys);
  flush_store();
  EXPECT_EQ(10, store_->get_status().merge_backlog);
  run_due_maintenance();
  EXPECT_EQ(0, store_->get_status().merge_backlog);
}

TEST_F(FullSizeStoreTest, blocks_of_large_cells_are_cut_by_size) {
  const auto get_max_block_rows = [&] {
    const auto cursor = check_ok(store_->open_snapshot(now_))->open_cursor();
    size_t max_row_count = 0;
    while (const size_t row_count = check_ok(cursor->advance_block())) {
      max_row_count = std::max(max_row_count, row_count);
    }
    return max_row_count;
  };
  write_rows(kInsert, make_keys(0, 10), 1 << 20);
  EXPECT_EQ(4, get_max_block_rows());
  write_rows(kInsert, make_keys(10, 50));
  write_rows(kUpdate, make_keys(10, 50), 1 << 20);
  run_due_maintenance();
  EXPECT_LE(get_max_block_rows(), 5);
  expect_model_contents(now_);
}

}  // namespace
}  // namespace nyala::storage::testing
