#include "gateway/write/pipeline/held_replies.h"

#include <algorithm>
#include <array>
#include <deque>

#include "gateway/context/backend_context.h"
#include "gateway/monitoring/statement_recorder.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/write_errors.h"
#include "gateway/write/retry/client_protocol.h"

extern "C" {
#include <libpq/libpq.h>
#include <libpq/protocol.h>
}

namespace nyala {

struct HeldReplies {
  struct Message {
    char type = 0;
    std::string body;
  };

  const PQcommMethods* next_methods = nullptr;
  PQcommMethods holding_methods{};
  void (*resolve_statements)() = nullptr;

  /// Each CommandComplete belongs to a statement of hold_completion.
  std::deque<Message> messages;
  size_t size_bytes = 0;
  /// The calls of hold_completion without one of release_completion.
  size_t statement_count = 0;
  /// The last of those statements has not sent its CommandComplete.
  bool expects_completion = false;
  bool is_discarding = false;
};

namespace {

constexpr size_t kMaxHeldBytes = 8 << 20;

HeldReplies& get_replies() { return get_session_context().held_replies.get_state(); }

/// Sends the messages before the first completion.
void send_leading_messages() {
  HeldReplies& replies = get_replies();
  for (auto& messages = replies.messages;
       !messages.empty() && messages.front().type != PqMsg_CommandComplete; messages.pop_front()) {
    const HeldReplies::Message& message = messages.front();
    replies.next_methods->putmessage(message.type, message.body.data(), message.body.size());
  }
}

/// True if the error that is being sent stems from its own statement, and leaves the session able
/// to finish the earlier ones. Any other, such as a cancellation, could as well have hit the first.
bool is_statement_error() {
  constexpr std::array kSessionCategories = {
      ERRCODE_CONNECTION_EXCEPTION,  ERRCODE_INVALID_TRANSACTION_STATE,
      ERRCODE_TRANSACTION_ROLLBACK,  ERRCODE_INSUFFICIENT_RESOURCES,
      ERRCODE_OPERATOR_INTERVENTION, ERRCODE_SYSTEM_ERROR,
      ERRCODE_INTERNAL_ERROR};
  // Bind reports a wrong number or size of parameters as a protocol violation.
  return geterrcode() == ERRCODE_PROTOCOL_VIOLATION ||
         !std::ranges::contains(kSessionCategories, ERRCODE_TO_CATEGORY(geterrcode()));
}

/// True if the message after the one with this reply may be Parse or Close, which no rollback
/// would undo.
bool may_precede_permanent_change(char reply_type) {
  constexpr std::array kFinalReplyTypes = {PqMsg_BindComplete, PqMsg_RowDescription, PqMsg_NoData,
                                           PqMsg_EmptyQueryResponse};
  return std::ranges::contains(kFinalReplyTypes, reply_type) && !is_statement_message_next();
}

/// An error of an earlier statement replaces the one that is being sent.
void prepare_error_response() {
  HeldReplies& replies = get_replies();
  if (replies.statement_count > 0 && is_statement_error()) {
    // A nested error resets ErrorContext.
    const MemoryContext error_memory = MemoryContextSwitchTo(TopTransactionContext);
    replies.resolve_statements();
    MemoryContextSwitchTo(error_memory);
  }
  if (replies.statement_count > 0) discard_held_replies();
  replies.is_discarding = false;
}

int put_message(char type, const char* data, size_t size_bytes) {
  HeldReplies& replies = get_replies();
  if (type == PqMsg_ErrorResponse) {
    prepare_error_response();
  } else if (replies.is_discarding) {
    if (type == PqMsg_ReadyForQuery) check_discarded_replies();
    return 0;
  } else if (replies.statement_count > 0) {
    const bool can_hold =
        type == PqMsg_CommandComplete
            ? std::exchange(replies.expects_completion, false)
            : type == PqMsg_NoticeResponse ||
                  (type != PqMsg_ReadyForQuery && type != PqMsg_PortalSuspended &&
                   replies.size_bytes < kMaxHeldBytes && !may_precede_permanent_change(type));
    if (can_hold) {
      cpp_call([&] { replies.messages.emplace_back(type, std::string(data, size_bytes)); });
      replies.size_bytes += sizeof(HeldReplies::Message) + size_bytes;
      return 0;
    }
    replies.resolve_statements();
  }
  return replies.next_methods->putmessage(type, data, size_bytes);
}

int flush_messages() {
  HeldReplies& replies = get_replies();
  // PostgreSQL flushes after a notice, in the middle of a statement. Otherwise the client has
  // asked.
  const bool is_for_notice = CurrentMemoryContext == ErrorContext;
  if (!is_for_notice) {
    check_discarded_replies();
    if (replies.statement_count > 0) replies.resolve_statements();
  }
  return replies.next_methods->flush();
}

}  // namespace

void hold_completion(void (*resolve_statements)()) {
  HeldReplies& replies = get_replies();
  if (replies.next_methods == nullptr) {
    replies.next_methods = PqCommMethods;
    replies.holding_methods = *PqCommMethods;
    replies.holding_methods.putmessage = put_message;
    replies.holding_methods.flush = flush_messages;
    PqCommMethods = &replies.holding_methods;
  }
  replies.resolve_statements = resolve_statements;
  ++replies.statement_count;
  record_held_completion();
  replies.expects_completion = true;
}

void release_completion(uint64_t row_count) {
  HeldReplies& replies = get_replies();
  send_leading_messages();
  if (!replies.messages.empty()) {
    std::string& tag = replies.messages.front().body;
    cpp_call([&] {
      tag.resize(tag.rfind(' ') + 1);
      tag.append(std::to_string(row_count)).push_back('\0');
    });
    replies.next_methods->putmessage(PqMsg_CommandComplete, tag.data(), tag.size());
    replies.messages.pop_front();
  }
  if (--replies.statement_count > 0) return;
  send_leading_messages();
  replies.size_bytes = 0;
  replies.expects_completion = false;
}

void discard_held_replies() {
  HeldReplies& replies = get_replies();
  std::erase_if(replies.messages,
                [](const auto& message) { return message.type == PqMsg_DataRow; });
  send_leading_messages();
  replies.messages.clear();
  replies.size_bytes = replies.statement_count = 0;
  replies.expects_completion = false;
  replies.is_discarding = true;
}

void check_discarded_replies() {
  if (get_replies().is_discarding) cpp_call([] { throw make_conflict_error(); });
}

}  // namespace nyala
