// The encoding of a stream of batches as one file.
#pragma once

#include <arrow/io/type_fwd.h>
#include <arrow/type_fwd.h>

#include <memory>

#include "common/data/column_batch.h"
#include "common/result.h"

namespace nyala {

class BatchWriter {
 public:
  virtual ~BatchWriter() = default;
  virtual Result<void> write_batch(ColumnBatch batch) = 0;
  /// Leaves the output open.
  virtual Result<void> finish_file() = 0;
};

/// The writer encodes on other threads, while the caller continues to scan.
Result<std::unique_ptr<BatchWriter>> create_parquet_writer(
    std::shared_ptr<arrow::Schema> fields, const std::shared_ptr<arrow::io::OutputStream>& output);

}  // namespace nyala
