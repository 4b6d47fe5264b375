// The methods of Client for change consumers.
#include "client/change_consumer.h"

#include "client/context.h"
#include "client/scan/consumer_operation.h"

namespace nyala {
namespace {

using client_internal::ConsumerOperation;

/// Calls `method` of a new ConsumerOperation with `arguments` and a callback.
template <class T>
OperationId start_consumer_operation(client_internal::Context& context, TableHandle table,
                                     std::string name, std::vector<TableHandle> related_tables,
                                     Callback<T> on_result, auto method, auto... arguments) {
  return context.operations.start_operation(std::move(on_result), [&](Callback<T> on_done) {
    auto operation = std::make_shared<ConsumerOperation>(context, std::move(table), std::move(name),
                                                         std::move(related_tables));
    std::invoke(method, *operation, arguments..., std::move(on_done));
    return operation;
  });
}

}  // namespace

OperationId Client::create_consumer(TableHandle table, std::string name,
                                    std::chrono::milliseconds retention, Callback<void> on_result) {
  return start_consumer_operation(*context_, std::move(table), std::move(name), {},
                                  std::move(on_result), &ConsumerOperation::create_consumer,
                                  retention);
}

OperationId Client::drop_consumer(TableHandle table, std::string name, Callback<void> on_result,
                                  std::vector<TableHandle> related_tables) {
  return start_consumer_operation(*context_, std::move(table), std::move(name),
                                  std::move(related_tables), std::move(on_result),
                                  &ConsumerOperation::drop_consumer);
}

OperationId Client::list_consumers(TableHandle table,
                                   Callback<std::vector<ChangeConsumer>> on_result) {
  return start_consumer_operation(*context_, std::move(table), "", {}, std::move(on_result),
                                  &ConsumerOperation::list_consumers);
}

OperationId Client::open_change_batch(TableHandle table, std::string name,
                                      Callback<ChangeBatch> on_result,
                                      std::vector<TableHandle> related_tables) {
  return start_consumer_operation(*context_, std::move(table), std::move(name),
                                  std::move(related_tables), std::move(on_result),
                                  &ConsumerOperation::open_batch, std::nullopt);
}

OperationId client_internal::open_chosen_batch(Context& context, TableHandle table,
                                               std::string name, ConsumerOperation::ChosenEnd end,
                                               Callback<ChangeBatch> on_result) {
  return start_consumer_operation(context, std::move(table), std::move(name), {},
                                  std::move(on_result), &ConsumerOperation::open_batch, end);
}

OperationId Client::acknowledge_change_batch(TableHandle table, std::string name, Timestamp until,
                                             Callback<void> on_result,
                                             std::vector<TableHandle> related_tables) {
  return start_consumer_operation(*context_, std::move(table), std::move(name),
                                  std::move(related_tables), std::move(on_result),
                                  &ConsumerOperation::acknowledge_batch, until);
}

}  // namespace nyala
