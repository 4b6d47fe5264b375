// The rows that differ between two snapshots, and their encoding between a server and a client.
#pragma once

#include <span>
#include <vector>

#include "common/data/expression.h"
#include "exec/versioned_rows.h"
#include "exec/view/row_block.h"

namespace nyala::exec {

/// 1 adds rows, and -1 retracts them.
using RowSign = int;

/// An updated row is in both lists. Immutable once decoded, and shared by the views of one feed.
struct ChangeStep {
  const std::vector<RowBlock>& get_blocks(RowSign sign) const {
    return sign > 0 ? added_blocks : removed_blocks;
  }

  std::vector<RowBlock> added_blocks;
  std::vector<RowBlock> removed_blocks;
};

/// docs/internals/formats/scans.md specifies the bytes.
void write_changed_rows(ByteWriter& writer, const RowChanges& changes);

/// Combines untrusted outputs of write_changed_rows with `columns`, which are kColumn expressions.
/// Errors: kCorruption.
Result<ChangeStep> decode_change_step(std::span<const SharedBytes> parts,
                                      std::span<const Expression> columns);

}  // namespace nyala::exec
