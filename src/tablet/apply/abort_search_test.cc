// Compares replicas that skip the dry run of an aborted prepare with one that finishes it.
#include <gtest/gtest.h>

#include "common/check.h"
#include "protocol/read_write_set.h"
#include "sim/simulation.h"
#include "tablet/tablet_state.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum TransactionStep;

constexpr ColumnId kKeyColumn{1};
constexpr TransactionId kAbortedId{ClientId{9}, 2};
const Timestamp kStartTime = make_timestamp(1'800'000'000s);

TabletDescriptor make_descriptor(uint32_t schema_version) {
  Schema schema{.columns = {{kKeyColumn, "key", {}, false}}, .key_columns = {kKeyColumn}};
  schema.version = schema_version;
  return {.table_id = TableId{5},
          .schema = std::make_shared<const Schema>(schema),
          .history_window = 10s,
          .key_types = schema.get_key_types()};
}

std::string encode_insert(int64_t key) {
  WriteBatch batch{.spec = {OperationKind::kInsert}, .rows = {1, {Column({})}}};
  batch.rows.columns[0].append_int64(key);
  std::string operations;
  OperationEncoder(batch).append_run(operations, std::array{uint32_t{0}});
  return operations;
}

TabletStep make_checked_insert(int64_t key, uint32_t staged_chunk_count = 0) {
  std::string groups;
  append_group(groups, {.allowed_outcomes = OutcomeSet{RowOutcome::kInserted},
                        .operations = encode_insert(key)});
  return {.schema_version = 1,
          .staged_chunk_count = staged_chunk_count,
          .operations = SharedBytes(std::move(groups))};
}

TabletStep make_reservation() {
  ReadWriteSet read_write_set;
  read_write_set.add_all_keys(true);
  return {.operations = SharedBytes(read_write_set.encode_read_write_set())};
}

std::string format_result(const CommandResult& result) {
  if (!result) return format_as(result.error());
  if (const auto& reply = result->transaction) {
    return fmt::format("state={} timestamp={} is_rejected={} has_error={}",
                       std::to_underlying(reply->state), reply->timestamp,
                       reply->rejection.has_value(), reply->error.has_value());
  }
  return fmt::format("timestamp={} outcome={}", result->commit_timestamp,
                     result->outcomes.empty() ? RowOutcome::kUnknown : result->outcomes[0]);
}

class AbortSearchTest : public testing::Test {
 protected:
  /// What happens after the first slice of the dry run.
  struct ReplayOptions {
    bool may_skip = false;
    bool restarts = false;
  };

  struct Replay {
    /// Of the entries other than the steps of kAbortedId.
    std::map<LogIndex, std::string> results;
    bool has_skipped = false;
  };

  Timestamp get_next_timestamp() const {
    return add_duration(kStartTime, 1ms * static_cast<int64_t>(log_.size() + 1));
  }

  void append_entry(const TabletCommand& command) {
    log_.push_back({Term{1}, LogIndex{log_.size() + 1}, get_next_timestamp(), EntryKind::kCommand,
                    encode_command(command)});
  }

  void append_write(int64_t key) {
    append_entry(
        WriteCommand{{ClientId{100 + log_.size()}, 1, 1, 0, kStartTime}, 1, encode_insert(key)});
  }

  void append_step(TransactionStep step, TransactionId id, TabletStep tablet_step = {},
                   Timestamp timestamp = kStartTime) {
    append_entry(TransactionCommand{
        {.step = step,
         .id = id,
         .attempt_time = kStartTime,
         .timestamp = timestamp,
         .first_sequence = 1,
         .keeps_staged_chunks = true,
         .min_commit_time = is_one_round_ ? add_duration(get_next_timestamp(), 100ms) : Timestamp(),
         .is_one_round = is_one_round_},
        std::move(tablet_step),
        holds_rejected_work_});
    if (id == kAbortedId) aborted_indexes_.push_back(log_.back().index);
  }

  void append_staging(bool has_reservation) {
    const TransactionId first_id{kAbortedId.coordinator_id, 1};
    append_step(kStage, first_id, make_checked_insert(0));
    if (has_reservation) append_step(kAbort, first_id, make_reservation());
  }

  void append_prepare(bool is_rejected) {
    append_step(kPrepare, kAbortedId, make_checked_insert(is_rejected ? 0 : 1, 1));
    if (!prepare_index_) prepare_index_ = log_.back().index;
  }

  void append_random_entries(Random& random, bool has_own_steps) {
    for (uint64_t count = random.draw_below(5); count > 0; --count) {
      const auto key = static_cast<int64_t>(random.draw_below(6));
      const TransactionId id = has_own_steps && random.draw_bool(0.3)
                                   ? kAbortedId
                                   : TransactionId{ClientId{1 + random.draw_below(3)}, 1};
      const Timestamp timestamp =
          add_duration(random.draw_bool(0.2) ? kStartTime : get_next_timestamp(), -1us);
      const auto step =
          static_cast<TransactionStep>(1 + random.draw_below(std::to_underlying(kRelease)));
      if (random.draw_bool(0.25)) {
        append_write(key);
      } else if (random.draw_bool(0.15)) {
        const std::array<TabletCommand, 4> commands{AlterCommand{make_descriptor(2)},
                                                    LeaseCommand{1, timestamp, 1min},
                                                    AdvanceTimeCommand{}, CloseCommand{}};
        append_entry(commands[random.draw_below(commands.size())]);
      } else if (has_operations(step)) {
        append_step(step, id, make_checked_insert(key), timestamp);
      } else {
        const bool reserves_keys = step == kAbort && random.draw_bool(0.3);
        append_step(step, id, reserves_keys ? make_reservation() : TabletStep{}, timestamp);
      }
    }
  }

  Replay replay_log(ReplayOptions options) const {
    const auto simulation = Simulation::create_simulation({});
    Environment& environment = simulation->get_machine("server").start_process([] {});
    const auto storage = StorageContext::create_context(environment, {});
    FileSystem& file_system = environment.get_file_system();
    check_ok(TabletState::create_state(*storage, file_system, "/tablet", make_descriptor(1)));
    std::optional state = check_ok(TabletState::open_state(*storage, file_system, "/tablet"));
    Replay replay;
    for (const LogEntry& entry : log_) {
      std::vector<DeferredResult> results{{entry.index}};
      const auto apply_slice = [&](bool is_staged_work_allowed) {
        state->set_staged_work_allowed(is_staged_work_allowed);
        return check_ok(state->apply_entry(entry, ApplyMode::kMayBlock, results[0].result));
      };
      if (!apply_slice(entry.index != prepare_index_)) {
        if (options.may_skip) state->skip_aborted_dry_run(log_);
        if (options.restarts) {
          check_ok(state->begin_flush().run_flush());
          state.reset();
          state = check_ok(TabletState::open_state(*storage, file_system, "/tablet"));
        }
        replay.has_skipped = apply_slice(false);
        EXPECT_TRUE(replay.has_skipped || apply_slice(true));
      }
      size_t remaining_bytes = SIZE_MAX;
      check_ok(state->execute_blocked_work(ApplyMode::kMayBlock, remaining_bytes, results));
      for (const auto& [index, result] : results) replay.results[index] = format_result(result);
    }
    for (const LogIndex index : aborted_indexes_) replay.results.erase(index);
    return replay;
  }

  /// Returns true if the dry run can be skipped.
  bool compare_replicas() const {
    const Replay expected = replay_log({});
    const Replay actual = replay_log({.may_skip = true});
    EXPECT_EQ(expected.results, actual.results);
    // A restart ends the proposals that wait for an execution.
    EXPECT_EQ(replay_log({.restarts = true}).results,
              replay_log({.may_skip = true, .restarts = true}).results);
    return actual.has_skipped;
  }

  std::vector<LogEntry> log_;
  std::vector<LogIndex> aborted_indexes_;
  LogIndex prepare_index_;
  bool holds_rejected_work_ = true;
  bool is_one_round_ = false;
};

TEST_F(AbortSearchTest, skips_the_dry_run_among_younger_work) {
  append_staging(true);
  append_write(1);
  append_prepare(false);
  append_write(2);
  append_prepare(false);
  append_step(kPrepare, {ClientId{1}, 1}, make_checked_insert(3), get_next_timestamp());
  append_step(kExecute, {ClientId{2}, 1}, make_checked_insert(4), get_next_timestamp());
  append_step(kAbort, {ClientId{1}, 1});
  append_entry(LeaseCommand{1, get_next_timestamp(), 1min});
  append_step(kFence, kAbortedId);
  EXPECT_FALSE(compare_replicas());
  append_step(kAbort, kAbortedId);
  EXPECT_TRUE(compare_replicas());
}

TEST_F(AbortSearchTest, finishes_the_dry_run_in_the_log_of_an_earlier_version) {
  holds_rejected_work_ = false;
  append_staging(false);
  append_prepare(false);
  append_write(2);
  append_step(kAbort, kAbortedId);
  EXPECT_FALSE(compare_replicas());
}

TEST_F(AbortSearchTest, parks_a_write_alike_after_a_yes_and_after_a_skipped_dry_run) {
  append_staging(false);
  append_prepare(false);
  append_write(2);
  append_step(kAbort, kAbortedId);
  EXPECT_TRUE(compare_replicas());
}

// A leader passes each large payload to compress_payload.
TEST_F(AbortSearchTest, finds_an_abort_that_reserves_many_keys) {
  append_staging(false);
  append_prepare(false);
  append_step(kAbort, kAbortedId, make_reservation());
  log_.back().payload = compress_payload(log_.back().payload.get_view());
  EXPECT_TRUE(compare_replicas());
}

TEST_F(AbortSearchTest, skips_the_dry_run_among_older_work_and_schema_changes) {
  append_staging(false);
  append_prepare(true);
  append_write(2);
  append_step(kExecute, {ClientId{2}, 1}, make_checked_insert(4), kStartTime - 1);
  append_entry(AlterCommand{make_descriptor(2)});
  append_step(kAbort, kAbortedId);
  EXPECT_TRUE(compare_replicas());
}

TEST_F(AbortSearchTest, finishes_the_dry_run_if_a_commit_precedes_the_abort) {
  append_staging(true);
  append_prepare(false);
  append_step(kCommit, kAbortedId, {}, log_.back().timestamp);
  append_step(kAbort, kAbortedId);
  EXPECT_FALSE(compare_replicas());
}

TEST_F(AbortSearchTest, ignores_the_abort_of_a_pinned_vote_whether_or_not_it_skips_the_dry_run) {
  append_staging(false);
  is_one_round_ = true;
  append_prepare(false);
  append_write(2);
  append_step(kFence, kAbortedId);
  append_step(kAbort, kAbortedId);
  EXPECT_FALSE(compare_replicas());
  const LogIndex write_index = prepare_index_ + 1;
  EXPECT_EQ(replay_log({}).results.at(write_index), format_result(CommandReply{}));
  is_one_round_ = false;
  append_step(kAbort, kAbortedId);
  EXPECT_TRUE(compare_replicas());
  EXPECT_NE(replay_log({}).results.at(write_index), format_result(CommandReply{}));
}

TEST_F(AbortSearchTest, changes_no_other_result_of_a_random_log) {
  size_t skipped_count = 0;
  for (uint64_t seed = 1; seed <= 5000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    log_.clear();
    aborted_indexes_.clear();
    prepare_index_ = {};
    append_staging(random.draw_bool(0.8));
    append_random_entries(random, false);
    append_prepare(random.draw_bool(0.3));
    append_random_entries(random, true);
    append_step(kAbort, kAbortedId, random.draw_bool(0.3) ? make_reservation() : TabletStep{});
    append_random_entries(random, true);
    append_step(kExecute, {kAbortedId.coordinator_id, 3}, make_checked_insert(1, 1));
    skipped_count += compare_replicas() ? 1 : 0;
  }
  EXPECT_GT(skipped_count, 1000);
}

}  // namespace
}  // namespace nyala
