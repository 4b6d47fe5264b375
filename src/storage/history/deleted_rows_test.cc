#include "storage/history/deleted_rows.h"

#include <gtest/gtest.h>

namespace nyala::storage {
namespace {

TEST(DeletedRows, keeps_the_keys_that_were_inserted_last) {
  MemoryAccount account;
  DeletedRows rows(account);
  for (uint64_t key = 1; key <= DeletedRows::kMaxKeyCount + 10; ++key) {
    rows.add_row(key, {key}, {key});
  }
  DeletedRows decoded(account);
  ASSERT_TRUE(decoded.decode_rows(rows.encode_rows()));
  for (const DeletedRows* each : {&rows, &decoded}) {
    EXPECT_FALSE(each->was_inserted_after(10, {9}));
    EXPECT_FALSE(each->was_inserted_after(0, {10}));
    EXPECT_TRUE(each->was_inserted_after(11, {10}));
    EXPECT_FALSE(each->was_inserted_after(11, {11}));
    EXPECT_TRUE(each->has_purged_key({9}));
    EXPECT_FALSE(each->has_purged_key({10}));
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
    EXPECT_TRUE(rows.was_inserted_after(0, {8000}));
    EXPECT_FALSE(rows.was_inserted_after(1, {8000}));
    rows.add_row(5000, {5000 * scale}, deletion_time);
    EXPECT_FALSE(rows.was_inserted_after(0, {8000}));
  }
}

}  // namespace
}  // namespace nyala::storage
