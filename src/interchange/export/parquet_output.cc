// create_parquet_writer of batch_writer.h.
#include <arrow/api.h>
#include <parquet/arrow/writer.h>

#include "interchange/arrow/arrow_conversion.h"
#include "interchange/export/batch_writer.h"
#include "interchange/ordered_tasks.h"

namespace nyala {
namespace {

constexpr size_t kRowGroupBytes = 128 << 20;
/// The Parquet writer encodes the columns of one call in parallel, and then waits for the slowest.
constexpr size_t kParquetCallBytes = 16 << 20;
/// A column with more distinct values than fit is stored plainly, and its dictionary was wasted.
constexpr int64_t kMaxDictionaryBytes = 128 << 10;

class ParquetWriter final : public BatchWriter {
 public:
  static Result<std::unique_ptr<BatchWriter>> create_writer(
      std::shared_ptr<arrow::Schema> fields,
      const std::shared_ptr<arrow::io::OutputStream>& output) {
    auto writer = std::make_unique<ParquetWriter>();
    writer->fields_ = std::move(fields);
    const auto properties = parquet::WriterProperties::Builder()
                                .compression(arrow::Compression::ZSTD)
                                ->enable_page_checksum()
                                ->dictionary_pagesize_limit(kMaxDictionaryBytes)
                                ->build();
    const auto arrow_properties =
        parquet::ArrowWriterProperties::Builder().set_use_threads(true)->build();
    ASSIGN_OR_RETURN(writer->file_, convert_result(parquet::arrow::FileWriter::Open(
                                        *writer->fields_, arrow::default_memory_pool(), output,
                                        properties, arrow_properties)));
    return writer;
  }

  Result<void> write_batch(ColumnBatch batch) override {
    buffered_bytes_ += get_size_bytes(batch);
    buffered_batches_.push_back(std::move(batch));
    return buffered_bytes_ < kParquetCallBytes ? Result<void>{} : start_encoding();
  }

  Result<void> finish_file() override {
    if (!buffered_batches_.empty()) RETURN_IF_ERROR(start_encoding());
    RETURN_IF_ERROR(encoder_.finish_tasks());
    return convert_result(file_->Close());
  }

 private:
  Result<void> start_encoding() {
    buffered_bytes_ = 0;
    return encoder_.start_task([this, batches = std::exchange(buffered_batches_, {})] mutable {
      return encode_batches(std::move(batches));
    });
  }

  Result<void> encode_batches(std::vector<ColumnBatch> batches) {
    if (row_group_bytes_ >= kRowGroupBytes) {
      RETURN_IF_ERROR(convert_result(file_->NewBufferedRowGroup()));
      row_group_bytes_ = 0;
    }
    arrow::RecordBatchVector parts;
    for (ColumnBatch& batch : batches) {
      row_group_bytes_ += get_size_bytes(batch);
      ASSIGN_OR_RETURN(parts.emplace_back(), convert_to_arrow(std::move(batch), fields_));
    }
    ASSIGN_OR_RETURN(const auto rows, convert_result(arrow::ConcatenateRecordBatches(parts)));
    return convert_result(file_->WriteRecordBatch(*rows));
  }

  std::shared_ptr<arrow::Schema> fields_;
  std::vector<ColumnBatch> buffered_batches_;
  size_t buffered_bytes_ = 0;
  /// While encoder_ has a task, only that uses these two.
  std::unique_ptr<parquet::arrow::FileWriter> file_;
  size_t row_group_bytes_ = 0;
  OrderedTasks<void> encoder_{std::identity(), /*max_task_count=*/1};
};

}  // namespace

Result<std::unique_ptr<BatchWriter>> create_parquet_writer(
    std::shared_ptr<arrow::Schema> fields, const std::shared_ptr<arrow::io::OutputStream>& output) {
  return ParquetWriter::create_writer(std::move(fields), output);
}

}  // namespace nyala
