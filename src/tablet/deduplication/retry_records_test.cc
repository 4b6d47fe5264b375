#include "tablet/deduplication/retry_records.h"

#include <gtest/gtest.h>

#include <map>

#include "common/random.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Timestamp kStartTime = make_timestamp(1'800'000'000s);

std::string encode_records(const RetryRecords& records) {
  std::string encoded;
  ByteWriter writer(encoded);
  records.capture_records().write_records(writer);
  return encoded;
}

/// Applies a write as TabletState does, and counts it in `apply_count` if it is new.
TabletWriteResult apply_write(RetryRecords& records, const WriteIdentity& identity,
                              Timestamp log_time, const RowOutcomes& outcomes, int& apply_count) {
  if (auto result = records.check_write(identity, log_time)) return *result;
  records.record_write(identity, log_time, outcomes);
  ++apply_count;
  return {WriteStatus::kApplied, log_time, outcomes};
}

class RetryRecordsTest : public testing::Test {
 protected:
  WriteIdentity make_identity(uint64_t sequence, uint64_t lowest_unfinished,
                              uint64_t predecessor = 0) const {
    return {ClientId{1}, sequence, lowest_unfinished, predecessor, log_time_};
  }

  TabletWriteResult send_write(const WriteIdentity& identity,
                               const RowOutcomes& outcomes = {RowOutcome::kInserted}) {
    records_.remove_expired_records(++log_time_);
    return apply_write(records_, identity, log_time_, outcomes, apply_count_);
  }

  void advance_time(Duration duration) {
    log_time_ = add_duration(log_time_, duration);
    records_.remove_expired_records(log_time_);
  }

  void reload_records() {
    const std::string encoded = encode_records(records_);
    ByteReader reader(encoded);
    records_ = RetryRecords::read_records(reader);
    ASSERT_TRUE(reader.is_at_end() && !reader.has_failed());
  }

  RetryRecords records_;
  Timestamp log_time_ = kStartTime;
  int apply_count_ = 0;
};

class ProducerRecordsTest : public RetryRecordsTest {
 protected:
  WriteIdentity make_producer_identity(uint64_t sequence, uint64_t lowest_unfinished) const {
    WriteIdentity identity = make_identity(sequence, lowest_unfinished);
    identity.is_restartable = true;
    identity.fingerprint = sequence;
    return identity;
  }

  WriteStatus send_rows(uint64_t sequence, uint64_t fingerprint, bool is_binding = false) {
    WriteIdentity identity = make_producer_identity(sequence, sequence);
    identity.is_binding = is_binding;
    identity.fingerprint = fingerprint;
    return send_write(identity).status;
  }
};

TEST_F(ProducerRecordsTest, reports_only_the_same_rows_as_delivered) {
  for (const uint64_t sequence : {1, 3, 4}) send_rows(sequence, 100 + sequence);
  reload_records();
  EXPECT_EQ(send_rows(1, 101), WriteStatus::kAlreadyFinished);
  EXPECT_EQ(send_rows(1, 7), WriteStatus::kSequenceReused);
  EXPECT_EQ(send_rows(2, 102), WriteStatus::kFenced);
  EXPECT_EQ(send_rows(4, 104), WriteStatus::kApplied);
  EXPECT_EQ(send_rows(4, 7), WriteStatus::kSequenceReused);
  EXPECT_EQ(apply_count_, 3);
}

TEST_F(ProducerRecordsTest, binds_sequences_in_any_order_and_apart_from_rows) {
  for (const uint64_t sequence : {3, 1, 3}) {
    EXPECT_EQ(send_rows(sequence, 100 + sequence, true), WriteStatus::kApplied);
  }
  reload_records();
  EXPECT_EQ(send_rows(1, 7, true), WriteStatus::kSequenceReused);
  EXPECT_EQ(send_rows(1, 101), WriteStatus::kApplied);
  EXPECT_EQ(apply_count_, 3);
}

TEST_F(ProducerRecordsTest, does_not_vouch_for_a_write_without_a_fingerprint) {
  send_rows(1, 0);
  EXPECT_EQ(send_rows(1, 101), WriteStatus::kPurged);
  EXPECT_EQ(send_rows(2, 102), WriteStatus::kApplied);
  EXPECT_EQ(send_rows(1, 101), WriteStatus::kPurged);
}

TEST_F(ProducerRecordsTest, does_not_report_rejected_rows_as_delivered) {
  using enum RowOutcome;
  send_write(make_producer_identity(1, 1), {kOverflow, kOverflow});
  send_write(make_producer_identity(2, 2), {kInserted, kDuplicateKey});
  send_write(make_producer_identity(3, 3), {kDeleted, kNotFound});
  send_write(make_producer_identity(4, 4));
  reload_records();
  EXPECT_EQ(send_write(make_producer_identity(1, 1)).outcomes, RowOutcomes{kOverflow});
  EXPECT_EQ(send_write(make_producer_identity(2, 2)).outcomes,
            (RowOutcomes{kSkipped, kDuplicateKey}));
  EXPECT_EQ(send_write(make_producer_identity(3, 3)).outcomes, RowOutcomes{kSkipped});
}

TEST_F(ProducerRecordsTest, matches_the_records_of_version_0_3_0) {
  for (const uint64_t sequence : {1, 3}) send_rows(sequence, sequence);
  // That version's state ends before the outcomes, the skipped intervals and the state of the
  // files.
  constexpr size_t kLaterBytes = 2 + 1 + 12 + 14;
  const std::string encoded = encode_records(records_);
  ByteReader reader(std::string_view(encoded).substr(0, encoded.size() - kLaterBytes));
  records_ = RetryRecords::read_records(reader);
  ASSERT_FALSE(reader.has_failed());
  const auto resend_rows = [&](uint64_t sequence, uint64_t legacy_fingerprint,
                               bool is_never_rejected = false) {
    WriteIdentity identity = make_producer_identity(sequence, sequence);
    identity.fingerprint = uint64_t{1} << 40;
    identity.legacy_fingerprint = legacy_fingerprint;
    return records_.check_write(identity, log_time_, is_never_rejected).value().status;
  };
  EXPECT_EQ(resend_rows(3, 3), WriteStatus::kApplied);
  EXPECT_EQ(resend_rows(3, 5), WriteStatus::kPurged);
  EXPECT_EQ(resend_rows(1, 1), WriteStatus::kPurged);
  EXPECT_EQ(resend_rows(1, 1, true), WriteStatus::kAlreadyFinished);
  EXPECT_EQ(resend_rows(1, 5, true), WriteStatus::kPurged);
  EXPECT_EQ(apply_count_, 2);
}

TEST_F(ProducerRecordsTest, the_rows_of_other_producers_displace_no_bindings) {
  for (uint64_t client_id = 1000; client_id < 4000; ++client_id) {
    WriteIdentity identity = make_producer_identity(1, 1);
    identity.client_id = {client_id};
    send_write(identity);
  }
  for (uint64_t sequence = 1; sequence <= 1000; ++sequence) send_rows(sequence, sequence, true);
  EXPECT_EQ(send_rows(1, 1, true), WriteStatus::kApplied);
}

TEST_F(RetryRecordsTest, renews_a_first_attempt_only_if_no_record_can_have_expired) {
  const WriteIdentity applied = make_identity(1, 1);
  const WriteIdentity lost = make_identity(2, 1);
  send_write(applied);
  records_.skip_time(log_time_, add_duration(log_time_, 24h));
  advance_time(24h + kRetryWindow / 2);
  reload_records();
  EXPECT_EQ(send_write(applied).status, WriteStatus::kApplied);
  EXPECT_EQ(send_write(lost).status, WriteStatus::kRenewable);
  advance_time(kRetryWindow);
  EXPECT_EQ(send_write(applied).status, WriteStatus::kExpired);
  EXPECT_EQ(apply_count_, 1);
}

TEST_F(ProducerRecordsTest, skipped_time_adds_to_no_age) {
  for (const uint64_t sequence : {1, 2}) send_rows(sequence, sequence);
  records_.skip_time(log_time_, add_duration(log_time_, 24h * 30));
  advance_time(24h * 30 + kRestartableClientWindow * 101 / 100);
  EXPECT_EQ(send_rows(1, 1), WriteStatus::kAlreadyFinished);
  advance_time(24h);
  EXPECT_EQ(records_.get_client_count(), 0);
}

TEST_F(ProducerRecordsTest, keeps_unfinished_results_across_skipped_time) {
  const WriteIdentity unfinished = make_producer_identity(1, 1);
  const Timestamp commit_timestamp = send_write(unfinished).commit_timestamp;
  records_.skip_time(log_time_, add_duration(log_time_, 24h * 12));
  advance_time(24h * 12);
  send_write(make_producer_identity(2, 1));
  const TabletWriteResult retry = send_write(unfinished);
  EXPECT_EQ(retry.status, WriteStatus::kApplied);
  EXPECT_EQ(retry.commit_timestamp, commit_timestamp);
}

TEST_F(ProducerRecordsTest, answers_a_resend_whose_retry_follows_skipped_time) {
  for (const uint64_t sequence : {1, 2}) send_rows(sequence, sequence);
  const WriteIdentity resend = make_producer_identity(1, 1);
  const WriteIdentity unfinished = make_producer_identity(3, 3);
  for (uint64_t sequence = 3; sequence < 1000; ++sequence) {
    send_write(make_producer_identity(sequence, 3));
  }
  records_.skip_time(log_time_, add_duration(log_time_, 24h));
  advance_time(24h);
  send_write(make_producer_identity(1000, 3));
  EXPECT_EQ(send_write(resend).status, WriteStatus::kAlreadyFinished);
  EXPECT_EQ(send_write(unfinished).status, WriteStatus::kApplied);
}

TEST_F(ProducerRecordsTest, does_not_attribute_the_rows_of_a_retry_to_an_earlier_submission) {
  const WriteIdentity unfinished = make_producer_identity(1, 1);
  send_write(unfinished);
  advance_time(3 * kRetryWindow);
  for (uint64_t sequence = 2; sequence <= 1000; ++sequence) {
    send_write(make_producer_identity(sequence, 1));
  }
  EXPECT_EQ(send_write(unfinished).status, WriteStatus::kExpired);
  EXPECT_EQ(send_write(make_producer_identity(1, 1)).status, WriteStatus::kAlreadyFinished);
  EXPECT_EQ(apply_count_, 1000);
}

TEST_F(RetryRecordsTest, answers_a_retry_with_the_first_result) {
  const RowOutcomes outcomes{RowOutcome::kInserted, RowOutcome::kDuplicateKey};
  const TabletWriteResult single = send_write(make_identity(1, 1), {RowOutcome::kDeleted});
  const TabletWriteResult multiple = send_write(make_identity(2, 1, 1), outcomes);

  const TabletWriteResult single_retry = send_write(make_identity(1, 1));
  EXPECT_EQ(single_retry.commit_timestamp, single.commit_timestamp);
  EXPECT_EQ(single_retry.outcomes, RowOutcomes{RowOutcome::kDeleted});
  const TabletWriteResult multiple_retry = send_write(make_identity(2, 2));
  EXPECT_EQ(multiple_retry.commit_timestamp, multiple.commit_timestamp);
  EXPECT_EQ(multiple_retry.outcomes, outcomes);
  EXPECT_EQ(apply_count_, 2);
}

TEST_F(RetryRecordsTest, holds_a_write_back_until_its_predecessor_has_applied) {
  EXPECT_EQ(send_write(make_identity(5, 3, 3)).status, WriteStatus::kOutOfOrder);
  EXPECT_EQ(send_write(make_identity(3, 3)).status, WriteStatus::kApplied);
  EXPECT_EQ(send_write(make_identity(5, 3, 3)).status, WriteStatus::kApplied);
}

TEST_F(RetryRecordsTest, fences_an_abandoned_write) {
  send_write(make_identity(5, 3));
  EXPECT_EQ(send_write(make_identity(4, 3)).status, WriteStatus::kFenced);
  send_write(make_identity(6, 6));
  EXPECT_EQ(send_write(make_identity(4, 3)).status, WriteStatus::kAlreadyFinished);
  EXPECT_EQ(apply_count_, 2);
}

TEST_F(RetryRecordsTest, rejects_a_retry_that_is_older_than_the_records) {
  const WriteIdentity identity = make_identity(1, 1);
  send_write(identity);
  advance_time(kRetryWindow - 1s);
  EXPECT_EQ(send_write(identity).status, WriteStatus::kApplied);
  advance_time(kRetryWindow);
  EXPECT_EQ(records_.get_client_count(), 0);
  EXPECT_FALSE(records_.has_expiring_records());
  EXPECT_EQ(send_write(identity).status, WriteStatus::kExpired);
  EXPECT_EQ(apply_count_, 1);
}

TEST_F(RetryRecordsTest, keeps_the_record_of_a_first_attempt_that_is_ahead_of_the_log) {
  WriteIdentity identity = make_identity(1, 1);
  identity.first_attempt = add_duration(log_time_, kRetryWindow + 1s);
  EXPECT_EQ(send_write(identity).status, WriteStatus::kExpired);
  for (int step = 0; step < 100; ++step) {
    advance_time(kRetryWindow / 20);
    send_write(identity);
  }
  EXPECT_EQ(apply_count_, 1);
}

TEST_F(RetryRecordsTest, recognizes_the_writes_of_a_restarted_producer) {
  const auto send_sequence = [&](uint64_t sequence) {
    WriteIdentity identity = make_identity(sequence, sequence);
    identity.is_restartable = true;
    return send_write(identity).status;
  };
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) send_sequence(sequence);
  advance_time(kRestartableClientWindow - 1h);
  EXPECT_FALSE(records_.has_expiring_records());
  EXPECT_EQ(send_sequence(2), WriteStatus::kAlreadyFinished);
  EXPECT_EQ(send_sequence(3), WriteStatus::kApplied);
  EXPECT_EQ(apply_count_, 3);
  EXPECT_EQ(send_sequence(4), WriteStatus::kApplied);
  EXPECT_EQ(apply_count_, 4);
}

TEST_F(RetryRecordsTest, bounds_the_results_of_a_client_that_never_finishes_a_write) {
  for (uint64_t sequence = 2; sequence < 10'000; ++sequence) {
    advance_time(1s);
    send_write(make_identity(sequence, 1));
  }
  EXPECT_LT(records_.get_size_bytes(), 20'000);
}

TEST_F(RetryRecordsTest, needs_under_64_bytes_for_each_single_row_client) {
  constexpr uint64_t kClientCount = 90'000;
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
    for (uint64_t client = 1; client <= kClientCount; ++client) {
      send_write({ClientId{client}, sequence, sequence, 0, log_time_});
    }
  }
  EXPECT_EQ(records_.get_client_count(), kClientCount);
  EXPECT_LT(records_.get_size_bytes(), kClientCount * 64);
  EXPECT_LT(encode_records(records_).size(), kClientCount * 24);
}

// One replica never removes a record, and the other also restarts from its encoding.
TEST(RetryRecords, replicas_agree_and_apply_each_write_at_most_once_in_order) {
  Random random(1);
  RetryRecords idle_replica;
  RetryRecords busy_replica;
  Timestamp log_time = kStartTime;
  std::map<ClientId, std::vector<WriteIdentity>> sent_writes;
  std::map<ClientId, uint64_t> last_applied_sequences;
  int busy_apply_count = 0;
  for (int step = 0; step < 200'000; ++step) {
    log_time = add_duration(log_time + 1, random.draw_bool(0.02) ? kRetryWindow / 2 : 1s);
    const ClientId client_id{1 + random.draw_below(8)};
    std::vector<WriteIdentity>& writes = sent_writes[client_id];
    if (writes.empty() || random.draw_bool(0.4)) {
      const uint64_t sequence = writes.size() + 1;
      const uint64_t lowest =
          std::max(writes.empty() ? 1 : writes.back().lowest_unfinished_sequence,
                   sequence - random.draw_below(std::min<uint64_t>(sequence, 4)));
      writes.push_back(
          {client_id, sequence, lowest, lowest < sequence ? sequence - 1 : 0, log_time});
    }
    const WriteIdentity& identity =
        writes[writes.size() - 1 - random.draw_below(std::min<size_t>(writes.size(), 5))];
    const RowOutcomes outcomes(1 + identity.sequence % 3 / 2 * 20, RowOutcome::kUpdated);

    busy_replica.remove_expired_records(log_time);
    if (random.draw_bool(0.01)) {
      const std::string encoded = encode_records(busy_replica);
      ByteReader reader(encoded);
      busy_replica = RetryRecords::read_records(reader);
      ASSERT_TRUE(reader.is_at_end() && !reader.has_failed());
    }
    int apply_count = 0;
    const auto expected = apply_write(idle_replica, identity, log_time, outcomes, apply_count);
    const auto actual = apply_write(busy_replica, identity, log_time, outcomes, busy_apply_count);
    ASSERT_EQ(actual.status, expected.status) << step;
    ASSERT_EQ(actual.commit_timestamp, expected.commit_timestamp) << step;
    ASSERT_EQ(actual.outcomes, expected.outcomes) << step;
    if (apply_count == 0) continue;
    ASSERT_GT(identity.sequence, last_applied_sequences[client_id]) << step;
    last_applied_sequences[client_id] = identity.sequence;
  }
  EXPECT_GT(busy_apply_count, 10'000);
}

}  // namespace
}  // namespace nyala
