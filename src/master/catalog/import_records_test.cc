#include "master/catalog/import_records.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

pb::UpdateImportRecordRequest make_request(int64_t key, uint64_t owner_id, uint64_t sequence,
                                           bool is_finished = false) {
  pb::UpdateImportRecordRequest request;
  pb::ImportRecord& record = *request.mutable_record();
  record.set_first_key_high(key);
  record.mutable_revision()->set_owner_id(owner_id);
  record.mutable_revision()->set_sequence(sequence);
  record.set_is_finished(is_finished);
  return request;
}

TEST(ImportRecordsTest, delayed_update_does_not_reopen_a_finished_record) {
  pb::ImportRecordList list;
  ASSERT_TRUE(update_import_record(list, make_request(1, 7, 2, /*is_finished=*/true)));
  EXPECT_TRUE(update_import_record(list, make_request(1, 7, 1)));
  EXPECT_EQ(list_unfinished_imports(list, {}).records_size(), 0);
}

TEST(ImportRecordsTest, only_the_last_owner_can_finish) {
  pb::ImportRecordList list;
  ASSERT_TRUE(update_import_record(list, make_request(1, 7, 2)));
  pb::UpdateImportRecordRequest takeover = make_request(1, 8, 1);
  *takeover.mutable_replaced_revision() = make_request(1, 7, 1).record().revision();
  EXPECT_FALSE(update_import_record(list, takeover));
  takeover.mutable_replaced_revision()->set_sequence(2);
  EXPECT_TRUE(update_import_record(list, takeover));
  EXPECT_TRUE(update_import_record(list, takeover));
  EXPECT_TRUE(update_import_record(list, make_request(1, 8, 2, /*is_finished=*/true)));
  EXPECT_FALSE(update_import_record(list, make_request(1, 7, 3, /*is_finished=*/true)));
}

TEST(ImportRecordsTest, finished_records_evict_no_unfinished_one) {
  pb::ImportRecordList list;
  for (int key = 0; key < kMaxImportRecordCount + 10; ++key)
    ASSERT_TRUE(update_import_record(list, make_request(key, 7, 1, /*is_finished=*/key > 0)));
  EXPECT_EQ(list.records_size(), kMaxImportRecordCount + 1);
  EXPECT_EQ(list_unfinished_imports(list, {}).records_size(), 1);
}

}  // namespace
}  // namespace nyala
