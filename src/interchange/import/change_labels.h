// A file of `nyala export --since` has one more field, which labels each row as an upsert or a
// deletion. See docs/guide/changes.md.
#pragma once

#include "common/data/row_operation.h"
#include "interchange/import/input_file.h"

namespace nyala {

/// Returns the index of that field. A column of `schema` with its name makes it an ordinary one.
std::optional<int> find_label_field(const InputFile& file, const Schema& schema = {});

/// Returns for each row whether it is a deletion. Fails for a label that `schema` cannot apply.
Result<std::vector<bool>> read_deletion_flags(const InputBatch& batch, int field_index,
                                              const Schema& schema);

/// As split_by_presence for the upserts `write`, but the rows with `is_deletion` become deletions,
/// with their version if they have one. An empty `presence` means that each row has all columns.
std::vector<WriteBatch> split_deletions(const Schema& schema, WriteBatch write,
                                        std::vector<const std::vector<bool>*> presence,
                                        const std::vector<bool>& is_deletion);

}  // namespace nyala
