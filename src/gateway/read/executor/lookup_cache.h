// Serves the executions of a scan that is repeated with other parameters, as on the inner side of a
// nested loop or in a correlated subquery, without a round trip for each.
//
// The scan's equalities between a column and a changing value form a key. One request reads the
// rows of all keys that a BufferedRowSource has. Once the requests have cost as much as
// reading the rows of every key would, it does that instead. So the total is within a small factor
// of the cheaper method, whatever the planner estimated. Requires C++ mode.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "gateway/read/executor/remote_scan.h"
#include "gateway/read/executor/row_buffer.h"

namespace nyala {

class LookupCache {
 public:
  struct Request {
    ExpressionTranslator& translator;
    /// Has the filter. It must get each of `keys` as a projection, and no limit.
    ScanPlan plan;
    std::span<const Expression> keys;
    /// False if the consumer must check the scan's filters on the rows.
    bool has_all_filters = true;
  };
  /// May throw UnsupportedExpression. The rows of earlier requests are not returned again.
  using RequestCompleter = std::function<void(Request&)>;

  /// The arguments must outlive the cache. `is_aggregation` means that the rows are groups.
  LookupCache(CustomScanState& node, const ScanDescription& description, RemoteScan& remote,
              bool is_aggregation, RequestCompleter complete_request);

  /// Must be called for each restart of the node, while its chgParam is set.
  void record_changed_parameters();

  /// Returns the rows for the current parameters, which are valid until the next call. Returns
  /// nothing if the caller must send a request of its own.
  std::optional<RowRange> find_rows();

  /// True if a placeholder in `expression` can differ between executions.
  bool is_varying(const void* expression) const;

 private:
  struct KeyPart {
    Expression column;
    int value_index = 0;
    Oid value_type = InvalidOid;
  };
  using KeyNumbers = absl::flat_hash_map<std::string, uint32_t>;

  void classify_filters();
  bool add_key_part(const Node* filter);
  /// Returns false if no row can match. Appends the values to `value_lists` if that is not empty.
  bool read_key(std::string& key, std::span<std::vector<Value>> value_lists);
  bool load_all_keys();
  bool load_buffered_keys();
  /// Reads the rows that satisfy `conjuncts` and have one of `keys`, or any key if that is empty.
  bool load_rows(std::vector<Expression> conjuncts, KeyNumbers keys, double max_row_count);
  ScanPlan make_plan(std::vector<Expression> conjuncts);
  void index_rows(const ScanPlan& plan, const std::vector<ColumnBatch>& batches);
  double estimate_request_cost() const;

  CustomScanState& node_;
  const ScanDescription& description_;
  RemoteScan& remote_;
  const bool is_aggregation_;
  const RequestCompleter complete_request_;

  /// The parameters that have ever changed, and those that changed last.
  Bitmapset* varying_parameters_ = nullptr;
  Bitmapset* changed_parameters_ = nullptr;
  bool needs_classification_ = true;
  std::vector<KeyPart> key_parts_;
  /// The columns of key_parts_. If they are the primary key, they have its order.
  std::vector<Expression> key_columns_;
  /// They are the primary key, and several. A list for each would select their cross product.
  bool is_composite_key_ = false;
  std::vector<int> other_filter_indexes_;

  /// Costs are in units of one received row.
  double total_cost_ = 0;
  double all_keys_cost_ = 0;
  /// After a failure, the next request for buffered keys waits until total_cost_ reaches this.
  double retry_cost_ = 0;

  /// Invariant: the rows of key number N are [row_offsets_[N], row_offsets_[N + 1]) of rows_. A key
  /// without a number has no rows if has_all_keys_, and otherwise has not been requested.
  KeyNumbers key_numbers_;
  std::vector<uint32_t> row_offsets_;
  ColumnBatch rows_;
  bool has_all_keys_ = false;
};

}  // namespace nyala
