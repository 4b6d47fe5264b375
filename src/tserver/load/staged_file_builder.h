// Builds the StagedFiles of a server's replicas, beside their applies.
#pragma once

#include <list>

#include "tserver/load/load_limits.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// A file gets the chunks of about one rowset as soon as they are staged, and the last one gets the
/// rest once the coordinator has reserved its keys. The first failure ends the builds of a body,
/// whose remaining chunks are then executed. Thread ownership: the event loop.
class StagedFileBuilder {
 public:
  /// The references must outlive the event loop's tasks.
  StagedFileBuilder(Environment& environment, TabletRegistry& registry, StorageContext& storage,
                    const LoadLimits& limits);

  /// Call it after each apply while `tablet` has open transactions.
  void observe_tablet(Tablet& tablet);
  size_t get_memory_bytes() const { return running_bytes_; }

 private:
  struct FileJob;

  /// One staged body of one replica.
  struct Build {
    TabletId tablet_id;
    uint64_t store_id = 0;
    ClientId coordinator_id;
    /// The body has ended once this is the only reference.
    std::shared_ptr<StagedFiles> files;
    std::shared_ptr<LoadFiles> load_files;
    std::vector<LoadFileId> file_ids;
    /// Has the chunks that no job has taken. They follow the first `taken_chunk_count`.
    TransactionBody remainder;
    uint32_t taken_chunk_count = 0;
    uint64_t remaining_bytes = 0;
    uint64_t max_file_bytes = 0;
    /// True if a file that is not full is unlikely to meet an existing key.
    bool expects_new_keys = false;
    /// Set from the reservation on. The prepare waits no longer.
    std::optional<MonotonicTime> deadline;
    bool is_running = false;
    bool has_failed = false;
  };

  void update_build(const Tablet& tablet, const TransactionTable& table,
                    const TransactionBody& body, Build& build) const;
  /// Returns null if the replica of `build` has stopped.
  Tablet* find_tablet(const Build& build) const;
  bool can_continue(const Build& build) const;
  bool has_next_file(const Build& build) const;
  /// Updates StagedFiles::is_incomplete, and returns it.
  bool update_status(Build& build) const;
  void start_jobs();
  void start_job(Build& build, const Tablet& tablet);
  void submit_step(Build& build, const std::shared_ptr<FileJob>& job);
  void finish_job(Build& build, const FileJob& job, const Result<void>& result);
  /// Repeats while there is a build.
  void poll_builds();

  Environment& environment_;
  TabletRegistry& registry_;
  StorageContext& storage_;
  const LoadLimits limits_;
  prometheus::Counter& built_rows_;
  std::list<Build> builds_;
  std::map<const StagedFiles*, Build*> builds_by_files_;
  /// The jobs, and the size of their chunks.
  size_t running_count_ = 0;
  size_t running_bytes_ = 0;
};

}  // namespace nyala
