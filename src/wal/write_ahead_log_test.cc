#include "wal/write_ahead_log.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <map>

#include "common/check.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Records = std::map<WalPosition, std::string>;

constexpr uint64_t kSegmentBytes = 8 * kDiskBlockBytes;

class WalFixture {
 public:
  explicit WalFixture(uint64_t seed = 1)
      : simulation_(Simulation::create_simulation({.seed = seed})) {
    spdlog::set_level(spdlog::level::off);
    check_ok(reopen_log());
  }

  SimulatedMachine& get_machine() { return simulation_->get_machine("host"); }
  Simulation& get_simulation() { return *simulation_; }

  /// Restarts the process, and returns the replayed records.
  Result<Records> reopen_log() {
    get_machine().kill_process();
    environment_ = &get_machine().start_process([this] { wal.reset(); });
    Records records;
    ASSIGN_OR_RETURN(wal, WriteAheadLog::open_log(
                              *environment_,
                              {"/wal", kSegmentBytes, kSegmentBytes,
                               [this](Duration) { wal->submit_records(); }},
                              [&](WalPosition position, std::string_view contents) {
                                EXPECT_TRUE(records.empty() || records.rbegin()->first < position);
                                records[position] = contents;
                                return Result<void>();
                              }));
    return records;
  }

  void sync_log() {
    wal->submit_records();
    NYALA_CHECK(simulation_->run_until([&] { return wal->get_queued_bytes() == 0; }, 10s));
  }

  /// Writes each record in a batch of one block.
  Records write_records(size_t count) {
    Records records;
    while (records.size() < count) {
      const std::string contents = fmt::format("record {}", ++record_count_);
      records[wal->append_record(contents)] = contents;
      sync_log();
    }
    return records;
  }

  void overwrite_bytes(const RecordLocation& location, int64_t displacement,
                       std::string_view bytes) {
    check_ok(location.log_file->file->write_bytes(location.offset + displacement, bytes));
  }

  FileSystem& get_file_system() { return environment_->get_file_system(); }
  size_t count_files() { return check_ok(get_file_system().list_directory("/wal")).size(); }

  std::unique_ptr<WriteAheadLog> wal;

 private:
  Environment* environment_ = nullptr;
  size_t record_count_ = 0;
  std::unique_ptr<Simulation> simulation_;
};

constexpr int64_t kHeaderDisplacement = -static_cast<int64_t>(sizeof(BatchHeader));

TEST(WriteAheadLog, replays_and_reads_records_across_segments_and_restarts) {
  WalFixture fixture;
  Records expected = fixture.write_records(20);
  EXPECT_EQ(fixture.reopen_log().value(), expected);
  const std::string large_record(5 * kSegmentBytes, 'x');
  expected[fixture.wal->append_record(large_record, "suffix")] = large_record + "suffix";
  expected.merge(fixture.write_records(3));
  const WalPosition durable_position = fixture.wal->get_durable_position();
  fixture.get_machine().cut_power();
  EXPECT_EQ(fixture.reopen_log().value(), expected);
  EXPECT_EQ(fixture.wal->get_durable_position(), durable_position);
  for (const auto& [position, contents] : expected) {
    EXPECT_EQ(read_record(fixture.wal->locate_record(position))->get_view(), contents);
  }
}

TEST(WriteAheadLog, groups_the_records_that_arrive_during_a_write) {
  WalFixture fixture;
  fixture.write_records(1);
  for (size_t index = 0; index < 50; ++index) {
    fixture.wal->append_record("small");
    fixture.wal->submit_records();
  }
  fixture.sync_log();
  EXPECT_EQ(fixture.wal->get_durable_position().value, 3 * kDiskBlockBytes);
}

TEST(GroupCommitDelay, applies_only_while_more_records_usually_arrive) {
  GroupCommitDelay delay(500us);
  for (const bool had_arrivals : {false, true, false}) {
    for (size_t count = 0; count < 100; ++count) delay.record_write(2ms, had_arrivals);
    EXPECT_EQ(delay.get_delay(), had_arrivals ? 500us : 0us);
  }
}

// KUDU-2260.
TEST(WriteAheadLog, drops_a_torn_or_zeroed_last_batch) {
  for (const size_t record_count : {1, 5, 9}) {
    for (const int64_t displacement : {kHeaderDisplacement, int64_t{0}, int64_t{10}}) {
      WalFixture fixture;
      Records expected = fixture.write_records(record_count);
      const WalPosition last_position = expected.extract(std::prev(expected.end())).key();
      fixture.overwrite_bytes(fixture.wal->locate_record(last_position), displacement,
                              std::string(512, '\0'));
      EXPECT_EQ(fixture.reopen_log().value(), expected);
      expected.merge(fixture.write_records(2));
      EXPECT_EQ(fixture.reopen_log().value(), expected);
    }
  }
}

TEST(WriteAheadLog, reports_damage_to_any_synced_batch) {
  constexpr size_t kRecordCount = 19;
  for (size_t index = 0; index < kRecordCount; ++index) {
    for (const int64_t displacement : {kHeaderDisplacement, int64_t{0}, int64_t{10}}) {
      WalFixture fixture;
      const Records records = fixture.write_records(kRecordCount);
      // An idle log ends in an empty batch, which protects the last record too.
      for (size_t tick = 0; tick < 5; ++tick) fixture.wal->handle_tick();
      fixture.sync_log();
      fixture.overwrite_bytes(fixture.wal->locate_record(std::next(records.begin(), index)->first),
                              displacement, "?");
      const Result<Records> replayed = fixture.reopen_log();
      ASSERT_FALSE(replayed) << "index=" << index << " displacement=" << displacement;
      EXPECT_EQ(replayed.error().code, ErrorCode::kCorruption);
    }
  }
}

TEST(WriteAheadLog, reports_a_missing_or_truncated_segment) {
  for (const size_t index : {0, 1}) {
    for (const bool is_removed : {false, true}) {
      WalFixture fixture;
      fixture.write_records(20);
      const LogFile& log_file = *fixture.wal->get_segments()[index].log_file;
      check_ok(is_removed ? fixture.get_file_system().remove_path(log_file.path)
                          : log_file.file->resize_file(kSegmentBytes / 2));
      EXPECT_EQ(fixture.reopen_log().error().code, ErrorCode::kCorruption);
    }
  }
}

TEST(WriteAheadLog, rejects_a_newer_format) {
  WalFixture fixture;
  const RecordLocation location =
      fixture.wal->locate_record(fixture.write_records(1).begin()->first);
  BatchHeader header = *parse_batch_header(*read_log_file(*location.log_file, sizeof header));
  ++header.format_version;
  const std::string_view bytes(reinterpret_cast<const char*>(&header), sizeof header);
  header.checksum = hash_bytes(bytes.substr(0, offsetof(BatchHeader, checksum)));
  fixture.overwrite_bytes(location, kHeaderDisplacement, bytes);
  EXPECT_EQ(fixture.reopen_log().error().code, ErrorCode::kUnsupported);
}

/// Returns the header of a batch without records, as anyone who knows the format can compute it.
std::string make_header(BatchHeader header) {
  header.magic = load_unaligned<uint32_t>("NYWL");
  header.size_bytes = std::max<uint64_t>(header.size_bytes, header.get_header_bytes());
  const std::string_view bytes(reinterpret_cast<const char*>(&header), header.get_header_bytes());
  header.keyed_checksum = header.checksum =
      hash_bytes(bytes.substr(0, offsetof(BatchHeader, checksum)));
  return std::string(bytes);
}

/// Returns the only record of a batch at `batch_position`. It has a header of `format_version` at
/// the start of each further block, whose position is `position_error` more than the block's.
std::string make_record_with_headers(WalPosition batch_position, size_t header_bytes,
                                     uint32_t format_version, uint64_t position_error) {
  std::string batch;
  for (size_t block_index = 1; block_index <= 3; ++block_index) {
    batch.resize(block_index * kDiskBlockBytes, 'x');
    batch += make_header({.format_version = format_version,
                          .salt = 99,
                          .position = batch_position + batch.size() + position_error});
  }
  return batch.substr(header_bytes + kRecordHeaderBytes);
}

TEST(WriteAheadLog, never_takes_record_contents_for_a_header) {
  enum class Location : uint8_t { kValidBatch, kTornBatch, kTornFirstBatch, kRecycledSegment };
  using enum Location;
  for (const Location location : {kValidBatch, kTornBatch, kTornFirstBatch, kRecycledSegment}) {
    for (const uint32_t format_version : {1, 2, 3}) {
      for (const uint64_t position_error : {uint64_t{0}, uint64_t{1} << 40}) {
        WalFixture fixture;
        Records expected = fixture.write_records(location == kTornFirstBatch ? 8 : 1);
        const std::string contents =
            make_record_with_headers(fixture.wal->get_durable_position(), sizeof(BatchHeader),
                                     format_version, position_error);
        const WalPosition position = fixture.wal->append_record(contents);
        fixture.sync_log();
        if (location == kValidBatch) {
          expected[position] = contents;
        } else if (location == kRecycledSegment) {
          const std::string path = fixture.wal->get_segments().front().log_file->path;
          do {
            if (fixture.wal->get_segments().size() > 1) fixture.wal->release_oldest_segment();
            expected.merge(fixture.write_records(1));
          } while (fixture.wal->get_segments().back().log_file->path != path ||
                   !fixture.wal->get_segments().back().begin_position);
          expected.erase(expected.begin(),
                         expected.lower_bound(fixture.wal->get_segments().front().begin_position));
        } else {
          fixture.overwrite_bytes(fixture.wal->locate_record(position), kHeaderDisplacement,
                                  std::string(512, '\0'));
        }
        EXPECT_EQ(fixture.reopen_log().value(), expected);
        expected.merge(fixture.write_records(1));
        EXPECT_EQ(fixture.reopen_log().value(), expected);
      }
    }
  }
}

/// Two segments as release 0.2.0 wrote them. Each record holds headers of another log.
class VersionOneLog : public testing::Test {
 protected:
  static constexpr size_t kHeaderBytes = 48;

  void SetUp() override {
    WalPosition position;
    for (const char* path : {"/wal/segment-a", "/wal/segment-b"}) {
      std::string bytes;
      for (size_t batch_index = 0; batch_index < 2; ++batch_index) {
        constexpr uint64_t kSalt = 7;
        const WalPosition record_position = position + kHeaderBytes;
        std::string record;
        write_record(record, get_record_seed(kSalt, record_position),
                     records_[record_position] =
                         make_record_with_headers(position, kHeaderBytes, 1, uint64_t{1} << 40),
                     {});
        bytes += make_header({.format_version = 1,
                              .salt = kSalt,
                              .position = position,
                              .size_bytes = kHeaderBytes + record.size()}) +
                 record;
        bytes.resize(round_to_blocks(bytes.size()));
        position = position + round_to_blocks(kHeaderBytes + record.size());
      }
      bytes.resize(2 * bytes.size());
      last_file_ = check_ok(fixture_.get_file_system().open_file(path, OpenMode::kCreate));
      check_ok(last_file_->write_bytes(0, bytes));
    }
  }

  void zero_first_sector(size_t batch_index) {
    check_ok(last_file_->write_bytes(batch_index * 4 * kDiskBlockBytes, std::string(512, '\0')));
  }

  WalFixture fixture_;
  Records records_;
  std::shared_ptr<File> last_file_;
};

TEST_F(VersionOneLog, is_replayed_and_continued) {
  EXPECT_EQ(fixture_.reopen_log().value(), records_);
  records_.merge(fixture_.write_records(3));
  EXPECT_EQ(fixture_.reopen_log().value(), records_);
  for (const auto& [position, contents] : records_) {
    EXPECT_EQ(read_record(fixture_.wal->locate_record(position))->get_view(), contents);
  }
}

TEST_F(VersionOneLog, drops_a_torn_last_batch) {
  zero_first_sector(1);
  records_.erase(std::prev(records_.end()));
  EXPECT_EQ(fixture_.reopen_log().value(), records_);
}

TEST_F(VersionOneLog, drops_a_torn_first_batch_of_a_segment) {
  zero_first_sector(0);
  zero_first_sector(1);
  records_.erase(std::prev(records_.end(), 2), records_.end());
  EXPECT_EQ(fixture_.reopen_log().value(), records_);
}

TEST_F(VersionOneLog, reports_a_damaged_first_header) {
  zero_first_sector(0);
  EXPECT_EQ(fixture_.reopen_log().error().code, ErrorCode::kCorruption);
}

TEST_F(VersionOneLog, reports_a_damaged_record) {
  check_ok(last_file_->write_bytes(100, "?"));
  EXPECT_EQ(fixture_.reopen_log().error().code, ErrorCode::kCorruption);
}

TEST(WriteAheadLog, recycles_segments_without_replaying_their_old_records) {
  WalFixture fixture;
  Records expected;
  for (size_t round = 0; round < 100; ++round) {
    expected.merge(fixture.write_records(1));
    if (fixture.wal->get_segments().size() > 2) fixture.wal->release_oldest_segment();
  }
  fixture.sync_log();
  EXPECT_LE(fixture.count_files(), 5);
  expected.erase(expected.begin(),
                 expected.lower_bound(fixture.wal->get_segments().front().begin_position));
  EXPECT_EQ(fixture.reopen_log().value(), expected);
}

TEST(WriteAheadLog, keeps_spilled_records_until_their_file_is_released) {
  WalFixture fixture;
  Records records = fixture.write_records(10);
  const auto spilled = *std::next(records.begin(), 3);
  bool is_spilled = false;
  fixture.wal->spill_records({spilled.first}, [&](Result<void> result) { is_spilled = !!result; });
  ASSERT_TRUE(fixture.get_simulation().run_until([&] { return is_spilled; }, 10s));
  fixture.wal->release_oldest_segment();
  fixture.sync_log();
  records.erase(records.begin(), std::next(records.begin(), 8));
  records.insert(spilled);
  EXPECT_EQ(fixture.reopen_log().value(), records);
  EXPECT_EQ(read_record(fixture.wal->locate_record(spilled.first))->get_view(), spilled.second);

  fixture.wal->release_spill_file(0);
  fixture.sync_log();
  fixture.get_simulation().run_for(1s);
  records.erase(spilled.first);
  EXPECT_EQ(fixture.reopen_log().value(), records);
}

TEST(WriteAheadLog, waits_for_space_on_a_full_disk) {
  WalFixture fixture;
  fixture.get_machine().set_disk_full(true);
  const WalPosition position = fixture.wal->append_record("record");
  fixture.wal->submit_records();
  ASSERT_TRUE(fixture.get_simulation().run_until([&] { return fixture.wal->is_disk_full(); }, 10s));
  fixture.get_machine().set_disk_full(false);
  fixture.wal->handle_tick();
  fixture.sync_log();
  EXPECT_FALSE(fixture.wal->is_disk_full());
  EXPECT_EQ(fixture.reopen_log().value(), (Records{{position, "record"}}));
}

TEST(WriteAheadLog, restarts_repeatedly_on_a_full_disk) {
  WalFixture fixture;
  Records expected = fixture.write_records(1);
  fixture.get_simulation().run_for(1s);
  fixture.get_machine().set_disk_full(true);
  // The current segment and the spare one have room for this many more.
  for (size_t restart = 0; restart < 2 * kSegmentBytes / kDiskBlockBytes - 1; ++restart) {
    fixture.get_machine().cut_power();
    ASSERT_EQ(fixture.reopen_log().value(), expected);
    expected.merge(fixture.write_records(1));
  }
  for (const auto& [position, contents] : expected) {
    EXPECT_EQ(read_record(fixture.wal->locate_record(position))->get_view(), contents);
  }
}

TEST(WriteAheadLog, repeats_a_write_that_finds_no_space_in_a_preallocated_segment) {
  WalFixture fixture;
  Records expected = fixture.write_records(1);
  fixture.get_machine().set_copy_on_write(true);
  fixture.get_machine().set_disk_full(true);
  const WalPosition position = fixture.wal->append_record("record");
  fixture.wal->submit_records();
  fixture.get_simulation().run_for(1s);
  EXPECT_TRUE(fixture.wal->is_disk_full());
  EXPECT_LT(fixture.wal->get_durable_position(), position);
  fixture.get_machine().set_disk_full(false);
  fixture.wal->handle_tick();
  fixture.sync_log();
  expected[position] = "record";
  EXPECT_EQ(fixture.reopen_log().value(), expected);
}

TEST(WriteAheadLog, keeps_every_durable_record_through_failed_writes_and_syncs) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    WalFixture fixture(seed);
    const ErrorCode code = std::array{ErrorCode::kIoError, ErrorCode::kDiskFull,
                                      ErrorCode::kResourceExhausted}[seed % 3];
    fixture.get_machine().set_file_errors(code, 0.1);
    Records expected;
    for (size_t index = 0; index < 40; ++index) {
      const std::string contents(150 * index, 'x');
      expected[fixture.wal->append_record(contents)] = contents;
      for (size_t tick = 0; fixture.wal->get_queued_bytes() > 0; ++tick) {
        ASSERT_LT(tick, 1000) << "seed=" << seed;
        fixture.wal->handle_tick();
        fixture.get_simulation().run_for(125ms);
      }
    }
    fixture.get_machine().set_file_errors(code, 0);
    fixture.get_machine().cut_power();
    ASSERT_EQ(fixture.reopen_log().value(), expected) << "seed=" << seed;
  }
}

TEST(WriteAheadLog, keeps_every_durable_record_through_repeated_power_loss) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    WalFixture fixture(seed);
    Random random(seed);
    Records written;
    for (size_t restart = 0; restart < 20; ++restart) {
      WalPosition durable_position = fixture.wal->get_durable_position();
      const WalPosition first_position = durable_position;
      WalPosition start_position;
      fixture.get_machine().cut_power_after(1 + random.draw_below(40));
      while (fixture.wal && fixture.get_machine().is_running()) {
        const std::string contents(random.draw_below(6000), static_cast<char>(random()));
        written[fixture.wal->append_record(contents)] = contents;
        durable_position = fixture.wal->get_durable_position();
        if (durable_position > first_position && fixture.wal->get_segments().size() > 2) {
          fixture.wal->release_oldest_segment();
        }
        fixture.wal->submit_records();
        fixture.get_simulation().run_for(1ms);
      }
      const Result<Records> replayed = fixture.reopen_log();
      ASSERT_TRUE(replayed) << "seed=" << seed << " " << format_as(replayed.error());
      ASSERT_GE(fixture.wal->get_durable_position(), durable_position);
      if (!fixture.wal->get_segments().empty()) {
        start_position = fixture.wal->get_segments().front().begin_position;
      }
      written.erase(written.lower_bound(fixture.wal->get_durable_position()), written.end());
      written.erase(written.begin(), written.lower_bound(start_position));
      ASSERT_EQ(*replayed, written) << "seed=" << seed;
    }
  }
}

TEST(WriteAheadLog, never_replays_a_damaged_record) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    WalFixture fixture(seed);
    const std::string contents(kDiskBlockBytes - 200, 'x');
    for (size_t index = 0; index < 14; ++index) {
      fixture.wal->append_record(contents);
      fixture.sync_log();
    }
    fixture.wal->spill_records({{sizeof(BatchHeader)}},
                               [&](Result<void>) { fixture.wal->release_oldest_segment(); });
    fixture.get_simulation().run_for(1s);
    fixture.sync_log();
    ASSERT_TRUE(fixture.get_machine().corrupt_file("/wal/"));
    const Result<Records> replayed = fixture.reopen_log();
    if (!replayed) {
      EXPECT_EQ(replayed.error().code, ErrorCode::kCorruption);
      continue;
    }
    EXPECT_GE(replayed->size(), 7) << "seed=" << seed;
    for (const auto& [position, actual] : *replayed) EXPECT_EQ(actual, contents);
  }
}

}  // namespace
}  // namespace nyala
