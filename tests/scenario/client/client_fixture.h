// A simulated cluster with one table and a client. Durations are virtual, and so deterministic.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <vector>

#include "client/client.h"
#include "common/check.h"
#include "protocol/catalog_change.pb.h"
#include "protocol/master_client.h"
#include "support/harness/simulated_cluster.h"

namespace nyala {

using namespace std::chrono_literals;

inline constexpr ColumnId kKeyColumn{1};
inline constexpr ColumnId kCountColumn{2};
/// With the default of four tablet servers.
inline constexpr size_t kTimestampVoterCount = 3;

/// The contents of the table: `count` by `key`.
using Counts = std::map<int64_t, int64_t>;

/// Has the bigint columns `key` and `count`.
CreateTable make_count_table(uint32_t bucket_count);
/// Upserts that add 1 to the count of each key in [first_key, end_key).
WriteBatch make_increments(int64_t first_key, int64_t end_key);
KeyRange make_range(int64_t lower, int64_t upper);
pb::TableChange make_truncation();
Counts make_counts(int64_t first_key, int64_t end_key, int64_t count);
/// Adds rows of both columns, and fails the test for a key that is already present.
void add_rows(Counts& counts, const ColumnBatch& batch);

template <class T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

class ClientTest : public testing::Test {
 protected:
  /// Starts the cluster and the client with the options below, and creates the table.
  void start_cluster(CreateTable definition = make_count_table(6));
  /// Replaces the client with one that has no cached state.
  void restart_client();
  /// Changes the table without telling the client.
  void change_table(pb::TableChange change);
  /// Like change_table, but only sends the request.
  void start_table_change(pb::TableChange change);

  Simulation& get_simulation() { return cluster_->get_simulation(); }
  MonotonicTime get_time() { return get_simulation().get_time(); }
  void wait_until(const std::function<bool()>& is_done);
  SimulatedNode& find_node(const Address& address);
  SimulatedNode& find_leader(size_t tablet_index);
  /// Returns a key that belongs to the tablet.
  int64_t find_key(size_t tablet_index) const;

  /// `start` receives the callback of an operation.
  template <class T, class Start>
  Result<T> run_operation(Start start) {
    std::optional<Result<T>> result;
    start([&result](Result<T> value) { result = std::move(value); });
    wait_until([&] { return result.has_value(); });
    return *std::move(result);
  }

  WriteResult write_batches(const std::vector<WriteBatch>& batches, WriteOptions options = {});
  /// Fails the test unless every row applies.
  Timestamp increment_rows(int64_t first_key, int64_t end_key);
  Snapshot get_latest_snapshot();
  ScanPlan make_plan() const;
  Result<ScanResult> collect_rows(ScanPlan plan, ScanOptions options = {});
  Result<Counts> read_counts(ScanOptions options = {});
  Result<std::optional<ColumnBatch>> read_batch(Scanner& scanner);

  SimulatedClusterOptions cluster_options_{.tserver_count = 4};
  ClientOptions client_options_;
  std::optional<SimulatedCluster> cluster_;
  Environment* environment_ = nullptr;
  std::optional<Client> client_;
  std::unique_ptr<WriteSession> session_;
  TableHandle table_;

 private:
  pb::ChangeCatalogRequest make_change_request(pb::TableChange change);
};

}  // namespace nyala
