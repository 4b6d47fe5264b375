#include "io/file/isolated_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <latch>

#include "common/check.h"
#include "io/environment.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Its operations and its destructor wait for `release`.
class HangingFile final : public File {
 public:
  HangingFile(std::latch& release, std::string& contents)
      : release_(release), contents_(contents) {}
  ~HangingFile() override { release_.wait(); }

  Result<void> read_bytes(uint64_t offset, std::span<char> output) const override {
    release_.wait();
    std::ranges::fill(output, 'r');
    return {};
  }
  Result<void> write_bytes(uint64_t offset, std::string_view bytes) override {
    release_.wait();
    contents_ = bytes;
    return {};
  }
  Result<void> sync_data() override { return read_bytes(0, {}); }
  Result<uint64_t> get_size() const override { return 0; }
  Result<void> resize_file(uint64_t size_bytes) override { return read_bytes(0, {}); }
  void write_durably(uint64_t offset, SharedBytes bytes,
                     std::move_only_function<void(Result<void>)> on_durable) override {}

 private:
  std::latch& release_;
  std::string& contents_;
};

TEST(IsolatedFile, an_abandoned_operation_does_not_use_the_buffer_of_its_caller) {
  for (const bool is_write : {false, true}) {
    std::latch release(1);
    std::string contents;
    DiskThreads threads("/disk", 1ms);
    auto file = isolate_file(std::make_shared<HangingFile>(release, contents), threads);
    std::string buffer = "first";
    const Result<void> result =
        is_write ? file->write_bytes(0, buffer) : file->read_bytes(0, buffer);
    EXPECT_EQ(result.error().code, ErrorCode::kIoError);
    buffer = "later";
    EXPECT_FALSE(file->write_bytes(0, buffer));
    EXPECT_FALSE(file->sync_data());
    file.reset();
    EXPECT_NE(threads.poll_state(), IsolationState::kResumable);

    release.count_down();
    while (threads.poll_state() != IsolationState::kResumable) std::this_thread::sleep_for(1ms);
    EXPECT_EQ(buffer, "later");
    EXPECT_EQ(contents, is_write ? "first" : "");
  }
}

TEST(IsolatedFile, a_file_is_closed_in_the_background) {
  std::latch release(1);
  std::string contents;
  DiskThreads threads("/disk", 1ms);
  auto file = std::make_shared<HangingFile>(release, contents);
  const std::weak_ptr<File> reference = file;
  isolate_file(std::move(file), threads).reset();
  release.count_down();
  threads.stop_threads();
  EXPECT_TRUE(reference.expired());
}

TEST(IsolatedFile, a_working_disk_gives_the_usual_results) {
  const auto environment = check_ok(create_real_environment({}));
  FileSystem& file_system = environment->get_file_system();
  const std::string root = fmt::format("{}/isolated-{}", ::testing::TempDir(), getpid());
  isolate_disk(file_system, root);
  check_ok(file_system.create_directories(root + "/first/second"));
  const auto file = check_ok(file_system.open_file(root + "/first/file", OpenMode::kCreate));
  std::string expected(1'300'000, '\0');
  std::ranges::generate(expected, Random(1));
  check_ok(file->write_bytes(7, expected));
  std::string actual(expected.size(), '\0');
  check_ok(file->read_bytes(7, actual));
  EXPECT_EQ(actual, expected);
  EXPECT_EQ(file->read_bytes(8, actual).error().code, ErrorCode::kCorruption);
  check_ok(file_system.remove_path(root));
  EXPECT_EQ(file_system.list_directory(root).error().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace nyala
