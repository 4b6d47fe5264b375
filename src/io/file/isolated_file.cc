#include "io/file/isolated_file.h"

#include <algorithm>
#include <atomic>

#include "io/direct_read_batch.h"

namespace nyala {
namespace {

/// An abandoned operation must not use its caller's buffer, so it gets a copy, of at most this
/// size.
constexpr size_t kMaxCopyBytes = 512 << 10;

class IsolatedFile final : public File, public DirectReadSource {
 public:
  IsolatedFile(std::shared_ptr<File> file, DiskThreads& threads)
      : file_(std::move(file)),
        source_(dynamic_cast<const DirectReadSource*>(file_.get())),
        threads_(threads) {}
  IsolatedFile(const IsolatedFile&) = delete;
  ~IsolatedFile() override { threads_.release_in_background(std::move(file_)); }

  Result<void> read_bytes(uint64_t offset, std::span<char> output) const override {
    if (output.empty() || try_read_cached_bytes(offset, output)) return {};
    for (size_t position = 0; position < output.size(); position += kMaxCopyBytes) {
      const size_t size = std::min(kMaxCopyBytes, output.size() - position);
      const auto buffer = std::make_shared_for_overwrite<char[]>(size);
      RETURN_IF_ERROR(threads_.run_operation(DeviceAccess::kCertain, [=, file = file_] {
        return file->read_bytes(offset + position, {buffer.get(), size});
      }));
      std::copy_n(buffer.get(), size, &output[position]);
    }
    return {};
  }

  bool start_read(uint64_t offset, std::span<char> output) const override {
    if (output.empty() || try_read_cached_bytes(offset, output)) return true;
    const size_t size = std::min(kMaxCopyBytes, output.size());
    const auto buffer = std::make_shared_for_overwrite<char[]>(size);
    const Result<bool> is_filled =
        threads_.run_operation(DeviceAccess::kPossible, [=, file = file_]() -> Result<bool> {
          return file->start_read(offset, {buffer.get(), size});
        });
    if (!is_filled.value_or(false) || size != output.size()) return false;
    std::copy_n(buffer.get(), size, output.data());
    return true;
  }

  void disable_read_ahead() override { file_->disable_read_ahead(); }

  Result<void> write_bytes(uint64_t offset, std::string_view bytes) override {
    for (size_t position = 0; position < bytes.size(); position += kMaxCopyBytes) {
      RETURN_IF_ERROR(threads_.run_operation(
          DeviceAccess::kPossible,
          [=, file = file_, copy = std::string(bytes.substr(position, kMaxCopyBytes))] {
            return file->write_bytes(offset + position, copy);
          }));
    }
    return {};
  }

  Result<void> sync_data() override {
    return threads_.run_operation(DeviceAccess::kCertain,
                                  [file = file_] { return file->sync_data(); });
  }

  Result<uint64_t> get_size() const override {
    return threads_.run_operation(DeviceAccess::kPossible,
                                  [file = file_] { return file->get_size(); });
  }

  Result<void> resize_file(uint64_t size_bytes) override {
    return threads_.run_operation(DeviceAccess::kPossible,
                                  [=, file = file_] { return file->resize_file(size_bytes); });
  }

  void write_durably(uint64_t offset, SharedBytes bytes,
                     std::move_only_function<void(Result<void>)> on_durable) override {
    file_->write_durably(offset, std::move(bytes), std::move(on_durable));
  }

  CacheState get_cache_state(uint64_t offset, uint64_t size) const override {
    return source_ != nullptr ? source_->get_cache_state(offset, size) : CacheState::kUnknown;
  }

  int get_direct_descriptor() const override {
    if (!is_direct_descriptor_open_) {
      const Result<int> descriptor = threads_.run_operation(
          DeviceAccess::kPossible,
          [source = std::shared_ptr<const DirectReadSource>(file_, source_)]() -> Result<int> {
            return source->get_direct_descriptor();
          });
      if (!descriptor) return -1;
      is_direct_descriptor_open_ = true;
    }
    return source_->get_direct_descriptor();
  }

  ReadLimiter& get_read_limiter() const override { return source_->get_read_limiter(); }
  DiskThreads* get_disk_threads() const override { return &threads_; }

 private:
  /// The check comes first, because start_read may block while it starts to read the rest.
  bool try_read_cached_bytes(uint64_t offset, std::span<char> output) const {
    return get_cache_state(offset, output.size()) == CacheState::kCached &&
           file_->start_read(offset, output);
  }

  std::shared_ptr<File> file_;
  /// The same object, or null.
  const DirectReadSource* const source_;
  DiskThreads& threads_;
  mutable std::atomic<bool> is_direct_descriptor_open_ = false;
};

}  // namespace

std::shared_ptr<File> isolate_file(std::shared_ptr<File> file, DiskThreads& threads) {
  return std::make_shared<IsolatedFile>(std::move(file), threads);
}

}  // namespace nyala
