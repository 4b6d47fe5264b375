#include "ingest/postgres/replication_messages.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

using namespace std::string_view_literals;

/// Changes the key of table 7 from "x" to "yz", and keeps a second value.
constexpr std::string_view kUpdateMessage = "U\0\0\0\7K\0\2t\0\0\0\1xnN\0\2t\0\0\0\2yzu"sv;
/// Table 7 has the key "id" of type 23.
constexpr std::string_view kRelationMessage =
    "R\0\0\0\7s\0t\0d\0\1\1id\0\0\0\0\x17\xff\xff\xff\xff"sv;

TEST(ReplicationMessagesTest, decodes_update_of_key) {
  RowMessage row;
  ASSERT_TRUE(decode_row_message(kUpdateMessage, row));
  EXPECT_TRUE(is_identity_update(kUpdateMessage));
  EXPECT_EQ(row.table_oid, 7U);
  EXPECT_EQ(row.old_tuple.at(0).text, "x");
  EXPECT_EQ(row.old_tuple.at(1).kind, TupleValue::Kind::kNull);
  EXPECT_EQ(row.new_tuple.at(0).text, "yz");
  EXPECT_EQ(row.new_tuple.at(1).kind, TupleValue::Kind::kUnchanged);
}

TEST(ReplicationMessagesTest, rejects_truncated_and_extended_messages) {
  const auto check_sizes = [](std::string_view message, const auto& decode) {
    EXPECT_TRUE(decode(message));
    EXPECT_FALSE(decode(std::string(message) + 'n'));
    for (size_t size = 1; size < message.size(); ++size)
      EXPECT_FALSE(decode(message.substr(0, size))) << "kind=" << message[0] << " size=" << size;
  };
  RowMessage row;
  check_sizes(kUpdateMessage,
              [&](std::string_view message) { return decode_row_message(message, row); });
  check_sizes(kRelationMessage, decode_relation_message);
  check_sizes("T\0\0\0\1\0\0\0\0\7"sv, decode_truncate_message);
  check_sizes('B' + std::string(20, '\xff'), decode_begin_message);
  check_sizes('C' + std::string(25, '\xff'), decode_commit_message);
  check_sizes('k' + std::string(17, '\xff'), decode_stream_message);
}

TEST(ReplicationMessagesTest, converts_lsn_text) {
  EXPECT_EQ(parse_lsn("1A/F0000002"), Lsn{0x1af0000002});
  EXPECT_EQ(format_lsn({0x1a00000002}), "1A/2");
  EXPECT_FALSE(parse_lsn("1A"));
}

}  // namespace
}  // namespace nyala
