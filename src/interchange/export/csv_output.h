// The CSV text that export writes, which import and PostgreSQL's COPY read back unchanged.
#pragma once

#include <string>

#include "common/data/column_batch.h"
#include "common/data/schema.h"

namespace nyala {

/// Quotes a name only if necessary, so that a row of quoted values differs from the header.
std::string format_csv_header(const Schema& schema, char delimiter);
/// Quotes all text, which distinguishes an empty string from NULL.
std::string format_csv_rows(const ColumnBatch& batch, char delimiter);
/// Requires a value that is not NULL.
std::string format_csv_cell(const Column& column, size_t row);

}  // namespace nyala
