#include "storage/maintenance/recovery.h"

#include <algorithm>
#include <charconv>

#include "io/file/file_copy.h"
#include "storage/maintenance/merge.h"

namespace nyala::storage {
namespace {

struct DirectoryEntry {
  std::string name;
  uint64_t number = 0;
};

/// Returns the entries that a store has created, temporary ones included, by ascending number.
Result<std::vector<DirectoryEntry>> list_data_files(FileSystem& file_system,
                                                    const std::string& directory) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, file_system.list_directory(directory));
  std::vector<DirectoryEntry> entries;
  for (std::string& name : names) {
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (name.starts_with(get_file_name(number, FileKind::kFlush)) ||
        name.starts_with(get_file_name(number, FileKind::kMerge))) {
      entries.push_back({std::move(name), number});
    }
  }
  return entries;
}

/// A file gets its name only after it is synced, so the newest one is complete or else damaged.
Result<uint64_t> find_manifest_number(std::span<const DirectoryEntry> entries,
                                      const std::string& directory) {
  const auto newest = std::ranges::find_last_if(entries, [](const DirectoryEntry& entry) {
    return entry.name == get_file_name(entry.number, FileKind::kFlush);
  });
  if (!newest.empty()) return newest.front().number;
  return make_error(ErrorCode::kNotFound, "open_store: no flush file: directory={}", directory);
}

/// Loads a directory of a format version below 5 whole. The next flush converts it.
Result<void> load_unconverted_rowset(StoreState& state, const Manifest& manifest,
                                     const RowsetEntry& entry, Timestamp horizon, Rowset& rowset) {
  const std::shared_ptr<const ColumnLayout>& layout = state.get_writer_layout();
  ASSIGN_OR_RETURN(const std::string encoded, entry.directory.read_contents());
  ASSIGN_OR_RETURN(const std::vector<BlockImage> images,
                   decode_directory(encoded, layout, manifest.files, true));
  for (const BlockImage& image : images) rowset.add_block(state.create_block(image, *layout));
  StoredRowset stored = summarize_blocks(*layout, entry.directory, images, nullptr, horizon);
  stored.has_inline_page_lists = true;
  rowset.set_stored(std::make_shared<const StoredRowset>(std::move(stored)), layout);
  return {};
}

Result<void> restore_rowsets(StoreState& state, const Manifest& manifest) {
  const TimestampSet retained = manifest.timestamps.map_timestamps(manifest.servable);
  const std::shared_ptr<const ColumnLayout>& layout = state.get_writer_layout();
  RowsetList live_rowsets;
  Rowset* tail = nullptr;
  for (const RowsetEntry& entry : manifest.rowsets) {
    const auto rowset = std::make_shared<Rowset>(state.accounts, *layout, /*is_new=*/false);
    rowset->created_at = entry.created_at;
    rowset->retired_at = entry.retired_at;
    rowset->is_clustered = entry.is_clustered;
    rowset->is_inherited = entry.is_inherited;
    if (entry.stored != nullptr) {
      rowset->set_stored(entry.stored, layout);
    } else {
      RETURN_IF_ERROR(load_unconverted_rowset(state, manifest, entry, retained.horizon, *rowset));
    }
    for (const StoredIndex& stored : entry.indexes) {
      RowsetIndex* index = rowset->indexes.find_index(stored.column);
      if (index == nullptr) {
        return make_error(ErrorCode::kCorruption,
                          "open_store: column_id={} has a saved index but is not indexed: "
                          "directory={}",
                          stored.column, state.directory);
      }
      index->complete_flush(stored);
    }
    state.accounts.record_block(rowset->get_stored()->shape.max_block_string_bytes);
    const StoreLock lock(state.mutex);
    state.has_unsaved_merge |= entry.stored == nullptr;
    state.durable.file_usage.add_rowset(entry, *rowset->get_stored(), retained);
    state.last_merge_time = std::max(state.last_merge_time, entry.created_at);
    state.last_rowset_discard_time = state.last_merge_time;
    if (entry.retired_at <= kMaxTimestamp) {
      state.last_merge_time = std::max(state.last_merge_time, entry.retired_at);
      state.retired.push_back(rowset);
    } else {
      live_rowsets.push_back(rowset);
      state.has_unsaved_index_change |= !rowset->indexes.is_complete();
      if (entry.is_tail) tail = rowset.get();
    }
  }
  const StoreLock lock(state.mutex);
  state.live = std::make_shared<RowsetVersion>(std::move(live_rowsets), tail);
  state.durable.file_usage.compute_totals();
  state.stored_data.set_bytes(state.durable.file_usage.get_row_bytes());
  return {};
}

}  // namespace

Result<std::shared_ptr<StoreState>> recover_state(SharedContext& context, std::string directory) {
  FileSystem& file_system = context.environment.get_file_system();
  ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries,
                   list_data_files(file_system, directory));
  ASSIGN_OR_RETURN(const uint64_t manifest_number, find_manifest_number(entries, directory));
  ASSIGN_OR_RETURN(Manifest manifest,
                   read_manifest(context.open_files, directory, manifest_number));

  auto state = std::make_shared<StoreState>(context, std::move(directory),
                                            context.layouts.get_layout(manifest.schema, nullptr));
  StoreLock lock(state->mutex);
  state->log_time = state->flush_time = manifest.log_time;
  state->servable = manifest.servable;
  state->timestamps = manifest.timestamps;
  if (!state->deleted_rows.decode_rows(manifest.deleted_rows)) {
    return make_error(ErrorCode::kCorruption,
                      "the manifest's deleted rows are malformed: directory={}", state->directory);
  }
  state->last_file_number = entries.back().number;
  state->durable = {.log_time = manifest.log_time,
                    .manifest_file_number = manifest_number,
                    .retained_timestamps =
                        manifest.timestamps.map_timestamps(manifest.servable).earlier_timestamps};
  for (const auto& [number, file] : manifest.files) {
    if (!std::ranges::contains(entries, get_file_name(number, file->kind), &DirectoryEntry::name)) {
      return make_error(ErrorCode::kCorruption, "open_store: file is missing: path={}", file->path);
    }
    state->durable.file_usage.add_file(file);
  }
  lock.unlock();
  RETURN_IF_ERROR(restore_rowsets(*state, manifest));
  update_merge_score(*state);

  // The process may have stopped between naming the newest file and syncing the directory.
  RETURN_IF_ERROR(file_system.sync_directory(state->directory));
  for (const DirectoryEntry& entry : entries) {
    if (manifest.files.contains(entry.number)) continue;
    RETURN_IF_ERROR(file_system.remove_path(state->directory + "/" + entry.name));
  }
  return state;
}

Result<void> clone_files(SharedContext& context, const std::string& source_directory,
                         const std::string& directory,
                         const std::function<Result<FlushMark>(const FlushMark&)>& convert_mark) {
  FileSystem& file_system = context.environment.get_file_system();
  ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries,
                   list_data_files(file_system, source_directory));
  ASSIGN_OR_RETURN(const uint64_t manifest_number, find_manifest_number(entries, source_directory));
  ASSIGN_OR_RETURN(Manifest manifest,
                   read_manifest(context.open_files, source_directory, manifest_number));
  ASSIGN_OR_RETURN(manifest.mark, convert_mark(manifest.mark));
  for (const auto& [number, file] : manifest.files) {
    RETURN_IF_ERROR(link_or_copy_file(file_system, file->path,
                                      directory + "/" + get_file_name(number, file->kind)));
  }
  for (RowsetEntry& rowset : manifest.rowsets) {
    rowset.is_inherited = true;
    rowset.is_tail = false;
  }
  DataFileWriter writer(
      file_system, std::make_shared<DataFile>(context.open_files, directory, manifest_number + 1,
                                              FileKind::kFlush));
  manifest.files.emplace(writer.get_file()->number, writer.get_file());
  RETURN_IF_ERROR(write_manifest(writer, manifest));
  RETURN_IF_ERROR(writer.commit_file());
  return file_system.sync_directory(directory);
}

}  // namespace nyala::storage
