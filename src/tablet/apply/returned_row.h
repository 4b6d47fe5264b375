// The values that a transaction of one row returns, so that its client needs no read.
#pragma once

#include "tablet/transaction/transaction_body.h"

namespace nyala {

/// Call it between the dry run and the execution of a kExecute step. If the body has
/// returned_columns, it sets the returned_values of `reply`, or its rejection or error. Returns
/// false, without an effect, if it would have to block or must wait for the backlog.
Result<bool> evaluate_returned_row(const ExecutionContext& context, const TransactionBody& body,
                                   Timestamp timestamp, TransactionReply& reply);

}  // namespace nyala
