#include "gateway/read/executor/lookup_cache.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <ranges>

#include "common/data/key_encoding.h"
#include "exec/plan/plan_validation.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/buffered_row_source.h"
#include "gateway/read/executor/scan_node.h"
#include "gateway/read/planner/join_analysis.h"
#include "gateway/read/translation/comparisons.h"

extern "C" {
#include <optimizer/clauses.h>
}

namespace nyala {
namespace {

/// In units of one received row, or about 0.1 microseconds.
constexpr double kRequestCost = 2000;
constexpr double kRequestedKeyCost = 5;
constexpr double kFilteredRowCost = 0.01;
constexpr double kGroupedRowCost = 0.1;
/// A read of all keys ends once it has cost this many times as much as the earlier requests.
constexpr double kMaxCostFactor = 4;
/// A scan without a key sends this many requests before it tries to read all rows.
constexpr double kUnkeyedRequestCount = 16;

constexpr size_t kMaxCachedBytes = 256 << 20;
/// The size of a row's entries in the hash table and the index vectors.
constexpr size_t kRowOverheadBytes = 16;
constexpr uint32_t kUnrequestedKey = std::numeric_limits<uint32_t>::max();

Node* remove_relabeling(void* expression) {
  auto* node = static_cast<Node*>(expression);
  return IsA(node, RelabelType) ? remove_relabeling(castNode(RelabelType, node)->arg) : node;
}

bool contains_placeholder(Node* node, const std::function<bool(int)>* matches) {
  if (node == nullptr) return false;
  const int index = get_placeholder_index(node);
  if (index >= 0) return (*matches)(index);
  return expression_tree_walker(node, contains_placeholder,
                                const_cast<std::function<bool(int)>*>(matches));
}

bool has_placeholder(const void* expression, const std::function<bool(int)>& matches) {
  return pg_call([&] {
    return contains_placeholder(static_cast<Node*>(const_cast<void*>(expression)), &matches);
  });
}

}  // namespace

LookupCache::LookupCache(CustomScanState& node, const ScanDescription& description,
                         RemoteScan& remote, bool is_aggregation, RequestCompleter complete_request)
    : node_(node),
      description_(description),
      remote_(remote),
      is_aggregation_(is_aggregation),
      complete_request_(std::move(complete_request)) {}

void LookupCache::record_changed_parameters() {
  const Bitmapset* changed = node_.ss.ps.chgParam;
  if (changed == nullptr || bms_equal(changed, changed_parameters_)) return;
  needs_classification_ |= !bms_is_subset(changed, varying_parameters_);
  pg_call([&] {
    const MemoryContext caller_context = MemoryContextSwitchTo(node_.ss.ps.state->es_query_cxt);
    changed_parameters_ = bms_replace_members(changed_parameters_, changed);
    varying_parameters_ = bms_add_members(varying_parameters_, changed);
    MemoryContextSwitchTo(caller_context);
  });
}

bool LookupCache::is_varying(const void* expression) const {
  return has_placeholder(expression, [this](int index) {
    return bms_overlap(pull_paramids(remote_.get_runtime_values().get_expression(index)),
                       varying_parameters_);
  });
}

void LookupCache::classify_filters() {
  needs_classification_ = has_all_keys_ = false;
  key_numbers_.clear();
  key_columns_.clear();
  key_parts_.clear();
  other_filter_indexes_.clear();
  foreach_ptr(Node, filter, description_.filters) {
    if (is_varying(filter) && add_key_part(filter)) continue;
    other_filter_indexes_.push_back(foreach_current_index(filter));
  }
  const std::vector<ColumnId>& primary_key = remote_.get_schema().key_columns;
  std::ranges::sort(key_parts_, {}, [&](const KeyPart& part) {
    return std::ranges::find(primary_key, part.column.column);
  });
  for (const KeyPart& part : key_parts_) key_columns_.push_back(part.column);
  is_composite_key_ = key_columns_.size() > 1 &&
                      std::ranges::equal(key_columns_, primary_key, {}, &Expression::column);
  const double row_cost = is_aggregation_ ? kGroupedRowCost : 1;
  all_keys_cost_ = key_parts_.empty() ? kUnkeyedRequestCount * estimate_request_cost()
                                      : kRequestCost + remote_.estimate_row_count() * row_cost;
}

bool LookupCache::add_key_part(const Node* filter) {
  if (!IsA(filter, OpExpr)) return false;
  const auto* equality = reinterpret_cast<const OpExpr*>(filter);
  if (list_length(equality->args) != 2) return false;
  auto* key = static_cast<Node*>(linitial(equality->args));
  auto* value = static_cast<Node*>(lsecond(equality->args));
  if (get_placeholder_index(key) >= 0) std::swap(key, value);
  const int value_index = get_placeholder_index(value);
  if (value_index < 0 || !IsA(remove_relabeling(key), Var)) return false;
  const Var* column = castNode(Var, remove_relabeling(key));
  const Oid value_type = pg_call([&] { return get_base_type(exprType(value)); });
  const PostgresType base = pg_call([&] { return resolve_expression_type(column).base; });
  const std::optional<Type> type = find_type(base.oid, base.modifier);
  if (!type || column->varno != description_.relation_index || !pg_call([&] {
        return has_comparable_keys(column->vartype, value_type) &&
               has_native_equality(equality->opno, equality->inputcollid);
      })) {
    return false;
  }
  key_parts_.push_back(
      {{.kind = ExpressionKind::kColumn, .type = *type, .column = get_column_id(column->varattno)},
       value_index,
       value_type});
  return true;
}

double LookupCache::estimate_request_cost() const {
  const bool is_key_lookup =
      std::ranges::contains(key_columns_, remote_.get_schema().key_columns[0], &Expression::column);
  return kRequestCost + (is_key_lookup ? 0 : remote_.estimate_row_count() * kFilteredRowCost);
}

bool LookupCache::read_key(std::string& key, std::span<std::vector<Value>> value_lists) {
  RuntimeValues& values = remote_.get_runtime_values();
  values.clear_values();
  key.clear();
  for (size_t index = 0; index < key_parts_.size(); ++index) {
    const auto& [column, value_index, value_type] = key_parts_[index];
    require_support(!values.has_pending_subquery(value_index));
    std::optional<Value> value =
        find_equal_value(column.type, TypedDatum{value_type, values.read_value(value_index)});
    if (!value) return false;
    append_key_column(key, view_value(*value));
    if (!value_lists.empty()) value_lists[index].push_back(*std::move(value));
  }
  return true;
}

std::optional<RowRange> LookupCache::find_rows() try {
  if (varying_parameters_ == nullptr) return std::nullopt;
  const TupleMemoryScope memory_scope(node_);
  if (needs_classification_) classify_filters();
  std::string key;
  if (!read_key(key, {})) {
    return has_all_keys_ || !key_numbers_.empty() ? std::optional(RowRange{&rows_}) : std::nullopt;
  }
  auto entry = key_numbers_.find(key);
  if (entry == key_numbers_.end() && !has_all_keys_) {
    const bool is_loaded = load_all_keys() || load_buffered_keys();
    total_cost_ += estimate_request_cost();
    if (!is_loaded) return std::nullopt;
    entry = key_numbers_.find(key);
  }
  if (entry == key_numbers_.end()) return RowRange{&rows_};
  return RowRange{&rows_, row_offsets_[entry->second], row_offsets_[entry->second + 1]};
} catch (const UnsupportedExpression&) {
  return std::nullopt;
}

bool LookupCache::load_all_keys() {
  if (total_cost_ < all_keys_cost_) return false;
  // Without a key, each execution examines all rows, which must cost less than a request.
  const bool has_key = !key_parts_.empty();
  if (load_rows({}, {}, has_key ? kMaxCostFactor * total_cost_ : estimate_request_cost())) {
    return true;
  }
  all_keys_cost_ = kMaxCostFactor * total_cost_;
  return false;
}

bool LookupCache::load_buffered_keys() {
  if (key_parts_.empty() || total_cost_ < retry_cost_) return false;
  KeyNumbers keys;
  std::vector<std::vector<Value>> value_lists(is_composite_key_ ? 0 : key_parts_.size());
  std::string key;
  bool has_failed = false;
  const auto add_key = [&] {
    if (has_failed) return;
    try {
      if (read_key(key, value_lists) && !keys.try_emplace(key, keys.size()).second) {
        for (std::vector<Value>& values : value_lists) values.pop_back();
      }
    } catch (const UnsupportedExpression&) {
      has_failed = true;
    }
  };
  add_key();
  if (!visit_buffered_rows(node_.ss.ps.state, changed_parameters_, add_key)) return false;
  if (has_failed) {
    // The row whose key failed may never reach this scan.
    remote_.get_runtime_values().clear_failures();
    retry_cost_ = total_cost_ + kMaxCostFactor * estimate_request_cost();
  }
  std::vector<Expression> conjuncts;
  for (size_t index = 0; index < value_lists.size(); ++index) {
    conjuncts.push_back(make_key_filter(key_columns_[index], std::move(value_lists[index])));
  }
  const auto key_count = static_cast<double>(keys.size());
  total_cost_ += key_count * kRequestedKeyCost;
  // With more rows per key, a request for each costs little, and it can apply the scan's limit.
  if (load_rows(std::move(conjuncts), std::move(keys), key_count * estimate_request_cost())) {
    return true;
  }
  retry_cost_ = kMaxCostFactor * (total_cost_ + kRequestCost);
  return false;
}

ScanPlan LookupCache::make_plan(std::vector<Expression> conjuncts) {
  ExpressionTranslator translator = remote_.make_translator(description_);
  Request request{.translator = translator, .keys = key_columns_};
  const auto has_pending_subquery = [this](int index) {
    return remote_.get_runtime_values().has_pending_subquery(index);
  };
  for (const int index : other_filter_indexes_) {
    const void* filter = list_nth(description_.filters, index);
    try {
      // The request covers rows that no execution may reach, so it must not start a subquery.
      require_support(!is_varying(filter) && !has_placeholder(filter, has_pending_subquery));
      Expression conjunct = translator.translate_expression(filter).value;
      conjuncts.push_back(std::move(conjunct));
    } catch (const UnsupportedExpression&) {
      // Without a security condition, the other filters would test hidden rows.
      require_support(index >= description_.security_filter_count);
      request.has_all_filters = false;
    }
  }
  set_filter(request.plan, std::move(conjuncts), remote_.get_schema());
  complete_request_(request);
  require_support(validate_scan_plan(request.plan).has_value());
  return std::move(request.plan);
}

bool LookupCache::load_rows(std::vector<Expression> conjuncts, KeyNumbers keys,
                            double max_row_count) try {
  key_numbers_.clear();
  rows_ = {};
  ScanPlan plan = make_plan(std::move(conjuncts));
  if (is_composite_key_ && !keys.empty() && !plan.keys) {
    plan.keys = keys | std::views::keys | std::ranges::to<std::vector>();
    std::ranges::sort(*plan.keys);
  }
  if (!is_aggregation_) plan.limit = static_cast<uint64_t>(max_row_count) + 1;
  remote_.start_scan(plan);
  std::vector<ColumnBatch> batches;
  double row_count = 0;
  for (size_t size_bytes = 0;;) {
    Result<std::optional<ColumnBatch>> result = remote_.read_batch();
    require_support(result || !is_evaluation_error(result.error()));
    std::optional<ColumnBatch> batch = get_or_throw(std::move(result));
    if (!batch) break;
    row_count += static_cast<double>(batch->row_count);
    total_cost_ += static_cast<double>(batch->row_count);
    size_bytes += get_size_bytes(*batch) + batch->row_count * kRowOverheadBytes;
    require_support(row_count <= max_row_count && size_bytes <= kMaxCachedBytes);
    batches.push_back(*std::move(batch));
  }
  has_all_keys_ = keys.empty();
  key_numbers_ = std::move(keys);
  index_rows(plan, batches);
  return true;
} catch (const UnsupportedExpression&) {
  remote_.stop_scan();
  return false;
}

void LookupCache::index_rows(const ScanPlan& plan, const std::vector<ColumnBatch>& batches) {
  std::vector<size_t> key_indexes;
  key_indexes.reserve(key_columns_.size());
  for (const Expression& column : key_columns_) {
    key_indexes.push_back(std::ranges::find(plan.projections, column) - plan.projections.begin());
  }
  std::string key;
  const auto find_key_number = [&](const ColumnBatch& batch, size_t row) {
    key.clear();
    for (const size_t index : key_indexes) {
      if (batch.columns[index].is_null(row)) return kUnrequestedKey;
      append_key_column(key, batch.columns[index].get_value(row));
    }
    if (has_all_keys_) return key_numbers_.try_emplace(key, key_numbers_.size()).first->second;
    const auto entry = key_numbers_.find(key);
    return entry != key_numbers_.end() ? entry->second : kUnrequestedKey;
  };
  std::vector<uint32_t> numbers;
  for (const ColumnBatch& batch : batches) {
    pg_call([] { CHECK_FOR_INTERRUPTS(); });
    for (size_t row = 0; row < batch.row_count; ++row) {
      numbers.push_back(find_key_number(batch, row));
    }
  }

  // A counting sort. Element N + 1 is the next position of key N, and finally its end.
  row_offsets_.assign(key_numbers_.size() + 2, 0);
  for (const uint32_t number : numbers) {
    if (number != kUnrequestedKey) ++row_offsets_[number + 2];
  }
  std::partial_sum(row_offsets_.begin(), row_offsets_.end(), row_offsets_.begin());
  std::vector<std::pair<uint32_t, uint32_t>> sources(row_offsets_.back());
  auto number = numbers.begin();
  for (uint32_t index = 0; index < batches.size(); ++index) {
    for (uint32_t row = 0; row < batches[index].row_count; ++row, ++number) {
      if (*number != kUnrequestedKey) sources[row_offsets_[*number + 1]++] = {index, row};
    }
  }
  rows_.row_count = sources.size();
  for (const Type type : get_output_types(plan)) {
    const size_t column_index = rows_.columns.size();
    Column& column = rows_.columns.emplace_back(type);
    column.reserve_rows(sources.size());
    for (const auto& [index, row] : sources) {
      column.append_value(batches[index].columns[column_index].get_value(row));
    }
  }
}

}  // namespace nyala
