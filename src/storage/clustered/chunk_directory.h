// Presents chunks of a clustered copy to a scan as blocks.
#pragma once

#include "exec/block_directory.h"
#include "storage/clustered/clustered_rows.h"

namespace nyala::storage {

/// The rows of `chunks` that are not from one of excluded_sources.
struct ChunkSelection {
  /// Owns the dictionaries.
  std::shared_ptr<const ColumnLayout> layout;
  std::vector<const ColumnInfo*> columns;
  ChunkList chunks;
  SourceSet excluded_sources;
};

/// Its blocks have no history, and count as changed at every timestamp.
std::unique_ptr<BlockDirectory> open_chunk_directory(ChunkSelection selection);

}  // namespace nyala::storage
