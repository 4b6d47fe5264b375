// A simulated cluster whose timestamp voters have no other replica, so that a test decides which
// messages carry time.
#pragma once

#include <set>

#include "scenario/master/disk_fixture.h"

namespace nyala {

/// Servers 0 to 4 are the timestamp voters. Each of the three data servers has the only replica of
/// the table with its index, and one tablet of table_.
class SeparateVotersTest : public DiskTest {
 protected:
  static constexpr size_t kVoterCount = 5;
  static constexpr size_t kDataServerCount = 3;

  void SetUp() override;

  SimulatedNode& get_data_server(size_t index) { return get_tserver(kVoterCount + index); }
  void set_connected(const SimulatedNode& first, const SimulatedNode& second, bool is_connected);
  /// Only clients then reach it.
  void isolate_server(const SimulatedNode& node);
  /// Connects `node` to exactly these voters.
  void connect_to_voters(const SimulatedNode& node, const std::set<size_t>& voter_indexes);
  /// Kills the masters, which would relay, and breaks every link among the tablet servers.
  void disconnect_servers();
  /// Moves its monotonic and wall clock 30 s ahead, which is within the history window.
  void advance_clocks(const SimulatedNode& node);
  /// Also for the machine of the last client, so that neither of them notices a delay.
  void set_suspended(const SimulatedNode& node, bool is_suspended);

  /// Replaces client_ with one on a new machine. It knows no voter, so the server of its first
  /// table fetches for it.
  void replace_client();
  /// These use a new client, and expect a timestamp above all earlier results. They return false
  /// after a timeout.
  bool take_snapshot(size_t table_index);
  bool write_row(size_t table_index);

  std::vector<TableHandle> tables_;

 private:
  bool record_timestamp(const Result<Timestamp>& timestamp);

  std::string get_client_name() const { return fmt::format("client{}", client_count_); }

  int64_t client_count_ = 0;
  Timestamp last_timestamp_;
};

}  // namespace nyala
