// A load file is the first flush of a private store that has received the rows in key order.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>

#include "storage/load_file.h"
#include "storage/maintenance/flush.h"
#include "storage/write/operation_applier.h"

namespace nyala {
namespace storage {
namespace {

/// The rows are applied in runs of about this size, which stay in the processor's cache.
constexpr size_t kRunBytes = 64 << 10;
constexpr size_t kRunsPerStep = 64;

struct InputRow {
  /// The encoded row begins with its key.
  std::string_view get_key() const { return ByteReader(encoded).read_string(); }

  uint64_t key_prefix = 0;
  std::string_view encoded;
  size_t spec_index = 0;
};

/// The flush builds each index from the pages, which costs less than an entry per insert.
Schema remove_indexes(Schema schema) {
  for (ColumnSchema& column : schema.columns) column.is_indexed = false;
  return schema;
}

class Writer final : public LoadFileWriter {
 public:
  Writer(SharedContext& context, Schema schema, std::string path)
      : schema_(std::move(schema)),
        path_(std::move(path)),
        state_(std::make_shared<StoreState>(
            context, path_ + std::string(DataFileWriter::kTemporarySuffix),
            context.layouts.get_layout(remove_indexes(schema_), nullptr))) {}

  void add_write(std::string operations) override {
    OperationReader reader;
    for (reader.reset_input(writes_.emplace_back(std::move(operations))); reader.advance_run();) {
      if (specs_.empty() || specs_.back() != reader.get_encoded_spec())
        specs_.push_back(reader.get_encoded_spec());
      while (reader.advance_row()) {
        rows_.push_back(
            {get_string_prefix(reader.get_key()), reader.get_encoded_row(), specs_.size() - 1});
      }
    }
  }

  Result<bool> run_step() override {
    if (rows_.empty()) return make_error(ErrorCode::kConflict, "the load file has no row");
    if (inserted_row_count_ == rows_.size()) return write_file().transform([] { return true; });
    if (inserted_row_count_ == 0) sort_rows();
    for (size_t count = 0; count < kRunsPerStep && inserted_row_count_ < rows_.size(); ++count)
      RETURN_IF_ERROR(insert_run());
    return false;
  }

 private:
  void sort_rows() {
    // The rows are mostly in order already, which a merge sort takes advantage of.
    std::ranges::stable_sort(rows_, [](const InputRow& left, const InputRow& right) {
      return left.key_prefix != right.key_prefix ? left.key_prefix < right.key_prefix
                                                 : left.get_key() < right.get_key();
    });
  }

  /// Inserts the next rows that have one spec.
  Result<void> insert_run() {
    const std::span rows = std::span(rows_).subspan(inserted_row_count_);
    size_t row_count = 0;
    for (size_t size_bytes = 0; row_count < rows.size() && size_bytes < kRunBytes &&
                                rows[row_count].spec_index == rows.front().spec_index;) {
      size_bytes += rows[row_count++].encoded.size();
    }
    run_ = specs_[rows.front().spec_index];
    ByteWriter(run_).write_varint(row_count);
    for (const InputRow& row : rows.first(row_count)) run_ += row.encoded;
    inserted_row_count_ += row_count;

    outcomes_.clear();
    RETURN_IF_ERROR(apply_operations(*state_, Timestamp{inserted_row_count_}, run_,
                                     LoadMode::kMayBlock, outcomes_));
    for (const RowOutcome outcome : outcomes_) {
      if (outcome == RowOutcome::kInserted) continue;
      return make_error(ErrorCode::kConflict, "a row of the load file has outcome={}", outcome);
    }
    if (!state_->last_row_growth_time) return {};
    return make_error(ErrorCode::kConflict, "a row of the load file is above {} bytes",
                      kMaxRowBytes / 2);
  }

  Result<void> write_file() {
    FileSystem& file_system = state_->context.environment.get_file_system();
    const absl::Cleanup remove_directory = [&] {
      std::ignore = file_system.remove_path(state_->directory);
    };
    state_->alter_schema(schema_);
    {
      const StoreLock writer_lock(state_->writer_mutex);
      const StoreLock lock(state_->mutex);
      state_->policy.window = {};
      state_->seal_tail();
    }
    RETURN_IF_ERROR(begin_flush(state_, {}, nullptr)->run_flush());
    NYALA_CHECK(state_->get_durable_state().manifest_file_number == kFirstFileNumber);
    return file_system.rename_file(
        state_->directory + "/" + get_file_name(kFirstFileNumber, FileKind::kFlush), path_);
  }

  const Schema schema_;
  const std::string path_;
  const std::shared_ptr<StoreState> state_;
  /// The views below refer to these.
  std::deque<std::string> writes_;
  /// Encoded. Neighbors differ.
  std::vector<std::string_view> specs_;
  std::vector<InputRow> rows_;
  size_t inserted_row_count_ = 0;
  std::string run_;
  std::vector<RowOutcome> outcomes_;
};

}  // namespace
}  // namespace storage

std::unique_ptr<LoadFileWriter> LoadFileWriter::create_writer(StorageContext& context,
                                                              Schema schema, std::string path) {
  return std::make_unique<storage::Writer>(static_cast<storage::SharedContext&>(context),
                                           std::move(schema), std::move(path));
}

}  // namespace nyala
