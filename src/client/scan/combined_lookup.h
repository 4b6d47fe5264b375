// Reads the rows of lookups that differ only in one constant with a single plan.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/scan/scan_batch.h"
#include "exec/scan_merger.h"

namespace nyala::client_internal {

/// A further value costs a server a tenth of a further plan.
class CombinedLookup final : public BatchMember,
                             public std::enable_shared_from_this<CombinedLookup> {
 public:
  static constexpr size_t kMaxMemberCount = 32;

  /// True if the valid `plan` returns unsorted rows up to a limit, and requires that an indexed
  /// column equals a constant.
  static bool can_combine(const ScanPlan& plan, const Schema& schema);
  /// Returns nothing for any other plan. Plans that differ only in that constant have equal keys.
  static std::optional<std::string> make_key(const ScanPlan& plan, const Schema& schema);

  /// `members` have equal keys, and read `tablets`, which must outlive the object, with `settings`
  /// but for its plan.
  CombinedLookup(Context& context, std::vector<BatchedScan*> members, const ReadSettings& settings,
                 const TabletList& tablets);

  void remove_member(const BatchMember& member);

  const SharedBytes& get_encoded_plan() const { return settings_.plan->get_encoded_plan(); }
  void add_batched_result(const SharedBytes& partial_result) override;
  /// It reads the omitted tablets itself. A member whose rows may be incomplete even then must read
  /// all tablets again.
  void finish_batch(const Result<void>& result, const TabletList& omitted_tablets,
                    const ScanTiming& timing, const ScanMetadata& metadata) override;

 private:
  void finish_members(const Result<void>& result, const ScanTiming& timing);

  Context& context_;
  /// Null once it has been removed.
  std::vector<BatchedScan*> members_;
  /// Parallel to members_.
  std::vector<Value> values_;
  const TabletList& tablets_;
  /// Has an IN list instead of the equality, and its column as a further projection.
  const ScanPlan plan_;
  ReadSettings settings_;
  ScanMetadata metadata_;
  ScanMerger merger_;
  bool has_failed_ = false;
  std::optional<PartialResultRead> calls_;
};

}  // namespace nyala::client_internal
