#include "wal/spill_file.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

/// Forwards to another file, and records the size of the largest write.
class MeasuredFile final : public File {
 public:
  explicit MeasuredFile(std::shared_ptr<File> base) : base_(std::move(base)) {}

  Result<void> read_bytes(uint64_t offset, std::span<char> output) const override {
    return base_->read_bytes(offset, output);
  }
  Result<void> write_bytes(uint64_t offset, std::string_view bytes) override {
    max_write_bytes = std::max(max_write_bytes, bytes.size());
    return base_->write_bytes(offset, bytes);
  }
  Result<void> sync_data() override { return base_->sync_data(); }
  Result<uint64_t> get_size() const override { return base_->get_size(); }
  Result<void> resize_file(uint64_t size_bytes) override { return base_->resize_file(size_bytes); }
  void write_durably(uint64_t offset, SharedBytes bytes,
                     std::move_only_function<void(Result<void>)> on_durable) override {
    base_->write_durably(offset, std::move(bytes), std::move(on_durable));
  }

  size_t max_write_bytes = 0;

 private:
  std::shared_ptr<File> base_;
};

/// Opens one file under every path.
class SingleFileSystem final : public FileSystem {
 public:
  explicit SingleFileSystem(std::shared_ptr<File> file) : file_(std::move(file)) {}

  Result<std::shared_ptr<File>> open_file(const std::string&, OpenMode) override { return file_; }
  Result<void> rename_file(const std::string&, const std::string&) override { return {}; }
  Result<void> link_file(const std::string&, const std::string&) override { return {}; }
  Result<void> remove_path(const std::string&) override { return {}; }
  Result<void> create_directories(const std::string&) override { return {}; }
  Result<void> sync_directory(const std::string&) override { return {}; }
  Result<std::vector<std::string>> list_directory(const std::string&) override { return {}; }
  Result<uint64_t> get_free_bytes(const std::string&) override { return UINT64_MAX; }
  Result<void> lock_directory(const std::string&) override { return {}; }

 private:
  std::shared_ptr<File> file_;
};

TEST(WalSpillFile, buffers_only_part_of_a_segment) {
  constexpr size_t kRecordCount = 100;
  const auto make_contents = [](size_t index) { return fmt::format("{:200000}", index); };
  const auto simulation = Simulation::create_simulation({.seed = 1});
  FileSystem& files = simulation->get_machine("host").start_process([] {}).get_file_system();
  std::string bytes;
  std::vector<WalPosition> positions;
  std::vector<RecordLocation> locations;
  for (size_t index = 0; index < kRecordCount; ++index) {
    positions.push_back({bytes.size()});
    const auto seed = get_record_seed(1, positions.back());
    locations.push_back({nullptr, bytes.size(), seed});
    write_record(bytes, seed, make_contents(index), {});
  }
  const auto segment = std::make_shared<LogFile>(
      "/segment", check_ok(files.open_file("/segment", OpenMode::kCreate)), bytes.size());
  check_ok(segment->file->write_bytes(0, bytes));
  for (RecordLocation& location : locations) location.log_file = segment;

  const auto output =
      std::make_shared<MeasuredFile>(check_ok(files.open_file("/spill", OpenMode::kCreate)));
  SingleFileSystem output_files(output);
  const WalSpillFile spill = check_ok(write_spill_file(output_files, "", {}, positions, locations));
  EXPECT_LT(output->max_write_bytes, 2 << 20);
  const WalSpillFile reopened = check_ok(read_spill_file(
      spill.log_file, [](WalPosition, std::string_view) { return Result<void>(); }));
  EXPECT_EQ(spill.offsets, reopened.offsets);
  for (size_t index = 0; index < kRecordCount; ++index) {
    EXPECT_TRUE(check_ok(read_record(spill.locate_record(positions[index]))).get_view() ==
                make_contents(index));
  }
}

}  // namespace
}  // namespace nyala
