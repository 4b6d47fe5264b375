#include "tserver/exchange/spill_directory.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

class SpillDirectoryTest : public testing::Test {
 protected:
  SpillDirectoryTest() { check_ok(file_system_.create_directories("/data")); }

  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({});
  SimulatedMachine& machine_ = simulation_->get_machine("server");
  FileSystem& file_system_ = machine_.start_process([] {}).get_file_system();
  SpillDirectory directory_{file_system_, "/data"};
};

TEST_F(SpillDirectoryTest, reads_any_part_of_an_append_and_leaves_no_name) {
  const std::unique_ptr<SpillFile> file = directory_.create_file();
  Random random(1);
  std::vector<std::pair<uint64_t, std::string>> appends;
  for (const size_t size_bytes : {0, 1, 1015, 1016, 1017, 2032, 50'000}) {
    std::string bytes(size_bytes, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random.draw_uint64());
    appends.emplace_back(check_ok(file->append_bytes(bytes)), bytes);
  }
  for (const auto& [offset, bytes] : appends) {
    EXPECT_EQ(check_ok(file->read_bytes(offset, bytes.size())), bytes);
    for (int repeat = 0; repeat < 20; ++repeat) {
      const size_t first = random.draw_below(bytes.size() + 1);
      const size_t size_bytes = random.draw_below(bytes.size() - first + 1);
      EXPECT_EQ(check_ok(file->read_bytes(offset + first, size_bytes)),
                bytes.substr(first, size_bytes));
    }
  }
  EXPECT_TRUE(check_ok(file_system_.list_directory("/data")).empty());
}

TEST_F(SpillDirectoryTest, rejects_an_append_without_free_space) {
  const std::unique_ptr<SpillFile> file = directory_.create_file();
  const uint64_t offset = check_ok(file->append_bytes("first"));
  machine_.set_disk_full(true);
  EXPECT_EQ(file->append_bytes("second").error().code, ErrorCode::kLimitExceeded);
  EXPECT_EQ(check_ok(file->read_bytes(offset, 5)), "first");
}

}  // namespace
}  // namespace nyala
