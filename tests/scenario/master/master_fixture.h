// A simulated cluster with a client, for tests of the masters and of cluster membership.
#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "client/client.h"
#include "common/check.h"
#include "protocol/catalog_read.pb.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/master_client.h"
#include "support/harness/simulated_cluster.h"

namespace nyala {

using namespace std::chrono_literals;

struct CountRange {
  uint32_t min = UINT32_MAX;
  uint32_t max = 0;
};

/// Every table has one column: the bigint `key`.
class MasterTest : public testing::Test {
 protected:
  MasterTest();

  /// Starts the cluster with options_.
  void start_cluster(size_t master_count, size_t tserver_count);
  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done, Duration timeout = 120s);
  void run_for(Duration duration) { cluster_->get_simulation().run_for(duration); }
  MonotonicTime get_time() const { return cluster_->get_simulation().get_time(); }
  SimulatedNode& get_tserver(size_t index) { return cluster_->get_tservers().at(index); }
  SimulatedNode& get_master(size_t index) { return cluster_->get_masters().at(index); }
  SimulatedNode& find_leading_master();
  /// Kills the node and starts it with `image` as its disk. A null image is an empty disk.
  void restart_with_disk(SimulatedNode& node, std::shared_ptr<const DiskImage> image);
  /// Blocks or unblocks the links between `node` and each of `others`.
  void set_disconnected(const SimulatedNode& node, const std::deque<SimulatedNode>& others,
                        bool is_disconnected);

  template <class Request, class Response>
  Result<Response> run_call(ProtobufMethod<Request, Response> method, const Request& request = {},
                            Duration timeout = 60s) {
    return client_->get_master_client().run_call(method, request, timeout);
  }
  pb::GetClusterStatusResponse get_status() { return check_ok(run_call(kGetClusterStatusMethod)); }
  /// Returns the identity at the node's address that has not been replaced.
  pb::ServerStatus get_server_status(const SimulatedNode& node);
  CountRange get_count_range(uint32_t (pb::ServerStatus::*get_count)() const);
  [[nodiscard]] bool wait_for_status(
      const std::function<bool(const pb::GetClusterStatusResponse&)>& is_done,
      Duration timeout = 120s);
  /// Waits until every tablet has a leader and exactly its replication factor of running voters.
  [[nodiscard]] bool wait_until_healthy(Duration timeout = 120s);
  void set_server_mode(const SimulatedNode& node, pb::ServerMode mode);
  /// Decommissions an unreachable server, and returns whether that has declared it lost.
  bool declare_server_lost(const SimulatedNode& node, bool accepts_data_loss = true);
  pb::RecoverTabletsResponse run_tablet_recovery(bool accepts_data_loss = true);
  /// Repeats run_tablet_recovery until no adoption is pending. Returns false after 30 s.
  [[nodiscard]] bool adopt_unlisted_tablets();
  /// Waits until they are ready.
  void add_tservers(size_t server_count);
  /// Adds three servers in maintenance that hold a majority of the timestamp voters, so that the
  /// failures of the others affect only their tables. Requires that there is no table.
  void add_timestamp_servers();
  std::vector<SimulatedNode*> list_timestamp_voters();

  static pb::TableChange make_create_table(const std::string& name, uint32_t bucket_count);
  static pb::RangeBounds make_range(int64_t lower, int64_t upper);
  Result<pb::DdlEntry> change_table(const pb::TableChange& change, Duration timeout = 60s);
  Result<pb::GetTableResponse> get_table(const std::string& name, Duration wait = 0s);
  TableHandle open_table(const std::string& name);
  TableHandle create_table(const std::string& name, uint32_t bucket_count);
  /// Inserts the keys in [first_key, first_key + key_count), and returns the commit timestamp.
  Result<Timestamp> insert_rows(const TableHandle& table, int64_t first_key, int64_t key_count);
  Result<int64_t> count_rows(const TableHandle& table, const ScanOptions& options = {});

  SimulatedClusterOptions options_;
  std::optional<SimulatedCluster> cluster_;
  std::optional<Client> client_;
  uint64_t last_request_id_ = 0;

 private:
  template <class T>
  T wait_for_result(const auto& start_operation) {
    std::optional<T> result;
    start_operation([&](T value) { result = std::move(value); });
    NYALA_CHECK(wait_until([&] { return result.has_value(); }, 10min));
    return *std::move(result);
  }
};

}  // namespace nyala
