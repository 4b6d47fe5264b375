// Immutable files that consist of checksummed extents.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/process/metrics.h"
#include "common/result.h"
#include "io/direct_read_batch.h"
#include "io/environment.h"
#include "io/file_system.h"
#include "storage/mutex.h"

namespace nyala::storage {

/// A disk transfers about this much in the time that it needs for one more request.
inline constexpr size_t kRequestCostBytes = 32 << 10;

class DataFile;

/// A request of DataFile::read_ranges, which sets `buffer`.
struct FileRange {
  std::shared_ptr<const DataFile> file;
  uint64_t offset = 0;
  uint64_t size = 0;
  ReadBuffer buffer;
};

/// Bounds the descriptors of a server's data files by closing the least recently used. Thread-safe.
class OpenFileCache {
 public:
  OpenFileCache(Environment& environment, size_t max_file_count, size_t buffer_pool_bytes = 0);

  FileSystem& get_file_system() { return file_system_; }

 private:
  friend class DataFile;

  Result<std::shared_ptr<File>> open_file(const DataFile& file);
  /// Closes the less recently used half, because the process has no descriptor left.
  void close_idle_files();
  void close_file(const DataFile& file);
  /// Returns true while the kernel has what is read, and otherwise for a pseudo-random share of the
  /// calls.
  bool draw_buffered_batch();

  FileSystem& file_system_;
  const size_t max_file_count_;
  prometheus::Counter& file_reads_;
  prometheus::Counter& file_read_bytes_;
  ReadBufferPool buffer_pool_;
  std::atomic<uint64_t> batch_count_ = 0;
  /// The consecutive ranges that the kernel's page cache had, up to a little above a threshold.
  std::atomic<size_t> cached_range_count_ = 0;
  Mutex mutex_;
  /// The most recently used file is first.
  std::list<const DataFile*> open_files_ ABSL_GUARDED_BY(mutex_);
};

/// The values are part of the file format.
enum class FileKind : uint8_t {
  kFlush = 1,  ///< Ends with a manifest.
  kMerge,      ///< Holds only extents.
};

/// Of a store's first flush, which writes no other file.
inline constexpr uint64_t kFirstFileNumber = 1;

/// Returns a name that sorts by `number`.
std::string get_file_name(uint64_t number, FileKind kind);

/// A store removes a file only when it holds the last reference to this object. Thread-safe, apart
/// from size_bytes, which is set before the file is shared.
class DataFile {
 public:
  struct ExplicitPath {
    std::string path;
  };

  DataFile(OpenFileCache& cache, ExplicitPath path, uint64_t number, FileKind kind)
      : number(number), kind(kind), path(std::move(path.path)), cache_(cache) {}
  DataFile(OpenFileCache& cache, const std::string& directory, uint64_t number, FileKind kind)
      : DataFile(cache, ExplicitPath{directory + "/" + get_file_name(number, kind)}, number, kind) {
  }
  DataFile(const DataFile&) = delete;
  ~DataFile() { cache_.close_file(*this); }

  /// These block. A missing or short file gives kCorruption.
  Result<uint64_t> read_size() const;
  Result<std::string> read_range(uint64_t offset, size_t size) const;
  /// Starts every read before it waits for one. The ranges of a file should be adjacent. Most
  /// calls read directly what the kernel's page cache lacks.
  static Result<void> read_ranges(std::span<FileRange> ranges);

  const uint64_t number;
  const FileKind kind;
  const std::string path;
  uint64_t size_bytes = 0;

 private:
  friend class OpenFileCache;

  OpenFileCache& cache_;
  // Guarded by the cache's mutex.
  mutable std::shared_ptr<File> handle_;
  mutable std::list<const DataFile*>::iterator cache_position_;
};

/// A byte range of a file, or nothing. The checksum is kept with the reference and not with the
/// bytes, so a misplaced write or a replaced file is detected too.
struct Extent {
  explicit operator bool() const { return file != nullptr; }
  /// Blocks. Errors: kCorruption, kIoError.
  Result<std::string> read_contents() const;
  /// Errors: kCorruption.
  Result<void> verify_contents(std::string_view contents) const;

  std::shared_ptr<const DataFile> file;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

/// Writes a new file under a temporary name, which is removed unless commit_file succeeds.
class DataFileWriter {
 public:
  static constexpr std::string_view kTemporarySuffix = ".tmp";
  /// The memory that a writer needs, unless an extent is large.
  static constexpr size_t kMaxBufferBytes = 512 << 10;

  DataFileWriter(FileSystem& file_system, std::shared_ptr<DataFile> file);
  DataFileWriter(const DataFileWriter&) = delete;
  ~DataFileWriter();

  /// The extent becomes readable with commit_file.
  Result<Extent> append_extent(std::string_view contents);
  /// Syncs the contents and gives the file its name. The caller syncs the directory.
  Result<void> commit_file();

  const std::shared_ptr<DataFile>& get_file() const { return file_; }

 private:
  Result<void> write_buffer();

  FileSystem& file_system_;
  std::shared_ptr<DataFile> file_;
  const std::string temporary_path_;
  std::shared_ptr<File> handle_;
  std::string buffer_;
  bool is_committed_ = false;
};

}  // namespace nyala::storage
