// The encoding of a store's metadata. docs/internals/formats/tablet-files.md specifies it.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/cache/stored_rowset.h"
#include "storage/format/column_layout.h"
#include "storage/format/data_file.h"
#include "storage/format/extent_buffer.h"
#include "storage/format/timestamp_map.h"
#include "storage/history/history_retention.h"
#include "storage/index/index_run.h"

namespace nyala::storage {

struct RowsetEntry {
  Timestamp created_at;
  Timestamp retired_at;
  bool is_clustered = false;
  bool is_tail = false;
  Extent directory;
  bool is_inherited = false;
  /// Null if the directory is of a format version below 5.
  std::shared_ptr<const StoredRowset> stored;
  /// Lacks the indexes that are not built yet.
  std::vector<StoredIndex> indexes;
};

/// The root of the state at one flush.
struct Manifest {
  Schema schema;
  FlushMark mark;
  Timestamp log_time;
  TimestampSet servable;
  TimestampMap timestamps;
  /// See DeletedRows::encode_rows.
  std::string deleted_rows;
  /// Every referenced file, including the one that holds the manifest.
  FileMap files;
  std::vector<RowsetEntry> rowsets;
};

/// Ends the file of a flush with `manifest`.
Result<void> write_manifest(DataFileWriter& writer, const Manifest& manifest);
/// Ends the file of a merge, which has no manifest.
Result<void> write_merge_footer(DataFileWriter& writer);
/// Reads the manifest of the flush file `file_number`. Errors: kCorruption, kUnsupported, kIoError.
Result<Manifest> read_manifest(OpenFileCache& open_files, const std::string& directory,
                               uint64_t file_number);
/// The same for `file`, whose size it sets.
Result<Manifest> read_manifest(OpenFileCache& open_files, const std::string& directory,
                               const std::shared_ptr<DataFile>& file);

/// Encodes the manifest that the file `file_number` holds.
std::string encode_manifest(const Manifest& manifest, uint64_t file_number);
/// Decodes the manifest that `file` holds. Errors: kCorruption.
Result<Manifest> decode_manifest(std::string_view encoded, OpenFileCache& open_files,
                                 const std::string& directory,
                                 const std::shared_ptr<const DataFile>& file);

/// Encodes the blocks of one rowset. Requires that their page lists are saved.
std::string encode_directory(std::span<const BlockImage> blocks);
/// Returns the page lists too if `has_inline_page_lists`. Errors: kCorruption.
Result<std::vector<BlockImage>> decode_directory(std::string_view encoded,
                                                 const std::shared_ptr<const ColumnLayout>& layout,
                                                 const FileMap& files, bool has_inline_page_lists);

// These block. Errors: kCorruption, kIoError.
Result<std::vector<BlockImage>> read_directory(const StoredRowset& rowset,
                                               const std::shared_ptr<const ColumnLayout>& layout);
Result<std::shared_ptr<const StoredPageList>> read_page_list(const StoredBlock& block,
                                                             const ExtentBuffer& buffer,
                                                             SummaryVisitor visit_summary);

}  // namespace nyala::storage
