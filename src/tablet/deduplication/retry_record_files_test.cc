#include <gtest/gtest.h>

#include "common/check.h"
#include "sim/simulation.h"
#include "tablet/deduplication/retry_records.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

class RetryRecordFilesTest : public testing::Test {
 protected:
  RetryRecordFilesTest() { check_ok(file_system_.create_directories("/tablet")); }

  WriteIdentity make_identity(uint64_t client_id, uint64_t sequence) const {
    return {.client_id = {client_id},
            .sequence = sequence,
            .lowest_unfinished_sequence = sequence,
            .first_attempt = log_time_,
            .is_restartable = true,
            .fingerprint = sequence};
  }

  /// Returns nothing if the write applies.
  std::optional<TabletWriteResult> send_write(RetryRecords& records, const WriteIdentity& identity,
                                              const RowOutcomes& outcomes = {
                                                  RowOutcome::kInserted}) {
    records.remove_expired_records(log_time_);
    if (&records == &records_ && records.needs_files(identity)) {
      check_ok(records.load_records(identity, files_));
    }
    auto result = records.check_write(identity, log_time_);
    if (!result) records.record_write(identity, log_time_, outcomes);
    return result;
  }

  void spill_records() {
    check_ok(records_.spill_producers(files_));
    check_ok(records_.make_merge_task()(files_));
    check_ok(files_.remove_other_files());
  }

  void reload_records() {
    std::string encoded;
    ByteWriter writer(encoded);
    records_.capture_records().write_records(writer);
    ByteReader reader(encoded);
    records_ = RetryRecords::read_records(reader);
    ASSERT_TRUE(reader.is_at_end() && !reader.has_failed());
  }

  uint64_t count_file_bytes() const {
    uint64_t size_bytes = 0;
    for (const RecordFile& file : files_.list_files()) size_bytes += file.size_bytes;
    return size_bytes;
  }

  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
  FileSystem& file_system_ =
      simulation_->get_machine("server").start_process([] {}).get_file_system();
  ProducerFiles files_{file_system_, "/tablet"};
  RetryRecords records_;
  Timestamp log_time_ = make_timestamp(1'800'000'000s);
};

TEST_F(RetryRecordFilesTest, keeps_every_sequence_of_a_week_and_frees_older_ones) {
  constexpr uint64_t kProducerCount = 100;
  constexpr uint64_t kHoursPerWeek = 7 * 24;
  uint64_t week_bytes = 0;
  for (uint64_t sequence = 1; sequence <= 12 * kHoursPerWeek; ++sequence) {
    log_time_ = add_duration(log_time_, 1h);
    for (uint64_t client_id = 1; client_id <= kProducerCount; ++client_id) {
      ASSERT_FALSE(send_write(records_, make_identity(client_id, sequence)));
    }
    if (sequence > kHoursPerWeek) {
      const auto resend = make_identity(1 + sequence % kProducerCount, sequence - kHoursPerWeek);
      ASSERT_EQ(send_write(records_, resend).value().status, WriteStatus::kAlreadyFinished);
    }
    if (sequence % 24 == 0) spill_records();
    if (sequence == kHoursPerWeek) week_bytes = count_file_bytes();
  }
  EXPECT_LT(records_.get_size_bytes(), 100);
  EXPECT_LT(count_file_bytes(), 5 * week_bytes);
  EXPECT_EQ(send_write(records_, make_identity(1, 1)).value().status, WriteStatus::kPurged);
}

TEST_F(RetryRecordFilesTest, decides_like_a_replica_that_keeps_everything_in_memory) {
  Random random(1);
  RetryRecords memory_records;
  for (int step = 0; step < 30'000; ++step) {
    log_time_ = add_duration(log_time_, random.draw_bool(0.01) ? 24h * 3 : 1h);
    if (random.draw_bool(0.05)) {
      const Timestamp start = std::exchange(log_time_, add_duration(log_time_, 24h * 5));
      for (RetryRecords* records : {&records_, &memory_records}) {
        records->skip_time(start, log_time_);
      }
    }
    if (random.draw_bool(0.05)) spill_records();
    if (random.draw_bool(0.05)) reload_records();
    WriteIdentity identity =
        make_identity(1 + random.draw_below(12), 1 + step % 3000 / 40 + random.draw_below(4));
    identity.is_binding = random.draw_bool(0.3);
    identity.fingerprint += random.draw_bool(0.1);
    RowOutcomes outcomes(1 + identity.sequence % 3, RowOutcome::kDuplicateKey);
    if (identity.sequence % 2 == 0) outcomes[0] = RowOutcome::kInserted;
    const auto actual = send_write(records_, identity, outcomes);
    if (identity.is_binding && actual && actual->status == WriteStatus::kPurged) continue;
    const auto expected = send_write(memory_records, identity, outcomes);
    ASSERT_EQ(actual.has_value(), expected.has_value()) << "step=" << step;
    if (!actual || actual->status == WriteStatus::kPurged) continue;
    ASSERT_EQ(actual->status, expected->status) << "step=" << step;
    ASSERT_EQ(actual->commit_timestamp, expected->commit_timestamp) << "step=" << step;
    ASSERT_EQ(actual->outcomes, expected->outcomes) << "step=" << step;
  }
}

TEST_F(RetryRecordFilesTest, reports_a_damaged_or_missing_file_as_corruption) {
  send_write(records_, make_identity(1, 1));
  spill_records();
  const std::string path = "/tablet/" + files_.list_files().back().get_name();
  check_ok(check_ok(file_system_.open_file(path, OpenMode::kReadWrite))->write_bytes(3, "?"));
  EXPECT_EQ(records_.load_records(make_identity(1, 1), files_).error().code,
            ErrorCode::kCorruption);
  check_ok(file_system_.remove_path(path));
  EXPECT_EQ(records_.load_records(make_identity(1, 1), files_).error().code,
            ErrorCode::kCorruption);
}

}  // namespace
}  // namespace nyala
