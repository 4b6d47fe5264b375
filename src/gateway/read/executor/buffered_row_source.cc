#include "gateway/read/executor/buffered_row_source.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <vector>

#include "gateway/context/query_context.h"
#include "gateway/read/executor/read_ahead.h"

namespace nyala {
namespace {

struct ParameterSearch {
  int relation_index = 0;
  List* parameters = NIL;
};

bool find_subquery_parameters(Node* node, ParameterSearch* search) {
  if (node == nullptr) return false;
  const SubPlan* subquery = IsA(node, SubPlan) ? castNode(SubPlan, node) : nullptr;
  foreach_ptr(Node, argument, subquery != nullptr ? subquery->args : NIL) {
    if (!IsA(argument, Var) || castNode(Var, argument)->varno != search->relation_index ||
        castNode(Var, argument)->varattno <= 0) {
      continue;
    }
    NestLoopParam* parameter = makeNode(NestLoopParam);
    parameter->paramno = list_nth_int(subquery->parParam, foreach_current_index(argument));
    parameter->paramval = castNode(Var, argument);
    search->parameters = lappend(search->parameters, parameter);
  }
  return expression_tree_walker(node, find_subquery_parameters, search);
}

}  // namespace

BufferedRowSource::BufferedRowSource(EState* statement, const List* parameters,
                                     std::function<size_t()> count_rows, ValueReader read_value)
    : statement_(statement),
      parameters_(parameters),
      count_rows_(std::move(count_rows)),
      read_value_(std::move(read_value)) {
  get_query_context(statement).buffered_row_sources.push_back(this);
}

BufferedRowSource::~BufferedRowSource() {
  if (QueryContext* query = find_query_context(statement_))
    std::erase(query->buffered_row_sources, this);
}

bool visit_buffered_rows(EState* statement, const Bitmapset* parameters,
                         absl::FunctionRef<void()> visit) {
  const auto& sources = get_query_context(statement).buffered_row_sources;
  const auto found = std::ranges::find_if(sources, [&](const BufferedRowSource* source) {
    return source->statement_ == statement && sets_parameter(source->parameters_, parameters) &&
           source->count_rows_() > 0;
  });
  if (found == sources.end()) return false;
  const BufferedRowSource& source = **found;
  ParamExecData* const values = statement->es_param_exec_vals;
  std::vector<std::pair<int, ParamExecData>> current_values;
  foreach_node(NestLoopParam, parameter, source.parameters_) {
    current_values.emplace_back(parameter->paramno, values[parameter->paramno]);
  }
  const absl::Cleanup restore_parameters = [&] {
    for (const auto& [index, value] : current_values) values[index] = value;
  };
  const size_t row_count = std::min(source.count_rows_(), kMaxReadAheadRowCount);
  for (size_t row = 0; row < row_count; ++row) {
    foreach_node(NestLoopParam, parameter, source.parameters_) {
      const NullableDatum value = source.read_value_(row, parameter->paramval->varattno);
      values[parameter->paramno].value = value.value;
      values[parameter->paramno].isnull = value.isnull;
    }
    visit();
  }
  return true;
}

List* list_subquery_parameters(const Plan& plan, int relation_index) {
  ParameterSearch search{.relation_index = relation_index};
  for (List* expressions : {plan.targetlist, plan.qual}) {
    find_subquery_parameters(reinterpret_cast<Node*>(expressions), &search);
  }
  return search.parameters;
}

bool sets_parameter(const List* assignments, const Bitmapset* parameters) {
  foreach_node(NestLoopParam, assignment, assignments) {
    if (bms_is_member(assignment->paramno, parameters)) return true;
  }
  return false;
}

}  // namespace nyala
