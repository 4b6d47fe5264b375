// Reads the Parquet objects of a backup.
#pragma once

#include "interchange/backup/backup_store.h"
#include "interchange/import/input_file.h"
#include "interchange/parallel_tasks.h"

namespace nyala {

/// Returns only bytes that have the object's digest. It copies a remote object to memory, or a
/// large one to an unlinked file in TMPDIR, which lasts as long as the result.
Result<InputFile> open_parquet_object(const BackupStore& store, const pb::BackupObject& object,
                                      const std::stop_token& stop_token);

/// As process_file, with up to `task_count` calls of `transform` at once.
template <class Output>
Result<void> read_object(const InputFile& file, size_t task_count,
                         const std::stop_token& stop_token,
                         const std::function<Result<Output>(const InputBatch&)>& transform,
                         const std::function<Result<void>(Output)>& consume) {
  const ProgressObserver observer{
      .report_progress = [&](std::string_view, double) { return check_stop_token(stop_token); }};
  return process_file(file, "", observer, transform, consume, task_count);
}

}  // namespace nyala
