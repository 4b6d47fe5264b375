#include <gtest/gtest.h>

#include "common/random.h"
#include "raft/raft_group.h"

namespace nyala {
namespace {

const Configuration kConfiguration{.members = {{{1}, "a:1"}, {{2}, "b:1"}, {{3}, "c:1", false}},
                                   .preferred_leader = {2}};

class NullDriver final : public RaftDriver {
  void send_message(ServerId, const RaftMessage&) override {}
  void persist_state() override {}
  void persist_entry(const LogEntry&) override {}
  void fetch_entries(ServerId, LogIndex) override {}
  Timestamp issue_timestamp() override { return ++last_timestamp_; }
  void advance_clock(Timestamp) override {}
  Timestamp get_clock_upper_bound() override { return last_timestamp_; }
  bool is_peer_up(ServerId) const override { return true; }
  bool can_send_entries(ServerId) override { return true; }
  void schedule_election(ElectionTrigger) override {}
  void handle_leadership_loss() override {}

  Timestamp last_timestamp_;
};

/// Returns a message whose fields are near the state of `group`, so that it passes the first
/// checks.
std::string draw_message(Random& random, const RaftGroup& group) {
  const auto draw_term = [&] { return group.get_term() + random.draw_below(20) / 19; };
  const auto draw_index = [&] {
    return LogIndex{random.draw_below(group.get_log().get_last_index().value + 3)};
  };
  RaftMessage message{
      .kind = static_cast<MessageKind>(1 + random.draw_below(std::to_underlying(kLastMessageKind))),
      .term = draw_term(),
      .id = {{random.draw_below(draw_term().value + 1)}, draw_index()},
      .index = draw_index(),
      .round = random.draw_below(3)};
  std::vector<LogEntry> entries(random.draw_below(3));
  for (size_t offset = 0; offset < entries.size(); ++offset) {
    Configuration configuration = kConfiguration;
    configuration.index = message.id.index + 1 + offset;
    entries[offset] = {.term = {1 + random.draw_below(message.term.value)},
                       .kind = static_cast<EntryKind>(1 + random.draw_below(3)),
                       .payload = SharedBytes(encode_configuration(configuration))};
  }
  message.entries = entries;
  std::string bytes;
  encode_message(message, bytes);
  if (random.draw_bool(0.2)) bytes[random.draw_below(bytes.size())] ^= 1 << random.draw_below(8);
  if (random.draw_bool(0.05)) bytes.resize(random.draw_below(bytes.size()));
  return bytes;
}

TEST(RaftMessage, arbitrary_messages_keep_the_invariants_of_a_group) {
  size_t leader_step_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    NullDriver driver;
    RaftGroup group(driver, {1}, {}, RaftLog({}, kConfiguration), /*has_data=*/true);
    for (size_t step = 0; step < 1000; ++step) {
      const SharedBytes bytes(draw_message(random, group));
      ByteReader reader(bytes.get_view());
      std::vector<LogEntry> entries;
      const RaftMessage message = decode_message(reader, bytes, entries);
      if (!reader.has_failed()) group.handle_message({2 + random.draw_below(3)}, message);
      if (random.draw_bool(0.1)) group.start_campaign();
      if (random.draw_bool(0.3)) group.set_durable_index(group.get_log().get_last_index());
      if (random.draw_bool(0.01)) {
        group.discard_through(std::min(group.get_commit_index(), group.get_durable_index()));
      }
      group.flush_messages();
      leader_step_count += group.is_leader();
      ASSERT_LE(group.get_log().get_base().index, group.get_commit_index());
      ASSERT_LE(group.get_commit_index(), group.get_log().get_last_index());
    }
  }
  EXPECT_GT(leader_step_count, 1000);
}

TEST(Configuration, round_trips_and_rejects_every_truncation) {
  const std::string bytes = encode_configuration(kConfiguration);
  EXPECT_EQ(decode_configuration(bytes).value(), kConfiguration);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_configuration(bytes.substr(0, size))) << "size=" << size;
  }
}

TEST(Configuration, rejects_stale_and_invalid_changes) {
  using enum ConfigurationChange::Kind;
  const auto get_error_code = [](const ConfigurationChange& change) {
    return apply_configuration_change(kConfiguration, change).error().code;
  };
  EXPECT_EQ(get_error_code({kAddLearner, {4}, "d:1", LogIndex{7}}), ErrorCode::kConflict);
  EXPECT_EQ(get_error_code({kAddLearner, {2}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code({kRemoveMember, {4}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code({kSetPreferredLeader, {3}}), ErrorCode::kInvalidArgument);
  EXPECT_FALSE(apply_configuration_change(kConfiguration, {kRemoveMember, {2}})->preferred_leader);
}

}  // namespace
}  // namespace nyala
