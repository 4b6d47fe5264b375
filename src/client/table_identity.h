// Whether two handles are of one table, and whether their ranges have the same storage. See
// journal/design/table-identity.md.
#pragma once

#include <vector>

#include "client/blocking_client.h"
#include "client/table.h"

namespace nyala {

/// Unique in a cluster. A range keeps it through splits, moves and changes of columns. A rewrite,
/// a truncation, and a drop and addition of the range give it a greater one.
using StorageGeneration = TaggedInteger<struct StorageGenerationTag>;

struct RangeGeneration {
  bool operator==(const RangeGeneration&) const = default;

  KeyRange range;
  StorageGeneration generation;
};

/// Returns one element for each range of list_table_ranges, in that order.
std::vector<RangeGeneration> list_storage_generations(const Table& table);

/// Returns the ID that the table keeps through renames, rewrites and truncations. Errors: kNotFound
/// if `table_id` has been dropped or rewritten.
Result<TableId> fetch_permanent_id(BlockingClient& client, TableId table_id);

}  // namespace nyala
