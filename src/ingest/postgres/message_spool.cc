#include "ingest/postgres/message_spool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>

namespace nyala {
namespace {

std::unexpected<Error> make_spool_error(int error_number) {
  return make_error(ErrorCode::kLimitExceeded,
                    "cannot store a large source transaction in a temporary file: {}. Set TMPDIR "
                    "to a directory with space for its rows",
                    std::strerror(error_number));
}

Result<std::shared_ptr<std::FILE>> create_temporary_file() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "nyala-ingest-XXXXXX";
  if (error) return make_spool_error(error.value());
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) return make_spool_error(errno);
  unlink(path.c_str());
  if (std::FILE* file = fdopen(descriptor, "w+"))
    return std::shared_ptr<std::FILE>(file, std::fclose);
  const int error_number = errno;
  close(descriptor);
  return make_spool_error(error_number);
}

}  // namespace

Result<void> SpooledMessages::verify_checksum() const {
  if (!checksum || absl::ComputeCrc32c(bytes.get_view()) == *checksum) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the temporary file of a source transaction is damaged: size_bytes={}",
                    bytes.get_size());
}

Result<void> MessageSpool::append_message(std::string_view message) {
  ByteWriter(buffer_).write_string(message);
  return buffer_.size() > max_memory_bytes_ ? spill_buffer() : Result<void>();
}

Result<void> MessageSpool::spill_buffer() {
  if (file_ == nullptr) {
    ASSIGN_OR_RETURN(file_, create_temporary_file());
  }
  if (std::fwrite(buffer_.data(), 1, buffer_.size(), file_.get()) != buffer_.size() ||
      std::fflush(file_.get()) != 0) {
    return make_spool_error(errno);
  }
  file_checksum_ = absl::ExtendCrc32c(file_checksum_, buffer_);
  buffer_.clear();
  return {};
}

Result<SpooledMessages> MessageSpool::take_messages() {
  if (file_ == nullptr) return SpooledMessages{SharedBytes(std::exchange(buffer_, {}))};
  RETURN_IF_ERROR(spill_buffer());
  const std::shared_ptr<std::FILE> file = std::move(file_);
  const size_t size = std::ftell(file.get());
  void* const data = mmap(nullptr, size, PROT_READ, MAP_SHARED, fileno(file.get()), 0);
  if (data == MAP_FAILED) return make_spool_error(errno);
  SpooledMessages messages{SharedBytes({data, [size](void* mapping) { munmap(mapping, size); }},
                                       {static_cast<const char*>(data), size}),
                           std::exchange(file_checksum_, {})};
  RETURN_IF_ERROR(messages.verify_checksum());
  return messages;
}

}  // namespace nyala
