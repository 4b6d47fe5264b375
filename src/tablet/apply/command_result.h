// What applying a log entry gives to the request that proposed it.
#pragma once

#include <functional>
#include <memory>

#include "protocol/transaction_protocol.h"

namespace nyala {

/// Commands other than writes set only the status of the base.
struct CommandReply : TabletWriteResult {
  /// Set for a step of a transaction.
  std::shared_ptr<const TransactionReply> transaction;
  /// The command is held behind an undecided transaction. A DeferredResult follows.
  bool is_deferred = false;
};

/// An error means that the command had no effect.
using CommandResult = Result<CommandReply>;
using CommandCallback = std::move_only_function<void(CommandResult)>;

struct DeferredResult {
  LogIndex index;
  CommandResult result;
};

enum class ApplyMode : uint8_t { kMayBlock, kMustNotBlock };

}  // namespace nyala
