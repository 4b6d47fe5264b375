// A simulated cluster with one table, driven through the tablet protocol without the client
// library, so that tests control each attempt and see each error.
#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "common/check.h"
#include "exec/scan_plan.h"
#include "protocol/catalog_change.pb.h"
#include "protocol/master_client.h"
#include "protocol/tserver_protocol.h"
#include "support/harness/simulated_cluster.h"

namespace nyala {

using namespace std::chrono_literals;

/// The columns of the table: `key` and `count` are bigint, `text` is text.
inline constexpr ColumnId kKeyColumn{1};
inline constexpr ColumnId kCountColumn{2};
inline constexpr ColumnId kTextColumn{3};
inline constexpr Duration kRequestTimeout = 5s;

struct Totals {
  int64_t row_count = 0;
  int64_t count_sum = 0;

  friend bool operator==(const Totals&, const Totals&) = default;
  friend void PrintTo(const Totals& totals, std::ostream* output) {
    *output << totals.row_count << " rows, sum " << totals.count_sum;
  }
};

class TabletServerTest : public testing::Test {
 protected:
  TabletServerTest();

  /// Starts the cluster with options_ and creates the table.
  void start_cluster(uint32_t tablet_count = 1, Duration history_window = 60s);
  /// Applies `change` to the table, and waits until its tablets have.
  void change_table(pb::TableChange change);
  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done, Duration timeout = 60s);
  void run_for(Duration duration) { cluster_->get_simulation().run_for(duration); }
  /// Blocks or unblocks the links between `node` and the other tablet servers.
  void set_isolated(const SimulatedNode& node, bool is_isolated);
  void restart_node(SimulatedNode& node);
  double sum_metric(std::string_view name);

  template <class Response>
  void send_call(const SimulatedNode& node, RpcMethod method, const auto& request,
                 std::move_only_function<void(Result<Response>)> on_response) {
    rpc_client_->send_call(
        node.get_address(), method, encode_message(request), 2 * kRequestTimeout,
        [on_response = std::move(on_response)](const Result<SharedBytes>& encoded) mutable {
          on_response(encoded.and_then(decode_message<Response>));
        });
  }
  template <class Response>
  Result<Response> run_call(const SimulatedNode& node, RpcMethod method, const auto& request) {
    std::optional<Result<Response>> response;
    send_call<Response>(node, method, request, [&](auto result) { response = std::move(result); });
    NYALA_CHECK(wait_until([&] { return response.has_value(); }));
    return *std::move(response);
  }

  /// Waits until a server confirms that it leads the tablet, and sets latest_snapshot_.
  SimulatedNode& find_leader(size_t tablet_index = 0);
  SimulatedNode& find_follower(size_t tablet_index = 0);

  /// Returns upserts that add one to the count of each key in [first_key, first_key + key_count)
  /// that the tablet contains, and set an incompressible text.
  TabletWrite make_write(int64_t first_key, int64_t key_count, size_t text_bytes = 4,
                         size_t tablet_index = 0);
  TabletWriteResult send_write(const SimulatedNode& node, const TabletWrite& write);
  /// Retries at the leader until the write has a status other than kFailed.
  TabletWriteResult deliver_write(const TabletWrite& write, size_t tablet_index = 0);
  /// Writes the keys to every tablet, and returns the greatest commit timestamp.
  Timestamp write_keys(int64_t first_key, int64_t key_count, size_t text_bytes = 4);

  Expression make_column(ColumnId id) const;
  ScanPlan make_totals_plan() const;
  /// Names every tablet. A zero `timestamp` selects SnapshotMode::kLatest.
  ScanRequest make_scan(const ScanPlan& plan, Timestamp timestamp = {}) const;
  /// Returns the first tablet's error, if there is one.
  Result<Totals> scan_totals(const SimulatedNode& node, const ScanRequest& request);
  Result<Totals> scan_totals(const SimulatedNode& node, Timestamp timestamp = {});
  /// Waits until every running server has the same checksums at `timestamp`.
  [[nodiscard]] bool wait_until_replicas_agree(Timestamp timestamp);

  SimulatedClusterOptions options_;
  /// The table has one unbounded range.
  bool has_range_partition_ = false;
  std::optional<SimulatedCluster> cluster_;
  std::optional<RpcClient> rpc_client_;
  std::optional<MasterClient> master_client_;
  Schema schema_;
  /// In bucket order.
  std::vector<TabletId> tablets_;
  Timestamp latest_snapshot_;
  uint64_t last_sequence_ = 0;
  Random random_{1};
};

}  // namespace nyala
