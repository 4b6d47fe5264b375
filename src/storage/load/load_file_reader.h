// Reads a file of LoadFileWriter.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "storage/cache/shared_context.h"
#include "storage/format/manifest.h"

namespace nyala::storage {

/// Holds the file's metadata, and caches no page. The methods block. Errors: kCorruption, kIoError.
class LoadFileReader {
 public:
  struct RowsetImage {
    /// Each has its page list.
    std::vector<BlockImage> blocks;
    std::vector<StoredIndex> indexes;
  };

  /// Also returns kCorruption unless the file has the schema version of `layout`.
  static Result<LoadFileReader> open_reader(SharedContext& context,
                                            std::shared_ptr<const ColumnLayout> layout,
                                            const std::string& path);

  const ColumnLayout& get_layout() const { return *layout_; }
  const DataFile& get_file() const { return *file_; }
  /// Disjoint, and in key order.
  const std::vector<RowsetImage>& get_rowsets() const { return rowsets_; }

  /// Returns the encoded keys of `block`.
  Result<std::vector<std::string>> read_keys(const BlockImage& block) const;
  /// Returns the operations that insert the rows of `block`.
  Result<std::string> read_inserts(const BlockImage& block) const;

 private:
  LoadFileReader(SharedContext& context, std::shared_ptr<const ColumnLayout> layout)
      : context_(&context), layout_(std::move(layout)) {}

  Result<ColumnBatch> read_columns(const BlockImage& block,
                                   std::span<const ColumnInfo* const> columns) const;

  SharedContext* context_;
  std::shared_ptr<const ColumnLayout> layout_;
  std::shared_ptr<DataFile> file_;
  std::vector<RowsetImage> rowsets_;
};

}  // namespace nyala::storage
