// Turns the writes of a sealed build into a file, copies that to every member, and has it logged.
#pragma once

#include <memory>
#include <vector>

#include "protocol/load_protocol.h"
#include "storage/load_file.h"
#include "tserver/load/attach_proposer.h"
#include "tserver/load/load_file_transfer.h"

namespace nyala {

struct BuildContext {
  Environment& environment;
  CommandTarget target;
  StorageContext& storage;
  LoadFileTransfer& transfer;
  AttachProposer& proposer;
};

/// Thread ownership: the event loop, except for the steps of write_file.
class BuildJob : public std::enable_shared_from_this<BuildJob> {
 public:
  struct Callbacks {
    /// Runs once the writes' memory is freed, whatever the result, and before `on_done`.
    Task on_built;
    /// Applies the client's renewals to the identity of a write.
    std::move_only_function<void(WriteIdentity&)> renew_identity;
    /// Gets the commit timestamp, which is issued, or an error as LoadResponse describes it.
    std::move_only_function<void(Result<Timestamp>)> on_done;
  };

  /// The callbacks run later. `context` must outlive the event loop's tasks.
  static void start_job(const BuildContext& context, Tablet& tablet,
                        std::vector<LoadRowsRequest> writes, Callbacks callbacks);

  BuildJob(const BuildContext& context, Tablet& tablet, std::vector<LoadRowsRequest> writes,
           Callbacks callbacks);

 private:
  /// Returns the tablet if its replica and its schema are those of the start.
  Result<Tablet*> find_tablet() const;
  void submit_step();
  /// These two run on the executor. The first completes file_ at the last step.
  Result<void> write_file(TabletStore& store);
  Result<void> add_write(LoadRowsRequest write);
  void distribute_file();
  void propose_command(const Result<void>& distributed);
  void finish_command(AttachResult result);
  /// Requires that no attempt with a known outcome has attached or rejected the file.
  void abandon_file(Error error);

  const BuildContext& context_;
  const TabletId tablet_id_;
  const uint64_t store_id_;
  const std::shared_ptr<const TabletDescriptor> descriptor_;
  const std::shared_ptr<LoadFiles> load_files_;
  Callbacks callbacks_;

  std::vector<LoadRowsRequest> writes_;
  /// Has those of writes_ that writer_ has received.
  AttachCommand command_;
  std::unique_ptr<LoadFileWriter> writer_;
  /// Its size is 0 until the file is complete.
  BuiltFile file_;
  /// That of the last distribution.
  Configuration configuration_;
  uint32_t distribution_count_ = 0;
  bool has_unknown_attempt_ = false;
};

}  // namespace nyala
