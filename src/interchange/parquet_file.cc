// open_parquet_file of input_file.h.
#include <arrow/api.h>
#include <parquet/arrow/reader.h>
#include <parquet/exception.h>
#include <parquet/metadata.h>

#include "interchange/input_file.h"

namespace nyala {
namespace {

constexpr int64_t kBlockBytes = 4 << 20;
constexpr int64_t kMaxBlockCellCount = 400'000;

int64_t choose_block_row_count(const parquet::FileMetaData& metadata) {
  int64_t row_bytes = 1;
  for (int index = 0; index < metadata.num_row_groups(); ++index) {
    const auto group = metadata.RowGroup(index);
    row_bytes =
        std::max(row_bytes, group->total_byte_size() / std::max<int64_t>(group->num_rows(), 1));
  }
  return std::max<int64_t>(1, std::min(kBlockBytes / row_bytes,
                                       kMaxBlockCellCount / std::max(metadata.num_columns(), 1)));
}

arrow::Result<std::unique_ptr<parquet::arrow::FileReader>> open_file_reader(
    const std::string& path) {
  // Buffered streams without prefetching keep memory independent of the size of a row group.
  parquet::ReaderProperties properties;
  properties.enable_buffered_stream();
  properties.set_buffer_size(256 << 10);
  properties.set_page_checksum_verification(true);
  parquet::ArrowReaderProperties arrow_properties(/*use_threads=*/true);
  arrow_properties.set_pre_buffer(false);
  arrow_properties.set_arrow_extensions_enabled(true);
  arrow_properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);

  parquet::arrow::FileReaderBuilder builder;
  ARROW_RETURN_NOT_OK(builder.OpenFile(path, /*memory_map=*/false, properties));
  PARQUET_CATCH_NOT_OK(
      arrow_properties.set_batch_size(choose_block_row_count(*builder.raw_reader()->metadata())));
  return builder.properties(arrow_properties)->Build();
}

Result<BlockReader> open_reader(const std::string& path) {
  ASSIGN_OR_RETURN(auto file, convert_result(open_file_reader(path)));
  ASSIGN_OR_RETURN(auto batches, convert_result(file->GetRecordBatchReader()));
  const double total_row_count = file->parquet_reader()->metadata()->num_rows();
  return [file = std::move(file), batches = std::move(batches), total_row_count,
          row_count = int64_t{0}] mutable -> Result<std::optional<InputBlock>> {
    ASSIGN_OR_RETURN(const auto rows, convert_result(batches->Next()));
    if (rows == nullptr) return std::nullopt;
    RETURN_IF_ERROR(convert_result(rows->Validate()));
    const InputBatch batch{.rows = rows, .first_row_number = row_count + 1};
    row_count += rows->num_rows();
    return InputBlock{[batch] -> Result<InputBatch> { return batch; }, row_count / total_row_count};
  };
}

}  // namespace

Result<InputFile> open_parquet_file(const std::string& path) {
  ASSIGN_OR_RETURN(const auto reader, convert_result(open_file_reader(path)));
  InputFile file{.path = path, .format = FileFormat::kParquet, .open_reader = [path] {
                   return open_reader(path);
                 }};
  RETURN_IF_ERROR(convert_result(reader->GetSchema(&file.fields)));
  return file;
}

}  // namespace nyala
