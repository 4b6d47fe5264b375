// Recognizes joins that the tablet servers can perform: one Nyala table, and small inputs that are
// read first and sent along as lookup tables. Requires PostgreSQL mode.
#pragma once

#include "gateway/read/planner/scan_path.h"
#include "gateway/read/translation/pushdown_scope.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// The most rows of a joined input that are sent to the tablet servers.
inline constexpr size_t kMaxJoinedRowCount = 1'000'000;

struct JoinedInput {
  /// JOIN_INNER, JOIN_LEFT, JOIN_SEMI or JOIN_ANTI, with this input on the right.
  JoinType type;
  RelOptInfo* relation;
  /// The join condition: each of `keys`, over the table and earlier inputs, equals the Var at its
  /// position in `joined_keys`. Or both hold just TRUE, and the input is expected to have one row.
  List* keys;
  List* joined_keys;
};

/// A base or join relation as a Nyala table and its joined inputs.
struct ScanSource {
  RelOptInfo* table;
  PushdownScope scope;
  /// JoinedInput pointers.
  List* joins;
  /// The RestrictInfos that filter the joined rows, other than the table's own.
  List* conditions;
  /// Every input is known to match a row at most once.
  bool has_unique_keys;
};

/// Keys are matched by their representation, which rules out floating point and time zones.
bool has_comparable_keys(Oid left, Oid right);

/// Records a ScanSource for `join` if this pair of inputs gives the best one so far.
void analyze_join(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                  JoinType type, const JoinPathExtraData& details);

/// Returns nullptr if `relation` is no such base or join relation.
const ScanSource* find_scan_source(PlannerInfo* root, RelOptInfo* relation);

/// Adds the joins of `source` to the description of `scan`, and their inputs to its children.
void add_joined_inputs(const ScanSource& source, ScanPath& scan);

}  // namespace nyala
