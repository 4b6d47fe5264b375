// Rows in the encoding of the log, before they are assigned to tablets.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/data/row_operation.h"

namespace nyala {

/// One validated WriteBatch.
struct EncodedBatch {
  /// `caller_spec` is the spec of `batch` before prepare_batches.
  EncodedBatch(const WriteBatch& batch, WriteSpec caller_spec)
      : caller_spec(std::make_shared<const WriteSpec>(std::move(caller_spec))),
        encoder(batch),
        row_count(batch.rows.row_count) {
    // An empty run is the spec, and a row count of one byte.
    encoder.append_run(encoded_spec, {});
    encoded_spec.pop_back();
  }

  std::shared_ptr<const WriteSpec> caller_spec;
  OperationEncoder encoder;
  std::string encoded_spec;
  size_t row_count = 0;
};

using EncodedRows = std::vector<EncodedBatch>;

}  // namespace nyala
