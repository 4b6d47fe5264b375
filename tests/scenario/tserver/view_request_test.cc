// The two requests of views, with valid and invalid fields.
#include "common/limits.h"
#include "exec/expression_builder.h"
#include "protocol/view_protocol.h"
#include "scenario/tserver/tserver_fixture.h"

namespace nyala {
namespace {

class ViewRequestTest : public TabletServerTest {
 protected:
  void SetUp() override {
    start_cluster(2);
    earlier_timestamp_ = write_keys(0, 100);
    later_timestamp_ = write_keys(0, 200);
  }

  /// Returns the error of the call or of its first tablet.
  std::optional<ErrorCode> find_error(RpcMethod method, const auto& request) {
    const Result<ScanResponse> response = run_call<ScanResponse>(find_leader(), method, request);
    if (!response) return response.error().code;
    if (!response->errors.empty()) return response->errors.front().error.code;
    EXPECT_EQ(response->covered_tablets, request.scan.tablets);
    return std::nullopt;
  }

  Timestamp earlier_timestamp_;
  Timestamp later_timestamp_;
};

TEST_F(ViewRequestTest, rejects_invalid_requests_for_changes) {
  const auto find_error_after = [&](auto modify_request) {
    ReadChangesRequest request{.scan = make_scan({}, later_timestamp_),
                               .earlier_timestamp = earlier_timestamp_,
                               .columns = {kKeyColumn, kTextColumn}};
    modify_request(request);
    return find_error(kReadChangesMethod, request);
  };
  EXPECT_EQ(find_error_after([](auto& request) { request.columns.push_back(kKeyColumn); }),
            ErrorCode::kInvalidArgument);
  for (const ColumnId id : {ColumnId{0}, ColumnId{4}, ColumnId{UINT32_MAX}}) {
    EXPECT_EQ(find_error_after([&](auto& request) { request.columns = {id}; }),
              ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(find_error_after([](auto& request) { request.columns.resize(kMaxColumnCount + 1); }),
            ErrorCode::kCorruption);
  EXPECT_EQ(find_error_after(
                [](auto& request) { request.earlier_timestamp = request.scan.timestamp + 1; }),
            ErrorCode::kCorruption);
  EXPECT_EQ(
      find_error_after([](auto& request) { request.scan.snapshot_mode = SnapshotMode::kLatest; }),
      ErrorCode::kCorruption);
  EXPECT_EQ(find_error_after([](auto& request) { ++request.scan.schema_version; }),
            ErrorCode::kReplicaLagging);
  EXPECT_EQ(find_error_after([](auto& request) { request.scan.tablets = {TabletId{999}}; }),
            ErrorCode::kNotFound);
  EXPECT_EQ(find_error_after([](auto& request) { request.scan.tablets.clear(); }), std::nullopt);
  EXPECT_EQ(find_error_after([](auto& request) { request.columns.clear(); }), std::nullopt);
  EXPECT_EQ(find_error_after([](auto& request) { request.is_reversed = true; }), std::nullopt);
}

TEST_F(ViewRequestTest, omits_the_changes_of_too_many_rows_but_still_covers_its_tablets) {
  const auto has_rows = [&](uint64_t max_row_count) {
    const ReadChangesRequest request{.scan = make_scan({}, later_timestamp_),
                                     .earlier_timestamp = earlier_timestamp_,
                                     .columns = {kKeyColumn},
                                     .max_row_count = max_row_count};
    const auto response =
        check_ok(run_call<ScanResponse>(find_leader(), kReadChangesMethod, request));
    EXPECT_EQ(response.covered_tablets, request.scan.tablets);
    ByteReader reader(response.partial_result.get_view());
    for (int field = 0; field < 3; ++field) reader.read_varint();
    return !reader.is_at_end();
  };
  EXPECT_TRUE(has_rows(200));
  EXPECT_FALSE(has_rows(99));
}

using LongRoundTest = TabletServerTest;

TEST_F(LongRoundTest, does_not_wait_for_the_heavy_queue) {
  // Each tablet is a step of 0.2 ms, so the round exceeds the default for light reads by half.
  constexpr uint32_t kTabletCount = 150;
  constexpr int64_t kRowCount = int64_t{1200} * kTabletCount;
  // One heavy task in five waits 100 times as long.
  options_.simulation.max_executor_delay = 10ms;
  start_cluster(kTabletCount);
  const Timestamp earlier_timestamp = write_keys(0, kRowCount);
  const ReadChangesRequest request{.scan = make_scan({}, write_keys(0, kRowCount)),
                                   .earlier_timestamp = earlier_timestamp,
                                   .columns = {kCountColumn}};
  run_for(2s);
  const SimulatedNode& node = find_leader();
  for (int count = 0; count < 5; ++count) {
    const MonotonicTime start_time = cluster_->get_simulation().get_time();
    EXPECT_EQ(check_ok(run_call<ScanResponse>(node, kReadChangesMethod, request)).covered_tablets,
              request.scan.tablets);
    EXPECT_LT(cluster_->get_simulation().get_time() - start_time, 200ms);
  }
}

TEST_F(ViewRequestTest, rejects_invalid_requests_for_a_build) {
  const auto find_build_error = [&](const ScanPlan& plan, uint64_t max_state_bytes = 16 << 20) {
    return find_error(kBuildViewMethod,
                      BuildViewRequest{make_scan(plan, later_timestamp_), max_state_bytes});
  };
  const Expression text = make_column(kTextColumn);
  EXPECT_EQ(find_build_error({.projections = {text}, .sort_keys = {{0}}, .limit = 1}),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(find_build_error(
                {.aggregates = {{AggregateKind::kNumericSum, text}}, .is_aggregation = true}),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(find_build_error({.aggregates = {{AggregateKind::kMax}}, .is_aggregation = true}),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(find_build_error(make_totals_plan(), /*max_state_bytes=*/0), ErrorCode::kLimitExceeded);
  EXPECT_EQ(find_build_error(make_totals_plan()), std::nullopt);
  for (const auto& [timestamp, expected] :
       {std::pair{earlier_timestamp_, std::optional<ErrorCode>()},
        {later_timestamp_ + 1, ErrorCode::kCorruption}}) {
    const BuildViewRequest request{make_scan(make_totals_plan(), later_timestamp_), 1 << 20,
                                   timestamp};
    EXPECT_EQ(find_error(kBuildViewMethod, request), expected);
  }
}

}  // namespace
}  // namespace nyala
