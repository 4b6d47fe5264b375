// Copies from a replica whose files are damaged without its knowledge.
#include "disk_fixture.h"

namespace nyala {
namespace {

using DamagedSourceTest = DiskTest;

TEST_F(DamagedSourceTest, a_source_whose_copy_fails_verification_is_rebuilt) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_with_rows(1);
  run_for(20s);
  for (int count = 0; count < 500; ++count) {
    ASSERT_TRUE(get_tserver(0).get_machine().corrupt_file(".flush"));
  }
  restart_with_disk(get_tserver(2), nullptr);
  EXPECT_TRUE(
      wait_until([&] { return get_tserver(0).get_metric("nyala_replica_failures_total") > 0; }));
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(count_rows(table_), row_count_);
}

}  // namespace
}  // namespace nyala
