// Permanent IDs and storage generations under each kind of change.
#include "client/table_identity.h"

#include "protocol/catalog_change_methods.h"
#include "protocol/permanent_id.h"
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class TableIdentityTest : public MasterTest {
 protected:
  TableIdentityTest() {
    start_cluster(1, 3);
    creation_.mutable_create_table()->mutable_partition_schema()->set_range_key_index(0);
    for (const int64_t lower : {0, 100})
      *creation_.mutable_create_table()->add_ranges() = make_range(lower, lower + 100);
    check_ok(change_table(creation_));
    table_id_ = open_table("events")->id;
    generations_ = list_storage_generations(*open_table("events"));
  }

  void change_events(const std::function<void(pb::TableChange&)>& set_change) {
    pb::TableChange change;
    change.set_table_name("events");
    set_change(change);
    check_ok(change_table(change));
  }

  /// Returns for each range whether its generation has increased since the last call.
  std::vector<bool> list_new_generations(const std::string& name = "events") {
    const pb::GetTableResponse response = check_ok(get_table(name));
    EXPECT_EQ(get_permanent_id(response.table()), table_id_);
    const auto previous = std::exchange(generations_, list_storage_generations(*open_table(name)));
    std::vector<bool> are_new;
    for (const auto& [before, after] : std::views::zip(previous, generations_)) {
      EXPECT_EQ(after.range, before.range);
      EXPECT_GE(after.generation, before.generation);
      are_new.push_back(after != before);
    }
    return are_new;
  }

  pb::TableChange creation_ = make_create_table("events", 2);
  TableId table_id_;
  std::vector<RangeGeneration> generations_;
};

TEST_F(TableIdentityTest, splits_and_renames_keep_the_generations) {
  client_->set_tablet_count("events", 4, [](const Result<void>&) {});
  ASSERT_TRUE(
      wait_for_status([](const auto& status) { return status.health().tablet_count() == 8; }));
  change_events([](pb::TableChange& change) { change.set_rename_table("trips"); });
  EXPECT_EQ(list_new_generations("trips"), std::vector({false, false}));
}

TEST_F(TableIdentityTest, each_replacement_of_rows_raises_the_generation) {
  change_events([](auto& change) { *change.mutable_drop_range() = make_range(100, 200); });
  change_events([](auto& change) { *change.mutable_add_range() = make_range(100, 200); });
  EXPECT_EQ(list_new_generations(), std::vector({false, true}));
  change_events([](pb::TableChange& change) { change.mutable_truncate_table(); });
  EXPECT_EQ(list_new_generations(), std::vector({true, true}));
  for (int rewrite_count = 0; rewrite_count < 2; ++rewrite_count) {
    pb::ChangeCatalogRequest request;
    request.set_request_id(++last_request_id_);
    request.add_changes()->set_table_name("events");
    request.mutable_changes(0)->mutable_drop_table();
    (*request.add_changes() = creation_).mutable_create_table()->set_is_rewrite(true);
    check_ok(run_call(kChangeCatalogMethod, request));
    EXPECT_EQ(list_new_generations(), std::vector({true, true}));
  }
}

TEST_F(TableIdentityTest, a_table_with_a_reused_name_has_another_permanent_id) {
  change_events([](pb::TableChange& change) { change.mutable_drop_table(); });
  check_ok(change_table(creation_));
  EXPECT_GT(get_permanent_id(check_ok(get_table("events")).table()), table_id_);
}

}  // namespace
}  // namespace nyala
