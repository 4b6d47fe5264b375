#include "storage/maintenance/file_usage.h"

#include <gtest/gtest.h>

#include "storage/testing/test_machine.h"

namespace nyala::storage::testing {
namespace {

TEST(FileUsageTest, does_not_report_bytes_again_that_a_cleanup_failed_to_free) {
  const TestMachine machine(/*seed=*/1, {});
  OpenFileCache cache(*machine.environment, 1);
  FileUsage usage;
  const auto simulate_cleanup = [&](uint64_t unreferenced_bytes, uint64_t newest_file_bytes) {
    const FileUsage previous = std::exchange(usage, {});
    for (uint64_t number = 0; const uint64_t size_bytes : {unreferenced_bytes, newest_file_bytes}) {
      const auto file = std::make_shared<DataFile>(cache, "store", ++number, FileKind::kFlush);
      file->size_bytes = size_bytes;
      usage.add_file(file);
    }
    usage.compute_totals();
    usage.record_cleanup(previous);
    return usage.get_reclaimable_bytes();
  };
  EXPECT_EQ(simulate_cleanup(90'000, 10'000), 90'000);
  EXPECT_EQ(simulate_cleanup(6000, 10'000), 6000);
  EXPECT_EQ(simulate_cleanup(5990, 10'020), 0);
  EXPECT_EQ(simulate_cleanup(6000, 10'000), 0);
  EXPECT_EQ(simulate_cleanup(9000, 7000), 9000);
}

}  // namespace
}  // namespace nyala::storage::testing
