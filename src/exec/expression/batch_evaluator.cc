#include "exec/expression/batch_evaluator.h"

#include "exec/expression/comparison_kinds.h"
#include "exec/expression/operand_operations.h"
#include "exec/expression/vector_arithmetic.h"
#include "exec/expression/vector_comparison.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

/// Below one selected row in this many, copying single rows is cheaper than a pass over the batch.
constexpr size_t kSparseRatio = 16;

bool is_integer_column(const Expression& expression) {
  return expression.kind == kColumn && get_physical_type(expression.type) == PhysicalType::kInt64;
}

/// True for kScaled integers, unless their elements could wrap and so leave the order of the
/// values.
bool has_ordered_elements(const Vector& vector) {
  return vector.encoding == VectorEncoding::kScaled && vector.multiplier != 0 &&
         vector.base + vector.multiplier * Int128{get_max_element(vector.width)} <= kMaxInt64;
}

bool is_predicate(ExpressionKind kind) { return kind >= kEqual && kind <= kLike; }

}  // namespace

BatchEvaluator::BatchEvaluator(const CompiledPlan& plan, size_t memory_limit_bytes)
    : plan_(plan), memory_limit_bytes_(memory_limit_bytes), states_(plan.nodes.size()) {}

Result<void> BatchEvaluator::start_block(BlockCursor& cursor, size_t row_count) {
  cursor_ = &cursor;
  // The previous block, even of another cursor, predicts what this one needs.
  if (!dense_columns_.empty()) cursor.prefetch_columns(dense_columns_);
  dense_columns_.erase(dense_columns_.begin(), dense_columns_.end());
  ++block_number_;
  block_row_count_ = row_count;
  copy_index_ = 0;
  ASSIGN_OR_RETURN(visible_rows_, cursor.read_visible_rows());
  select_visible_rows();
  return {};
}

void BatchEvaluator::start_next_copy() {
  ++copy_index_;
  select_visible_rows();
}

void BatchEvaluator::select_visible_rows() {
  ++batch_number_;
  arena_.release_arrays();
  is_compacted_ = false;
  block_row_list_ = {};
  block_rows_ = RowSet::make_full(block_row_count_);
  selected_rows_ = block_rows_;
  selected_count_ = block_row_count_;
  if (visible_rows_ != nullptr) {
    selected_rows_.keep_rows(visible_rows_);
    selected_count_ = selected_rows_.count_rows();
  }
}

void BatchEvaluator::select_rows(const RowSet& rows) {
  selected_rows_ = rows;
  selected_count_ = rows.count_rows();
}

bool BatchEvaluator::is_sparse() const {
  return selected_count_ * kSparseRatio < selected_rows_.get_batch_size();
}

void BatchEvaluator::compact_batch() {
  if (selected_count_ == selected_rows_.get_batch_size()) return;
  if (!is_compacted_ && !is_sparse()) {
    block_rows_ = selected_rows_;
  } else {
    auto* list = arena_.allocate_array<uint16_t>(selected_count_);
    size_t count = 0;
    if (!is_compacted_ || !block_row_list_.empty()) {
      selected_rows_.for_each_row(
          [&](size_t row) { list[count++] = is_compacted_ ? block_row_list_[row] : row; });
    } else {
      size_t row = 0;
      block_rows_.for_each_row([&](size_t block_row) {
        if (is_bit_set(selected_rows_.get_words(), row++)) list[count++] = block_row;
      });
    }
    block_row_list_ = {list, count};
  }
  is_compacted_ = true;
  selected_rows_ = RowSet::make_full(selected_count_);
  ++batch_number_;
}

void BatchEvaluator::compact_sparse_batch() {
  if (is_sparse()) compact_batch();
}

Result<Operand> BatchEvaluator::evaluate_node(NodeIndex node, const RowSet& rows) {
  NodeState& state = states_[node];
  if (state.batch_number == batch_number_) return state.values;
  if (arena_.get_size_bytes() > memory_limit_bytes_) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the expressions of a scan need too much memory: memory_limit_bytes={} "
                      "node_count={}",
                      memory_limit_bytes_, plan_.nodes.size());
  }
  ASSIGN_OR_RETURN(state.values, compute_node(node, rows));
  const ExpressionKind kind = plan_.nodes[node].expression->kind;
  if (&rows == &selected_rows_ || kind == kColumn || kind == kConstant) {
    state.batch_number = batch_number_;
  }
  return state.values;
}

void BatchEvaluator::prefetch_sparse_columns() {
  if (std::exchange(sparse_block_number_, block_number_) == 0) {
    for (size_t node = 0; node < states_.size(); ++node) {
      const Expression& expression = *plan_.nodes[node].expression;
      if (expression.kind == kColumn && states_[node].block_number != block_number_) {
        sparse_columns_.push_back(expression.column);
      }
    }
  }
  cursor_->prefetch_rows(sparse_columns_, block_row_list_);
  sparse_columns_.erase(sparse_columns_.begin(), sparse_columns_.end());
}

Result<void> BatchEvaluator::read_vector(NodeIndex node) {
  const Expression& column = *plan_.nodes[node].expression;
  NodeState& state = states_[node];
  if (state.block_number != block_number_) {
    // Another copy of the block may select other rows.
    const auto rows = plan_.source.copy_count == 1 ? block_row_list_ : std::span<const uint16_t>();
    if (!rows.empty()) {
      if (sparse_block_number_ != block_number_) prefetch_sparse_columns();
      sparse_columns_.push_back(column.column);
    }
    ASSIGN_OR_RETURN(state.block_vector, cursor_->read_column(column.column, rows));
    state.block_number = block_number_;
    if (block_row_list_.empty()) dense_columns_.push_back(column.column);
  }
  return {};
}

Operand BatchEvaluator::select_elements(NodeIndex node) {
  Operand values = import_vector(states_[node].block_vector, plan_.nodes[node].expression->type,
                                 block_row_count_, arena_);
  if (!block_row_list_.empty()) {
    values = gather_rows(values, block_row_list_, arena_);
  } else if (is_compacted_) {
    values = compress_rows(values, block_rows_, selected_rows_.get_batch_size(), arena_);
  }
  if (values.null_bitmap != nullptr && !selected_rows_.has_any_row(values.null_bitmap)) {
    values.null_bitmap = nullptr;
  }
  return values;
}

Result<Operand> BatchEvaluator::load_column(NodeIndex node) {
  RETURN_IF_ERROR(read_vector(node));
  const Operand values = select_elements(node);
  if (const Vector& vector = states_[node].block_vector;
      vector.encoding == VectorEncoding::kScaled) {
    return expand_elements(values, vector, plan_.nodes[node].expression->type,
                           selected_rows_.get_batch_size(), arena_);
  }
  if (values.layout != Layout::kWideIntegers) return values;
  return narrow_wide_integers(values, find_valid_rows(values, selected_rows_), arena_);
}

Result<Operand> BatchEvaluator::compute_node(NodeIndex node, const RowSet& rows) {
  const Expression& expression = *plan_.nodes[node].expression;
  switch (expression.kind) {
    case kColumn:
      return load_column(node);
    case kConstant: {
      Operand constant =
          make_constant_operand(expression.type, view_value(expression.values[0]), arena_);
      constant.dictionary.id = get_first_dictionary_id(node);
      return constant;
    }
    case kCopyIndex:
      return make_integer_constant(copy_index_);
    case kCase:
    case kCoalesce:
      return compute_choice(node, rows);
    default:
      return is_predicate(expression.kind) ? compute_boolean(node, rows)
                                           : compute_strict_operation(node, rows);
  }
}

/// Computes an operation whose result is NULL if an argument is.
Result<Operand> BatchEvaluator::compute_strict_operation(NodeIndex index, const RowSet& rows) {
  const Node& node = plan_.nodes[index];
  const Expression& expression = *node.expression;
  ASSIGN_OR_RETURN(const Operand left, evaluate_node(node.arguments[0], rows));
  Operand right;
  if (node.arguments.size() == 2) {
    ASSIGN_OR_RETURN(right, evaluate_node(node.arguments[1], rows));
  }
  RowSet valid_rows = find_valid_rows(left, rows);
  valid_rows.remove_rows(right.null_bitmap);
  if (valid_rows.is_empty()) return make_constant_operand(expression.type, {}, arena_);

  Operand result;
  if (expression.kind == kLookup) {
    return node.lookup_table->look_up_keys(left, states_[index].code_cache, valid_rows, arena_);
  }
  if (expression.kind == kRangeLookup) {
    ASSIGN_OR_RETURN(result, node.lookup_table->look_up_ranges(left, valid_rows, arena_));
    if (!result.is_constant()) return result;
  } else if (node.text_function) {
    const TextFunction::Batch batch{valid_rows, states_[index].text_state, arena_,
                                    memory_limit_bytes_};
    ASSIGN_OR_RETURN(result, node.text_function->compute_rows(left, right, batch));
  } else if (node.returns_bin_index) {
    ASSIGN_OR_RETURN(result, compute_bin_indexes(expression, left, valid_rows, arena_));
  } else {
    ASSIGN_OR_RETURN(result, compute_operation(expression, left, right, valid_rows, arena_));
  }
  result.null_bitmap =
      right.null_bitmap == nullptr ? left.null_bitmap : make_null_bitmap(rows, valid_rows, arena_);
  return result;
}

Result<Operand> BatchEvaluator::compute_choice(NodeIndex choice, const RowSet& rows) {
  const Node& node = plan_.nodes[choice];
  const bool is_case = node.expression->kind == kCase;
  std::vector<Branch> branches;
  RowSet remaining_rows = rows;
  RowSet valid_rows = RowSet::make_empty(rows.get_batch_size());
  for (size_t index = 0; index < node.arguments.size() && !remaining_rows.is_empty(); ++index) {
    RowSet taken_rows = remaining_rows;
    if (is_case && index + 1 < node.arguments.size()) {
      ASSIGN_OR_RETURN(taken_rows, find_true_rows(node.arguments[index++], remaining_rows));
      if (taken_rows.is_empty()) continue;
    }
    ASSIGN_OR_RETURN(const Operand values, evaluate_node(node.arguments[index], taken_rows));
    const Branch branch{values, find_valid_rows(values, taken_rows)};
    remaining_rows.remove_rows(is_case ? taken_rows : branch.valid_rows);
    valid_rows.add_rows(branch.valid_rows);
    if (!branch.valid_rows.is_empty()) branches.push_back(branch);
  }
  if (branches.empty()) return make_constant_operand(node.expression->type, {}, arena_);
  Operand result = states_[choice].branch_merger.merge_branches(
      branches, get_first_dictionary_id(choice), arena_);
  result.null_bitmap = make_null_bitmap(rows, valid_rows, arena_);
  return result;
}

Result<Operand> BatchEvaluator::compute_boolean(NodeIndex predicate, const RowSet& rows) {
  Truth truth;
  RETURN_IF_ERROR(evaluate_predicate(predicate, rows, truth));
  constexpr Bounds kBooleans{0, 1};
  const PackedOutput output = allocate_packed(kBooleans, 1, rows.get_batch_size(), arena_);
  convert_integers(make_integer_constant(0), rows.get_batch_size(), output);
  blend_integers(make_integer_constant(1), truth.true_rows, output);
  truth.true_rows.add_rows(truth.false_rows);
  Operand result = output.get_operand();
  result.known_bounds = kBooleans;
  result.null_bitmap = make_null_bitmap(rows, truth.true_rows, arena_);
  return result;
}

Result<RowSet> BatchEvaluator::find_true_rows(NodeIndex predicate, const RowSet& rows) {
  Truth truth;
  RETURN_IF_ERROR(evaluate_predicate(predicate, rows, truth));
  return truth.true_rows;
}

Result<void> BatchEvaluator::evaluate_predicate(NodeIndex predicate, const RowSet& rows,
                                                Truth& truth) {
  const Node& node = plan_.nodes[predicate];
  switch (node.expression->kind) {
    case kAnd:
    case kOr:
      return evaluate_connective(node, rows, truth);
    case kNot:
      RETURN_IF_ERROR(evaluate_predicate(node.arguments[0], rows, truth));
      std::swap(truth.true_rows, truth.false_rows);
      return {};
    case kIsNull: {
      ASSIGN_OR_RETURN(const Operand values, evaluate_node(node.arguments[0], rows));
      truth.false_rows = find_valid_rows(values, rows);
      truth.true_rows = subtract_rows(rows, truth.false_rows);
      return {};
    }
    default:
      return evaluate_test(predicate, rows, truth);
  }
}

Result<void> BatchEvaluator::evaluate_connective(const Node& node, const RowSet& rows,
                                                 Truth& truth) {
  // One argument with the deciding value decides a row; the other value needs all arguments.
  const bool is_conjunction = node.expression->kind == kAnd;
  const auto deciding_rows = is_conjunction ? &Truth::false_rows : &Truth::true_rows;
  const auto unanimous_rows = is_conjunction ? &Truth::true_rows : &Truth::false_rows;
  truth.*unanimous_rows = rows;
  RowSet undecided_rows = rows;
  for (const NodeIndex argument : node.arguments) {
    Truth next;
    RETURN_IF_ERROR(evaluate_predicate(argument, undecided_rows, next));
    (truth.*unanimous_rows).keep_rows(next.*unanimous_rows);
    undecided_rows.remove_rows(next.*deciding_rows);
    if (undecided_rows.is_empty()) break;
  }
  truth.*deciding_rows = subtract_rows(rows, undecided_rows);
  return {};
}

/// Evaluates a comparison, kIn, kLike, or a boolean value that is not a predicate.
Result<void> BatchEvaluator::evaluate_test(NodeIndex predicate, const RowSet& rows, Truth& truth) {
  const Node& node = plan_.nodes[predicate];
  const ExpressionKind kind = node.expression->kind;
  if (is_comparison(kind)) {
    ASSIGN_OR_RETURN(const bool is_compared, try_compare_scaled(node, rows, truth));
    if (is_compared) return {};
  }
  ASSIGN_OR_RETURN(const Operand left,
                   evaluate_node(is_predicate(kind) ? node.arguments[0] : predicate, rows));
  Operand right;
  if (is_comparison(kind)) {
    ASSIGN_OR_RETURN(right, evaluate_node(node.arguments[1], rows));
  }
  truth.false_rows = rows;
  truth.false_rows.remove_rows(left.null_bitmap);
  truth.false_rows.remove_rows(right.null_bitmap);
  truth.true_rows = truth.false_rows;
  if (truth.true_rows.is_empty()) return {};

  DictionaryCache<uint8_t>& cache = states_[predicate].flag_cache;
  if (is_comparison(kind)) {
    keep_compared_rows(predicate, left, right, truth.true_rows);
  } else if (kind == kIn) {
    node.lookup_table->keep_members(left, cache, truth.true_rows, arena_);
    if (node.lookup_table->has_null_key()) truth.false_rows.clear_rows();
  } else if (kind == kLike) {
    const std::string_view literal = node.like_pattern->find_inner_literal();
    if (left.layout == Layout::kStrings && !literal.empty()) {
      keep_substring_candidates(static_cast<const std::string_view*>(left.data), literal,
                                truth.true_rows);
    }
    const auto is_match = [&](std::string_view text) { return node.like_pattern->is_match(text); };
    keep_matching_strings(left, is_match, cache, truth.true_rows);
  } else {
    keep_within_bounds(left, {1, 1}, truth.true_rows);
  }
  truth.false_rows.remove_rows(truth.true_rows);
  return {};
}

Result<bool> BatchEvaluator::try_compare_scaled(const Node& comparison, const RowSet& rows,
                                                Truth& truth) {
  const NodeIndex column = comparison.arguments[0];
  const Expression& left = *plan_.nodes[column].expression;
  const Expression& right = *plan_.nodes[comparison.arguments[1]].expression;
  const bool has_constant =
      right.kind == kConstant && std::holds_alternative<int64_t>(right.values[0]);
  if (!is_integer_column(left) || (!has_constant && !is_integer_column(right))) return false;
  RETURN_IF_ERROR(read_vector(column));
  const Vector& vector = states_[column].block_vector;
  if (!has_ordered_elements(vector)) return false;
  if (!has_constant) return try_compare_scaled_columns(comparison, rows, truth);

  const Int128 max_element = get_max_element(vector.width);
  const Int128 offset = Int128{std::get<int64_t>(right.values[0])} - vector.base;
  const Int128 threshold = offset < 0 ? -1 : std::min(offset / vector.multiplier, max_element + 1);
  Comparison accepted = Comparison::make_from_kind(comparison.expression->kind);
  // The value of the element `threshold` is then less than the constant.
  if (offset % vector.multiplier != 0) accepted.accepts_equal = accepted.accepts_less;
  const Operand elements = select_elements(column);
  truth.false_rows = truth.true_rows = find_valid_rows(elements, rows);
  if (accepted.accepts_less != accepted.accepts_equal ||
      accepted.accepts_equal != accepted.accepts_greater) {
    keep_satisfying_rows(accepted, elements, make_integer_constant(static_cast<int64_t>(threshold)),
                         truth.true_rows, arena_);
  } else if (!accepted.accepts_equal) {
    truth.true_rows.clear_rows();
  }
  truth.false_rows.remove_rows(truth.true_rows);
  return true;
}

Result<bool> BatchEvaluator::try_compare_scaled_columns(const Node& comparison, const RowSet& rows,
                                                        Truth& truth) {
  RETURN_IF_ERROR(read_vector(comparison.arguments[1]));
  const Vector& left_vector = states_[comparison.arguments[0]].block_vector;
  const Vector& right_vector = states_[comparison.arguments[1]].block_vector;
  int64_t distance = 0;
  if (!has_ordered_elements(right_vector) || right_vector.multiplier != left_vector.multiplier ||
      __builtin_sub_overflow(right_vector.base, left_vector.base, &distance) ||
      distance % left_vector.multiplier != 0 ||
      !is_valid_base(distance / left_vector.multiplier, right_vector.width)) {
    return false;
  }
  const Operand left = select_elements(comparison.arguments[0]);
  Operand right = select_elements(comparison.arguments[1]);
  right.base = distance / left_vector.multiplier;
  truth.false_rows = find_valid_rows(left, rows);
  truth.false_rows.remove_rows(right.null_bitmap);
  truth.true_rows = truth.false_rows;
  keep_satisfying_rows(Comparison::make_from_kind(comparison.expression->kind), left, right,
                       truth.true_rows, arena_);
  truth.false_rows.remove_rows(truth.true_rows);
  return true;
}

void BatchEvaluator::keep_compared_rows(NodeIndex comparison_node, Operand left, Operand right,
                                        RowSet& rows) {
  const Node& node = plan_.nodes[comparison_node];
  const auto is_constant_argument = [&](size_t index) {
    return plan_.nodes[node.arguments[index]].expression->kind == kConstant;
  };
  Comparison comparison = Comparison::make_from_kind(node.expression->kind);
  if (!left.has_strings() || (!is_constant_argument(0) && !is_constant_argument(1))) {
    return keep_satisfying_rows(comparison, left, right, rows, arena_);
  }
  if (is_constant_argument(0)) {
    std::swap(left, right);
    comparison = comparison.swap_operands();
  }
  const auto is_match = [comparison, constant = right.get_string(0)](std::string_view string) {
    return is_satisfied(comparison, string, constant);
  };
  keep_matching_strings(left, is_match, states_[comparison_node].flag_cache, rows);
}

}  // namespace nyala::exec
