// A server is decommissioned while DDL removes one of its tablets.
#include "protocol/catalog_change_methods.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

/// The parameter selects a drop instead of a truncation.
class DecommissionedDropTest : public MasterTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Changes, DecommissionedDropTest, testing::Bool());

TEST_P(DecommissionedDropTest, the_server_is_needed_until_the_tablet_is_deleted) {
  start_cluster(1, 5);
  for (SimulatedNode& node : cluster_->get_tservers())
    set_server_mode(node, pb::SERVER_MODE_MAINTENANCE);
  add_tservers(1);
  SimulatedNode& node = get_tserver(5);
  pb::TableChange change = make_create_table("events", 1);
  change.mutable_create_table()->set_replication_factor(1);
  check_ok(change_table(change));
  check_ok(insert_rows(open_table("events"), 0, 100));
  add_tservers(1);
  node.get_machine().set_disk_delay(500ms);
  if (GetParam()) {
    change.mutable_drop_table();
  } else {
    change.mutable_truncate_table();
  }
  pb::ChangeCatalogRequest request;
  request.set_request_id(++last_request_id_);
  *request.add_changes() = change;
  ASSERT_FALSE(run_call(kChangeCatalogMethod, request, 100ms));

  set_server_mode(node, pb::SERVER_MODE_DECOMMISSIONING);
  ASSERT_TRUE(wait_for_status([&](const auto&) {
    const pb::ServerStatus status = get_server_status(node);
    return status.replica_count() + status.uncopied_archive_count() == 0;
  }));
  node.get_machine().kill_process();
  EXPECT_TRUE(run_call(kChangeCatalogMethod, request, 10s));
}

}  // namespace
}  // namespace nyala
