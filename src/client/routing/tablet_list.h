// The tablets of a read, in a form that costs a scan nothing per tablet.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/ids.h"

namespace nyala::client_internal {

struct RemoteTablet;

/// An immutable sequence, whose copies share it. The tablets must outlive their use through it.
/// Thread ownership: the event loop.
class TabletList {
 public:
  TabletList() = default;
  explicit TabletList(std::vector<RemoteTablet*> tablets);
  /// A move would leave view_ without its owner.
  TabletList(const TabletList&) = default;
  TabletList& operator=(const TabletList&) = default;

  RemoteTablet* const* begin() const { return view_.data(); }
  RemoteTablet* const* end() const { return view_.data() + view_.size(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  RemoteTablet* front() const { return view_.front(); }
  std::vector<RemoteTablet*> copy_tablets() const { return {begin(), end()}; }
  bool operator==(const TabletList& other) const;

  /// The greatest RemoteTablet::creation_timestamp.
  Timestamp get_last_creation_timestamp() const;
  /// Returns the hash buckets of all tablets, and the most of them that one server leads. The
  /// second is an estimate, which is measured again once it is older than 100 ms at `now`.
  std::pair<double, double> count_buckets(MonotonicTime now) const;

  /// Returns the tablets for which `is_excluded` is false.
  TabletList exclude_tablets(auto is_excluded) const {
    std::vector<RemoteTablet*> tablets = copy_tablets();
    return std::erase_if(tablets, is_excluded) == 0 ? *this : TabletList(std::move(tablets));
  }

 private:
  struct State {
    std::vector<RemoteTablet*> tablets;
    /// The rest is computed on demand.
    std::optional<Timestamp> last_creation_timestamp;
    std::pair<double, double> bucket_counts;
    std::optional<MonotonicTime> count_time;
  };

  std::shared_ptr<State> state_;
  std::span<RemoteTablet* const> view_;
};

}  // namespace nyala::client_internal
