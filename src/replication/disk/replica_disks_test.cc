// A host whose WAL and replicas are on separate disks.
#include <gtest/gtest.h>

#include "common/check.h"
#include "replication/testing/simulated_hosts.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr TabletId kTabletId{2};

TEST(ReplicaDisks, newer_files_do_not_commit_the_overwritten_entries_of_an_old_wal) {
  SimulatedHosts hosts(3, {}, {.disk_directories = {"/disk1/host"}});
  for (const SimulatedHost& host : hosts.get_hosts())
    host.machine->restore_mount("/disk1", nullptr);
  hosts.get_simulation().run_for(2s);
  hosts.create_group(kTabletId, {0, 1, 2});
  ASSERT_TRUE(hosts.write_value(kTabletId));
  SimulatedHost& host = hosts.wait_for_leader(kTabletId);
  hosts.isolate_host(host);
  for (int index = 0; index < 10; ++index) check_ok(hosts.start_write(host, kTabletId));
  hosts.get_simulation().run_for(3s);
  const auto old_image = host.machine->save_disk();

  ASSERT_TRUE(hosts.write_value(kTabletId));
  hosts.get_simulation().unblock_links();
  ASSERT_TRUE(hosts.wait_until([&] { return hosts.has_converged(kTabletId); }));
  host.find_replica(kTabletId)->get_state_machine().request_flush();
  hosts.get_simulation().run_for(100ms);
  host.machine->kill_process();
  host.machine->restore_mount("/data", old_image);
  check_ok(hosts.start_host(host));
  host.host->begin_verification(/*has_lost_writes=*/false, [] {});

  ASSERT_TRUE(hosts.write_value(kTabletId));
  ASSERT_TRUE(hosts.wait_until([&] { return hosts.has_converged(kTabletId); }));
  EXPECT_EQ(host.factory->installed_checkpoint_count, 1);
}

}  // namespace
}  // namespace nyala
