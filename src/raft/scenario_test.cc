// Runs the scenarios in testdata. Each step is a command, a line "----" and the expected output;
// blank lines separate steps and "#" starts a comment. NYALA_REWRITE=1 regenerates the output.
//
//   start COUNT VOTERS [tiny]  servers 1..COUNT; 1..VOTERS form the group; tiny sends single
//   entries campaign S | propose S COUNT | transfer S TARGET | change S add|promote|remove MEMBER
//   confirm S                  requests a confirmation round
//   repeat S                   repeats the state requests, as a timer does
//   announce S                 sends the commit index and the copy offers
//   sync S... | deliver S...   makes the state durable; handles the messages that have arrived
//   settle [S...]              syncs and delivers until nothing is left; "quietly" before a command
//                              suppresses its output
//   save S | restore S         takes an image of the durable state; restarts with that image
//   restore S refuted          the same, with evidence that the image is old
//   isolate S | connect S | heal | restart S | trim S INDEX | copy S SOURCE | tombstone S | status
//
// An entry is printed as term/index.
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "common/check.h"
#include "raft/raft_group.h"

namespace nyala {
namespace {

struct Packet {
  ServerId sender;
  ServerId target;
  SharedBytes bytes;
};

struct Network {
  std::deque<Packet> packets;
  std::set<ServerId> isolated_servers;
  uint64_t last_timestamp = 0;

  bool is_connected(ServerId left, ServerId right) const {
    return !isolated_servers.contains(left) && !isolated_servers.contains(right);
  }
};

std::string describe_message(const RaftMessage& message) {
  std::string text = fmt::format("{} term={}", get_kind_name(message.kind), message.term);
  if (message.id.index) text += fmt::format(" id={}/{}", message.id.term, message.id.index);
  if (message.index) text += fmt::format(" index={}", message.index);
  if (message.round != 0) text += fmt::format(" round={}", message.round);
  for (const LogEntry& entry : message.entries) {
    text += fmt::format(" +{}/{}", entry.term, entry.index);
  }
  return text;
}

class Server final : public RaftDriver {
 public:
  Server(Network& network, ServerId server_id, const Configuration& configuration,
         RaftOptions options)
      : network_(network), server_id_(server_id), options_(options) {
    const bool has_data = configuration.find_member(server_id) != nullptr;
    durable_ = {.log = RaftLog({}, has_data ? configuration : Configuration{}),
                .has_data = has_data};
    restart_group();
  }

  RaftGroup& get_group() { return *group_; }

  void restart_group() {
    group_.emplace(*this, server_id_, durable_.hard_state, durable_.log, durable_.has_data,
                   options_);
    buffered_packets_.clear();
    is_state_dirty_ = false;
  }

  void save_image() { image_ = durable_; }
  void restore_image(bool has_lost_writes) {
    durable_ = image_;
    restart_group();
    group_->begin_verification(has_lost_writes);
  }

  void sync_state() {
    durable_ = {group_->get_hard_state(), group_->get_log(), group_->has_data()};
    is_state_dirty_ = false;
    for (Packet& packet : std::exchange(buffered_packets_, {})) send_packet(std::move(packet));
    group_->set_durable_index(durable_.log.get_last_index());
    group_->flush_messages();
  }

  std::string describe_state() const {
    const RaftLog& log = group_->get_log();
    std::string text =
        fmt::format("{}: term={} leader={} commit={} log=", server_id_, group_->get_term(),
                    group_->get_leader_id(), group_->get_commit_index());
    if (!group_->has_data()) return text + "none";
    text += fmt::format("({}/{})", log.get_base().term, log.get_base().index);
    for (LogIndex index = log.get_base().index + 1; index <= log.get_last_index(); ++index) {
      text += fmt::format(" {}/{}", log.get_term(index), index);
    }
    text += " members=";
    for (const Member& member : group_->get_configuration().members) {
      text += fmt::format("{}{}", member.server_id, member.is_voter ? "v" : "l");
    }
    if (group_->is_unverified()) text += " unverified";
    if (group_->is_leader() && group_->get_confirmed_round() != 0) {
      text += fmt::format(" confirmed_round={}", group_->get_confirmed_round());
    }
    return text;
  }

 private:
  struct DurableState {
    HardState hard_state;
    RaftLog log;
    bool has_data = false;
  };

  void send_packet(Packet packet) {
    if (is_peer_up(packet.target)) network_.packets.push_back(std::move(packet));
  }
  void send_message(ServerId target, const RaftMessage& message) override {
    std::string bytes;
    encode_message(message, bytes);
    Packet packet{server_id_, target, SharedBytes(std::move(bytes))};
    if (is_state_dirty_ && !is_sent_before_sync(message.kind)) {
      return buffered_packets_.push_back(std::move(packet));
    }
    send_packet(std::move(packet));
  }
  void persist_state() override { is_state_dirty_ = true; }
  void persist_entry(const LogEntry&) override {}
  void fetch_entries(ServerId, LogIndex) override { FAIL() << "scenarios evict no entry"; }
  Timestamp issue_timestamp() override { return {++network_.last_timestamp}; }
  void advance_clock(Timestamp) override {}
  Timestamp get_clock_upper_bound() override { return {network_.last_timestamp}; }
  bool is_peer_up(ServerId peer) const override { return network_.is_connected(server_id_, peer); }
  bool can_send_entries(ServerId peer) override { return is_peer_up(peer); }
  void schedule_election(ElectionTrigger) override {}
  void handle_leadership_loss() override {}

  Network& network_;
  const ServerId server_id_;
  const RaftOptions options_;
  DurableState durable_;
  DurableState image_;
  bool is_state_dirty_ = false;
  std::vector<Packet> buffered_packets_;
  std::optional<RaftGroup> group_;
};

class Scenario {
 public:
  std::string run_command(const std::string& line) {
    words_ = absl::StrSplit(line, ' ');
    const bool is_quiet = words_.front() == "quietly";
    if (is_quiet) words_.erase(words_.begin());
    output_.clear();
    if (!run_group_command() && !run_network_command()) output_.emplace_back("unknown command");
    for (auto& [server_id, server] : servers_) server.get_group().flush_messages();
    return is_quiet || output_.empty() ? "ok" : absl::StrJoin(output_, "\n");
  }

 private:
  uint64_t get_number(size_t index) const { return std::stoull(words_.at(index)); }
  RaftGroup& get_group(size_t index = 1) { return servers_.at({get_number(index)}).get_group(); }

  /// Returns the servers that the command names, or all.
  std::set<ServerId> get_selection() const {
    std::set<ServerId> selection;
    for (size_t index = 1; index < words_.size(); ++index) selection.insert({get_number(index)});
    if (words_.size() > 1) return selection;
    for (const auto& [server_id, server] : servers_) selection.insert(server_id);
    return selection;
  }

  template <class T>
  void print_error(const Result<T>& result) {
    if (!result) output_.emplace_back(get_error_name(result.error().code));
  }

  bool run_group_command() {
    const std::string& command = words_.front();
    if (command == "campaign") {
      get_group().start_campaign();
    } else if (command == "propose") {
      for (uint64_t count = get_number(2); count > 0; --count) get_group().append_command({});
    } else if (command == "transfer") {
      print_error(get_group().start_transfer({get_number(2)}));
    } else if (command == "change") {
      using enum ConfigurationChange::Kind;
      const std::map<std::string, ConfigurationChange::Kind> kinds = {
          {"add", kAddLearner}, {"promote", kPromoteLearner}, {"remove", kRemoveMember}};
      print_error(get_group().change_configuration(
          {kinds.at(words_.at(2)), {get_number(3)}, "", get_group().get_configuration().index}));
    } else if (command == "confirm") {
      get_group().request_round();
    } else if (command == "announce") {
      get_group().send_commit_index();
      get_group().send_copy_offers();
    } else if (command == "repeat") {
      get_group().repeat_state_requests(/*includes_responders=*/false);
    } else if (command == "trim") {
      get_group().discard_through({get_number(2)});
    } else if (command == "copy") {
      const RaftLog& source = get_group(2).get_log();
      get_group().replace_log(
          {source.get_base(), source.get_configuration_at(source.get_base().index)}, true);
    } else if (command == "tombstone") {
      get_group().replace_log({}, false);
    } else {
      return false;
    }
    return true;
  }

  bool run_network_command() {
    const std::string& command = words_.front();
    if (command == "start") {
      start_servers();
    } else if (command == "sync") {
      for (const ServerId server_id : get_selection()) servers_.at(server_id).sync_state();
    } else if (command == "deliver") {
      deliver_packets();
    } else if (command == "settle") {
      do {
        for (const ServerId server_id : get_selection()) servers_.at(server_id).sync_state();
      } while (deliver_packets());
    } else if (command == "isolate") {
      isolate_server({get_number(1)});
    } else if (command == "heal") {
      for (const ServerId server_id : std::set(network_.isolated_servers))
        connect_server(server_id);
    } else if (command == "connect") {
      connect_server({get_number(1)});
    } else if (command == "save") {
      servers_.at({get_number(1)}).save_image();
    } else if (command == "restart" || command == "restore") {
      const bool was_isolated = network_.isolated_servers.contains({get_number(1)});
      isolate_server({get_number(1)});
      Server& server = servers_.at({get_number(1)});
      command == "restart" ? server.restart_group()
                           : server.restore_image(words_.back() == "refuted");
      if (!was_isolated) connect_server({get_number(1)});
    } else if (command == "status") {
      for (const auto& [server_id, server] : servers_) output_.push_back(server.describe_state());
    } else {
      return false;
    }
    return true;
  }

  void start_servers() {
    Configuration configuration;
    for (uint64_t id = 1; id <= get_number(2); ++id) configuration.members.push_back({{id}});
    RaftOptions options;
    if (words_.back() == "tiny") options = {.max_append_bytes = 1, .max_unacknowledged_bytes = 1};
    for (ServerId id{1}; id.value <= get_number(1); ++id) {
      servers_.try_emplace(id, network_, id, configuration, options);
    }
  }

  /// Returns whether there was a packet for the selected servers.
  bool deliver_packets() {
    const std::set<ServerId> selection = get_selection();
    const size_t line_count = output_.size();
    for (const Packet& packet : std::exchange(network_.packets, {})) {
      if (!selection.contains(packet.target)) {
        network_.packets.push_back(packet);
        continue;
      }
      ByteReader reader(packet.bytes.get_view());
      std::vector<LogEntry> entries;
      const RaftMessage message = decode_message(reader, packet.bytes, entries);
      EXPECT_TRUE(!reader.has_failed() && reader.is_at_end());
      output_.push_back(
          fmt::format("{}->{} {}", packet.sender, packet.target, describe_message(message)));
      servers_.at(packet.target).get_group().handle_message(packet.sender, message);
    }
    return output_.size() > line_count;
  }

  void notify_peers(ServerId server_id, void (RaftGroup::*handle_event)(ServerId)) {
    for (auto& [other_id, other] : servers_) {
      if (other_id == server_id || network_.isolated_servers.contains(other_id)) continue;
      (other.get_group().*handle_event)(server_id);
      (servers_.at(server_id).get_group().*handle_event)(other_id);
    }
  }

  void isolate_server(ServerId server_id) {
    network_.isolated_servers.insert(server_id);
    std::erase_if(network_.packets, [&](const Packet& packet) {
      return !network_.is_connected(packet.sender, packet.target);
    });
    notify_peers(server_id, &RaftGroup::handle_peer_down);
  }

  void connect_server(ServerId server_id) {
    network_.isolated_servers.erase(server_id);
    notify_peers(server_id, &RaftGroup::handle_peer_up);
  }

  Network network_;
  std::map<ServerId, Server> servers_;
  std::vector<std::string> words_;
  std::vector<std::string> output_;
};

std::vector<std::string> list_scenarios() {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(SCENARIO_DIRECTORY)) {
    names.push_back(entry.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

using RaftScenario = testing::TestWithParam<std::string>;

TEST_P(RaftScenario, gives_the_expected_output) {
  const std::string path = fmt::format("{}/{}.txt", SCENARIO_DIRECTORY, GetParam());
  const std::string expected = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
  Scenario scenario;
  std::vector<std::string> steps;
  for (const std::string_view step : absl::StrSplit(expected, "\n\n", absl::SkipWhitespace())) {
    const std::string_view input = step.substr(0, step.find("\n----"));
    std::string output;
    // Of several commands in one step, the last one's output is shown.
    for (const std::string_view line : absl::StrSplit(input, '\n', absl::SkipEmpty())) {
      if (line.starts_with('#')) continue;
      output = scenario.run_command(std::string(line));
      ASSERT_NE(output, "unknown command") << line;
    }
    steps.push_back(fmt::format("{}\n----\n{}\n", input, output));
  }
  const std::string actual = absl::StrJoin(steps, "\n");
  if (std::getenv("NYALA_REWRITE") != nullptr) std::ofstream(path) << actual;
  EXPECT_EQ(actual, expected);
}

INSTANTIATE_TEST_SUITE_P(, RaftScenario, testing::ValuesIn(list_scenarios()),
                         [](const auto& scenario) { return scenario.param; });

}  // namespace
}  // namespace nyala
