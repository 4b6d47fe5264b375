// Sends the plans of several scans with one request per server.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/scan/scan_calls.h"

namespace nyala::client_internal {

/// One scan's share of a ScanBatch.
class BatchMember {
 public:
  /// Has the rows of some tablets. It must not destroy any member.
  virtual void add_batched_result(const SharedBytes& partial_result) = 0;
  /// The last call. After success, the member must read `omitted_tablets` by itself. It may destroy
  /// any member.
  virtual void finish_batch(const Result<void>& result, const TabletList& omitted_tablets,
                            const ScanTiming& timing, const ScanMetadata& metadata) = 0;

 protected:
  ~BatchMember() = default;
};

/// A member that has joined a batch itself, and that a CombinedLookup can stand for.
class BatchedScan : public BatchMember {
 public:
  virtual const ScanPlan& get_plan() const = 0;
  /// Replaces all calls of add_batched_result. It must not destroy any member.
  virtual void set_final_rows(ColumnBatch rows) = 0;

 protected:
  ~BatchedScan() = default;
};

class CombinedLookup;

/// The scans of the same tablets at the same snapshot that began in one iteration of the loop. It
/// sends its requests at the end of that iteration. Its members own it, so it is cancelled with the
/// last of them.
class ScanBatch : public std::enable_shared_from_this<ScanBatch> {
 public:
  /// Returns the batch that `member` has joined. Requires SnapshotMode::kAtTimestamp.
  static std::shared_ptr<ScanBatch> join_batch(Context& context, BatchedScan& member,
                                               const ReadSettings& settings,
                                               const TabletList& tablets);

  ScanBatch(Context& context, const ReadSettings& settings, TabletList tablets);
  ~ScanBatch();

  /// A member that is destroyed before finish_batch must call this.
  void remove_member(const BatchMember& member);

 private:
  struct Entry {
    /// Null once it has been removed.
    BatchMember* member = nullptr;
    SharedBytes plan;
    std::vector<RemoteTablet*> omitted_tablets;
  };

  bool can_join(const ReadSettings& settings, const TabletList& tablets) const;
  /// Replaces the entries of lookups that differ only in a constant.
  void combine_lookups();
  void send_requests();
  Result<void> add_results(const SharedBytes& encoded);
  void finish_members(const Result<void>& result);

  Context& context_;
  ReadSettings settings_;
  const TabletList tablets_;
  std::vector<Entry> entries_;
  std::vector<std::shared_ptr<CombinedLookup>> combined_lookups_;
  ScanMetadata metadata_;
  std::optional<PartialResultRead> calls_;
};

}  // namespace nyala::client_internal
