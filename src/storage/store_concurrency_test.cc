// A writer, a maintenance thread and readers on real threads and files. Run it under TSan too.
#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <mutex>
#include <thread>

#include "common/version_gate.h"
#include "storage/testing/test_aggregation.h"
#include "storage/testing/test_clustering.h"
#include "storage/testing/test_generator.h"
#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {
namespace {

using namespace std::chrono_literals;

/// A schema change if `operations` is empty.
struct PlannedEntry {
  Timestamp timestamp;
  std::string operations;
  std::vector<RowOutcome> outcomes;
  Schema schema;
};

/// Builds the model before the threads start, so that they only read it.
class ConcurrentRun {
 public:
  ConcurrentRun(StorageContext& context, const std::string& directory, uint64_t seed)
      : generator_(seed),
        model_(generator_.schema),
        aggregations_(seed),
        clustering_(context, seed),
        store_(TabletStore::create_store(context, directory, generator_.schema)) {
    store_->set_history_policy({.window = 100ms});
    Random random(seed);
    for (Timestamp now = make_timestamp(1000s); entries_.size() < kEntryCount;) {
      PlannedEntry& entry = entries_.emplace_back(now = add_duration(now, 1ms));
      if (random.draw_bool(0.002)) {
        generator_.alter_schema();
        entry.schema = model_.schema = generator_.schema;
        continue;
      }
      const WriteBatch batch = generator_.draw_batch(add_duration(now, -50ms));
      entry.operations = encode_batch(batch);
      entry.outcomes = model_.apply_batch(now, batch);
    }
    for (const auto& [key, versions] : model_.versions) keys_.push_back(key);
  }

  void run_threads(uint64_t seed) {
    const std::jthread threads[] = {std::jthread([this] { write_entries(); }),
                                    std::jthread([this] { maintain_store(); }),
                                    std::jthread([=, this] { read_snapshots(seed); }),
                                    std::jthread([=, this] { read_snapshots(seed + 1); })};
  }

 private:
  static constexpr size_t kEntryCount = 3000;
  /// The writer stays within this many entries of each flush, whatever the speed of the disk.
  static constexpr size_t kMaxEntriesPerFlush = 150;

  bool is_finished() const { return applied_count_ == kEntryCount; }

  void write_entries() {
    size_t seen_flush_count = 0;
    for (const PlannedEntry& entry : entries_) {
      if (applied_count_ % kMaxEntriesPerFlush == 0) {
        flush_count_.wait(seen_flush_count);
        seen_flush_count = flush_count_;
      }
      const std::scoped_lock lock(writer_mutex_);
      std::vector<RowOutcome> outcomes;
      if (entry.operations.empty()) {
        store_->alter_schema(entry.schema);
        store_->advance_log_time(entry.timestamp);
      } else if (!check_ok(
                     store_->try_apply_operations(entry.timestamp, entry.operations, outcomes))) {
        check_ok(store_->apply_operations(entry.timestamp, entry.operations, outcomes));
      }
      EXPECT_EQ(entry.outcomes, outcomes);
      ++applied_count_;
      applied_count_.notify_all();
    }
  }

  void maintain_store() {
    while (!is_finished()) {
      std::unique_lock lock(writer_mutex_);
      std::unique_ptr<FlushJob> job = store_->begin_flush({});
      lock.unlock();
      check_ok(job->run_flush());
      job.reset();
      ++flush_count_;
      flush_count_.notify_one();
      if (store_->get_status().compaction_score >= 1) check_ok(store_->run_compaction());
    }
  }

  void read_snapshots(uint64_t seed) {
    Random random(seed);
    AggregationChecker aggregations = aggregations_.share_cache(seed);
    ClusteringChecker clustering = clustering_.share_copies(seed);
    do {
      const size_t applied_count = applied_count_;
      const size_t lag = random.draw_bool(0.5) ? 0 : random.draw_below(100);
      // A reader takes one snapshot per write at most, so it does not spin while the writer waits.
      if (applied_count < kEntryCount) applied_count_.wait(applied_count);
      if (applied_count <= lag) continue;
      const Timestamp timestamp = entries_[applied_count - 1 - lag].timestamp;
      const auto snapshot = store_->open_snapshot(timestamp);
      if (!snapshot && snapshot.error().code == ErrorCode::kSnapshotTooOld) continue;
      const size_t first_key = random.draw_below(keys_.size());
      const KeyRange range{keys_[first_key]};
      const RowSelection selections[] = {
          {},
          {.key_ranges = {&range, 1}},
          {.keys = std::span(keys_).subspan(first_key, std::min(keys_.size() - first_key, 99UL))}};
      const RowSelection& selection = selections[random.draw_below(3)];
      const Result<TableContents> actual = read_snapshot(*check_ok(snapshot), selection, 2);
      const Schema& schema = (*snapshot)->get_schema();
      if (!actual && schema.version != store_->get_schema()->version) {
        EXPECT_EQ(ErrorCode::kSchemaMismatch, actual.error().code);
        continue;
      }
      ASSERT_TRUE(
          are_contents_equal(read_model(model_, schema, timestamp, selection), check_ok(actual)));
      Result<void> checked = aggregations.check_snapshot(*store_, timestamp, **snapshot, [] {});
      if (checked) checked = clustering.check_snapshots({*snapshot}, [] {});
      if (!checked) {
        EXPECT_EQ(ErrorCode::kSchemaMismatch, checked.error().code);
        EXPECT_NE(schema.version, store_->get_schema()->version);
      }
    } while (!is_finished());
  }

  WorkloadGenerator generator_;
  TableModel model_;
  std::vector<PlannedEntry> entries_;
  std::vector<std::string> keys_;
  const AggregationChecker aggregations_;
  const ClusteringChecker clustering_;
  std::unique_ptr<TabletStore> store_;
  /// Serializes the writer methods, as the tablet layer does.
  std::mutex writer_mutex_;
  std::atomic<size_t> applied_count_ = 0;
  std::atomic<size_t> flush_count_ = 0;
};

TEST(StoreConcurrencyTest, scans_are_exact_during_writes_flushes_merges_and_eviction) {
  const std::filesystem::path directory =
      std::filesystem::path(::testing::TempDir()) / fmt::format("nyala-storage-{}", getpid());
  const auto environment = check_ok(create_real_environment({}));
  environment->get_version_gate().observe_cluster_version(kSupportedVersions.newest);
  const uint64_t first_seed = 100 * static_cast<uint64_t>(GTEST_FLAG_GET(random_seed));
  for (uint64_t seed = first_seed; seed < first_seed + 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const auto context = StorageContext::create_context(
        *environment, {.block_cache_bytes = seed % 2 == 0 ? size_t{50'000} : size_t{1} << 30,
                       .dirty_page_limit_bytes = seed % 3 == 0 ? 0 : SIZE_MAX,
                       .max_open_file_count = 3,
                       .rows_per_block = size_t{32} << (seed % 5),
                       .max_rowset_row_count = 512});
    ConcurrentRun(*context, directory / std::to_string(seed), seed).run_threads(seed);
  }
  std::filesystem::remove_all(directory);
}

// The data exceeds the cache, so the flushes save many updates in runs. The seed draws many keys.
TEST(StoreConcurrencyTest, scans_are_exact_while_write_runs_are_saved_and_folded) {
  constexpr uint64_t kSeed = 3;
  const std::filesystem::path directory =
      std::filesystem::path(::testing::TempDir()) / fmt::format("nyala-runs-{}", getpid());
  const auto environment = check_ok(create_real_environment({}));
  environment->get_version_gate().observe_cluster_version(kSupportedVersions.newest);
  const auto context = StorageContext::create_context(
      *environment,
      {.block_cache_bytes = 10'000, .rows_per_block = 256, .max_rowset_row_count = 256});
  ConcurrentRun(*context, directory, kSeed).run_threads(kSeed);
  RecordProperty("section_read_count",
                 static_cast<int>(get_counter(environment->get_metrics(),
                                              "nyala_storage_run_section_reads_total", "")
                                      .Value()));
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace nyala::storage::testing
