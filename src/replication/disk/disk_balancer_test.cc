#include "replication/disk/disk_balancer.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

TEST(DiskBalancer, moves_the_largest_replica_that_fits_from_a_nearly_full_disk) {
  std::vector<ReplicaDisks::Disk> disks{{.free_bytes = 30 * kGibibyte},
                                        {.free_bytes = 900 * kGibibyte}};
  const ReplicaSize replicas[] = {{0, 10 * kGibibyte}, {0, 90 * kGibibyte}};
  EXPECT_EQ(choose_disk_move(disks, replicas), std::nullopt);
  disks[0].free_bytes = 15 * kGibibyte;
  EXPECT_EQ(choose_disk_move(disks, replicas), (DiskMove{1, 1}));
  disks[1].free_bytes = 100 * kGibibyte;
  EXPECT_EQ(choose_disk_move(disks, replicas), (DiskMove{0, 1}));
  disks[1].failed_probe_count = 1;
  EXPECT_EQ(choose_disk_move(disks, replicas), std::nullopt);
}

TEST(DiskBalancer, no_replica_moves_twice_without_growth) {
  Random random(1);
  for (int round = 0; round < 1000; ++round) {
    std::vector<ReplicaDisks::Disk> disks(2 + random.draw_below(3));
    for (auto& disk : disks)
      disk.free_bytes = random.draw_below(kGibibyte << random.draw_below(10));
    std::vector<ReplicaSize> replicas(random.draw_below(30));
    for (ReplicaSize& replica : replicas) {
      replica = {random.draw_below(disks.size()), random.draw_below(20 * kGibibyte)};
    }
    std::vector<int> move_counts(replicas.size());
    while (const std::optional<DiskMove> move = choose_disk_move(disks, replicas)) {
      ASSERT_EQ(++move_counts[move->replica_index], 1) << "round=" << round;
      ReplicaSize& replica = replicas[move->replica_index];
      disks[replica.disk_index].free_bytes += replica.size_bytes;
      replica.disk_index = move->target_disk_index;
      disks[replica.disk_index].free_bytes -= replica.size_bytes;
    }
  }
}

}  // namespace
}  // namespace nyala
