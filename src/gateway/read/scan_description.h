// What a plan node asks of the tablet servers, as PostgreSQL expressions. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <commands/explain_state.h>
#include <nodes/pathnodes.h>
}

namespace nyala {

/// The bits of an element of ScanDescription::sort_options.
inline constexpr int kSortDescending = 1;
inline constexpr int kSortNullsFirst = 2;

/// Vars keep the range table indexes of their query level: the planner does not renumber them.
struct ScanDescription {
  /// The range table index of the Nyala relation.
  int relation_index = 0;
  /// The least range table index of the node, which reveals how the planner renumbered them.
  int first_relation_index = 0;

  List* filters = NIL;
  /// The number of leading filters that PostgreSQL would evaluate before every condition that is
  /// not pushed, and that no security condition precedes. Only their errors may reach the user.
  int ordered_filter_count = 0;
  /// Nonzero if some filters may be security conditions, so that all or none must be applied.
  int has_security_order = 0;
  /// No filter after this many is one.
  int security_filter_count = 0;

  /// A row scan's attribute numbers.
  List* columns = NIL;

  /// An aggregation's outputs are the keys and then the Aggrefs.
  List* group_keys = NIL;
  List* aggregates = NIL;
  /// The conditions of HAVING, if all are pushed. The node checks them again, so an execution may
  /// ignore them, together with the limit.
  List* group_filters = NIL;
  /// Nonzero if an empty input gives no row, even when group_keys is empty.
  int is_grouped = 0;
  /// Nonzero if a child plan aggregates the outputs again.
  int is_regrouped = 0;
  /// If a group key is computed from timestamp columns alone, the estimated number of groups of the
  /// other keys. Otherwise 0.
  int groups_per_time_bucket = 0;

  /// One element each per joined input, which is a child plan: the JoinType, and the Lists of the
  /// expressions that are looked up, of those that they must equal, and of the child's outputs.
  List* join_types = NIL;
  List* join_keys = NIL;
  List* joined_keys = NIL;
  List* joined_outputs = NIL;
  /// A row scan applies joins, and these conditions on the joined rows, only to apply its limit.
  /// PostgreSQL's own join remains above it.
  List* join_filters = NIL;

  /// LIMIT and, optionally, OFFSET. PostgreSQL's own Sort and Limit nodes remain above the scan, so
  /// an execution may ignore these fields.
  List* limits = NIL;
  List* sort_keys = NIL;
  List* sort_options = NIL;
  /// If nonzero, a row scan may omit a row if its group, by group_keys, has this many distinct
  /// values of the one sort key that precede the row's.
  int group_limit = 0;
  /// For an aggregation, the output index of each sort key.
  List* sort_outputs = NIL;
};

/// True for a node that is a part of an expression and has no value.
bool is_expression_fragment(const Node* node);

/// True if `expression` has one value during a scan of the relations `scanned`.
bool is_runtime_value(Node* expression, const Bitmapset* scanned);

/// Returns a copy of `expression` in which each largest runtime value that is not a Const is
/// replaced by a placeholder, and appends those values to `runtime_values`.
Node* extract_runtime_values(Node* expression, const Bitmapset* scanned, List** runtime_values);

/// True if `expression` uses the result of an uncorrelated subquery of this or an outer query.
bool contains_subquery_result(void* expression, PlannerInfo* root);

/// Returns the index in the runtime values if `node` is a placeholder, and otherwise -1.
int get_placeholder_index(const Node* node);

/// Returns the value for CustomScan::custom_private, with the runtime values extracted.
List* pack_description(ScanDescription description, const Bitmapset* scanned,
                       List** runtime_values);
ScanDescription unpack_description(const CustomScan& plan);
/// The inverse of unpack_description. `description` must have no new runtime value.
void store_description(const ScanDescription& description, CustomScan& plan);

/// Returns what the planner added to the description's range table indexes.
int get_range_table_offset(const CustomScan& plan, const ScanDescription& description);

/// Adds the "Pushed" properties of a node to EXPLAIN.
void explain_description(CustomScan& plan, List* runtime_values, List* ancestors,
                         ExplainState* output);

}  // namespace nyala
