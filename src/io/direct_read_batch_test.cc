#include "io/direct_read_batch.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "common/check.h"
#include "common/random.h"
#include "io/disk_isolation.h"
#include "io/environment.h"

namespace nyala {
namespace {

/// A removed file that the page cache lacks, and whose size is no multiple of kDiskBlockBytes.
/// The parameter says whether its disk is isolated.
class DirectReadBatchTest : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    for (char& byte : contents_) byte = static_cast<char>(random_());
    const std::string path = fmt::format("{}/direct-reads-{}", ::testing::TempDir(), getpid());
    if (GetParam()) isolate_disk(environment_->get_file_system(), ::testing::TempDir());
    file_ = check_ok(environment_->get_file_system().open_file(path, OpenMode::kCreate));
    check_ok(file_->write_bytes(0, contents_));
    check_ok(file_->sync_data());
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    close(descriptor);
    check_ok(environment_->get_file_system().remove_path(path));
    if (ReadBuffer buffer; !DirectReadBatch(pool_).add_read(file_, 0, 1, buffer)) {
      GTEST_SKIP() << "the kernel or the file system of " << path << " has no direct reads";
    }
  }

  const std::unique_ptr<Environment> environment_ = check_ok(create_real_environment({}));
  ReadBufferPool pool_{2 << 20};
  Random random_{1};
  std::string contents_ = std::string(1'000'003, '\0');
  std::shared_ptr<File> file_;
};

INSTANTIATE_TEST_SUITE_P(Isolation, DirectReadBatchTest, ::testing::Bool());

TEST_P(DirectReadBatchTest, the_buffered_fallback_reads_uncached_ranges) {
  std::string actual(contents_.size() - 3, '\0');
  if (!file_->start_read(3, actual)) check_ok(file_->read_bytes(3, actual));
  EXPECT_EQ(actual, contents_.substr(3));
}

TEST_P(DirectReadBatchTest, reads_unaligned_ranges_up_to_its_capacity) {
  std::vector<std::pair<size_t, size_t>> ranges{{0, kDiskBlockBytes}, {contents_.size() - 5, 5}};
  while (ranges.size() < DirectReadBatch::kMaxReadCount) {
    ranges.emplace_back(random_.draw_below(900'000), 1 + random_.draw_below(100'000));
  }
  std::vector<ReadBuffer> buffers(ranges.size() + 1);
  DirectReadBatch batch(pool_);
  for (size_t index = 0; index < ranges.size(); ++index) {
    ASSERT_TRUE(batch.add_read(file_, ranges[index].first, ranges[index].second, buffers[index]));
  }
  EXPECT_FALSE(batch.add_read(file_, 0, 1, buffers.back()));
  batch.wait_for_reads();
  for (size_t index = 0; index < ranges.size(); ++index) {
    EXPECT_TRUE(contents_.substr(ranges[index].first, ranges[index].second) ==
                std::string_view(buffers[index].bytes))
        << "index=" << index;
  }
}

TEST_P(DirectReadBatchTest, read_past_the_end_fails_alone) {
  std::array<ReadBuffer, 2> buffers;
  DirectReadBatch batch(pool_);
  ASSERT_TRUE(batch.add_read(file_, contents_.size() - 5, 6, buffers[0]));
  ASSERT_TRUE(batch.add_read(file_, 10, 6, buffers[1]));
  batch.wait_for_reads();
  EXPECT_EQ(nullptr, buffers[0].allocation);
  EXPECT_EQ(contents_.substr(10, 6), std::string_view(buffers[1].bytes));
}

TEST_P(DirectReadBatchTest, declines_a_range_that_the_page_cache_has) {
  check_ok(file_->write_bytes(5000, "unsynced"));
  ReadBuffer buffer;
  EXPECT_FALSE(DirectReadBatch(pool_).add_read(file_, 5000, 8, buffer));
}

}  // namespace
}  // namespace nyala
