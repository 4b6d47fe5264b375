// Lets the independent aggregations of a statement, such as the branches of a UNION ALL, run on the
// tablet servers at the same time. Requires C++ mode.
#pragma once

#include <functional>

#include "gateway/read/scan_description.h"

namespace nyala {

/// True for an aggregation with few groups that needs one request and no result of another node.
/// Sending that request early has no effect, because its errors wait until it is read.
bool is_independent_aggregation(const CustomScan& plan, const ScanDescription& description);

/// A scan that the other scans of its statement may start.
class IndependentScan {
 public:
  IndependentScan(const EState* statement, std::function<void()> start_scan);
  IndependentScan(const IndependentScan&) = delete;
  ~IndependentScan();

  /// Call when this scan is needed. Unless it has been started, starts a few others of its
  /// statement. No scan is started twice.
  void start_other_scans();

 private:
  const EState* statement_;
  std::function<void()> start_scan_;
};

}  // namespace nyala
