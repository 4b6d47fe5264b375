#include "gateway/write/planner/values_arrays.h"

#include <optional>

#include "gateway/write/planner/expression_forms.h"

extern "C" {
#include <catalog/pg_proc.h>
#include <parser/parsetree.h>
#include <utils/array.h>
}

namespace nyala {
namespace {

constexpr int kMinRowCount = 8;
/// A cast takes the value, a type modifier and an explicit flag.
constexpr int kMaxCastArguments = 3;

/// Evaluates literals, known parameters and the casts that the parser puts around them.
class CellEvaluator {
 public:
  explicit CellEvaluator(ParamListInfo parameters) : parameters_(parameters) {}

  /// Returns nothing for any other expression.
  std::optional<NullableDatum> evaluate_cell(const Node* node) {
    switch (nodeTag(node)) {
      case T_Const:
        return NullableDatum{castNode(Const, node)->constvalue, castNode(Const, node)->constisnull};
      case T_Param:
        return evaluate_parameter(castNode(Param, node));
      case T_RelabelType:
        return evaluate_cell(reinterpret_cast<Node*>(castNode(RelabelType, node)->arg));
      case T_FuncExpr:
        return evaluate_cast(castNode(FuncExpr, node));
      default:
        return std::nullopt;
    }
  }

 private:
  std::optional<NullableDatum> evaluate_parameter(const Param* parameter) const {
    if (parameter->paramkind != PARAM_EXTERN || parameters_ == nullptr ||
        parameters_->paramFetch != nullptr || parameter->paramid > parameters_->numParams) {
      return std::nullopt;
    }
    const ParamExternData& data = parameters_->params[parameter->paramid - 1];
    if (data.ptype != parameter->paramtype || (data.pflags & PARAM_FLAG_CONST) == 0)
      return std::nullopt;
    return NullableDatum{data.value, data.isnull};
  }

  /// Returns nullptr unless the function is built in, immutable and strict.
  FmgrInfo* find_function(Oid function_id) {
    foreach_ptr(FmgrInfo, function, functions_) {
      if (function->fn_oid == function_id) return function;
    }
    if (function_id >= FirstNormalObjectId || !func_strict(function_id) ||
        func_volatile(function_id) != PROVOLATILE_IMMUTABLE) {
      return nullptr;
    }
    auto* function = palloc_object(FmgrInfo);
    fmgr_info(function_id, function);
    functions_ = lappend(functions_, function);
    return function;
  }

  std::optional<NullableDatum> evaluate_cast(const FuncExpr* cast) {
    const bool is_cast =
        cast->funcformat == COERCE_IMPLICIT_CAST || cast->funcformat == COERCE_EXPLICIT_CAST;
    FmgrInfo* function = is_cast ? find_function(cast->funcid) : nullptr;
    if (function == nullptr || list_length(cast->args) > kMaxCastArguments) return std::nullopt;
    check_stack_depth();
    LOCAL_FCINFO(call, kMaxCastArguments);
    InitFunctionCallInfoData(*call, function, list_length(cast->args), cast->inputcollid, nullptr,
                             nullptr);
    foreach_ptr(Node, argument, cast->args) {
      const std::optional<NullableDatum> value = evaluate_cell(argument);
      if (!value || value->isnull) return value;
      call->args[foreach_current_index(argument)] = *value;
    }
    const Datum result = FunctionCallInvoke(call);
    return NullableDatum{result, call->isnull};
  }

  ParamListInfo parameters_;
  List* functions_ = NIL;
};

/// Returns the column as an array constant, or nullptr if a cell is not constant.
Node* make_column_array(const List* rows, int column_index, CellEvaluator& evaluator) {
  const auto* first_cell = static_cast<Node*>(list_nth(linitial_node(List, rows), column_index));
  const Oid type_id = exprType(first_cell);
  if (!OidIsValid(get_array_type(type_id))) return nullptr;
  int row_count = list_length(rows);
  auto* values = palloc_array(Datum, row_count);
  auto* nulls = palloc_array(bool, row_count);
  for (int row = 0; row < row_count; ++row) {
    const std::optional<NullableDatum> cell = evaluator.evaluate_cell(
        static_cast<Node*>(list_nth(list_nth_node(List, rows, row), column_index)));
    if (!cell) return nullptr;
    values[row] = cell->value;
    nulls[row] = cell->isnull;
  }
  int16 length = 0;
  bool is_by_value = false;
  char alignment = 0;
  get_typlenbyvalalign(type_id, &length, &is_by_value, &alignment);
  int lower_bound = 1;
  const ArrayType* array = construct_md_array(values, nulls, 1, &row_count, &lower_bound, type_id,
                                              length, is_by_value, alignment);
  return reinterpret_cast<Node*>(makeConst(get_array_type(type_id), -1, get_typcollation(type_id),
                                           -1, PointerGetDatum(array), false, false));
}

}  // namespace

void convert_values_to_arrays(Query* insert, ParamListInfo parameters) {
  const List* from_list = insert->jointree->fromlist;
  if (insert->commandType != CMD_INSERT || list_length(from_list) != 1 ||
      !IsA(linitial(from_list), RangeTblRef)) {
    return;
  }
  const int values_index = linitial_node(RangeTblRef, from_list)->rtindex;
  RangeTblEntry* values = rt_fetch(values_index, insert->rtable);
  if (values->rtekind != RTE_VALUES || list_length(values->values_lists) < kMinRowCount) return;

  CellEvaluator evaluator(parameters);
  // In the statement's own target list, the arrays would make volatile defaults run once too often.
  Query* subquery = makeNode(Query);
  subquery->commandType = CMD_SELECT;
  subquery->jointree = makeFromExpr(NIL, nullptr);
  subquery->hasTargetSRFs = true;
  for (int index = 0; index < list_length(values->coltypes); ++index) {
    Node* array = make_column_array(values->values_lists, index, evaluator);
    if (array == nullptr) return;
    subquery->targetList = lappend(subquery->targetList,
                                   makeTargetEntry(reinterpret_cast<Expr*>(make_unnest_call(array)),
                                                   index + 1, nullptr, false));
  }
  values->rtekind = RTE_SUBQUERY;
  values->subquery = subquery;
  values->values_lists = NIL;
}

}  // namespace nyala
