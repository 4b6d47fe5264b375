// The sample from which ANALYZE computes the column statistics of a Nyala table.
#pragma once

#include <optional>

#include "client/table.h"
#include "common/data/column_batch.h"
#include "gateway/postgres.h"

namespace nyala {

struct TableSample {
  TableHandle table;
  /// Has the columns of the table's schema, in their order.
  ColumnBatch rows;
  /// The table has about this many rows for each one of the sample.
  int64_t sampling_factor = 1;
};

/// Reads a pseudo-random sample of the committed rows. Takes no lock. Requires C++ mode.
Result<TableSample> read_table_sample(const TableHandle& table, double row_count_estimate);

/// The callbacks of the table access method for ANALYZE. The relation must appear to have one
/// block.
TableScanDesc begin_sample_scan(Relation relation);
bool select_sample_block(TableScanDesc scan, ReadStream* blocks);
bool fetch_sample_row(TableScanDesc scan, ::TransactionId oldest_id, double* live_row_count,
                      double* dead_row_count, TupleTableSlot* slot);

}  // namespace nyala
