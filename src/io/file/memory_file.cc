#include "io/file/memory_file.h"

namespace nyala {
namespace {

class MemoryFile final : public File {
 public:
  explicit MemoryFile(std::string contents) : contents_(std::move(contents)) {}

  Result<void> read_bytes(uint64_t offset, std::span<char> output) const override {
    if (offset > contents_.size() || output.size() > contents_.size() - offset) {
      return make_error(ErrorCode::kCorruption, "read past the end: offset={} size_bytes={}",
                        offset, output.size());
    }
    contents_.copy(output.data(), output.size(), offset);
    return {};
  }
  Result<uint64_t> get_size() const override { return contents_.size(); }

  Result<void> write_bytes(uint64_t, std::string_view) override { return reject_write(); }
  Result<void> sync_data() override { return reject_write(); }
  Result<void> resize_file(uint64_t) override { return reject_write(); }
  void write_durably(uint64_t, SharedBytes,
                     std::move_only_function<void(Result<void>)> on_durable) override {
    on_durable(reject_write());
  }

 private:
  static Result<void> reject_write() {
    return make_error(ErrorCode::kUnsupported, "a memory file is read-only");
  }

  const std::string contents_;
};

}  // namespace

std::shared_ptr<File> make_memory_file(std::string contents) {
  return std::make_shared<MemoryFile>(std::move(contents));
}

}  // namespace nyala
