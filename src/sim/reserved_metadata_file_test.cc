#include "io/file/reserved_metadata_file.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

std::string make_contents(size_t version) {
  return fmt::format("{:04}{:{}}", version, "", 9 * version);
}

TEST(ReservedMetadataFile, is_replaced_repeatedly_on_a_full_disk) {
  const auto simulation = Simulation::create_simulation({});
  SimulatedMachine& machine = simulation->get_machine("host");
  FileSystem& file_system = machine.start_process([] {}).get_file_system();
  for (size_t version = 0; version < 20; ++version) {
    machine.set_disk_full(version % 10 != 0);
    ASSERT_TRUE(write_reserved_metadata_file(file_system, "/file", 1, make_contents(version)));
    EXPECT_EQ(check_ok(read_reserved_metadata_file(file_system, "/file", 1)),
              make_contents(version));
  }
  EXPECT_EQ(
      write_reserved_metadata_file(file_system, "/file", 1, std::string(1 << 20, 'x')).error().code,
      ErrorCode::kDiskFull);
}

TEST(ReservedMetadataFile, never_returns_contents_older_than_the_last_successful_write) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const auto simulation = Simulation::create_simulation({.seed = seed});
    Random& random = simulation->get_random();
    SimulatedMachine& machine = simulation->get_machine("host");
    check_ok(write_reserved_metadata_file(machine.start_process([] {}).get_file_system(), "/file",
                                          1, make_contents(0)));
    size_t written_version = 0;
    for (size_t version = 1; version < 200; ++version) {
      random.draw_bool(0.5) ? machine.cut_power() : machine.kill_process();
      FileSystem& file_system = machine.start_process([] {}).get_file_system();
      const std::string contents = check_ok(read_reserved_metadata_file(file_system, "/file", 1));
      ASSERT_EQ(contents, make_contents(std::stoul(contents)));
      ASSERT_GE(std::stoul(contents), written_version) << "seed=" << seed;
      machine.set_disk_full(random.draw_bool(0.6));
      machine.cut_power_after(random.draw_below(20));
      if (write_reserved_metadata_file(file_system, "/file", 1, make_contents(version))) {
        written_version = version;
      }
    }
  }
}

}  // namespace
}  // namespace nyala
