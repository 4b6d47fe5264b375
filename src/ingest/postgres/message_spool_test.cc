#include "ingest/postgres/message_spool.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

namespace nyala {
namespace {

/// Opens the spool's unlinked file.
std::fstream open_spool_file() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    if (std::filesystem::read_symlink(entry, error).string().contains("nyala-ingest-"))
      return std::fstream(entry.path());
  }
  return {};
}

TEST(MessageSpoolTest, detects_damaged_file_before_and_after_mapping) {
  MessageSpool spool(/*max_memory_bytes=*/4);
  ASSERT_TRUE(spool.append_message("first"));
  ASSERT_TRUE(open_spool_file().seekp(1).put('F').flush());
  EXPECT_EQ(spool.take_messages().error_or(Error{}).code, ErrorCode::kUnavailable);

  ASSERT_TRUE(spool.append_message("second"));
  ASSERT_TRUE(spool.append_message("3"));
  std::fstream file = open_spool_file();
  const Result<SpooledMessages> messages = spool.take_messages();
  ASSERT_TRUE(messages);
  EXPECT_EQ(messages->bytes.get_view(), "\6second\0013");
  ASSERT_TRUE(file.seekp(1).put('S').flush());
  EXPECT_FALSE(messages->verify_checksum());
}

}  // namespace
}  // namespace nyala
