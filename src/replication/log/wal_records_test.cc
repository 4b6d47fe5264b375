// The replay of WALs from which spill files are missing.
#include "replication/log/wal_records.h"

#include <gtest/gtest.h>

#include "common/check.h"

namespace nyala {
namespace {

constexpr TabletId kTabletId{2};

class WalReplayTest : public testing::Test {
 protected:
  enum class File : uint8_t { kPresent, kMissing };

  void write_entries(Term term, LogIndex first_index, LogIndex last_index, File file) {
    log_.truncate_after(first_index - 1);
    for (LogIndex index = first_index; index <= last_index; ++index) {
      const LogEntry entry{term, index, {}, EntryKind::kNoOp};
      std::string record;
      encode_entry_prefix(kTabletId, entry, record);
      if (file == File::kPresent) check_ok(replay_.replay_record(++position_, record));
      log_.append_entry(entry);
    }
  }

  void write_replica_record() {
    check_ok(replay_.replay_record(
        ++position_, encode_replica_record({.tablet_id = kTabletId,
                                            .state = StoredState::kPresent,
                                            .base = log_.get_base(),
                                            .last_index = log_.get_last_index(),
                                            .configuration = log_.get_latest_configuration(),
                                            .term_sum = log_.sum_terms()})));
  }

  bool is_corrupt() {
    const auto replicas = replay_.finish_replay();
    return !replicas && replicas.error().code == ErrorCode::kCorruption;
  }

  RaftLog log_{{}, {.members = {{ServerId{1}}}}};
  WalReplay replay_;
  WalPosition position_;
};

TEST_F(WalReplayTest, detects_that_the_last_entries_are_missing) {
  write_entries({1}, {1}, {5}, File::kPresent);
  write_entries({1}, {6}, {9}, File::kMissing);
  write_replica_record();
  EXPECT_TRUE(is_corrupt());
}

TEST_F(WalReplayTest, detects_that_overwritten_entries_have_returned) {
  write_entries({1}, {1}, {9}, File::kPresent);
  write_entries({2}, {6}, {7}, File::kMissing);
  write_replica_record();
  write_entries({2}, {8}, {9}, File::kPresent);
  EXPECT_TRUE(is_corrupt());
}

TEST_F(WalReplayTest, needs_no_discarded_entries) {
  write_entries({1}, {1}, {3}, File::kMissing);
  write_entries({1}, {4}, {6}, File::kPresent);
  write_entries({3}, {6}, {9}, File::kPresent);
  log_.discard_through({4});
  write_replica_record();
  EXPECT_FALSE(is_corrupt());
}

TEST_F(WalReplayTest, needs_no_entries_that_were_overwritten_after_the_record) {
  write_entries({1}, {1}, {5}, File::kPresent);
  write_entries({1}, {6}, {9}, File::kMissing);
  write_replica_record();
  write_entries({2}, {6}, {6}, File::kPresent);
  EXPECT_FALSE(is_corrupt());
}

}  // namespace
}  // namespace nyala
