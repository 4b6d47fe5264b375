#include "interchange/backup/object_reader.h"

#include <arrow/buffer.h>
#include <arrow/io/file.h>
#include <arrow/io/memory.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

namespace nyala {
namespace {

constexpr uint64_t kMaxInMemoryBytes = 128 << 20;

using InputStream = std::shared_ptr<arrow::io::RandomAccessFile>;

Result<InputStream> copy_to_memory(const BackupStore& store, const pb::BackupObject& object,
                                   const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const auto copy,
                   convert_result(arrow::io::BufferOutputStream::Create(object.size_bytes())));
  RETURN_IF_ERROR(store.verify_object(object, stop_token, copy));
  ASSIGN_OR_RETURN(auto bytes, convert_result(copy->Finish()));
  return std::make_shared<arrow::io::BufferReader>(std::move(bytes));
}

Result<InputStream> copy_to_file(const BackupStore& store, const pb::BackupObject& object,
                                 const std::stop_token& stop_token) {
  std::error_code ignored_error;
  std::string path = std::filesystem::temp_directory_path(ignored_error) / "nyala-restore-XXXXXX";
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0)
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", path, std::strerror(errno));
  const auto input = convert_result(arrow::io::ReadableFile::Open(path));
  unlink(path.c_str());
  ASSIGN_OR_RETURN(const auto copy, convert_result(arrow::io::FileOutputStream::Open(descriptor)));
  RETURN_IF_ERROR(input);
  RETURN_IF_ERROR(store.verify_object(object, stop_token, copy));
  RETURN_IF_ERROR(convert_result(copy->Close()));
  return *input;
}

}  // namespace

Result<InputFile> open_parquet_object(const BackupStore& store, const pb::BackupObject& object,
                                      const std::stop_token& stop_token) {
  const std::string path = store.get_path(object.name());
  if (store.is_local()) {
    return open_with_change_check(path, [&] -> Result<InputFile> {
      RETURN_IF_ERROR(store.verify_object(object, stop_token));
      return open_parquet_file(path);
    });
  }
  const bool is_small = object.has_size_bytes() && object.size_bytes() <= kMaxInMemoryBytes;
  ASSIGN_OR_RETURN(InputStream copy, is_small ? copy_to_memory(store, object, stop_token)
                                              : copy_to_file(store, object, stop_token));
  return open_parquet_file(path, std::move(copy));
}

}  // namespace nyala
