#include "tablet/apply/returned_row.h"

#include "tablet/apply/write_backlog.h"

namespace nyala {

Result<bool> evaluate_returned_row(const ExecutionContext& context, const TransactionBody& body,
                                   Timestamp timestamp, TransactionReply& reply) {
  ByteReader reader(body.chunks.back().groups.get_view());
  if (reader.is_at_end() || context.discards_writes) return true;
  const OperationGroup group = read_group(reader);
  if (group.returned_columns.empty()) return true;
  const auto columns = decode_returned_columns(context.schema, group.returned_columns);
  if (!columns) {
    reply.error = columns.error();
    return true;
  }
  if (context.backlog != nullptr && !context.backlog->admit_body(body)) return false;
  const std::unique_ptr<OperationEvaluator> evaluator =
      context.backlog != nullptr ? context.backlog->create_evaluator(context.store, timestamp)
                                 : context.store.create_evaluator(timestamp);
  std::string values;
  evaluator->set_returned_columns(*columns, values);
  std::vector<RowOutcome> outcomes;
  ASSIGN_OR_RETURN(const bool is_done,
                   evaluator->evaluate_operations(
                       group.operations, context.mode != ApplyMode::kMustNotBlock, outcomes));
  if (!is_done) return false;
  if (values.size() <= kMaxReturnedBytes) {
    reply.returned_values = std::move(values);
    return true;
  }
  OperationReader operations;
  operations.reset_input(group.operations);
  operations.advance_run();
  operations.advance_row();
  reply.rejection = {group.batch_index, std::string(operations.get_key()),
                     RowOutcome::kRowTooLarge};
  return true;
}

}  // namespace nyala
