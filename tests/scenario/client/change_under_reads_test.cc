// Schema changes and drops, while reads keep closing the latest timestamp of every server.
#include <deque>

#include "protocol/catalog_change_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

/// Enough for several reads and fetches on each server during every round trip.
constexpr size_t kReaderCount = 200;
constexpr uint32_t kServerCount = 3;

class ChangeUnderReadsTest : public ClientTest {
 protected:
  void SetUp() override {
    cluster_options_.tserver_count = kServerCount;
    start_cluster(make_count_table(kServerCount));
    increment_rows(0, 100);
    CreateTable definition = make_count_table(kServerCount);
    definition.name = "other";
    other_table_ = check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->create_table(definition, on_result); }));
    get_simulation().run_for(3s);
    for (size_t index = 0; index < kReaderCount; ++index) {
      // The leader fetches for a point read, and the client for a scan.
      ScanPlan plan = make_plan();
      if (index % 2 == 0) {
        append_key_column(plan.keys.emplace().emplace_back(), find_key(index % kServerCount));
      }
      read_repeatedly(readers_.emplace_back(*environment_, client_options_), plan);
    }
    get_simulation().run_for(20ms);
  }

  void read_repeatedly(Client& reader, const ScanPlan& plan) {
    reader.collect_rows(other_table_, plan, {}, [this, &reader, plan](const auto& rows) {
      EXPECT_TRUE(rows);
      read_repeatedly(reader, plan);
    });
  }

  void expect_change_without_clock_lead(pb::TableChange change) {
    change.set_table_id(table_->id.value);
    pb::ChangeCatalogRequest request;
    request.set_request_id(1);
    *request.add_changes() = std::move(change);
    EXPECT_TRUE(client_->get_master_client().run_call(kChangeCatalogMethod, request, 500ms));
    table_ = other_table_;
    const Timestamp timestamp = get_latest_snapshot().timestamp;
    EXPECT_LT(get_physical_time(timestamp) - environment_->get_loop().get_wall_time(), 10ms);
  }

  TableHandle other_table_;
  std::deque<Client> readers_;
};

TEST_F(ChangeUnderReadsTest, a_schema_change_finishes_and_does_not_advance_cluster_time) {
  pb::TableChange change;
  change.set_drop_column("count");
  expect_change_without_clock_lead(change);
}

TEST_F(ChangeUnderReadsTest, a_truncation_finishes_and_does_not_advance_cluster_time) {
  expect_change_without_clock_lead(make_truncation());
}

}  // namespace
}  // namespace nyala
