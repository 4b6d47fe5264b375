// The encoding of a TransactionTable in a tablet's flushed state. See
// docs/internals/formats/tablet-protocol.md.
#pragma once

#include <string>
#include <string_view>

#include "tablet/transaction/transaction_table.h"

namespace nyala {

struct SavedTransactions {
  static std::string encode_table(const TransactionTable& table);
  /// `format_version` is that of the tablet's state. Errors: kCorruption, kUnsupported.
  static Result<TransactionTable> decode_table(std::string_view encoded, uint8_t format_version);
  static void code_backlog(auto& codec, auto& backlog);

 private:
  static void code_table(auto& codec, auto& table);
};

}  // namespace nyala
