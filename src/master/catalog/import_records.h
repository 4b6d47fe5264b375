// The catalog's records of imports. See journal/design/import-records.md. Sans-IO.
#pragma once

#include "common/result.h"
#include "protocol/import_record.pb.h"

namespace nyala {

/// The limit for the finished records, and that for the others. Beyond it, the least recently
/// updated one is removed.
inline constexpr int kMaxImportRecordCount = 4096;

/// Ignores a request that its owner has superseded. Errors: kConflict.
Result<void> update_import_record(pb::ImportRecordList& list,
                                  const pb::UpdateImportRecordRequest& request);

pb::ImportRecordList list_unfinished_imports(const pb::ImportRecordList& list,
                                             const pb::ImportId& import_id);

}  // namespace nyala
