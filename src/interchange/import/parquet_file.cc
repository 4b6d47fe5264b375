// open_parquet_file of input_file.h.
#include <arrow/api.h>
#include <arrow/util/byte_size.h>
#include <parquet/arrow/reader.h>
#include <parquet/column_page.h>
#include <parquet/column_reader.h>
#include <parquet/exception.h>
#include <parquet/metadata.h>

#include <nlohmann/json.hpp>

#include "interchange/files/file_access.h"
#include "interchange/import/input_file.h"
#include "interchange/import/parquet_columns.h"

namespace nyala {
namespace {

constexpr int64_t kBlockBytes = 4 << 20;
/// Per column. Each read of an object is a request.
constexpr int64_t kLocalBufferBytes = 256 << 10;
constexpr int64_t kObjectBufferBytes = 4 << 20;
constexpr int64_t kMaxBlockCellCount = 400'000;
/// Decoding fewer rows does not repay a task per column.
constexpr int64_t kMinParallelRowCount = 256;

/// Returns the size of the longest value in the dictionary of a column chunk, or 0.
int64_t find_max_dictionary_value_bytes(parquet::RowGroupReader& group, int column_index) {
  const parquet::ColumnDescriptor& column = *group.metadata()->schema()->Column(column_index);
  if (column.physical_type() == parquet::Type::FIXED_LEN_BYTE_ARRAY) return column.type_length();
  if (column.physical_type() != parquet::Type::BYTE_ARRAY) return 0;
  const auto pages = group.GetColumnPageReader(column_index);
  const auto page = pages->NextPage();
  if (page == nullptr || page->type() != parquet::PageType::DICTIONARY_PAGE) return 0;
  int64_t max_bytes = 0;
  for (int64_t offset = 0; offset + int64_t{sizeof(uint32_t)} <= page->size();) {
    const int64_t size_bytes =
        load_unaligned<uint32_t>(reinterpret_cast<const char*>(page->data()) + offset);
    max_bytes = std::max(max_bytes, size_bytes);
    offset += sizeof(uint32_t) + size_bytes;
  }
  return max_bytes;
}

/// Calls `visit_value` with each value of a column chunk that is not NULL.
template <class Reader>
void visit_values(parquet::RowGroupReader& group, int column_index, const auto& visit_value) {
  constexpr int kReadValueCount = 8;
  const auto reader = std::static_pointer_cast<Reader>(group.Column(column_index));
  std::array<typename Reader::T, kReadValueCount> values{};
  std::array<int16_t, kReadValueCount> definition_levels{};
  std::array<int16_t, kReadValueCount> repetition_levels{};
  for (int64_t value_count = 0;
       reader->ReadBatch(kReadValueCount, definition_levels.data(), repetition_levels.data(),
                         values.data(), &value_count) > 0;) {
    std::ranges::for_each(std::span(values).first(value_count), visit_value);
  }
}

/// Returns the size of the longest value of a column chunk with DELTA_BYTE_ARRAY pages, or 0.
int64_t find_max_delta_value_bytes(parquet::RowGroupReader& group, int column_index) {
  const auto chunk = group.metadata()->ColumnChunk(column_index);
  if (chunk->type() != parquet::Type::BYTE_ARRAY ||
      !std::ranges::contains(chunk->encodings(), parquet::Encoding::DELTA_BYTE_ARRAY)) {
    return 0;
  }
  int64_t max_bytes = 0;
  visit_values<parquet::ByteArrayReader>(group, column_index, [&](const parquet::ByteArray& value) {
    max_bytes = std::max<int64_t>(max_bytes, value.len);
  });
  return max_bytes;
}

/// Returns the unit in which 64 bits hold every INT96 timestamp of `file`. Arrow's reader would
/// truncate a value, or let it wrap around.
arrow::Result<arrow::TimeUnit::type> choose_int96_unit(parquet::ParquetFileReader& file) {
  const parquet::SchemaDescriptor& schema = *file.metadata()->schema();
  const parquet::ColumnDescriptor* precise_column = nullptr;
  const parquet::ColumnDescriptor* overflowing_column = nullptr;
  for (int column = 0; column < schema.num_columns(); ++column) {
    if (schema.Column(column)->physical_type() != parquet::Type::INT96) continue;
    const auto examine_value = [&](const parquet::Int96& value) {
      const auto nanoseconds_of_day =
          static_cast<int64_t>(uint64_t{value.value[1]} << 32 | value.value[0]);
      const Int128 nanoseconds =
          (Int128{value.value[2]} - parquet::kJulianToUnixEpochDays) * parquet::kNanosecondsPerDay +
          nanoseconds_of_day;
      if (nanoseconds_of_day % 1000 != 0) precise_column = schema.Column(column);
      if (nanoseconds >= INT64_MAX || nanoseconds <= -INT64_MAX)
        overflowing_column = schema.Column(column);
    };
    for (int group = 0; group < file.metadata()->num_row_groups(); ++group)
      visit_values<parquet::Int96Reader>(*file.RowGroup(group), column, examine_value);
  }
  if (precise_column == nullptr) return arrow::TimeUnit::MICRO;
  if (overflowing_column == nullptr) return arrow::TimeUnit::NANO;
  return arrow::Status::Invalid(fmt::format(
      "INT96 column {:?} has fractions of a microsecond, and column {:?} has a time outside the "
      "years 1677 to 2262; write the file with INT64 timestamps",
      precise_column->path()->ToDotString(), overflowing_column->path()->ToDotString()));
}

/// Returns the rows to decode at once. The metadata has only encoded sizes, in which a long value
/// or prefix that repeats takes a few bits.
int64_t choose_read_row_count(parquet::ParquetFileReader& file) {
  const auto metadata = file.metadata();
  double max_row_bytes = 1;
  for (int index = 0; index < metadata->num_row_groups(); ++index) {
    const auto group = file.RowGroup(index);
    double size_bytes = group->metadata()->total_byte_size();
    for (int column = 0; column < metadata->num_columns(); ++column) {
      size_bytes += static_cast<double>(group->metadata()->ColumnChunk(column)->num_values()) *
                    std::max(find_max_dictionary_value_bytes(*group, column),
                             find_max_delta_value_bytes(*group, column));
    }
    max_row_bytes =
        std::max(max_row_bytes, size_bytes / std::max<int64_t>(group->metadata()->num_rows(), 1));
  }
  return std::max<int64_t>(
      1, std::min<int64_t>(kBlockBytes / max_row_bytes,
                           kMaxBlockCellCount / std::max(metadata->num_columns(), 1)));
}

/// A named pandas index of evenly spaced integers, which exists only in the file's metadata.
struct RangeIndex {
  std::string name;
  int64_t start = 0;
  int64_t step = 0;
};

arrow::Result<std::optional<RangeIndex>> find_range_index(const parquet::FileMetaData& metadata) {
  if (metadata.key_value_metadata() == nullptr) return std::nullopt;
  const arrow::Result<std::string> text = metadata.key_value_metadata()->Get("pandas");
  if (!text.ok()) return std::nullopt;
  try {
    const nlohmann::json indexes = nlohmann::json::parse(*text).at("index_columns");
    for (const nlohmann::json& index : indexes) {
      // Part of a split data frame can carry the index of the whole.
      if (!index.is_object() || !index.at("name").is_string()) continue;
      const RangeIndex range{index.at("name"), index.at("start"), index.at("step")};
      const Int128 distance = Int128{index.at("stop").get<int64_t>()} - range.start;
      if (range.step != 0 &&
          (distance + range.step - (range.step > 0 ? 1 : -1)) / range.step == metadata.num_rows()) {
        return range;
      }
    }
  } catch (const nlohmann::json::exception& error) {
    return arrow::Status::Invalid("the pandas metadata is invalid: ", error.what());
  }
  return std::nullopt;
}

/// The settings that depend on the values of a file.
struct ReadSettings {
  int64_t row_count = 0;
  arrow::TimeUnit::type int96_unit = arrow::TimeUnit::MICRO;
};

arrow::Result<ReadSettings> choose_read_settings(parquet::ParquetFileReader& file) {
  BEGIN_PARQUET_CATCH_EXCEPTIONS
  ARROW_ASSIGN_OR_RAISE(const auto int96_unit, choose_int96_unit(file));
  return ReadSettings{choose_read_row_count(file), int96_unit};
  END_PARQUET_CATCH_EXCEPTIONS
}

/// Reads a file in blocks of flat columns.
class ParquetBlockReader {
 public:
  /// `settings` are chosen if they are absent.
  static arrow::Result<ParquetBlockReader> open_file(
      std::shared_ptr<arrow::io::RandomAccessFile> input, int64_t buffer_bytes,
      std::optional<ReadSettings> settings) {
    // Buffered streams without prefetching keep memory independent of the size of a row group.
    parquet::ReaderProperties properties;
    properties.enable_buffered_stream();
    properties.set_buffer_size(buffer_bytes);
    properties.set_page_checksum_verification(true);
    parquet::arrow::FileReaderBuilder builder;
    ARROW_RETURN_NOT_OK(builder.Open(std::move(input), properties));
    if (!settings) {
      ARROW_ASSIGN_OR_RAISE(settings, choose_read_settings(*builder.raw_reader()));
    }
    ParquetBlockReader reader;
    ARROW_ASSIGN_OR_RAISE(reader.range_index_, find_range_index(*builder.raw_reader()->metadata()));

    parquet::ArrowReaderProperties arrow_properties(settings->row_count >= kMinParallelRowCount);
    arrow_properties.set_pre_buffer(false);
    arrow_properties.set_arrow_extensions_enabled(true);
    arrow_properties.set_coerce_int96_timestamp_unit(settings->int96_unit);
    arrow_properties.set_batch_size(settings->row_count);
    ARROW_ASSIGN_OR_RAISE(reader.file_, builder.properties(arrow_properties)->Build());
    ARROW_ASSIGN_OR_RAISE(reader.batches_, reader.file_->GetRecordBatchReader());
    return reader;
  }

  int64_t get_total_row_count() const { return file_->parquet_reader()->metadata()->num_rows(); }
  ReadSettings get_settings() const {
    return {file_->properties().batch_size(), file_->properties().coerce_int96_timestamp_unit()};
  }

  arrow::Result<std::shared_ptr<arrow::Schema>> make_fields() const {
    // RecordBatch::MakeEmpty fails for a nested extension type.
    arrow::ArrayVector columns;
    for (const auto& field : batches_->schema()->fields()) {
      ARROW_ASSIGN_OR_RAISE(columns.emplace_back(), arrow::MakeArrayOfNull(field->type(), 0));
    }
    const auto no_rows = arrow::RecordBatch::Make(batches_->schema(), 0, std::move(columns));
    ARROW_ASSIGN_OR_RAISE(const auto flat_rows, flatten_batch(*no_rows));
    return flat_rows->schema();
  }

  arrow::Result<std::optional<InputBlock>> read_block() {
    const int64_t first_row_number = row_count_ + 1;
    arrow::RecordBatchVector parts;
    // One long value makes every read of its file small.
    for (int64_t size_bytes = 0; size_bytes < kBlockBytes / 4;) {
      ARROW_ASSIGN_OR_RAISE(const auto rows, batches_->Next());
      if (rows == nullptr) break;
      ARROW_RETURN_NOT_OK(rows->Validate());
      ARROW_ASSIGN_OR_RAISE(parts.emplace_back(), flatten_batch(*rows));
      row_count_ += rows->num_rows();
      // The second term stands for the objects of an array.
      size_bytes += arrow::util::TotalBufferSize(*parts.back()) + 512 * rows->num_columns();
    }
    if (parts.empty()) return std::nullopt;
    const auto join_parts = [parts = std::move(parts), first_row_number] -> Result<InputBatch> {
      InputBatch batch{.rows = parts[0], .first_row_number = first_row_number};
      if (parts.size() == 1) return batch;
      ASSIGN_OR_RETURN(batch.rows, convert_result(arrow::ConcatenateRecordBatches(parts)));
      return batch;
    };
    return InputBlock{join_parts, static_cast<double>(row_count_) / get_total_row_count()};
  }

 private:
  arrow::Result<std::shared_ptr<arrow::RecordBatch>> flatten_batch(
      const arrow::RecordBatch& rows) const {
    arrow::FieldVector fields = rows.schema()->fields();
    arrow::ArrayVector columns = rows.columns();
    for (size_t index = 0; index < columns.size(); ++index) {
      ARROW_ASSIGN_OR_RAISE(columns[index], flatten_array(columns[index]));
      fields[index] = flatten_field(*fields[index], *columns[index]);
    }
    if (range_index_ && rows.schema()->GetFieldIndex(range_index_->name) < 0) {
      arrow::Int64Builder builder;
      for (int64_t row = row_count_; row < row_count_ + rows.num_rows(); ++row)
        ARROW_RETURN_NOT_OK(builder.Append(range_index_->start + Int128{row} * range_index_->step));
      ARROW_ASSIGN_OR_RAISE(columns.emplace_back(), builder.Finish());
      fields.push_back(arrow::field(range_index_->name, arrow::int64()));
    }
    return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows.num_rows(),
                                    std::move(columns));
  }

  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::unique_ptr<arrow::RecordBatchReader> batches_;
  std::optional<RangeIndex> range_index_;
  int64_t row_count_ = 0;
};

}  // namespace

Result<InputFile> open_parquet_file(const std::string& path,
                                    std::shared_ptr<arrow::io::RandomAccessFile> contents) {
  const auto open_reader = [path, contents = std::move(contents)](
                               std::optional<ReadSettings> settings) -> Result<ParquetBlockReader> {
    ASSIGN_OR_RETURN(auto input, contents ? contents : open_input_stream(path));
    const bool is_remote = !contents && is_object_uri(path);
    return convert_result(ParquetBlockReader::open_file(
        std::move(input), is_remote ? kObjectBufferBytes : kLocalBufferBytes, settings));
  };
  ASSIGN_OR_RETURN(const ParquetBlockReader first_reader, open_reader(std::nullopt));
  InputFile file{.path = path, .format = FileFormat::kParquet};
  ASSIGN_OR_RETURN(file.fields, convert_result(first_reader.make_fields()));
  file.row_count = first_reader.get_total_row_count();
  file.open_reader = [open_reader, settings = first_reader.get_settings()] -> Result<BlockReader> {
    ASSIGN_OR_RETURN(ParquetBlockReader reader, open_reader(settings));
    return [reader = std::move(reader)] mutable { return convert_result(reader.read_block()); };
  };
  return file;
}

}  // namespace nyala
