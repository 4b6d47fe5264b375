// The bulk load of the initial rows.
#pragma once

#include "workload/run_context.h"

namespace nyala::workload {

/// One of several interleaved shares of the shipments [0, row_count).
struct LoadPart {
  uint64_t row_count = 0;
  size_t index = 0;
  size_t count = 1;
};

/// Inserts `part` into the table of `context`, and adds its rows to acknowledged_row_count.
Result<void> load_rows(RunContext& context, LoadPart part, size_t tablet_count);

}  // namespace nyala::workload
