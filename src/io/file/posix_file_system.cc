#include "io/file/posix_file_system.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <mutex>
#include <set>

#include "common/check.h"
#include "io/direct_read_batch.h"
#include "io/read_limiter.h"
#include "io/resource_errors.h"

namespace nyala {
namespace {

ErrorCode get_error_code(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EXDEV:
      return ErrorCode::kUnsupported;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      return ErrorCode::kDiskFull;
    default:
      return classify_error_number(error_number, ErrorCode::kIoError);
  }
}

std::unexpected<Error> make_system_error(std::string_view operation, std::string_view path,
                                         int error_number = errno) {
  return make_error(get_error_code(error_number), "{} {}: {}", operation, path,
                    std::generic_category().message(error_number));
}

class FileDescriptor {
 public:
  explicit FileDescriptor(int number = -1) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor() {
    if (number_ >= 0) close(number_);
  }

  int get_number() const { return number_; }

 private:
  int number_;
};

Result<FileDescriptor> open_descriptor(const std::string& path, int flags) {
  const int number = TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (number < 0) return make_system_error("open", path);
  return FileDescriptor(number);
}

/// Opens the file of `descriptor` again, which may have been renamed or removed meanwhile.
Result<FileDescriptor> reopen_descriptor(const FileDescriptor& descriptor, int flags) {
  return open_descriptor(fmt::format("/proc/self/fd/{}", descriptor.get_number()), flags);
}

class PosixFile final : public File,
                        public DirectReadSource,
                        public std::enable_shared_from_this<PosixFile> {
 public:
  PosixFile(std::string path, FileDescriptor descriptor, EventLoop& loop,
            ThreadPool& durable_writer)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        loop_(loop),
        durable_writer_(durable_writer) {}

  Result<void> read_bytes(uint64_t offset, std::span<char> output) const override {
    while (!output.empty()) {
      const ssize_t size =
          TEMP_FAILURE_RETRY(pread(descriptor_.get_number(), output.data(), output.size(), offset));
      if (size < 0) return make_system_error("read", path_);
      if (size == 0) {
        return make_error(ErrorCode::kCorruption, "read {}: the file ends before offset {}", path_,
                          offset + output.size());
      }
      output = output.subspan(size);
      offset += size;
    }
    return {};
  }

  bool start_read(uint64_t offset, std::span<char> output) const override {
    const iovec buffer{output.data(), output.size()};
    const auto position = static_cast<off_t>(offset);
    // With RWF_NOWAIT, Linux starts to read the pages that are not cached.
    const ssize_t size = preadv2(descriptor_.get_number(), &buffer, 1, position, RWF_NOWAIT);
    if (std::cmp_equal(size, output.size())) return true;
    if (size >= 0 || errno != EAGAIN) {
      posix_fadvise(descriptor_.get_number(), position, std::ssize(output), POSIX_FADV_WILLNEED);
    }
    return false;
  }

  CacheState get_cache_state(uint64_t offset, uint64_t size) const override {
    // The C library's headers may lack cachestat.
    constexpr int kCachestatNumber = 451;
    static const auto kPageBytes = static_cast<uint64_t>(sysconf(_SC_PAGESIZE));
    const std::array range{offset, size};
    // The first is the number of cached pages.
    std::array<uint64_t, 5> counts{};
    if (syscall(kCachestatNumber, descriptor_.get_number(), range.data(), counts.data(), 0) != 0)
      return CacheState::kUnknown;
    const uint64_t page_count = (offset + size - 1) / kPageBytes - offset / kPageBytes + 1;
    return counts[0] < page_count ? CacheState::kNotCached : CacheState::kCached;
  }

  int get_direct_descriptor() const override {
    std::call_once(direct_read_flag_, [this] {
      direct_read_descriptor_ =
          reopen_descriptor(descriptor_, O_RDONLY | O_DIRECT).value_or(FileDescriptor());
      struct stat status{};
      fstat(descriptor_.get_number(), &status);
      read_limiter_ = &ReadLimiter::get_device_limiter(status.st_dev);
    });
    return direct_read_descriptor_.get_number();
  }

  ReadLimiter& get_read_limiter() const override { return *read_limiter_; }

  void disable_read_ahead() override {
    posix_fadvise(descriptor_.get_number(), 0, 0, POSIX_FADV_RANDOM);
  }

  Result<void> write_bytes(uint64_t offset, std::string_view bytes) override {
    return write_all(descriptor_, offset, bytes);
  }

  Result<void> sync_data() override {
    // The kernel reports a failed writeback once, and the next fdatasync succeeds without the data.
    if (fdatasync(descriptor_.get_number()) != 0) {
      sync_error_number_ = errno;
      discard_cached_pages();
    }
    if (sync_error_number_ != 0) return make_system_error("sync", path_, sync_error_number_);
    return {};
  }

  Result<uint64_t> get_size() const override {
    struct stat status{};
    if (fstat(descriptor_.get_number(), &status) != 0) return make_system_error("stat", path_);
    return status.st_size;
  }

  Result<void> resize_file(uint64_t size_bytes) override {
    ASSIGN_OR_RETURN(const uint64_t current_size, get_size());
    const int number = descriptor_.get_number();
    if (size_bytes > current_size) {
      if (current_size == 0) disable_copy_on_write();
      const int error_number = posix_fallocate(number, current_size, size_bytes - current_size);
      if (error_number != 0) return make_system_error("allocate", path_, error_number);
    } else if (ftruncate(number, size_bytes) != 0) {
      return make_system_error("truncate", path_);
    }
    return {};
  }

  void write_durably(uint64_t offset, SharedBytes bytes,
                     std::move_only_function<void(Result<void>)> on_durable) override {
    NYALA_CHECK(offset % kDiskBlockBytes == 0 && bytes.get_size() % kDiskBlockBytes == 0,
                "offset={} size={}", offset, bytes.get_size());
    durable_writer_.submit_task([self = shared_from_this(), offset, bytes = std::move(bytes),
                                 on_durable = std::move(on_durable)]() mutable {
      Result<void> result = self->write_direct(offset, bytes.get_view());
      if (!result) self->discard_cached_pages();
      self->loop_.post_task([result = std::move(result),
                             on_durable = std::move(on_durable)]() mutable { on_durable(result); });
    });
  }

 private:
  /// Pages whose writeback has failed stay readable, and would pass for durable after a restart.
  void discard_cached_pages() const {
    posix_fadvise(descriptor_.get_number(), 0, 0, POSIX_FADV_DONTNEED);
  }

  /// Otherwise btrfs allocates for each overwrite, which fails on a full disk. Other file systems
  /// reject the flag.
  void disable_copy_on_write() const {
    if (int flags = 0; ioctl(descriptor_.get_number(), FS_IOC_GETFLAGS, &flags) == 0) {
      flags |= FS_NOCOW_FL;
      ioctl(descriptor_.get_number(), FS_IOC_SETFLAGS, &flags);
    }
  }

  Result<void> write_all(const FileDescriptor& descriptor, uint64_t offset,
                         std::string_view bytes) {
    while (!bytes.empty()) {
      const ssize_t size =
          TEMP_FAILURE_RETRY(pwrite(descriptor.get_number(), bytes.data(), bytes.size(), offset));
      if (size < 0) return make_system_error("write", path_);
      bytes.remove_prefix(size);
      offset += size;
    }
    return {};
  }

  /// Requires the durable writer's thread.
  Result<void> write_direct(uint64_t offset, std::string_view bytes) {
    if (direct_descriptor_.get_number() < 0) {
      ASSIGN_OR_RETURN(direct_descriptor_, reopen_descriptor(descriptor_, O_WRONLY | O_DSYNC));
      // A file system without O_DIRECT rejects this; O_DSYNC alone is as durable.
      fcntl(direct_descriptor_.get_number(), F_SETFL, O_DIRECT);
    }
    struct alignas(kDiskBlockBytes) DiskBlock {
      char bytes[kDiskBlockBytes];
    };
    thread_local std::vector<DiskBlock> blocks;
    constexpr size_t kMaxCopyBytes = 4 << 20;
    const size_t block_count = std::min(bytes.size(), kMaxCopyBytes) / kDiskBlockBytes;
    if (block_count > blocks.size()) blocks = std::vector<DiskBlock>(block_count);
    char* const aligned = reinterpret_cast<char*>(blocks.data());
    for (size_t position = 0; position < bytes.size(); position += kMaxCopyBytes) {
      RETURN_IF_ERROR(write_all(direct_descriptor_, offset + position,
                                {aligned, bytes.copy(aligned, kMaxCopyBytes, position)}));
    }
    return {};
  }

  const std::string path_;
  const FileDescriptor descriptor_;
  FileDescriptor direct_descriptor_;
  mutable std::once_flag direct_read_flag_;
  mutable FileDescriptor direct_read_descriptor_;
  mutable ReadLimiter* read_limiter_ = nullptr;
  std::atomic<int> sync_error_number_ = 0;
  EventLoop& loop_;
  ThreadPool& durable_writer_;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(EventLoop& loop, ThreadPool& durable_writer)
      : loop_(loop), durable_writer_(durable_writer) {}

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    const int flags = mode == OpenMode::kRead        ? O_RDONLY
                      : mode == OpenMode::kReadWrite ? O_RDWR
                                                     : O_RDWR | O_CREAT | O_TRUNC;
    ASSIGN_OR_RETURN(FileDescriptor descriptor, open_descriptor(path, flags));
    // Otherwise a cached read may wait for the file system's journal. Only the owner may set this.
    fcntl(descriptor.get_number(), F_SETFL, O_NOATIME);
    return std::make_shared<PosixFile>(path, std::move(descriptor), loop_, durable_writer_);
  }

  Result<void> rename_file(const std::string& source, const std::string& target) override {
    if (rename(source.c_str(), target.c_str()) != 0) return make_system_error("rename", source);
    return {};
  }

  Result<void> link_file(const std::string& source, const std::string& target) override {
    if (link(source.c_str(), target.c_str()) == 0) return {};
    const int error_number = errno;
    auto failure = make_system_error("link", source, error_number);
    // File systems without hard links differ in their error numbers.
    if (std::ranges::contains(std::array{EPERM, EACCES, EOPNOTSUPP, ENOSYS, EMLINK}, error_number))
      failure.error().code = ErrorCode::kUnsupported;
    return failure;
  }

  Result<void> remove_path(const std::string& path) override {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (error) return make_system_error("remove", path, error.value());
    return {};
  }

  Result<void> create_directories(const std::string& path) override {
    // The first parent_path removes only the trailing separator, which `path` may have too.
    const std::string parent = (std::filesystem::absolute(path) / "").parent_path().parent_path();
    if (is_root_directory(path)) {
      if (access(path.c_str(), F_OK) == 0) return {};
      return make_error(ErrorCode::kIoError, "the directory is missing: path={}", path);
    }
    int status = mkdir(path.c_str(), S_IRWXU);
    if (status != 0 && errno == ENOENT) {
      RETURN_IF_ERROR(create_directories(parent));
      status = mkdir(path.c_str(), S_IRWXU);
    }
    if (status != 0 && errno != EEXIST) return make_system_error("create directory", path);
    // An existing directory may be from a process that was killed before it synced the parent.
    return status == 0 || access(parent.c_str(), R_OK) == 0 ? sync_directory(parent)
                                                            : Result<void>{};
  }

  Result<void> sync_directory(const std::string& path) override {
    ASSIGN_OR_RETURN(const FileDescriptor descriptor,
                     open_descriptor(path.empty() ? "." : path, O_RDONLY | O_DIRECTORY));
    if (fsync(descriptor.get_number()) != 0) return make_system_error("sync", path);
    return {};
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error); !error && entry != end(entry);
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_system_error("list", path, error.value());
    std::ranges::sort(names);
    return names;
  }

  Result<uint64_t> get_free_bytes(const std::string& path) override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    if (error) return make_system_error("measure free space of", path, error.value());
    return space.available;
  }

  Result<void> lock_directory(const std::string& path) override {
    add_root_directory(path);
    ASSIGN_OR_RETURN(FileDescriptor descriptor, open_descriptor(path, O_RDONLY | O_DIRECTORY));
    if (flock(descriptor.get_number(), LOCK_EX | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK) return make_system_error("lock", path);
      return make_error(ErrorCode::kAlreadyExists, "{} is in use by another process", path);
    }
    const std::lock_guard lock(mutex_);
    locked_directories_.push_back(std::move(descriptor));
    return {};
  }

 private:
  static std::filesystem::path normalize_path(const std::string& path) {
    return (std::filesystem::absolute(path) / "").lexically_normal();
  }

  void add_root_directory(const std::string& path) {
    const std::lock_guard lock(mutex_);
    root_directories_.insert(normalize_path(path));
  }

  bool is_root_directory(const std::string& path) {
    const std::lock_guard lock(mutex_);
    return root_directories_.contains(normalize_path(path));
  }

  EventLoop& loop_;
  ThreadPool& durable_writer_;
  std::mutex mutex_;
  std::vector<FileDescriptor> locked_directories_;  ///< Guarded by mutex_.
  /// The paths that lock_directory has got. A missing one is on an unmounted disk, so
  /// create_directories must not create it on the parent file system. Guarded by mutex_.
  std::set<std::filesystem::path> root_directories_;
};

}  // namespace

std::unique_ptr<FileSystem> create_posix_file_system(EventLoop& loop, ThreadPool& durable_writer) {
  return std::make_unique<PosixFileSystem>(loop, durable_writer);
}

}  // namespace nyala
