#include "io/file/file_copy.h"

#include <algorithm>

namespace nyala {

Result<void> copy_file(FileSystem& file_system, const File& source,
                       const std::string& target_path) {
  constexpr uint64_t kBufferBytes = 1 << 20;
  ASSIGN_OR_RETURN(const uint64_t size_bytes, source.get_size());
  ASSIGN_OR_RETURN(const auto target, file_system.open_file(target_path, OpenMode::kCreate));
  std::string buffer;
  for (uint64_t offset = 0; offset < size_bytes; offset += buffer.size()) {
    buffer.resize(std::min(kBufferBytes, size_bytes - offset));
    RETURN_IF_ERROR(source.read_bytes(offset, buffer));
    RETURN_IF_ERROR(target->write_bytes(offset, buffer));
  }
  return target->sync_data();
}

Result<void> link_or_copy_file(FileSystem& file_system, const std::string& source_path,
                               const std::string& target_path) {
  Result<void> linked = file_system.link_file(source_path, target_path);
  if (linked || linked.error().code != ErrorCode::kUnsupported) return linked;
  ASSIGN_OR_RETURN(const auto source, file_system.open_file(source_path, OpenMode::kRead));
  return copy_file(file_system, *source, target_path);
}

}  // namespace nyala
