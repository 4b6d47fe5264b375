#include <gtest/gtest.h>

#include <numeric>

#include "common/check.h"
#include "sim/simulation.h"
#include "storage/load_file.h"
#include "tablet/tablet_state.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr ColumnId kKeyColumn{1};
constexpr ColumnId kTextColumn{2};

TabletDescriptor make_descriptor(uint32_t version = 1) {
  const Schema schema{
      .version = version,
      .columns = {{kKeyColumn, "key", {}, false}, {kTextColumn, "text", {TypeKind::kText}}},
      .key_columns = {kKeyColumn}};
  return {.table_id = TableId{5},
          .schema = std::make_shared<const Schema>(schema),
          .key_types = schema.get_key_types()};
}

std::string encode_rows(OperationKind kind, int64_t first_key, int64_t end_key) {
  WriteBatch batch{{kind}, {static_cast<size_t>(end_key - first_key), {Column({})}}};
  std::ranges::iota(batch.rows.columns[0].extend_int64(batch.rows.row_count), first_key);
  if (kind != OperationKind::kDelete) {
    batch.spec.assignments.push_back({kTextColumn});
    Column& texts = batch.rows.columns.emplace_back(Type{TypeKind::kText});
    for (int64_t key = first_key; key < end_key; ++key)
      texts.append_bytes(fmt::format("{:4000}", key));
  }
  std::vector<uint32_t> rows(batch.rows.row_count);
  std::ranges::iota(rows, 0);
  std::string operations;
  OperationEncoder(batch).append_run(operations, rows);
  return operations;
}

class AttachCommandTest : public testing::Test {
 protected:
  AttachCommandTest() {
    check_ok(TabletState::create_state(*storage_, file_system_, "/tablet", make_descriptor()));
    reopen_state();
  }

  void reopen_state() {
    state_.reset();
    state_ = check_ok(TabletState::open_state(*storage_, file_system_, "/tablet"));
  }

  WriteIdentity make_identity(uint64_t sequence, uint64_t predecessor_sequence = 0) const {
    return {ClientId{1}, sequence, 1, predecessor_sequence, now_};
  }

  /// The file has one write.
  AttachCommand write_file(WriteIdentity identity, int64_t first_key, int64_t end_key) {
    const LoadFileId id{add_duration(now_, 1min), last_nonce_ += 2};
    LoadFiles& files = *state_->get_load_files();
    check_ok(files.prepare_file(0));
    const auto writer = LoadFileWriter::create_writer(*storage_, *state_->get_descriptor()->schema,
                                                      files.get_path(id));
    writer->add_write(encode_rows(OperationKind::kInsert, first_key, end_key));
    while (!check_ok(writer->run_step())) {
    }
    return {id, now_, 1, {{identity, static_cast<uint32_t>(end_key - first_key)}}};
  }

  LogEntry make_entry(const TabletCommand& command, Duration delay = 1ms) {
    now_ = add_duration(now_, delay);
    return {Term{1}, state_->get_summary().applied_index + 1, now_, EntryKind::kCommand,
            encode_command(command)};
  }

  /// Returns nothing if the slice ends first.
  std::optional<CommandResult> apply_slice(const LogEntry& entry) {
    state_->get_store()->start_slice();
    CommandResult result;
    if (!check_ok(state_->apply_entry(entry, ApplyMode::kMayBlock, result))) return std::nullopt;
    return result;
  }

  CommandResult apply_command(const TabletCommand& command, Duration delay = 1ms) {
    return apply_slice(make_entry(command, delay)).value();
  }

  size_t count_files() { return check_ok(state_->get_load_files()->open_files()).size(); }
  uint64_t count_stored_rows() { return state_->get_store()->get_status().row_count_bound; }

  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
  Environment& environment_ = simulation_->get_machine("server").start_process([] {});
  FileSystem& file_system_ = environment_.get_file_system();
  const std::unique_ptr<StorageContext> storage_ = StorageContext::create_context(environment_, {});
  std::optional<TabletState> state_;
  Timestamp now_ = make_timestamp(1'800'000'000s);
  uint64_t last_nonce_ = 0;
};

TEST_F(AttachCommandTest, gives_a_retry_the_result_of_the_file) {
  const WriteIdentity identity = make_identity(1);
  const Timestamp timestamp = check_ok(apply_command(write_file(identity, 0, 3))).commit_timestamp;
  const std::string operations = encode_rows(OperationKind::kInsert, 0, 3);
  const CommandReply retry = check_ok(apply_command(WriteCommand{identity, 1, operations}));
  EXPECT_EQ(retry.commit_timestamp, timestamp);
  EXPECT_EQ(retry.outcomes, RowOutcomes(3, RowOutcome::kInserted));
}

TEST_F(AttachCommandTest, gives_a_repeated_command_its_first_result_without_the_file) {
  const AttachCommand attached = write_file(make_identity(1), 0, 3);
  const Timestamp timestamp = check_ok(apply_command(attached)).commit_timestamp;
  const AttachCommand rejected = write_file(make_identity(3), 2, 5);
  ASSERT_FALSE(apply_command(rejected));
  const std::string deletion = encode_rows(OperationKind::kDelete, 2, 3);
  check_ok(apply_command(WriteCommand{make_identity(2), 1, deletion}));
  check_ok(state_->begin_flush().run_flush());
  reopen_state();
  ASSERT_EQ(count_files(), 0);
  EXPECT_EQ(check_ok(apply_command(attached)).commit_timestamp, timestamp);
  EXPECT_EQ(apply_command(rejected).error().code, ErrorCode::kConflict);
  EXPECT_EQ(apply_command(attached, 2 * kRetryWindow).error().code, ErrorCode::kOutcomeUnknown);
}

TEST_F(AttachCommandTest, rejects_a_file_unless_each_write_would_insert_its_rows) {
  const auto expect_rejection = [&](const AttachCommand& command, Duration delay = 1ms) {
    const CommandResult result = apply_command(command, delay);
    EXPECT_TRUE(!result && result.error().code == ErrorCode::kConflict);
    EXPECT_EQ(count_stored_rows(), 3);
  };
  check_ok(apply_command(write_file(make_identity(2), 0, 3)));
  expect_rejection(write_file(make_identity(1), 10, 13));
  expect_rejection(write_file(make_identity(2), 10, 13));
  expect_rejection(write_file(make_identity(4, /*predecessor_sequence=*/3), 10, 13));
  expect_rejection(write_file(make_identity(3), 2, 13));
  expect_rejection(write_file(make_identity(3), 10, 13), /*delay=*/61s);
  const AttachCommand outdated = write_file(make_identity(3), 10, 13);
  check_ok(apply_command(AlterCommand{make_descriptor(2)}));
  expect_rejection(outdated);
}

TEST_F(AttachCommandTest, keeps_a_file_until_a_flush_covers_its_entry_or_its_expiry) {
  const AttachCommand command = write_file(make_identity(1), 0, 3);
  write_file(make_identity(2), 3, 6);
  StateFlush earlier_flush = state_->begin_flush();
  const LogEntry entry = make_entry(command);
  check_ok(apply_slice(entry).value());
  check_ok(earlier_flush.run_flush());
  reopen_state();
  EXPECT_EQ(count_files(), 2);
  check_ok(apply_slice(entry).value());
  check_ok(state_->begin_flush().run_flush());
  EXPECT_EQ(count_files(), 1);
  check_ok(apply_command(AdvanceTimeCommand{}, 1min));
  check_ok(state_->begin_flush().run_flush());
  EXPECT_EQ(count_files(), 0);
  reopen_state();
  EXPECT_EQ(count_stored_rows(), 3);
}

TEST_F(AttachCommandTest, continues_inserting_rows_after_a_restart_between_two_slices) {
  check_ok(apply_command(write_file(make_identity(1), 0, 1)));
  const std::string deletion = encode_rows(OperationKind::kDelete, 0, 1);
  check_ok(apply_command(WriteCommand{make_identity(2), 1, deletion}));
  const LogEntry entry = make_entry(write_file(make_identity(3), 0, 3000));
  ASSERT_FALSE(apply_slice(entry));
  check_ok(state_->begin_flush().run_flush());
  reopen_state();
  EXPECT_GT(count_stored_rows(), 100);
  std::optional<CommandResult> result;
  while (!result) result = apply_slice(entry);
  EXPECT_EQ(check_ok(*result).commit_timestamp, entry.timestamp);
  EXPECT_EQ(count_stored_rows(), 3000);
}

}  // namespace
}  // namespace nyala
