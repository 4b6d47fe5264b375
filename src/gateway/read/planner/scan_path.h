// The planner's paths for the custom scans, and their cost model. Requires PostgreSQL mode.
#pragma once

#include "gateway/read/scan_description.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// In units where cpu_tuple_cost is 0.01, which is about 0.1 microseconds: a round trip to the
/// servers, and a row that the servers examine in parallel.
inline constexpr Cost kRoundTripCost = 20;
inline constexpr Cost kRemoteRowCost = 0.0001;
/// A row of a joined input, which is encoded and sent to every server.
inline constexpr Cost kJoinedRowCost = 0.1;
/// One of many keys that share a round trip.
inline constexpr Cost kBatchedKeyCost = 0.1;

struct ScanPath {
  CustomPath base;
  ScanDescription description;
  /// The Nyala relation and its joined inputs.
  const Bitmapset* scanned_relations;
  /// For a row scan: the paths of the joined inputs.
  List* joined_paths;
  /// For an aggregation: the expressions of the scan tuple, and the conditions checked on it.
  List* scan_expressions;
  List* local_conditions;
};

extern const CustomPathMethods kRowPathMethods;
extern const CustomPathMethods kAggregatePathMethods;

inline ScanPath* make_scan_path(const CustomPathMethods& methods, RelOptInfo* parent,
                                PathTarget* target) {
  auto* path = reinterpret_cast<ScanPath*>(newNode(sizeof(ScanPath), T_CustomPath));
  path->base.path.pathtype = T_CustomScan;
  path->base.path.parent = parent;
  path->base.path.pathtarget = target;
  path->base.methods = &methods;
  path->scanned_relations = parent->relids;
  path->description.first_relation_index = bms_next_member(parent->relids, -1);
  return path;
}

}  // namespace nyala
