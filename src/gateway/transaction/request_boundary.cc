#include "gateway/transaction/request_boundary.h"

#include <absl/strings/match.h>

#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
}

namespace nyala {
namespace {

/// Requires IsTransactionBlock, which is also true for a message or pipeline with several
/// statements.
bool is_explicit_transaction_block() {
  EndImplicitTransactionBlock();
  const bool is_explicit = IsTransactionBlock();
  BeginImplicitTransactionBlock();
  return is_explicit;
}

}  // namespace

bool commits_with_request() {
  if (get_transaction().is_retriable()) return true;
  // The portal of a simple query has the message's own text, and that of Execute a copy.
  if (ActivePortal == nullptr || ActivePortal->sourceText != debug_query_string) return false;
  if (!IsTransactionBlock()) return true;
  // A later statement of the message could make the block explicit, or wait for the client's rows.
  return !is_explicit_transaction_block() &&
         !absl::StrContainsIgnoreCase(debug_query_string, "copy") &&
         !absl::StrContainsIgnoreCase(debug_query_string, "begin") &&
         !absl::StrContainsIgnoreCase(debug_query_string, "transaction");
}

}  // namespace nyala
