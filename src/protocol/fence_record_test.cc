#include "protocol/fence_record.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

pb::FenceRecord make_record(uint64_t epoch, std::initializer_list<uint64_t> server_ids) {
  pb::FenceRecord record;
  record.set_epoch(epoch);
  for (const uint64_t server_id : server_ids) {
    pb::FenceRecord::Server& server = *record.add_servers();
    server.set_server_id(server_id);
    server.set_epoch(epoch);
  }
  return record;
}

TEST(FenceRecordTest, merges_to_the_same_record_in_either_order) {
  const pb::FenceRecord earlier = make_record(2, {5, 9});
  const pb::FenceRecord later = make_record(3, {1, 5});
  pb::FenceRecord forward = earlier;
  pb::FenceRecord backward = later;
  EXPECT_TRUE(merge_fence_record(forward, later));
  EXPECT_TRUE(merge_fence_record(backward, earlier));
  EXPECT_EQ(forward.SerializeAsString(), backward.SerializeAsString());
  EXPECT_FALSE(merge_fence_record(forward, earlier));
  EXPECT_EQ(forward.epoch(), 3);
  for (const auto& [server_id, expected_epoch] : {std::pair(1U, 3), {5, 3}, {7, 0}, {9, 2}}) {
    EXPECT_EQ(get_min_registration_epoch(forward, {server_id}), expected_epoch);
  }
}

}  // namespace
}  // namespace nyala
