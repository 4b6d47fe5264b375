// The rows of an import that have the key of an earlier row.
#pragma once

#include "interchange/import/file_converter.h"
#include "interchange/import/key_hash_set.h"

namespace nyala {

/// Appends one hash per row. The key columns are the first of `rows`.
void append_key_hashes(const ColumnBatch& rows, size_t key_column_count,
                       std::vector<KeyHash>& hashes);

/// Reads `files` until one of `duplicate_hashes` occurs again. Returns a message with that key and
/// the positions of both rows.
Result<std::string> describe_first_duplicate(const Schema& schema, std::span<const InputFile> files,
                                             std::span<const FileConverter> converters,
                                             const absl::flat_hash_set<KeyHash>& duplicate_hashes,
                                             const ProgressObserver& observer);

}  // namespace nyala
