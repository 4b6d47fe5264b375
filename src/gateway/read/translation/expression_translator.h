// Translates PostgreSQL expressions into pushed expressions.
//
// Invariant: whenever the tablet servers evaluate a translation without an error, the result is
// the one that PostgreSQL computes. get_error_risk says what an error means.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "common/limits.h"
#include "gateway/postgres/column_types.h"
#include "gateway/read/translation/constants.h"
#include "gateway/read/translation/operand.h"
#include "gateway/read/translation/time_zone.h"

namespace nyala {

/// Requires C++ mode, as do all methods of the translator.
void require_bytewise_equality(Oid collation);
void require_bytewise_order(Oid collation);

/// Returns the name of a function or aggregate that is part of PostgreSQL, and otherwise "".
std::string_view get_builtin_function_name(Oid function);

/// The range table indexes of the variables of a distributed query. The first kind has the
/// representation of a column of its type, and the second that of a pushed expression.
inline constexpr int kStoredRelation = 1;
inline constexpr int kComputedRelation = 2;

/// Allocates temporary data in the current memory context. The methods are defined in
/// expression_translator.cc, predicate_translation.cc, function_translation.cc, text_functions.cc,
/// stored_text_functions.cc, array_functions.cc and typed_text_translation.cc.
class ExpressionTranslator {
 public:
  /// Returns the runtime value with the given index.
  using ValueSource = std::function<NullableDatum(int)>;

  /// Expressions must come from extract_runtime_values. A runtime value is not requested if a
  /// constant condition keeps PostgreSQL from evaluating it, as in `$1 = '' OR id = $1::integer`.
  /// Without `read_runtime_value`, as in planning, placeholders get sample values.
  ExpressionTranslator(int relation_index, ValueSource read_runtime_value)
      : relation_index_(relation_index), read_runtime_value_(std::move(read_runtime_value)) {}

  struct SubqueryProbe {
    /// True if reading the runtime value with the given index would run a subquery.
    std::function<bool(int)> is_pending;
    /// True if a row of the table satisfies all of the given conditions.
    std::function<bool(std::vector<Expression>)> has_matching_row;
  };

  /// Removes the guards that are added while it exists.
  class GuardScope {
   public:
    explicit GuardScope(ExpressionTranslator& translator)
        : guards_(translator.guards_), initial_count_(guards_.size()) {}
    ~GuardScope() { guards_.resize(initial_count_); }

   private:
    std::vector<std::optional<Expression>>& guards_;
    size_t initial_count_;
  };

  /// What a guard's expression must be for a row to reach the later expressions.
  enum class GuardKind : uint8_t { kTrue, kNotTrue, kNotFalse, kNull };

  /// With a probe, a subquery that no row reaches is not run, and NULL stands for its value.
  void set_subquery_probe(SubqueryProbe probe) { probe_ = std::move(probe); }
  /// A predicate over an array with more elements is not supported.
  void set_max_list_length(size_t length) { max_list_length_ = length; }
  /// Declares that the expressions translated from now on are evaluated only for some rows.
  void add_guard(GuardKind kind, const Expression& expression);

  /// Defines a column of a joined input as an expression over the scanned relation.
  void add_joined_column(const Var& column, Expression lookup);

  /// Makes every Var a variable of a distributed query. A char(n) then has no trailing spaces.
  void set_variable_source(std::function<Operand(const Var&)> translate_variable) {
    translate_variable_ = std::move(translate_variable);
  }

  /// Makes `value` the translation of the nodes that equal `node`, and leaves no column available.
  /// That translates an expression over group keys and aggregates.
  void add_group_output(const Node* node, std::optional<Operand> value);

  /// Returns a valid expression, or throws UnsupportedExpression.
  Operand translate_expression(const void* expression);

  /// The same, but the result only has the equality of the values. So `expression` may also be a
  /// column of type char(n), or typed text.
  Operand translate_group_key(const void* expression);
  /// The same, but the result only has the order of the values. With `appends_text`, which requires
  /// typed text, a space and that text follow.
  Expression translate_sort_key(const void* expression, bool appends_text = false);

  /// The same, but the result has the equality of the values, and with `needs_order` their order.
  /// It accepts whatever a comparison does.
  Expression translate_comparable_value(const void* expression, bool needs_order);
  /// Returns the text of any expression of type char, with its trailing spaces.
  Operand translate_characters(const void* expression);

  /// Typed text is a numeric, an interval or an enum value that derives from a column which stores
  /// it as text. Returns kNone for any other expression.
  TextForm find_typed_text_form(const void* expression) const;
  /// True for typed text, and for any column that is stored as text.
  bool has_stored_text(const void* expression) const;
  /// Returns the text that a column would store. Requires an expression of one of those types, or a
  /// column that is stored as text.
  Operand translate_typed_text(const void* expression);

  /// Declares a key column of type char(length), whose equalities then select keys.
  void add_padded_key(ColumnId column, int length) { padded_keys_.emplace_back(column, length); }

  /// Returns the value of a Const or a placeholder.
  std::optional<TypedDatum> find_constant(const void* expression) const;

 private:
  /// Leaves room for the operations that combine filters and prepare aggregate arguments.
  static constexpr size_t kMaxDepth = kMaxExpressionDepth - 4;

  struct JoinedColumn {
    int relation_index = 0;
    AttrNumber attribute = 0;
    Expression lookup;
  };

  bool is_reached(int runtime_value_index) const;
  bool is_computed_variable(const void* expression) const {
    return translate_variable_ && IsA(expression, Var) &&
           static_cast<const Var*>(expression)->varno == kComputedRelation;
  }
  Operand translate_operand(const void* expression);
  Expression translate_value(const void* expression) { return translate_operand(expression).value; }
  std::vector<Operand> translate_operands(const List* expressions);
  Operand dispatch_node(const Node* node);
  Expression translate_column(const Var& column) const;
  using Translation = Operand (ExpressionTranslator::*)(const void*);
  Operand translate_case(const CaseExpr& selection, Translation translate_result);
  Operand translate_coalesce(const CoalesceExpr& selection, Translation translate_result);
  Operand translate_null_if(const NullIfExpr& selection);

  Expression translate_boolean_operation(const BoolExpr& operation);
  Expression translate_boolean_test(const BooleanTest& test);
  Expression translate_distinct_test(const DistinctExpr& test);
  Expression translate_array_predicate(const ScalarArrayOpExpr& predicate);
  Expression translate_row_comparison(const RowCompareExpr& comparison);
  /// Translates a comparison or a LIKE operator.
  Expression translate_predicate(std::string_view name, Oid collation, const void* left,
                                 const void* right);
  /// `name` is the operator, which decides whether trailing spaces of a char(n) count. `form` is
  /// that of the comparison's typed text, if it has any.
  Expression translate_compared_value(const void* expression, TextForm form,
                                      std::string_view name = "=");

  Operand translate_operator(const OpExpr& operation);
  Expression translate_datetime_arithmetic(ExpressionKind kind, const OpExpr& operation);
  Operand translate_function(const FuncExpr& call);
  Operand translate_cast(const FuncExpr& call);
  Expression translate_rounding(std::string_view name, const FuncExpr& call);
  Expression translate_datetime_function(std::string_view name, const FuncExpr& call);
  /// Returns nothing for a function that is no text function.
  std::optional<Expression> translate_text_function(const FuncExpr& call);
  Expression translate_text_cast(const CoerceViaIO& cast);
  Expression translate_concatenation(const List* arguments, bool skips_nulls);

  /// Returns the text that a column of a type that is stored as text holds.
  Expression translate_stored_text(const void* expression);
  /// Returns a char(n) with all of its trailing spaces, which 0.2.0 did not always store.
  Expression translate_padded_text(const void* expression);
  /// Converts a char(n) to text.
  Expression translate_trimmed_text(const void* expression);
  /// These return the text form of a jsonb, in which "" also stands for NULL.
  Expression translate_json(const void* expression);
  Expression translate_json_member(const OpExpr& operation);
  /// Returns nothing for an operator that is not ->>, #>> or @> of jsonb.
  std::optional<Expression> translate_json_operator(const OpExpr& operation);

  /// Returns nothing for an operator that is not @>, <@ or && of arrays.
  std::optional<Expression> translate_array_operator(const OpExpr& operation);
  /// Translates `constant = ANY (column)` or `constant <> ALL (column)`.
  Expression translate_array_search(const ScalarArrayOpExpr& predicate);

  /// Replaces the comparison of a trimmed key column by one with padded constants.
  void compare_padded_key(Expression& predicate) const;

  /// Returns the form of the first of `expressions` that is typed text, or kNone.
  TextForm find_common_text_form(const List* expressions) const;
  /// True if one of the numeric `expressions` has the scale of a quotient or of such a variable.
  bool has_varying_scale(const List* expressions) const;
  Expression translate_numeric_operator(const OpExpr& operation);
  /// Rounds typed text to `type`, a decimal or a double, and translates any other number as it is.
  Expression translate_number(const void* expression, Type type);

  /// True for a constant that does not depend on sample values.
  bool is_known(const Expression& expression) const {
    return read_runtime_value_ && is_constant(expression);
  }
  const TimeZoneRules& get_zone_argument(const void* expression) const;
  /// Requires a constant that is not NULL.
  TypedDatum require_constant(const void* expression) const;
  std::string require_text(const void* expression) const;

  int relation_index_;
  ValueSource read_runtime_value_;
  std::function<Operand(const Var&)> translate_variable_;
  std::optional<SubqueryProbe> probe_;
  /// Kept only with a probe. A condition on groups cannot be probed, and has no value.
  std::vector<std::optional<Expression>> guards_;
  std::vector<JoinedColumn> joined_columns_;
  std::vector<std::pair<ColumnId, int>> padded_keys_;
  /// An output without a value is not supported.
  std::vector<std::pair<const Node*, std::optional<Operand>>> group_outputs_;
  /// The operand of the innermost CASE that has one.
  const Operand* case_value_ = nullptr;
  size_t depth_ = 0;
  size_t max_list_length_ = SIZE_MAX;
};

/// Returns the type of the pushed values of a column of a joined input, if it has one.
std::optional<Type> find_joined_column_type(const Var& column);

/// Returns the typed text of a number or an interval.
Expression format_number(Operand number);
/// Returns the stored text of a constant.
Expression translate_typed_constant(const TypedDatum& constant);
/// Returns the operand with which the operator `name` compares typed text of the given base type.
Expression make_comparable_text(Expression text, Oid type_id, std::string_view name);
/// `kind` is one of kAdd to kModulo, and the operands are typed text.
Expression make_numeric_arithmetic(ExpressionKind kind, Expression left, Expression right);
/// Throws for an operator other than +, -, *, / and %.
ExpressionKind get_arithmetic_kind(std::string_view name);

/// Returns the name of an operator that is part of PostgreSQL. Throws for any other.
std::string_view get_builtin_operator_name(Oid operator_id);

/// Returns the session's zone if one of the types is timestamptz, and otherwise UTC.
const TimeZoneRules& get_zone_for_types(Type first, Type second = {});

}  // namespace nyala
