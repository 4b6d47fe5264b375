// The locks that gateways take on each other through the DDL log.
#include <gtest/gtest.h>

#include "common/check.h"
#include "master/catalog/catalog.h"

namespace nyala {
namespace {

class RelationLocksTest : public testing::Test {
 protected:
  static constexpr uint64_t kLockId = 2;

  RelationLocksTest() {
    NYALA_CHECK(append_entry([](auto& request) { request.set_sql_payload("CREATE VIEW"); }));
    NYALA_CHECK(append_entry([](auto& request) { request.mutable_relation_lock(); }));
  }

  /// The entry's request ID is its position.
  bool append_entry(const std::function<void(pb::ChangeCatalogRequest&)>& fill_request) {
    pb::CatalogEntry entry;
    pb::ChangeCatalogRequest& request = *entry.mutable_change_tables()->mutable_request();
    request.set_request_id(catalog_.get_version() + 1);
    fill_request(request);
    return catalog_.apply_entry(entry).has_value();
  }

  bool commit_under_lock() {
    return append_entry([](pb::ChangeCatalogRequest& request) {
      request.set_sql_payload("DROP VIEW");
      request.add_required_lock_ids(kLockId);
    });
  }

  /// Saves a checkpoint at the end of the log, and returns the position that the catalog stores.
  uint64_t save_checkpoint() {
    pb::CatalogEntry entry;
    entry.mutable_save_checkpoint()->set_position(catalog_.get_version());
    entry.mutable_save_checkpoint()->set_applied_request_id(catalog_.get_version());
    NYALA_CHECK(catalog_.apply_entry(entry).has_value());
    return catalog_.get_checkpoints().find_checkpoint(0)->position();
  }

  Catalog catalog_{Catalog::make_initial_state({1})};
};

TEST_F(RelationLocksTest, a_commit_ends_its_lock) {
  EXPECT_TRUE(commit_under_lock());
  EXPECT_FALSE(commit_under_lock());
}

TEST_F(RelationLocksTest, a_checkpoint_hides_only_a_released_lock) {
  EXPECT_EQ(save_checkpoint(), 1);
  ASSERT_TRUE(append_entry([](auto& request) { request.add_released_lock_ids(kLockId); }));
  EXPECT_EQ(save_checkpoint(), 3);
  EXPECT_FALSE(commit_under_lock());
}

}  // namespace
}  // namespace nyala
