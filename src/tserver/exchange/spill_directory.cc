#include "tserver/exchange/spill_directory.h"

namespace nyala {
namespace {

constexpr size_t kPageBytes = 1024;
constexpr size_t kPayloadBytes = kPageBytes - sizeof(uint64_t);

size_t count_pages(size_t payload_bytes) {
  return (payload_bytes + kPayloadBytes - 1) / kPayloadBytes;
}

}  // namespace

/// An append starts a page. Each page ends with a checksum, so that any part can be verified.
/// Offsets count only the pages' payloads.
class SpillDirectory::PagedFile final : public SpillFile {
 public:
  explicit PagedFile(SpillDirectory& directory) : directory_(directory) {}
  ~PagedFile() override { *used_bytes_ -= page_count_ * kPageBytes; }

  Result<uint64_t> append_bytes(std::string_view bytes) override {
    const size_t page_count = count_pages(bytes.size());
    RETURN_IF_ERROR(directory_.reserve_bytes(page_count * kPageBytes));
    const uint64_t first_page = page_count_.fetch_add(page_count);
    ASSIGN_OR_RETURN(File* const file, open_file());
    std::string pages(page_count * kPageBytes, '\0');
    for (size_t index = 0; index < page_count; ++index) {
      char* const page = pages.data() + index * kPageBytes;
      bytes.copy(page, kPayloadBytes, index * kPayloadBytes);
      const uint64_t checksum = hash_bytes({page, kPayloadBytes}, first_page + index);
      std::memcpy(page + kPayloadBytes, &checksum, sizeof checksum);
    }
    RETURN_IF_ERROR(file->write_bytes(first_page * kPageBytes, pages));
    return first_page * kPayloadBytes;
  }

  Result<std::string> read_bytes(uint64_t offset, size_t size_bytes) override {
    if (size_bytes == 0) return "";
    const uint64_t first_page = offset / kPayloadBytes;
    const size_t skipped_bytes = offset % kPayloadBytes;
    const size_t page_count = count_pages(skipped_bytes + size_bytes);
    std::string bytes(page_count * kPageBytes, '\0');
    ASSIGN_OR_RETURN(const File* const file, open_file());
    RETURN_IF_ERROR(file->read_bytes(first_page * kPageBytes, bytes));
    char* output = bytes.data();
    for (size_t index = 0; index < page_count; ++index) {
      std::string_view payload(bytes.data() + index * kPageBytes, kPayloadBytes);
      if (hash_bytes(payload, first_page + index) != load_unaligned<uint64_t>(payload.end())) {
        return make_error(ErrorCode::kCorruption, "a spill file has a wrong checksum: page={}",
                          first_page + index);
      }
      if (index == 0) payload.remove_prefix(skipped_bytes);
      std::memmove(output, payload.data(), payload.size());
      output += payload.size();
    }
    bytes.resize(size_bytes);
    return bytes;
  }

 private:
  Result<File*> open_file() {
    const std::scoped_lock lock(mutex_);
    if (!file_) {
      ASSIGN_OR_RETURN(file_, directory_.open_unnamed_file());
    }
    return file_.get();
  }

  SpillDirectory& directory_;
  const std::shared_ptr<std::atomic<uint64_t>> used_bytes_ = directory_.used_bytes_;
  std::atomic<uint64_t> page_count_ = 0;
  std::mutex mutex_;
  std::shared_ptr<File> file_;  ///< Guarded by mutex_.
};

std::unique_ptr<SpillFile> SpillDirectory::create_file() {
  return std::make_unique<PagedFile>(*this);
}

Result<std::shared_ptr<File>> SpillDirectory::open_unnamed_file() {
  const std::scoped_lock lock(creation_mutex_);
  const std::string path = path_ + "/query-spill";
  ASSIGN_OR_RETURN(std::shared_ptr<File> file, file_system_.open_file(path, OpenMode::kCreate));
  RETURN_IF_ERROR(file_system_.remove_path(path));
  return file;
}

Result<void> SpillDirectory::reserve_bytes(uint64_t size_bytes) {
  ASSIGN_OR_RETURN(const uint64_t free_bytes, file_system_.get_free_bytes(path_));
  const uint64_t used_bytes = *used_bytes_ += size_bytes;
  if (used_bytes + size_bytes + kReserveBytes <= free_bytes) return {};
  *used_bytes_ -= size_bytes;
  return make_error(ErrorCode::kLimitExceeded,
                    "the queries' spill files exceed their quota: spilled_bytes={} free_bytes={}",
                    used_bytes, free_bytes);
}

}  // namespace nyala
