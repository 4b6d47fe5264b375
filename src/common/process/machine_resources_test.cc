#include "common/process/machine_resources.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "common/check.h"

namespace nyala {
namespace {

class CgroupTest : public testing::Test {
 protected:
  CgroupTest() { NYALA_CHECK(mkdtemp(root_.data()) != nullptr); }
  ~CgroupTest() override { std::filesystem::remove_all(root_); }

  void write_file(const std::string& path, std::string_view contents) {
    std::filesystem::create_directories(std::filesystem::path(root_ + path).parent_path());
    std::ofstream(root_ + path) << contents << '\n';
  }

  std::string root_ = testing::TempDir() + "/nyala-cgroup-XXXXXX";
};

TEST_F(CgroupTest, finds_no_limit_without_cgroups) {
  EXPECT_EQ(read_cgroup_limits(root_).memory_bytes, SIZE_MAX);
  EXPECT_EQ(read_cgroup_limits(root_).cpu_count, SIZE_MAX);
}

TEST_F(CgroupTest, takes_the_lowest_limits_of_a_service_and_its_ancestors) {
  write_file("/proc/self/cgroup", "0::/system.slice/nyala.service");
  write_file("/proc/self/mountinfo",
             "24 1 8:1 / / rw - ext4 /dev/sda1 rw\n"
             "35 24 0:30 / /sys/fs/cgroup rw,nosuid shared:9 - cgroup2 cgroup2 rw,nsdelegate");
  write_file("/sys/fs/cgroup/system.slice/memory.max", "max");
  write_file("/sys/fs/cgroup/system.slice/cpu.max", "250000 100000");
  write_file("/sys/fs/cgroup/system.slice/other.service/memory.max", "1000");
  write_file("/sys/fs/cgroup/system.slice/nyala.service/memory.max", "5000");
  write_file("/sys/fs/cgroup/system.slice/nyala.service/cpu.max", "max 100000");
  EXPECT_EQ(read_cgroup_limits(root_).memory_bytes, 5000);
  EXPECT_EQ(read_cgroup_limits(root_).cpu_count, 3);
  write_file("/sys/fs/cgroup/system.slice/memory.max", "4000");
  EXPECT_EQ(read_cgroup_limits(root_).memory_bytes, 4000);
  write_file("/sys/fs/cgroup/system.slice/nyala.service/memory.high", "3000");
  EXPECT_EQ(read_cgroup_limits(root_).memory_bytes, 3000);
}

TEST_F(CgroupTest, reads_version_1_in_a_container_that_mounts_a_subtree) {
  write_file("/proc/self/cgroup",
             "4:memory:/docker/a b/job\n3:cpuset:/\n2:cpu,cpuacct:/docker/a b");
  write_file("/proc/self/mountinfo",
             "40 30 0:31 /docker/a\\040b /cgroup/memory ro - cgroup cgroup rw,memory\n"
             "41 30 0:31 /docker/other /other ro - cgroup cgroup rw,memory\n"
             "42 30 0:32 /docker/a\\040b /cgroup/cpu ro - cgroup cgroup rw,cpu,cpuacct");
  write_file("/other/memory.limit_in_bytes", "1000");
  write_file("/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  write_file("/cgroup/memory/job/memory.limit_in_bytes", "7000");
  write_file("/cgroup/cpu/cpu.cfs_quota_us", "-1");
  write_file("/cgroup/cpu/cpu.cfs_period_us", "100000");
  EXPECT_EQ(read_cgroup_limits(root_).memory_bytes, 7000);
  EXPECT_EQ(read_cgroup_limits(root_).cpu_count, SIZE_MAX);
  write_file("/cgroup/cpu/cpu.cfs_quota_us", "200000");
  EXPECT_EQ(read_cgroup_limits(root_).cpu_count, 2);
}

}  // namespace
}  // namespace nyala
