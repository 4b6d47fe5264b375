// Changes a store during each file read of a cold reader or writer, in turn. The mutex is released
// there, so what was read may be outdated when it returns.
#include <gtest/gtest.h>

#include <numeric>

#include "storage/testing/test_generator.h"
#include "storage/testing/test_machine.h"
#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {
namespace {

using namespace std::chrono_literals;
using enum OperationKind;

constexpr ColumnId kKeyColumn{1};
constexpr ColumnId kNumberColumn{2};
constexpr int64_t kRowCount = 64;
/// Its row is changed before and during each miss.
constexpr int64_t kChangedKey = 20;

enum class Access : uint8_t { kScan, kReadKey, kWrite };
enum class Interruption : uint8_t { kFlush, kWrite, kWriteAndFlush };

Schema make_schema() {
  return {.columns = {{kKeyColumn, "key", {TypeKind::kInt64}, false},
                      {kNumberColumn, "number", {TypeKind::kInt64}}},
          .key_columns = {kKeyColumn}};
}

/// What the flushes do with deferred writes.
enum class RunUse : uint8_t { kDefault, kFoldsRun, kAddsRun };

/// A store with saved blocks, unsaved changes of some, and an empty cache.
class ColdStore {
 public:
  ColdStore(const StorageOptions& options, RunUse run_use)
      : machine_(1, options),
        store_(TabletStore::create_store(*machine_.context, "/data/tablet", make_schema())) {
    std::vector<int64_t> keys(kRowCount);
    std::ranges::iota(keys, 0);
    write_rows(kInsert, keys);
    flush_store();
    if (run_use != RunUse::kDefault) {
      machine_.fault_probabilities = {{"storage.defer_write", 1}, {"storage.postpone_fold", 1}};
      write_rows(kUpsert, {5, kChangedKey, kChangedKey + 1});
      flush_store();
      EXPECT_GT(machine_.get_counter_value("run_bytes"), 0);
    }
    write_rows(kUpdate, {3, kChangedKey});
    write_rows(kDelete, {kChangedKey + 1});
    if (run_use == RunUse::kFoldsRun) machine_.fault_probabilities.erase("storage.postpone_fold");
    evict_cache();
  }

  /// Returns false if `access` has at most `read_index` file reads.
  bool check_access(Access access, Interruption interruption, size_t read_index) {
    // Only a flush that has begun can run during a write.
    if (access == Access::kWrite) flush_ = store_->begin_flush({});
    size_t read_count = 0;
    machine_.environment->after_read = [&] {
      if (read_count++ != read_index) return;
      if (interruption != Interruption::kFlush) {
        write_rows(kUpsert, {kChangedKey, kChangedKey + 1, kRowCount - 1, kRowCount});
      }
      if (interruption != Interruption::kWrite) flush_store();
      evict_cache();
    };
    std::string key;
    append_key_column(key, kChangedKey);
    if (access == Access::kWrite) {
      write_rows(kUpsert, {3, 5, kChangedKey, kChangedKey + 1, kRowCount - 1, 5});
    } else {
      expect_model_contents({.keys = {&key, access == Access::kReadKey ? 1U : 0U}});
    }
    machine_.environment->after_read = nullptr;
    expect_model_contents({});
    flush_store();
    evict_cache();
    expect_model_contents({});
    return read_count > read_index;
  }

 private:
  void write_rows(OperationKind kind, const std::vector<int64_t>& keys) {
    WriteBatch batch{{kind}, {keys.size(), {Column({TypeKind::kInt64})}}};
    for (const int64_t key : keys) batch.rows.columns[0].append_int64(key);
    if (kind != kDelete) {
      batch.spec.assignments.push_back({kNumberColumn});
      // An increment reads the stored value.
      if (kind == kUpsert) batch.spec.assignments.back().update_action = UpdateAction::kIncrement;
      Column& numbers = batch.rows.columns.emplace_back(Type{TypeKind::kInt64});
      for (int64_t& number : numbers.extend_int64(keys.size())) number = ++last_number_;
    }
    now_ = add_duration(now_, 1ms);
    std::vector<RowOutcome> outcomes;
    check_ok(store_->apply_operations(now_, encode_batch(batch), outcomes));
    EXPECT_EQ(model_.apply_batch(now_, batch), outcomes);
  }

  void flush_store() {
    if (flush_ == nullptr) flush_ = store_->begin_flush({});
    check_ok(std::exchange(flush_, nullptr)->run_flush());
  }

  void evict_cache() {
    machine_.context->set_block_cache_limit(0);
    machine_.context->set_block_cache_limit(machine_.options.block_cache_bytes);
  }

  void expect_model_contents(const RowSelection& selection) {
    const TableContents expected = read_model(model_, model_.schema, now_, selection);
    const auto snapshot = check_ok(store_->open_snapshot(now_));
    EXPECT_TRUE(are_contents_equal(expected, check_ok(read_snapshot(*snapshot, selection))));
  }

  TestMachine machine_;
  TableModel model_{make_schema()};
  Timestamp now_ = make_timestamp(1000s);
  int64_t last_number_ = 0;
  std::unique_ptr<TabletStore> store_;
  std::unique_ptr<FlushJob> flush_;
};

void interrupt_each_read(Access access, Interruption interruption, RunUse run_use) {
  for (const size_t cache_bytes : {size_t{0}, size_t{1} << 30}) {
    for (const size_t dirty_page_bytes : {size_t{0}, SIZE_MAX}) {
      const StorageOptions options{.block_cache_bytes = cache_bytes,
                                   .dirty_page_limit_bytes = dirty_page_bytes,
                                   .rows_per_block = 16,
                                   .max_rowset_row_count = 32};
      size_t read_index = 0;
      for (; !::testing::Test::HasFailure(); ++read_index) {
        SCOPED_TRACE(fmt::format("cache_bytes={} dirty_page_bytes={} interruption={} read_index={}",
                                 cache_bytes, dirty_page_bytes, std::to_underlying(interruption),
                                 read_index));
        if (!ColdStore(options, run_use).check_access(access, interruption, read_index)) break;
      }
      EXPECT_GT(read_index, 0);
    }
  }
}

void interrupt_each_read(Access access, Interruption interruption) {
  for (const RunUse run_use : {RunUse::kDefault, RunUse::kFoldsRun, RunUse::kAddsRun}) {
    SCOPED_TRACE(fmt::format("run_use={}", std::to_underlying(run_use)));
    interrupt_each_read(access, interruption, run_use);
  }
}

TEST(CacheMissTest, read_is_exact_after_a_write_or_flush_during_any_of_its_misses) {
  for (const Interruption interruption :
       {Interruption::kFlush, Interruption::kWrite, Interruption::kWriteAndFlush}) {
    interrupt_each_read(Access::kScan, interruption);
    interrupt_each_read(Access::kReadKey, interruption);
  }
}

TEST(CacheMissTest, write_is_exact_after_a_flush_during_any_of_its_misses) {
  interrupt_each_read(Access::kWrite, Interruption::kFlush);
}

}  // namespace
}  // namespace nyala::storage::testing
