#include "gateway/read/joined_input.h"

#include <absl/container/btree_set.h>

#include <iterator>

#include "gateway/datum_conversion.h"
#include "gateway/error_bridge.h"
#include "gateway/read/comparisons.h"
#include "gateway/read/join_analysis.h"

namespace nyala {
namespace {

/// Bounds the text and bytea values that one joined input adds to each scan request.
constexpr size_t kMaxJoinedBytes = 16 << 20;

struct LookupColumn {
  const Var* variable = nullptr;
  int slot_index = 0;
  Type type;
  std::vector<Value> values;
};

class JoinedRows {
 public:
  JoinedRows(const List* outputs, const Node* joined_key, Type key_type, bool has_columns);

  void add_row(const TupleTableSlot& slot);
  Expression make_key_filter(const Expression& key) const;
  void add_lookups(const Expression& key, ExpressionTranslator& translator);

 private:
  std::optional<Value> read_key(const TupleTableSlot& slot) const;
  void append_value(std::vector<Value>& values, Value value);

  Type key_type_;
  /// Absent if the key is the constant TRUE.
  std::optional<int> key_slot_index_;
  bool has_columns_;
  std::vector<LookupColumn> columns_;
  std::vector<Value> keys_;
  absl::btree_set<Value> distinct_keys_;
  size_t size_bytes_ = 0;
};

JoinedRows::JoinedRows(const List* outputs, const Node* joined_key, Type key_type, bool has_columns)
    : key_type_(key_type), has_columns_(has_columns) {
  const auto* key_column =
      IsA(joined_key, Var) ? reinterpret_cast<const Var*>(joined_key) : nullptr;
  foreach_ptr(Node, output, outputs) {
    if (!IsA(output, Var)) continue;
    const Var* variable = castNode(Var, output);
    const int slot_index = foreach_current_index(output);
    if (key_column != nullptr && variable->varno == key_column->varno &&
        variable->varattno == key_column->varattno) {
      key_slot_index_ = slot_index;
    }
    const std::optional<Type> type = find_type(variable->vartype, variable->vartypmod);
    if (has_columns && type) columns_.push_back({variable, slot_index, *type});
  }
}

/// Returns nothing if no scanned row can match.
std::optional<Value> JoinedRows::read_key(const TupleTableSlot& slot) const {
  if (!key_slot_index_) return make_boolean(true).values[0];
  if (slot.tts_isnull[*key_slot_index_]) return std::nullopt;
  const Oid type = TupleDescAttr(slot.tts_tupleDescriptor, *key_slot_index_)->atttypid;
  return find_equal_value(key_type_,
                          translate_constant({type, {slot.tts_values[*key_slot_index_]}}));
}

void JoinedRows::add_row(const TupleTableSlot& slot) {
  std::optional<Value> key = read_key(slot);
  if (!key) return;
  if (!distinct_keys_.insert(*key).second) {
    require_support(!has_columns_);
    return;
  }
  require_support(keys_.size() < kMaxJoinedRowCount);
  append_value(keys_, *std::move(key));
  for (LookupColumn& column : columns_) {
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
  require_support(size_bytes_ <= kMaxJoinedBytes);
  values.push_back(std::move(value));
}

Expression JoinedRows::make_key_filter(const Expression& key) const {
  if (keys_.empty()) return make_boolean(false);
  return make_predicate(ExpressionKind::kIn, make_arguments(key), keys_);
}

void JoinedRows::add_lookups(const Expression& key, ExpressionTranslator& translator) {
  for (LookupColumn& column : columns_) {
    std::vector<Value> values = keys_;
    std::ranges::move(column.values, std::back_inserter(values));
    translator.add_joined_column(
        *column.variable, keys_.empty() ? make_constant(column.type, {})
                                        : make_operation(ExpressionKind::kLookup, column.type,
                                                         make_arguments(key), std::move(values)));
  }
}

Expression translate_joined_input(const ScanDescription& description, int join_index,
                                  PlanState& input, ExpressionTranslator& translator) {
  const int type = list_nth_int(description.join_types, join_index);
  const Expression key = remove_lossless_casts(
      translator.translate_expression(list_nth(description.join_keys, join_index)).value);
  JoinedRows rows(list_nth_node(List, description.joined_outputs, join_index),
                  static_cast<Node*>(list_nth(description.joined_keys, join_index)), key.type,
                  type == JOIN_INNER || type == JOIN_LEFT);
  const auto read_row = [&]() -> const TupleTableSlot* {
    // Executor nodes expect their caller's memory context to last for the query.
    const MemoryContext caller_context = MemoryContextSwitchTo(input.state->es_query_cxt);
    TupleTableSlot* slot = ExecProcNode(&input);
    if (!TupIsNull(slot)) slot_getallattrs(slot);
    MemoryContextSwitchTo(caller_context);
    return TupIsNull(slot) ? nullptr : slot;
  };
  while (const TupleTableSlot* slot = pg_call(read_row)) rows.add_row(*slot);
  rows.add_lookups(key, translator);
  if (type == JOIN_LEFT) return make_boolean(true);
  if (type != JOIN_ANTI) return rows.make_key_filter(key);
  return replace_null_predicate(negate_predicate(rows.make_key_filter(key)), true);
}

}  // namespace

std::vector<Expression> translate_joined_inputs(const CustomScanState& node,
                                                const ScanDescription& description,
                                                ExpressionTranslator& translator) {
  std::vector<Expression> filters;
  for (int index = 0; index < list_length(description.join_types); ++index) {
    auto& input = *static_cast<PlanState*>(list_nth(node.custom_ps, index));
    filters.push_back(translate_joined_input(description, index, input, translator));
  }
  return filters;
}

}  // namespace nyala
