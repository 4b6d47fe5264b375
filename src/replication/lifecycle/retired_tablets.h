// The tablet IDs that will never have a group again.
#pragma once

#include <span>
#include <vector>

#include "common/ids.h"
#include "io/environment.h"

namespace nyala {

/// The IDs in [first, end).
struct TabletIdRange {
  TabletId first;
  TabletId end;

  bool operator==(const TabletIdRange&) const = default;
};

/// It takes the place of the WAL records of dropped replicas, which keep a stale peer or command
/// from reviving a group. Its size depends on the groups that exist, and not on those that ever
/// did. Thread ownership: the event loop.
class RetiredTablets {
 public:
  RetiredTablets(Environment& environment, const std::string& directory);

  /// Blocks. Errors: those of read_metadata_file, except kNotFound.
  Result<void> load_ranges();
  /// Saves `ranges` in the background. `on_change` runs if that has retired more IDs.
  void add_ranges(std::span<const TabletIdRange> ranges, std::function<void()> on_change);
  /// True once the ID is durably retired.
  bool contains_id(TabletId tablet_id) const;
  /// True from add_ranges on, also if a full disk prevents the save.
  bool has_received_id(TabletId tablet_id) const;

 private:
  void save_ranges(std::function<void()> on_change);

  Environment& environment_;
  const std::string path_;
  /// Both are ascending, with a gap between any two ranges.
  std::vector<TabletIdRange> ranges_;
  std::vector<TabletIdRange> durable_ranges_;
  bool is_saving_ = false;
};

}  // namespace nyala
