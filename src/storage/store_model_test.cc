// Runs random histories against a store and a model.
// NYALA_STORAGE_SEEDS=FIRST:COUNT chooses other seeds.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <cstdio>
#include <cstdlib>
#include <set>
#include <variant>

#include "common/data/outcome_set.h"
#include "storage/load_file.h"
#include "storage/testing/test_aggregation.h"
#include "storage/testing/test_changes.h"
#include "storage/testing/test_clustering.h"
#include "storage/testing/test_generator.h"
#include "storage/testing/test_machine.h"
#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {
namespace {

using namespace std::chrono_literals;

struct LoggedWrite {
  std::string operations;
  std::vector<RowOutcome> outcomes;
};

struct LoggedLoad {
  std::string path;
  bool is_rejected = false;
};

struct LoggedEntry {
  Timestamp timestamp;
  std::variant<LoggedWrite, LoggedLoad, Schema, HistoryPolicy> command;
};

struct OpenSnapshot {
  Timestamp timestamp;
  std::shared_ptr<const TabletSnapshot> snapshot;
  /// Set if `snapshot` is a result of open_changes.
  std::optional<ChangeSelection> changes;
};

StorageOptions draw_options(Random& random) {
  const size_t rows_per_block = size_t{8} << random.draw_below(6);
  const bool has_small_cache = random.draw_bool(0.5);
  // While the pins exceed the cache, each miss sweeps all rowsets, so there must not be thousands.
  const size_t min_rowset_row_count = has_small_cache ? 128 : 0;
  return {.block_cache_bytes = has_small_cache ? random.draw_below(100000) : size_t{1} << 30,
          .dirty_page_limit_bytes = random.draw_bool(0.5) ? random.draw_below(20000) : SIZE_MAX,
          .max_open_file_count = 1 + random.draw_below(8),
          .rows_per_block = rows_per_block,
          .max_rowset_row_count =
              std::max(min_rowset_row_count, rows_per_block * (1 + random.draw_below(8)))};
}

WorkloadGenerator make_generator(uint64_t seed, bool has_version_column) {
  WorkloadGenerator generator(seed);
  if (has_version_column) generator.add_version_column();
  return generator;
}

/// Plays the tablet layer: it keeps a log, and replays it after a restart or a copy.
class ModelRun {
 public:
  ModelRun(uint64_t seed, bool has_version_column, std::optional<StorageOptions> options = {})
      : random_(seed),
        generator_(make_generator(random_(), has_version_column)),
        model_(generator_.schema),
        initial_schema_(generator_.schema),
        machine_(seed, options ? *options : draw_options(random_),
                 seed % 4 == 0 ? kSupportedVersions.oldest : kSupportedVersions.newest),
        aggregations_(~seed) {
    store_ = TabletStore::create_store(*machine_.context, directory_, initial_schema_);
    // The blocks are too small to get enough undo for that.
    if (seed % 3 == 0) machine_.fault_probabilities["storage.cache_leased_version"] = 0.5;
    change_policy();
  }

  const AggregationChecker& get_aggregations() const { return aggregations_; }
  uint64_t get_clustered_row_count() const { return clustered_row_count_; }
  uint64_t get_located_row_count() const { return located_row_count_; }

  /// Makes nearly all writes stay deferred across flushes.
  void postpone_folds() {
    machine_.fault_probabilities.insert(
        {{"storage.defer_write", 0.99}, {"storage.postpone_fold", 0.95}});
  }
  /// Covers the restarts too.
  double count_run_section_reads() {
    return earlier_section_read_count_ + machine_.get_counter_value("run_section_reads");
  }
  uint64_t get_loaded_row_count() const { return loaded_row_count_; }

  bool checks_clustered_copies = false;
  bool has_loads = false;

  void run_steps(size_t step_count, bool has_faults, bool has_aggregations) {
    for (size_t step = 0; step < step_count && !::testing::Test::HasFailure(); ++step) {
      if (has_aggregations && random_.draw_bool(0.4)) check_aggregations();
      if (checks_clustered_copies && random_.draw_bool(0.6)) check_clustered_copies();
      evict_at_random();
      const uint64_t choice = random_.draw_below(has_faults ? 110 : 100);
      if (choice < 6 && has_loads) {
        load_rows();
      } else if (choice < 56) {
        write_rows();
      } else if (choice < 59) {
        finish_flush_during_writes();
      } else if (choice < 60) {
        clone_store();
      } else if (choice < 72) {
        check_snapshot();
      } else if (choice < 90) {
        check_ok(choice < 83 ? flush_store() : compact_store());
      } else if (choice < 94) {
        change_policy();
      } else if (choice < 96) {
        alter_schema();
      } else if (choice < 98) {
        copy_store();
      } else if (choice < 100) {
        restart_store();
      } else {
        choice < 107 ? lose_power_during_maintenance() : fill_disk_during_maintenance();
      }
    }
    check_history_is_released();
  }

 private:
  void evict_at_random() {
    if (random_.draw_bool(0.1)) evict_cache();
  }

  void evict_cache() {
    machine_.context->set_block_cache_limit(0);
    machine_.context->set_block_cache_limit(machine_.options.block_cache_bytes);
  }

  /// Runs `action`, and `hook` after each file read of it.
  auto run_with_read_hook(std::function<void()> hook, const auto& action) {
    std::function<void()>& after_read = machine_.environment->after_read;
    const absl::Cleanup restore = [&, previous = std::exchange(after_read, std::move(hook))] {
      after_read = previous;
    };
    return action();
  }

  /// Returns a hook that runs `action` at a few of its calls, which are spread over the first 500.
  std::function<void()> make_rare_hook(std::function<void()> action) {
    const double probability = 1.0 / (1 << random_.draw_below(9));
    return [=, this, remaining_count = random_.draw_below(3)] mutable {
      if (remaining_count == 0 || !random_.draw_bool(probability)) return;
      --remaining_count;
      action();
    };
  }
  std::function<void()> make_eviction_hook() {
    return make_rare_hook([this] { evict_cache(); });
  }

  /// The flush completes while a write waits for metadata or a page.
  void finish_flush_during_writes() {
    const LogIndex index{log_.size()};
    auto job = store_->begin_flush({index, fmt::format("state {}", index)});
    const auto finish_flush = [&] {
      if (job != nullptr) check_ok(std::exchange(job, nullptr)->run_flush());
    };
    const auto change_store = make_rare_hook([&] {
      finish_flush();
      if (random_.draw_bool(0.5)) evict_cache();
    });
    run_with_read_hook(change_store, [this] { write_rows(); });
    finish_flush();
    flushed_index_ = index;
  }

  void append_entry(decltype(LoggedEntry::command) command) {
    log_.push_back({now_, std::move(command)});
    apply_entry(log_.back());
  }

  /// Steps of one tick let repeated timestamps shift the store timestamps of later writes.
  void advance_time() {
    now_ = add_duration(now_ + 1, 20ms * (random_.draw_bool(0.3) ? 0 : random_.draw_below(20)));
  }

  void apply_entry(const LoggedEntry& entry) {
    if (const auto* write = std::get_if<LoggedWrite>(&entry.command)) {
      std::vector<RowOutcome> outcomes;
      if (random_.draw_bool(0.3)) {
        do {
          store_->start_slice();
        } while (!check_ok(store_->apply_slice(entry.timestamp, write->operations, outcomes.size(),
                                               random_.draw_bool(0.5), outcomes)));
      } else if (random_.draw_bool(0.5) || !check_ok(store_->try_apply_operations(
                                               entry.timestamp, write->operations, outcomes))) {
        check_ok(store_->apply_operations(entry.timestamp, write->operations, outcomes));
      }
      ASSERT_EQ(write->outcomes, outcomes);
      store_->set_tombstone_horizon(entry.timestamp);
      return;
    }
    if (const auto* load = std::get_if<LoggedLoad>(&entry.command)) {
      LoadFileOutcome outcome{};
      do {
        store_->start_slice();
        outcome = check_ok(store_->apply_load_file(entry.timestamp, load->path,
                                                   outcome == LoadFileOutcome::kPartlyApplied));
      } while (outcome == LoadFileOutcome::kPartlyApplied);
      ASSERT_EQ(load->is_rejected, outcome == LoadFileOutcome::kRejected);
    } else if (const auto* schema = std::get_if<Schema>(&entry.command)) {
      store_->alter_schema(*schema);
    } else {
      store_->set_history_policy(std::get<HistoryPolicy>(entry.command));
    }
    store_->advance_log_time(entry.timestamp);
  }

  /// Many writes repeat the timestamp, unless a snapshot has been opened at it.
  void write_rows() {
    if (now_ <= last_read_time_ || random_.draw_bool(0.6)) advance_time();
    LoggedWrite write;
    std::vector<std::string> pieces;
    do {
      const WriteBatch batch =
          generator_.draw_batch(random_.draw_bool(0.7) ? add_duration(now_, -1s) : now_ - 1);
      // A dry run ignores the locks and deletions of its own operations.
      if (batch.spec.checks_locks && !pieces.empty()) continue;
      write.operations += pieces.emplace_back(encode_batch(batch));
      const std::vector<RowOutcome> outcomes = model_.apply_batch(now_, batch);
      check_possible_outcomes(pieces.back(), outcomes);
      write.outcomes.append_range(outcomes);
    } while (random_.draw_bool(0.4));
    if (random_.draw_bool(0.5)) check_dry_run(pieces, write.outcomes);
    append_entry(std::move(write));
  }

  /// Each load takes unused keys, or deleted ones too, or any.
  void load_rows() {
    if (now_ <= last_read_time_ || random_.draw_bool(0.6)) advance_time();
    const uint64_t key_choice = random_.draw_below(4);
    bool is_rejected = false;
    const WriteBatch batch = generator_.draw_load_batch([&](const std::string& key) {
      const bool is_used =
          model_.find_row(key, now_) != nullptr || model_.find_tombstone(key, {}, now_) != nullptr;
      is_rejected |= is_used && key_choice == 3;
      return key_choice < 2 ? !model_.versions.contains(key) : key_choice == 3 || !is_used;
    });
    if (batch.rows.row_count == 0) return write_rows();
    const std::string path = fmt::format("/loads/{}", log_.size());
    // The hooks of a running flush or merge would write to the store in the middle of this load.
    const absl::Cleanup restore_hook =
        [this, hook = std::exchange(machine_.environment->before_file_operation, [] {})] {
          machine_.environment->before_file_operation = hook;
        };
    const auto writer = LoadFileWriter::create_writer(*machine_.context, generator_.schema, path);
    writer->add_write(encode_batch(batch));
    while (!check_ok(writer->run_step())) {
    }
    check_ok(machine_.get_file_system().sync_directory("/loads"));
    if (random_.draw_bool(0.5)) {
      EXPECT_TRUE(check_ok(store_->check_load_file(path)) || is_rejected ||
                  generator_.schema.version_column);
    }
    if (!is_rejected) {
      EXPECT_EQ(std::vector(batch.rows.row_count, RowOutcome::kInserted),
                model_.apply_batch(now_, batch));
      loaded_row_count_ += batch.rows.row_count;
    }
    append_entry(LoggedLoad{path, is_rejected});
  }

  void check_possible_outcomes(std::string_view operations, std::span<const RowOutcome> outcomes) {
    OperationReader reader;
    reader.reset_input(operations);
    ASSERT_TRUE(reader.advance_run());
    const OutcomeSet possible = find_possible_outcomes(generator_.schema, reader);
    EXPECT_FALSE(reader.advance_run());
    for (const RowOutcome outcome : outcomes) {
      ASSERT_TRUE(possible.has_outcome(outcome)) << format_as(outcome);
    }
  }

  void check_dry_run(std::span<const std::string> pieces, const std::vector<RowOutcome>& expected) {
    for (const bool may_block : {false, true}) {
      const auto evaluator = store_->create_evaluator(now_);
      std::vector outcomes(expected.size(), RowOutcome::kUnknown);
      bool is_complete = true;
      for (auto pass = random_.draw_bool(0.5) ? EvaluatorPass::kDeclaration
                                              : EvaluatorPass::kEvaluation;
           pass != EvaluatorPass::kNone && is_complete; pass = evaluator->finish_pass()) {
        if (pass == EvaluatorPass::kDeclaration) {
          for (const std::string& piece : pieces) evaluator->declare_operations(piece);
          continue;
        }
        std::vector<RowOutcome> pass_outcomes;
        is_complete = std::ranges::all_of(pieces, [&](const std::string& piece) {
          return check_ok(evaluator->evaluate_operations(piece, may_block, pass_outcomes));
        });
        for (size_t row = 0; row < pass_outcomes.size(); ++row) {
          if (pass_outcomes[row] == RowOutcome::kUnknown) continue;
          ASSERT_EQ(expected.at(row), pass_outcomes[row]);
          outcomes[row] = pass_outcomes[row];
        }
      }
      if (is_complete || may_block) {
        ASSERT_EQ(expected, outcomes);
      }
    }
  }

  void alter_schema() {
    advance_time();
    generator_.alter_schema();
    model_.schema = generator_.schema;
    append_entry(generator_.schema);
  }

  /// The window never grows, so that the servable set follows from the policy alone.
  void change_policy() {
    advance_time();
    if (log_.empty()) policy_.window = 1s * random_.draw_below(8);
    std::erase_if(policy_.leased_timestamps, [&](Timestamp) { return random_.draw_bool(0.2); });
    policy_.leased_timestamps.push_back(draw_servable_timestamp());
    append_entry(policy_);
  }

  Timestamp get_horizon() const { return add_duration(now_, -policy_.window); }

  /// Prefers the timestamps of entries and their predecessors, where errors by one show.
  Timestamp draw_timestamp() {
    if (log_.empty() || random_.draw_bool(0.2)) return now_;
    const size_t distance = random_.draw_below(std::min<size_t>(log_.size(), 100));
    return log_[log_.size() - 1 - distance].timestamp - random_.draw_below(2);
  }

  Timestamp draw_servable_timestamp() {
    const std::vector<Timestamp>& leases = policy_.leased_timestamps;
    if (!leases.empty() && random_.draw_bool(0.4)) return leases[random_.draw_below(leases.size())];
    return std::max(draw_timestamp(), get_horizon());
  }

  /// Runs `maintain` while writes and schema changes arrive at its file operations.
  template <class Maintain>
  Result<void> run_with_concurrent_writes(Maintain maintain) {
    const auto change_store = [this] {
      run_with_read_hook(make_eviction_hook(), [this] {
        while (random_.draw_bool(0.5)) random_.draw_bool(0.02) ? alter_schema() : write_rows();
        if (has_loads && !has_disk_fault_ && random_.draw_bool(0.05)) load_rows();
      });
      evict_at_random();
    };
    change_store();
    machine_.environment->before_file_operation = change_store;
    Result<void> result = maintain();
    machine_.environment->before_file_operation = [] {};
    return result;
  }

  Result<void> flush_store() {
    const LogIndex index{log_.size()};
    const auto job = store_->begin_flush({index, fmt::format("state {}", index)});
    if (random_.draw_bool(0.03)) return {};
    const auto change_store = make_rare_hook([this] {
      write_rows();
      evict_cache();
    });
    RETURN_IF_ERROR(run_with_concurrent_writes(
        [&] { return run_with_read_hook(change_store, [&] { return job->run_flush(); }); }));
    flushed_index_ = index;
    EXPECT_EQ(index, check_ok(store_->get_checkpoint()).mark.applied_index);
    return {};
  }

  Result<void> compact_store() {
    // The last replay of a merge excludes writes.
    return run_with_concurrent_writes([&] {
      return run_with_read_hook(make_eviction_hook(), [&] { return store_->run_compaction(); });
    });
  }

  void check_snapshot() {
    if (const Timestamp timestamp = draw_timestamp();
        timestamp < get_horizon() && !std::ranges::contains(policy_.leased_timestamps, timestamp)) {
      const auto rejected = store_->open_snapshot(timestamp);
      ASSERT_FALSE(rejected);
      EXPECT_EQ(ErrorCode::kSnapshotTooOld, rejected.error().code);
    }
    const Timestamp timestamp = draw_servable_timestamp();
    last_read_time_ = std::max(last_read_time_, timestamp);
    snapshots_.push_back({timestamp, check_ok(store_->open_snapshot(timestamp))});
    std::swap(snapshots_.back(), snapshots_[random_.draw_below(snapshots_.size())]);
    const OpenSnapshot open = snapshots_.back();
    if (snapshots_.size() > 2 || random_.draw_bool(0.7)) snapshots_.pop_back();

    std::set<std::string> drawn_keys;
    for (size_t count = 1 + random_.draw_below(30); count > 0; --count) {
      drawn_keys.insert(generator_.draw_encoded_key());
    }
    const std::vector keys(drawn_keys.begin(), drawn_keys.end());
    std::vector<KeyRange> ranges;
    for (size_t index = 0; index < keys.size(); index += 2 + random_.draw_below(8)) {
      ranges.push_back({keys[index], index + 1 < keys.size() ? keys[index + 1] : ""});
    }
    for (const std::string& key : keys) check_key_history(open, key);
    check_selection(open, {.keys = keys});
    check_selection(open, {.key_ranges = ranges});
    const RowSelection selections[] = {{}, {}, {.keys = keys}, {.key_ranges = ranges}};
    check_changes(selections[random_.draw_below(std::size(selections))]);
    if (random_.draw_bool(0.8)) return check_selection(open, {});
    const size_t chunk_row_count = 20 + random_.draw_below(300);
    for (KeyRange chunk;; chunk.lower = chunk.upper) {
      const Result<std::string> end = open.snapshot->find_chunk_end(chunk.lower, chunk_row_count);
      chunk.upper = check_ok(end);
      check_selection(open, {.key_ranges = {&chunk, 1}});
      if (chunk.upper.empty()) break;
      ASSERT_GT(chunk.upper, chunk.lower);
    }
  }

  void check_changes(const RowSelection& selection) {
    const auto [since, until] = std::minmax({draw_servable_timestamp(), draw_servable_timestamp()});
    last_read_time_ = std::max(last_read_time_, until);
    const ChangeSelection changes{.since = random_.draw_bool(0.05) ? Timestamp() : since,
                                  .includes_replaced_rows = random_.draw_bool(0.5)};
    check_ok(
        check_tombstones(*store_, model_, random_.draw_bool(0.5) ? since : Timestamp(), until));
    check_selection({until, check_ok(store_->open_changes(changes, until)), changes}, selection);
  }

  void check_key_history(const OpenSnapshot& open, const std::string& key) {
    const Timestamp absent_since = std::min(draw_timestamp(), open.timestamp);
    if (!absent_since) return;
    const RowSelection selection{.keys = {&key, 1},
                                 .absent_since = absent_since,
                                 .checks_all_writes = random_.draw_bool(0.5)};
    const Result<size_t> result = open.snapshot->open_cursor(selection)->advance_block();
    ASSERT_TRUE(result || result.error().code == ErrorCode::kConflict);
    const bool has_write = selection.checks_all_writes
                               ? model_.has_write(key, absent_since, open.timestamp)
                               : model_.has_insertion(key, absent_since, open.timestamp);
    if (!result && result.error().message.contains("was locked")) {
      // The store has not forgotten the key, but its rowsets alone must show an insertion.
      ASSERT_FALSE(has_write);
      ASSERT_GT(model_.get_last_use_time(key), absent_since);
    } else if (has_write || absent_since >= get_horizon()) {
      ASSERT_EQ(has_write, !result);
    }
  }

  void check_aggregations() {
    const Timestamp timestamp = random_.draw_bool(0.7) ? now_ : draw_servable_timestamp();
    last_read_time_ = std::max(last_read_time_, timestamp);
    check_ok(aggregations_.check_snapshot(*store_, timestamp,
                                          *check_ok(store_->open_snapshot(timestamp)), [this] {
                                            if (random_.draw_bool(0.02)) write_rows();
                                            evict_at_random();
                                          }));
  }

  void check_clustered_copies() {
    if (!clustering_) {
      // A small cache would soon evict a copy.
      machine_.context->set_block_cache_limit(machine_.options.block_cache_bytes = size_t{1} << 30);
      clustering_.emplace(*machine_.context, random_());
    }
    const Timestamp timestamp = random_.draw_bool(0.7) ? now_ : draw_servable_timestamp();
    last_read_time_ = std::max(last_read_time_, timestamp);
    check_ok(clustering_->check_snapshots({check_ok(store_->open_snapshot(timestamp))}, [this] {
      if (random_.draw_bool(0.02)) write_rows();
    }));
    clustered_row_count_ += std::exchange(clustering_->clustered_row_count, 0);
    located_row_count_ += std::exchange(clustering_->located_row_count, 0);
  }

  void check_selection(const OpenSnapshot& open, const RowSelection& selection) {
    size_t interruption_count = random_.draw_below(4);
    const auto change_store = [&] {
      if (interruption_count == 0 || !random_.draw_bool(0.05)) return;
      --interruption_count;
      const auto make_change = [&] {
        if (random_.draw_bool(0.8)) write_rows();
        if (random_.draw_bool(0.3))
          check_ok(random_.draw_bool(0.7) ? flush_store() : compact_store());
        evict_at_random();
      };
      run_with_read_hook(nullptr, make_change);
    };
    const Result<TableContents> actual = run_with_read_hook(change_store, [&] {
      if (open.changes)
        return read_changes(*open.snapshot, selection, 100 + random_.draw_below(900), change_store);
      return read_snapshot(*open.snapshot, selection, 1 + random_.draw_below(3), change_store);
    });
    const Schema& schema = open.snapshot->get_schema();
    const auto is_dropped = [&](const ColumnSchema& column) {
      return generator_.schema.find_column(column.id) == nullptr;
    };
    if (!actual && actual.error().code == ErrorCode::kSchemaMismatch &&
        std::ranges::any_of(schema.columns, is_dropped)) {
      return;
    }
    const TableContents expected =
        open.changes ? read_model_changes(model_, schema, *open.changes, open.timestamp, selection)
                     : read_model(model_, schema, open.timestamp, selection);
    EXPECT_TRUE(are_contents_equal(expected, check_ok(actual)))
        << "timestamp=" << open.timestamp.value << " now=" << now_.value;
  }

  void replay_log() {
    store_->set_key_filter([](std::string_view) { return true; });
    const FlushMark mark = store_->get_checkpoint().value_or({}).mark;
    ASSERT_GE(mark.applied_index, flushed_index_);
    flushed_index_ = mark.applied_index;
    if (flushed_index_) {
      ASSERT_EQ(fmt::format("state {}", flushed_index_), mark.caller_state);
    }
    for (size_t index = 0; index < log_.size(); ++index) {
      if (index >= flushed_index_.value) {
        apply_entry(log_[index]);
      } else if (const auto* policy = std::get_if<HistoryPolicy>(&log_[index].command)) {
        store_->set_history_policy(*policy);
      }
    }
    EXPECT_EQ(encode_schema(generator_.schema), encode_schema(*store_->get_schema()));
  }

  void restart_store() {
    clustering_.reset();
    snapshots_.clear();
    store_.reset();
    if (random_.draw_bool(0.3)) machine_.options = draw_options(random_);
    machine_.cluster_version = kSupportedVersions.newest;
    earlier_section_read_count_ = count_run_section_reads();
    machine_.restart_process(random_.draw_bool(0.7));
    auto opened = TabletStore::open_store(*machine_.context, directory_);
    if (!opened && opened.error().code == ErrorCode::kNotFound) {
      opened = TabletStore::create_store(*machine_.context, directory_, initial_schema_);
    }
    store_ = check_ok(std::move(opened));
    replay_log();
  }

  void copy_store() {
    const Result<StoreCheckpoint> checkpoint = store_->get_checkpoint();
    if (!checkpoint) return;
    check_ok(compact_store());
    check_ok(flush_store());
    const std::string source = std::exchange(directory_, directory_ + "x");
    check_ok(machine_.copy_checkpoint(*checkpoint, source, directory_));
    store_ = check_ok(
        TabletStore::install_checkpoint(*machine_.context, directory_, checkpoint->manifest));
    flushed_index_ = checkpoint->mark.applied_index;
    replay_log();
  }

  /// As for a successor of a split that keeps every key. The source goes on to delete its links.
  void clone_store() {
    check_ok(flush_store());
    if (!store_->get_checkpoint()) return;
    const std::string source = std::exchange(directory_, directory_ + "s");
    check_ok(machine_.get_file_system().create_directories(directory_));
    check_ok(TabletStore::clone_store(*machine_.context, source, directory_,
                                      [](const FlushMark& mark) { return mark; }));
    const LogIndex cloned_index = flushed_index_;
    check_ok(compact_store());
    check_ok(flush_store());
    flushed_index_ = cloned_index;
    restart_store();
  }

  void lose_power_during_maintenance() {
    machine_.machine.cut_power_after(1 + random_.draw_below(12));
    has_disk_fault_ = true;
    while (compact_store() && flush_store()) write_rows();
    has_disk_fault_ = false;
    restart_store();
  }

  void fill_disk_during_maintenance() {
    machine_.machine.set_disk_full(has_disk_fault_ = true);
    const Result<void> result = random_.draw_bool(0.5) ? flush_store() : compact_store();
    machine_.machine.set_disk_full(has_disk_fault_ = false);
    if (!result) {
      EXPECT_EQ(ErrorCode::kDiskFull, result.error().code);
    }
  }

  void check_history_is_released() {
    snapshots_.clear();
    now_ = add_duration(now_, 100s);
    policy_.leased_timestamps.clear();
    append_entry(policy_);
    StoreStatus status;
    size_t round_count = 0;
    do {
      ASSERT_LT(++round_count, 1000)
          << "maintenance does not terminate: compaction_score=" << status.compaction_score
          << " cleanup_score=" << status.cleanup_score;
      check_ok(store_->run_compaction());
      now_ = add_duration(now_, 100s);
      append_entry(policy_);
      check_ok(store_->begin_flush({{log_.size()}})->run_flush());
      status = store_->get_status();
    } while (status.compaction_score >= 1 || status.cleanup_score >= 1);
    EXPECT_EQ(0, status.history_bytes);
    EXPECT_EQ(0, status.buffer_bytes);
    EXPECT_EQ(status.file_count,
              check_ok(machine_.get_file_system().list_directory(directory_)).size());
    EXPECT_TRUE(
        are_contents_equal(read_model(model_, generator_.schema, now_),
                           check_ok(read_snapshot(*check_ok(store_->open_snapshot(now_))))));
  }

  Random random_;
  WorkloadGenerator generator_;
  TableModel model_;
  const Schema initial_schema_;
  TestMachine machine_;
  AggregationChecker aggregations_;
  std::string directory_ = "/data/tablet";
  Timestamp now_ = make_timestamp(1'000'000s);
  Timestamp last_read_time_;
  HistoryPolicy policy_;
  std::vector<LoggedEntry> log_;
  LogIndex flushed_index_;
  std::unique_ptr<TabletStore> store_;
  std::vector<OpenSnapshot> snapshots_;
  std::optional<ClusteringChecker> clustering_;
  uint64_t clustered_row_count_ = 0;
  uint64_t located_row_count_ = 0;
  double earlier_section_read_count_ = 0;
  uint64_t loaded_row_count_ = 0;
  /// A load would fail.
  bool has_disk_fault_ = false;
};

/// Under a sanitizer, 30 seeds take over 10 minutes. So each test is a shard of the seeds.
constexpr unsigned kShardCount = 10;

/// Returns the first seed and the number of seeds.
std::pair<unsigned, unsigned> get_seed_range(unsigned default_count) {
  std::pair range(1U, default_count);
  if (const char* seeds = std::getenv("NYALA_STORAGE_SEEDS")) {
    EXPECT_EQ(2, std::sscanf(seeds, "%u:%u", &range.first, &range.second));
  }
  return range;
}

void run_seeds(unsigned shard_index, bool has_faults, bool has_aggregations = false) {
  const auto [first_seed, seed_count] = get_seed_range(30);
  uint64_t cached_row_count = 0;
  uint64_t corrected_row_count = 0;
  for (unsigned index = shard_index; index < seed_count && !::testing::Test::HasFailure();
       index += kShardCount) {
    SCOPED_TRACE(fmt::format("seed={}", first_seed + index));
    ModelRun run(2 * uint64_t{first_seed + index} + has_faults,
                 /*has_version_column=*/(first_seed + index) % 3 == 0);
    run.run_steps(300, has_faults, has_aggregations);
    cached_row_count += run.get_aggregations().cached_row_count;
    corrected_row_count += run.get_aggregations().corrected_row_count;
  }
  if (has_aggregations) {
    EXPECT_GT(cached_row_count, 0);
    EXPECT_GT(corrected_row_count, 0);
    ::testing::Test::RecordProperty("corrected_row_count", corrected_row_count);
    ::testing::Test::RecordProperty("cached_row_count", cached_row_count);
  }
}

using StoreModelTest = ::testing::TestWithParam<unsigned>;
INSTANTIATE_TEST_SUITE_P(Shards, StoreModelTest, ::testing::Range(0U, kShardCount));

TEST_P(StoreModelTest, matches_model_across_maintenance_restarts_and_copies) {
  run_seeds(GetParam(), /*has_faults=*/false);
}

TEST_P(StoreModelTest, matches_model_across_power_loss_and_full_disk) {
  run_seeds(GetParam(), /*has_faults=*/true);
}

TEST_P(StoreModelTest, matches_model_with_write_runs) {
  const auto [first_seed, seed_count] = get_seed_range(10);
  double section_read_count = 0;
  for (unsigned index = GetParam(); index < seed_count && !HasFailure(); index += kShardCount) {
    const uint64_t seed = first_seed + index;
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelRun run(4 * seed + 1, /*has_version_column=*/seed % 3 == 0);
    run.postpone_folds();
    run.checks_clustered_copies = seed % 7 == 0;
    run.run_steps(300, /*has_faults=*/seed % 2 == 0, /*has_aggregations=*/seed % 5 < 2);
    section_read_count += run.count_run_section_reads();
  }
  RecordProperty("section_read_count", static_cast<int>(section_read_count));
  EXPECT_GT(section_read_count, 0);
}

// draw_options omits this combination, whose cache sweeps are too slow for long runs.
TEST_P(StoreModelTest, matches_model_with_a_small_cache_and_tiny_rowsets) {
  const uint64_t seed = GetParam();
  ModelRun run(seed, /*has_version_column=*/seed % 3 == 0,
               StorageOptions{.block_cache_bytes = 10'000 * seed,
                              .rows_per_block = 8,
                              .max_rowset_row_count = 8 * (1 + seed % 4)});
  run.run_steps(60, /*has_faults=*/seed % 2 == 0, /*has_aggregations=*/false);
}

TEST(StoreLoadTest, matches_model_with_load_files) {
  const auto [first_seed, seed_count] = get_seed_range(5);
  uint64_t loaded_row_count = 0;
  for (unsigned seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelRun run(seed, /*has_version_column=*/seed % 3 == 0);
    run.has_loads = true;
    if (seed % 4 == 1) run.postpone_folds();
    run.checks_clustered_copies = seed % 5 == 0;
    run.run_steps(200, /*has_faults=*/true, /*has_aggregations=*/true);
    loaded_row_count += run.get_loaded_row_count();
  }
  EXPECT_GT(loaded_row_count, 100);
}

TEST(StoreClusteringTest, gives_the_same_rows_with_clustered_copies) {
  uint64_t row_count = 0;
  uint64_t located_row_count = 0;
  for (uint64_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelRun run(seed, /*has_version_column=*/seed % 3 == 0);
    run.checks_clustered_copies = true;
    run.run_steps(300, /*has_faults=*/false, /*has_aggregations=*/false);
    row_count += run.get_clustered_row_count();
    located_row_count += run.get_located_row_count();
  }
  EXPECT_GT(row_count, 10'000);
  EXPECT_GT(located_row_count, 1000);
}

using StoreAggregationTest = ::testing::TestWithParam<unsigned>;
INSTANTIATE_TEST_SUITE_P(Shards, StoreAggregationTest, ::testing::Range(0U, kShardCount));

TEST_P(StoreAggregationTest, gives_the_same_aggregates_with_a_scan_cache) {
  run_seeds(GetParam(), /*has_faults=*/false, /*has_aggregations=*/true);
}

}  // namespace
}  // namespace nyala::storage::testing
