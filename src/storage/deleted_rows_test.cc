#include "storage/deleted_rows.h"

#include <gtest/gtest.h>

namespace nyala::storage {
namespace {

TEST(DeletedRows, reports_a_forgotten_key_for_every_key) {
  MemoryAccount account;
  DeletedRows rows(account);
  for (uint64_t key = 1; key <= DeletedRows::kMaxKeyCount + 10; ++key) {
    rows.add_row(key, {key}, {key});
  }
  DeletedRows decoded(account);
  ASSERT_TRUE(decoded.decode_rows(rows.encode_rows()));
  for (const DeletedRows* each : {&rows, &decoded}) {
    EXPECT_TRUE(each->may_be_inserted_after(0, {9}));
    EXPECT_FALSE(each->may_be_inserted_after(0, {10}));
    EXPECT_TRUE(each->may_be_inserted_after(11, {10}));
    EXPECT_FALSE(each->may_be_inserted_after(11, {11}));
  }
}

// After an upgrade, only a replica that has replayed a row's insert knows its time.
TEST(DeletedRows, answers_alike_with_and_without_the_times_of_earlier_rows) {
  MemoryAccount account;
  const Timestamp deletion_time = add_duration({}, std::chrono::hours(2));
  for (const uint64_t scale : {0, 1}) {
    DeletedRows rows(account);
    rows.add_row(0, {9000}, {9001});
    for (uint64_t key = 1; key < 5000; ++key) rows.add_row(key, {key * scale}, {9002});
    EXPECT_TRUE(rows.may_be_inserted_after(0, {8000}));
    EXPECT_FALSE(rows.may_be_inserted_after(1, {8000}));
    rows.add_row(5000, {5000 * scale}, deletion_time);
    EXPECT_TRUE(rows.may_be_inserted_after(1, {8000}));
  }
}

}  // namespace
}  // namespace nyala::storage
