#include "io/file/boot_record.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "common/check.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;

class BootRecordTest : public testing::Test {
 protected:
  BootRecordTest() { NYALA_CHECK(mkdtemp(root_.data()) != nullptr); }
  ~BootRecordTest() override { fs::remove_all(root_); }

  std::shared_ptr<BootRecord> map_record(const std::string& directory_name, ServerId server_id,
                                         uint64_t wal_position = 0) {
    fs::create_directory(root_ + directory_name);
    return check_ok(map_boot_record(root_ + "/runtime", root_ + directory_name, server_id,
                                    {wal_position, root_ + directory_name}));
  }

  std::shared_ptr<BootRecord> map_image_record(const std::string& directory_name,
                                               uint64_t wal_position, uint64_t token = 1) {
    fs::create_directory(root_ + directory_name);
    return check_ok(map_boot_record(root_ + "/runtime", root_ + directory_name, {1},
                                    {wal_position, root_ + "/original", token}));
  }

  std::string root_ = fs::temp_directory_path() / "nyala-boot-record-XXXXXX";
};

TEST_F(BootRecordTest, keeps_the_record_of_a_directory_that_another_server_cannot_see) {
  map_record("/master", {1})->wal_position = 7;
  fs::remove(root_ + "/master");
  map_record("/tserver", {2});
  EXPECT_EQ(map_record("/master", {1})->wal_position, 7);
}

TEST_F(BootRecordTest, does_not_apply_to_a_copy_in_another_directory) {
  map_record("/original", {1})->wal_position = 7;
  EXPECT_EQ(map_record("/copy", {1})->wal_position, 0);
}

TEST_F(BootRecordTest, follows_a_directory_that_was_moved_after_its_last_write) {
  map_record("/original", {1})->wal_position = 7;
  EXPECT_EQ(map_record("/moved", {1}, 7)->wal_position, 7);
}

TEST_F(BootRecordTest, does_not_apply_to_a_complete_copy_while_the_original_runs) {
  const std::shared_ptr<BootRecord> original = map_record("/original", {1});
  original->wal_position = 7;
  EXPECT_EQ(map_record("/copy", {1}, 7)->wal_position, 0);
}

TEST_F(BootRecordTest, refutes_every_image_under_a_new_path) {
  map_record("/original", {1})->wal_position = 7;
  for (const char* name : {"/first", "/second", "/original"}) {
    EXPECT_EQ(map_image_record(name, 3)->wal_position.exchange(4), 7) << name;
  }
}

TEST_F(BootRecordTest, refutes_a_later_image_but_not_the_restart_of_a_trusted_one) {
  map_record("/original", {1})->wal_position = 7;
  {
    const std::shared_ptr<BootRecord> record = map_image_record("/original", 3);
    record->wal_position = 4;
    record->token = 9;
  }
  EXPECT_EQ(map_image_record("/original", 4, 9)->wal_position, 4);
  EXPECT_EQ(map_image_record("/original", 5)->wal_position, 7);
}

TEST_F(BootRecordTest, a_copy_that_has_run_does_not_refute_its_original) {
  map_record("/original", {1})->wal_position = 7;
  map_image_record("/copy", 7)->wal_position = 9;
  EXPECT_LE(map_record("/original", {1}, 7)->wal_position, 7);
}

TEST_F(BootRecordTest, removes_the_records_of_earlier_boots) {
  map_record("/master", {1});
  const std::string path = root_ + "/runtime/boot-record-v2-earlier-0000000000000001";
  std::ofstream(path) << "contents";
  map_record("/master", {1});
  EXPECT_FALSE(fs::exists(path));
}

}  // namespace
}  // namespace nyala
