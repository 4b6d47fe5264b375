#include "interchange/backup/table_loader.h"

#include <absl/strings/numbers.h>
#include <arrow/api.h>

#include <atomic>
#include <ranges>

#include "client/bulk_writer.h"
#include "client/write/row_selection.h"
#include "common/data/hidden_key.h"
#include "common/process/machine_resources.h"
#include "interchange/arrow/write_splitting.h"
#include "interchange/backup/backup_parts.h"
#include "interchange/backup/object_reader.h"
#include "interchange/files/file_access.h"
#include "interchange/import/duplicate_keys.h"
#include "interchange/import/table_import.h"
#include "interchange/parallel_tasks.h"
#include "interchange/text/text_conversion.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

/// At most, while the set of hashes grows.
constexpr uint64_t kBytesPerKey = 60;

/// Returns the number of changed keys that a pass may remember.
uint64_t get_max_key_count() {
  uint64_t count = 0;
  const char* text = std::getenv("NYALA_RESTORE_MAX_KEYS");
  if (text != nullptr && absl::SimpleAtoi(text, &count) && count > 0) return count;
  return get_available_memory_bytes() / 4 / kBytesPerKey;
}

/// Returns the index of the column's field, or -1. Before format version 6, fields have no IDs.
int find_field(const arrow::Schema& fields, const ColumnSchema& column) {
  const std::string id_text = std::to_string(column.id.value);
  for (const auto& [index, field] : std::views::enumerate(fields.fields())) {
    const bool has_id = field->HasMetadata() && field->metadata()->Contains(kColumnIdKey);
    if (has_id ? field->metadata()->Get(kColumnIdKey).ValueOr("") == id_text
               : field->name() == column.name) {
      return static_cast<int>(index);
    }
  }
  return -1;
}

struct DecodedBlock {
  /// A column that is newer than the object has no assignment, and so gets its default.
  WriteBatch write;
  /// Empty unless the object has changes.
  std::vector<bool> is_deletion;
  /// Empty if the table has only a base.
  std::vector<KeyHash> key_hashes;
};

class TableLoader {
 public:
  TableLoader(const BackupStore& store, const TableLoad& load, BulkWriter& writer)
      : store_(store), load_(load), schema_(load.table->schema), writer_(writer) {
    uint64_t key_count = 0;
    for (const pb::BackupObject& object : load.objects) {
      if (object.kind() == pb::BackupObject::BASE) {
        base_objects_.push_back(&object);
      } else if (object.kind() == pb::BackupObject::CHANGES ||
                 (object.kind() == pb::BackupObject::TOMBSTONES && !has_expired(object))) {
        overriding_objects_.push_back(&object);
        key_count += object.row_count();
      }
    }
    // The tombstone of a point has more than its deletion.
    std::ranges::stable_sort(overriding_objects_, std::greater(), [](const auto* object) {
      return std::pair(object->timestamp(), object->kind() == pb::BackupObject::TOMBSTONES);
    });
    pass_count_ = 1 + key_count / get_max_key_count();
  }

  /// Returns the number of rows. Each pass writes the keys whose hashes have one remainder.
  Result<uint64_t> write_rows(const ProgressObserver& observer) {
    const auto report_progress = [&](double) {
      return observer.report_progress(
          "Loading " + load_.source.definition().name(),
          static_cast<double>(row_count_) / std::max<uint64_t>(load_.source.row_count(), 1));
    };
    const auto write_overrides = [this](const std::stop_token& stop_token) {
      return [this, stop_token](size_t) { return write_overriding_objects(stop_token); };
    };
    const auto write_base = [this](const std::stop_token& stop_token) {
      return [this, stop_token](size_t index) {
        return write_base_object(*base_objects_[index], stop_token);
      };
    };
    for (pass_index_ = 0; pass_index_ < pass_count_; ++pass_index_) {
      written_keys_.clear();
      RETURN_IF_ERROR(run_parallel_tasks(1, 1, write_overrides, report_progress));
      RETURN_IF_ERROR(
          run_parallel_tasks(base_objects_.size(), load_.job_count, write_base, report_progress));
    }
    return row_count_.load();
  }

 private:
  /// Each tombstone of an object was written at or before the object's timestamp.
  bool has_expired(const pb::BackupObject& tombstones) const {
    return add_duration({tombstones.timestamp()}, schema_.tombstone_retention) < load_.snapshot;
  }

  Result<void> write_overriding_objects(const std::stop_token& stop_token) {
    using OpenObject = std::pair<const pb::BackupObject*, InputFile>;
    const auto write_object = [&](const Result<OpenObject>& opened) -> Result<void> {
      RETURN_IF_ERROR(opened);
      const pb::BackupObject& object = *opened->first;
      const auto write_block = [&](DecodedBlock block) {
        const auto is_newest = [&](uint32_t row) {
          return written_keys_.insert(block.key_hashes[row]).second &&
                 (block.is_deletion.empty() || !block.is_deletion[row]);
        };
        return encode_rows(object, block, is_newest).and_then(get_sender());
      };
      return read_object<DecodedBlock>(
          opened->second, get_default_task_count(), stop_token,
          std::bind_front(&TableLoader::decode_block, this, std::cref(object)), write_block);
    };
    OrderedTasks<OpenObject> downloads(write_object, load_.job_count);
    for (const pb::BackupObject* object : overriding_objects_) {
      RETURN_IF_ERROR(downloads.start_task([&, object] -> Result<OpenObject> {
        ASSIGN_OR_RETURN(InputFile file, open_parquet_object(store_, *object, stop_token));
        return OpenObject(object, std::move(file));
      }));
    }
    return downloads.finish_tasks();
  }

  Result<void> write_base_object(const pb::BackupObject& object,
                                 const std::stop_token& stop_token) {
    ASSIGN_OR_RETURN(const InputFile file, open_parquet_object(store_, object, stop_token));
    if (file.fields->num_fields() == 0) return write_empty_rows(object.row_count());
    const auto encode_block = [&](const InputBatch& batch) -> Result<EncodedRows> {
      ASSIGN_OR_RETURN(DecodedBlock block, decode_block(object, batch));
      return encode_rows(object, block, [&](uint32_t row) {
        return written_keys_.empty() || !written_keys_.contains(block.key_hashes[row]);
      });
    };
    const size_t task_count = std::max<size_t>(
        2, get_default_task_count() / std::min(load_.job_count, base_objects_.size()));
    return read_object<EncodedRows>(file, task_count, stop_token, encode_block, get_sender());
  }

  /// A Parquet file without columns has no rows, so only the manifest has their number.
  Result<void> write_empty_rows(uint64_t row_count) {
    constexpr uint64_t kBatchRowCount = 65'536;
    for (uint64_t offset = 0; offset < row_count; offset += kBatchRowCount) {
      const WriteBatch batch{{.kind = OperationKind::kInsert},
                             {.row_count = std::min(kBatchRowCount, row_count - offset)}};
      RETURN_IF_ERROR(writer_.encode_rows({&batch, 1}).and_then(get_sender()));
    }
    row_count_ += row_count;
    return {};
  }

  std::function<Result<void>(EncodedRows)> get_sender() {
    return std::bind_front(&BulkWriter::write_rows, &writer_);
  }

  /// The values are kept as they were stored, even the invalid ones that earlier releases accepted.
  Result<DecodedBlock> decode_block(const pb::BackupObject& object, const InputBatch& batch) const {
    const bool has_tombstones = object.kind() == pb::BackupObject::TOMBSTONES;
    DecodedBlock block{.write = {{has_tombstones ? OperationKind::kDelete : OperationKind::kUpsert},
                                 {.row_count = static_cast<size_t>(batch.rows->num_rows())}}};
    ColumnBatch& rows = block.write.rows;
    const auto add_column = [&](const ColumnSchema& column) -> Result<bool> {
      const int field_index = find_field(*batch.rows->schema(), column);
      if (field_index < 0) return false;
      auto values = convert_input_column(batch.rows->column(field_index), column.type, {});
      if (!values)
        return add_context(values.error().error, fmt::format("column {:?}", column.name));
      rows.columns.push_back(*std::move(values));
      return true;
    };
    for (const ColumnId id : schema_.key_columns) {
      ASSIGN_OR_RETURN(const bool is_added, add_column(*schema_.find_column(id)));
      if (!is_added && !is_hidden_column(id))
        return make_error(ErrorCode::kCorruption, "a key column is missing: column_id={}", id);
    }
    if (rows.columns.size() < schema_.key_columns.size())
      prepend_hidden_keys(batch, first_hidden_key_, rows);
    for (const ColumnSchema& column : schema_.columns) {
      if (schema_.is_key_column(column.id)) continue;
      ASSIGN_OR_RETURN(const bool is_added, add_column(column));
      if (is_added) block.write.spec.assignments.push_back({column.id});
    }
    if (object.kind() == pb::BackupObject::CHANGES) {
      const auto& labels = dynamic_cast<const arrow::StringArray&>(*batch.rows->columns().back());
      for (const auto label : labels) block.is_deletion.push_back(label == kDeleteChange);
    }
    if (!overriding_objects_.empty())
      append_key_hashes(rows, schema_.key_columns.size(), block.key_hashes);
    return block;
  }

  /// Consumes the rows of `block`. It calls `is_newest` for those of this pass that no range drop
  /// has removed.
  Result<EncodedRows> encode_rows(const pb::BackupObject& object, DecodedBlock& block,
                                  const auto& is_newest) {
    std::vector<KeyRange> removed_ranges;
    for (const auto& removed : load_.source.storage().removed_ranges()) {
      if (object.timestamp() < removed.timestamp())
        removed_ranges.push_back(convert_from_message(removed.range()));
    }
    ColumnBatch& rows = block.write.rows;
    std::string range_key;
    const auto is_removed = [&](uint32_t row) {
      range_key.clear();
      const uint32_t key_index = load_.table->partition_schema.range_key_index.value();
      append_key_column(range_key, rows.columns[key_index].get_value(row));
      return std::ranges::any_of(
          removed_ranges, [&](const KeyRange& range) { return range.contains_key(range_key); });
    };
    std::vector<uint32_t> kept_rows;
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      if (pass_count_ > 1 && block.key_hashes[row].first % pass_count_ != pass_index_) continue;
      if ((removed_ranges.empty() || !is_removed(row)) && is_newest(row)) kept_rows.push_back(row);
    }
    if (kept_rows.empty()) return EncodedRows();
    if (kept_rows.size() < rows.row_count) rows = select_rows(rows, kept_rows);
    if (object.kind() != pb::BackupObject::TOMBSTONES) row_count_ += rows.row_count;
    return writer_.encode_rows(
        split_oversized_rows(std::move(block.write), schema_.key_columns.size()));
  }

  const BackupStore& store_;
  const TableLoad& load_;
  const Schema& schema_;
  BulkWriter& writer_;
  /// For a backup from before format version 6.
  const std::array<int64_t, 2> first_hidden_key_ = generate_hidden_key();
  std::vector<const pb::BackupObject*> base_objects_;
  /// The changes and tombstones, newest first.
  std::vector<const pb::BackupObject*> overriding_objects_;
  uint64_t pass_count_ = 1;
  uint64_t pass_index_ = 0;
  /// The keys of this pass in overriding_objects_. It is constant while the base is written.
  absl::flat_hash_set<KeyHash> written_keys_;
  std::atomic<uint64_t> row_count_ = 0;
};

}  // namespace

Result<void> load_table_objects(BlockingClient& client, const BackupStore& store,
                                const TableLoad& load, const ProgressObserver& observer) {
  uint64_t size_bytes = 0;
  for (const pb::BackupObject& object : load.objects) {
    size_bytes += object.has_size_bytes() ? object.size_bytes()
                                          : get_file_size(store.get_path(object.name()));
  }
  ConnectOptions options = client.get_options();
  options.client.trusts_sql_values = true;
  // The threads that wait for the writer must all learn of an interrupt.
  std::atomic<bool> is_interrupted = false;
  options.is_interrupted = [&, poll_interrupt = options.is_interrupted] {
    if (poll_interrupt && poll_interrupt()) is_interrupted = true;
    return is_interrupted.load();
  };
  ProgressObserver interrupting_observer = observer;
  interrupting_observer.report_progress = [&](std::string_view stage, double fraction) {
    const Result<void> reported = observer.report_progress(stage, fraction);
    if (!reported) is_interrupted = true;
    return reported;
  };
  ASSIGN_OR_RETURN(const auto writer, BulkWriter::create_writer(
                                          options, expand_table(client, load.table, size_bytes)));
  ASSIGN_OR_RETURN(const uint64_t row_count,
                   TableLoader(store, load, *writer).write_rows(interrupting_observer));
  RETURN_IF_ERROR(writer->finish_writes());
  if (row_count == load.source.row_count()) return {};
  return make_error(ErrorCode::kCorruption, "the objects of table \"{}\" give {} rows; expected {}",
                    load.source.definition().name(), row_count, load.source.row_count());
}

}  // namespace nyala
