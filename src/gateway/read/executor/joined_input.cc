#include "gateway/read/executor/joined_input.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

#include "common/data/key_encoding.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/group_numbering.h"
#include "gateway/read/planner/join_analysis.h"
#include "gateway/read/translation/comparisons.h"

namespace nyala {
namespace {

using enum ExpressionKind;

/// Bounds the values that one joined input adds to each scan request.
constexpr size_t kMaxJoinedBytes = 64 << 20;
/// What a value and the key beside it take in a request, without the bytes of a text.
constexpr size_t kValueOverheadBytes = 16;

/// A column of the joined input, with one value per row.
struct InputColumn {
  const Var* variable = nullptr;
  int slot_index = 0;
  Type type;
  std::vector<Value> values;
};

/// An expression over the scanned row, and the value that it must have to match each input row.
struct JoinKey {
  Expression expression;
  std::vector<Value> values;
};

/// Replaces `key` by the number of its value among the distinct ones, and returns their count.
int64_t number_values(JoinKey& key) {
  absl::btree_map<Value, int64_t> numbers;
  std::vector<Value> distinct_values;
  std::vector<Value> distinct_numbers;
  for (Value& value : key.values) {
    const auto [entry, is_new] = numbers.try_emplace(value, std::ssize(distinct_values));
    if (is_new) {
      distinct_values.push_back(std::move(value));
      distinct_numbers.emplace_back(entry->second);
    }
    value = entry->second;
  }
  key.expression = make_lookup(std::move(key.expression), kBigintType, std::move(distinct_values),
                               std::move(distinct_numbers));
  return static_cast<int64_t>(numbers.size());
}

/// Returns one key that matches where both do.
JoinKey combine_keys(JoinKey first, JoinKey second) {
  number_values(first);
  const int64_t radix = number_values(second);
  for (size_t row = 0; row < first.values.size(); ++row) {
    first.values[row] =
        std::get<int64_t>(first.values[row]) * radix + std::get<int64_t>(second.values[row]);
  }
  first.expression =
      make_node(kAdd, kBigintType, make_bigint_operation(kMultiply, first.expression, radix),
                std::move(second.expression));
  return first;
}

bool contains_column(Node* node, const Var* column) {
  if (node == nullptr) return false;
  if (!IsA(node, Var)) {
    return expression_tree_walker(node, contains_column, const_cast<Var*>(column));
  }
  return castNode(Var, node)->varno == column->varno &&
         castNode(Var, node)->varattno == column->varattno;
}

bool is_column_used(const ScanDescription& description, const Var* column) {
  return pg_call([&] {
    return std::ranges::any_of(
        std::array{description.filters, description.group_keys, description.aggregates,
                   description.join_keys, description.join_filters, description.sort_keys},
        [&](List* nodes) { return contains_column(reinterpret_cast<Node*>(nodes), column); });
  });
}

class JoinedRows {
 public:
  JoinedRows(const ScanDescription& description, int join_index, std::vector<JoinKey> keys,
             bool has_columns);

  void add_row(const TupleTableSlot& slot);
  /// Returns the greatest number of rows with one key.
  uint32_t get_multiplicity() const { return multiplicity_; }
  /// Adds the columns to `translator`, and returns the condition that a row matches. Among the rows
  /// with one key, `occurrence` selects one, from 0 to get_multiplicity() - 1.
  Expression add_lookups(const Expression& occurrence, ExpressionTranslator& translator);

 private:
  bool read_key(const TupleTableSlot& slot);
  void append_value(std::vector<Value>& values, Value value);

  std::vector<JoinKey> keys_;
  /// Parallel to keys_. Absent for the constant TRUE.
  std::vector<std::optional<int>> key_slot_indexes_;
  bool has_columns_;
  std::vector<InputColumn> columns_;
  /// The key of the current row, and its encoding.
  std::vector<Value> key_values_;
  std::string encoded_key_;
  absl::flat_hash_map<std::string, uint32_t> row_counts_by_key_;
  /// By row: the number of earlier rows with the same key.
  std::vector<Value> occurrences_;
  uint32_t multiplicity_ = 1;
  size_t size_bytes_ = 0;
};

JoinedRows::JoinedRows(const ScanDescription& description, int join_index,
                       std::vector<JoinKey> keys, bool has_columns)
    : keys_(std::move(keys)), key_slot_indexes_(keys_.size()), has_columns_(has_columns) {
  foreach_ptr(Node, output, list_nth_node(List, description.joined_outputs, join_index)) {
    if (!IsA(output, Var)) continue;
    const Var* variable = castNode(Var, output);
    const int slot_index = foreach_current_index(output);
    foreach_ptr(Node, key, list_nth_node(List, description.joined_keys, join_index)) {
      if (IsA(key, Var) && variable->varno == castNode(Var, key)->varno &&
          variable->varattno == castNode(Var, key)->varattno) {
        key_slot_indexes_[foreach_current_index(key)] = slot_index;
      }
    }
    const std::optional<Type> type = find_joined_column_type(*variable);
    if (has_columns && type && is_column_used(description, variable)) {
      columns_.push_back({variable, slot_index, *type});
    }
  }
}

/// Returns false if no scanned row can match.
bool JoinedRows::read_key(const TupleTableSlot& slot) {
  key_values_.clear();
  encoded_key_.clear();
  for (size_t index = 0; index < keys_.size(); ++index) {
    std::optional<Value> value = int64_t{true};
    if (const std::optional<int> slot_index = key_slot_indexes_[index]) {
      const Oid type = pg_call([&] {
        return get_base_type(TupleDescAttr(slot.tts_tupleDescriptor, *slot_index)->atttypid);
      });
      value = find_equal_value(
          keys_[index].expression.type,
          TypedDatum{type, {slot.tts_values[*slot_index], slot.tts_isnull[*slot_index]}});
    }
    if (!value) return false;
    append_key_column(encoded_key_, view_value(*value));
    key_values_.push_back(*std::move(value));
  }
  return true;
}

void JoinedRows::add_row(const TupleTableSlot& slot) {
  if (!read_key(slot)) return;
  const uint32_t occurrence = row_counts_by_key_[encoded_key_]++;
  if (occurrence > 0 && !has_columns_) return;
  multiplicity_ = std::max(multiplicity_, occurrence + 1);
  require_support(occurrences_.size() < kMaxJoinedRowCount && multiplicity_ <= kMaxCopyCount);
  occurrences_.emplace_back(int64_t{occurrence});
  for (size_t index = 0; index < keys_.size(); ++index) {
    append_value(keys_[index].values, std::move(key_values_[index]));
  }
  for (InputColumn& column : columns_) {
    const std::optional<ValueView> value = pg_call([&]() -> std::optional<ValueView> {
      if (slot.tts_isnull[column.slot_index]) return ValueView();
      return convert_datum(column.type, slot.tts_values[column.slot_index]);
    });
    require_support(value.has_value());
    append_value(column.values, copy_value(*value));
  }
}

void JoinedRows::append_value(std::vector<Value>& values, Value value) {
  if (const auto* bytes = std::get_if<std::string>(&value)) size_bytes_ += bytes->size();
  size_bytes_ += kValueOverheadBytes;
  require_support(size_bytes_ <= kMaxJoinedBytes);
  values.push_back(std::move(value));
}

Expression JoinedRows::add_lookups(const Expression& occurrence, ExpressionTranslator& translator) {
  if (multiplicity_ > 1) keys_.push_back({occurrence, std::move(occurrences_)});
  JoinKey key = std::move(keys_[0]);
  for (size_t index = 1; index < keys_.size(); ++index) {
    key = combine_keys(std::move(key), std::move(keys_[index]));
  }
  for (InputColumn& column : columns_) {
    translator.add_joined_column(
        *column.variable,
        make_lookup(key.expression, column.type, key.values, std::move(column.values)));
  }
  return make_key_filter(std::move(key.expression), std::move(key.values));
}

void read_joined_rows(PlanState& input, JoinedRows& rows) {
  const auto read_row = [&]() -> const TupleTableSlot* {
    // Executor nodes expect their caller's memory context to last for the query.
    const MemoryContext caller_context = MemoryContextSwitchTo(input.state->es_query_cxt);
    TupleTableSlot* slot = ExecProcNode(&input);
    if (!TupIsNull(slot)) slot_getallattrs(slot);
    MemoryContextSwitchTo(caller_context);
    return TupIsNull(slot) ? nullptr : slot;
  };
  while (const TupleTableSlot* slot = pg_call(read_row)) rows.add_row(*slot);
}

void add_join(const ScanDescription& description, int join_index, PlanState& input,
              ExpressionTranslator& translator, TranslatedJoins& joins) {
  const int type = list_nth_int(description.join_types, join_index);
  std::vector<JoinKey> keys;
  foreach_ptr(Node, key, list_nth_node(List, description.join_keys, join_index)) {
    keys.push_back({remove_lossless_casts(translator.translate_expression(key).value)});
  }
  JoinedRows rows(description, join_index, std::move(keys),
                  type == JOIN_INNER || type == JOIN_LEFT);
  read_joined_rows(input, rows);

  // The copy index has one digit per join, whose radix is that input's multiplicity.
  const Expression occurrence = make_bigint_operation(
      kModulo, make_bigint_operation(kDivide, make_node(kCopyIndex, kBigintType), joins.copy_count),
      rows.get_multiplicity());
  joins.copy_count *= rows.get_multiplicity();
  Expression is_match = rows.add_lookups(occurrence, translator);
  if (type == JOIN_ANTI) {
    joins.filters.push_back(replace_null_predicate(negate_predicate(std::move(is_match)), true));
  } else if (type != JOIN_LEFT) {
    joins.filters.push_back(std::move(is_match));
  } else if (rows.get_multiplicity() > 1) {
    joins.filters.push_back(combine_predicates(
        kOr, make_arguments(make_comparison(kEqual, occurrence, int64_t{0}), std::move(is_match))));
  }
}

}  // namespace

TranslatedJoins translate_joined_inputs(const CustomScanState& node,
                                        const ScanDescription& description,
                                        ExpressionTranslator& translator, uint32_t max_copy_count) {
  TranslatedJoins joins;
  for (int index = 0; index < list_length(description.join_types); ++index) {
    add_join(description, index, *static_cast<PlanState*>(list_nth(node.custom_ps, index)),
             translator, joins);
    require_support(joins.copy_count <= max_copy_count);
  }
  return joins;
}

}  // namespace nyala
