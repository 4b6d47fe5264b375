// The record of an import in the masters' catalog. See journal/design/import-records.md.
#pragma once

#include <span>

#include "client/blocking_client.h"
#include "interchange/import/import_record.h"
#include "interchange/import/input_file.h"

namespace nyala {

/// Takes over the record of an unfinished import of files with the same names and contents into the
/// table, or creates one. It waits some seconds to tell a dead owner from a running one. A thread
/// renews the record until its removal or destruction. Requires kImportRecordsFeature, and that
/// `client` outlives the result.
Result<std::unique_ptr<ImportRecord>> open_cluster_record(BlockingClient& client,
                                                          TableId original_table_id,
                                                          std::span<const InputFile> files,
                                                          const ProgressObserver& observer);

}  // namespace nyala
