#include "gateway/write/retry/client_protocol.h"

#include <poll.h>

#include <array>
#include <utility>

#include "gateway/backend_client.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/drain.h"
#include "gateway/groups/group_slots.h"
#include "gateway/groups/session_group.h"
#include "gateway/monitoring/statement_counters.h"
#include "gateway/monitoring/statement_recorder.h"
#include "gateway/statement_admission.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <access/printtup.h>
#include <commands/prepare.h>
#include <libpq/libpq.h>
#include <libpq/pqformat.h>
#include <libpq/protocol.h>
#include <storage/buffile.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
#include <utils/timeout.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

/// The type and the length.
constexpr ssize_t kFlushMessageBytes = 5;
/// A driver that sends each statement separately is slower than the backend.
constexpr int kNextStatementTimeoutMilliseconds = 10;
/// Bounds the delay of a request that arrives during the delivery of a commit, and that of the
/// delivery's repetition.
constexpr int kDeliveryPollMilliseconds = 2;

}  // namespace

struct ClientReplies {
  const PQcommMethods* socket_methods = nullptr;
  PQcommMethods intercepting_methods{};

  /// The effects of the messages that is_sync_next consumed, which follow the reply to Execute.
  bool has_consumed_flush = false;
  /// StringInfo in MessageContext.
  List* consumed_close_messages = NIL;

  /// The body of a CommandComplete message that waits for the next message or flush.
  std::array<char, COMPLETION_TAG_BUFSIZE> buffered_completion;
  size_t buffered_completion_bytes = 0;
  bool is_committing_at_sync = false;
  /// A statement has been admitted since the last ReadyForQuery.
  bool is_request_admitted = false;
  /// The last message is a ReadyForQuery that has not been flushed.
  bool is_becoming_idle = false;
};

namespace {

ClientReplies& get_replies() { return get_session_context().replies.get_state(); }

void send_buffered_completion() {
  ClientReplies& replies = get_replies();
  replies.is_committing_at_sync = false;
  if (const size_t size_bytes = std::exchange(replies.buffered_completion_bytes, 0)) {
    replies.socket_methods->putmessage(PqMsg_CommandComplete, replies.buffered_completion.data(),
                                       size_bytes);
  }
}

void process_close_message(StringInfo message) {
  const int kind = pq_getmsgbyte(message);
  const char* name = pq_getmsgstring(message);
  pq_getmsgend(message);
  if (kind == 'S') {
    // Only PostgreSQL can drop the unnamed statement, which it does at the next Parse message.
    if (name[0] != '\0') DropPreparedStatement(name, false);
  } else if (kind != 'P') {
    ereport(ERROR, errcode(ERRCODE_PROTOCOL_VIOLATION),
            errmsg("invalid CLOSE message subtype %d", kind));
  } else if (const Portal portal = GetPortalByName(name)) {
    // PostgreSQL may still log the parameters of the executed portal, which are in its memory.
    const MemoryContext empty_memory = AllocSetContextCreateInternal(
        MemoryContextGetParent(portal->portalContext), "Nyala closed portal", ALLOCSET_SMALL_SIZES);
    MemoryContextSetIdentifier(portal->portalContext, nullptr);
    MemoryContextSetParent(std::exchange(portal->portalContext, empty_memory), MessageContext);
    PortalDrop(portal, false);
  }
  pq_putemptymessage(PqMsg_CloseComplete);
}

/// True if the error that is being sent is the timeout of a statement that has already completed.
/// PostgreSQL raises it when it reads the next message, which may be Sync.
bool is_late_timeout() {
  return debug_query_string == nullptr && geterrcode() == ERRCODE_QUERY_CANCELED;
}

int put_message(char type, const char* data, size_t size_bytes) {
  ClientReplies& replies = get_replies();
  BufFile* const buffered_copy_output = get_statement_context().buffered_copy_output;
  if (buffered_copy_output != nullptr &&
      (type == PqMsg_CopyOutResponse || type == PqMsg_CopyData || type == PqMsg_CopyDone)) {
    BufFileWrite(buffered_copy_output, &type, sizeof(type));
    BufFileWrite(buffered_copy_output, &size_bytes, sizeof(size_bytes));
    BufFileWrite(buffered_copy_output, data, size_bytes);
    return 0;
  }
  observe_reply(type, {data, size_bytes});
  replies.is_becoming_idle = type == PqMsg_ReadyForQuery;
  if (type == PqMsg_ReadyForQuery) {
    replies.is_request_admitted = false;
    release_statement_slot();
    if (!IsTransactionOrTransactionBlock()) release_group_slot();
    stop_statement_timer();
  }
  if (type == PqMsg_ErrorResponse) count_statement_error();
  if (type == PqMsg_ErrorResponse && (replies.is_committing_at_sync || is_late_timeout()))
    replies.buffered_completion_bytes = 0;
  send_buffered_completion();
  int status = 0;
  if (type == PqMsg_CommandComplete && size_bytes <= replies.buffered_completion.size() &&
      get_transaction().has_changes()) {
    std::copy_n(data, size_bytes, replies.buffered_completion.data());
    replies.buffered_completion_bytes = size_bytes;
  } else {
    status = replies.socket_methods->putmessage(type, data, size_bytes);
  }
  if (type != PqMsg_CommandComplete && type != PqMsg_PortalSuspended &&
      type != PqMsg_ErrorResponse) {
    return status;
  }
  const bool needs_flush = std::exchange(replies.has_consumed_flush, false);
  const List* close_messages = std::exchange(replies.consumed_close_messages, NIL);
  // After an error, PostgreSQL flushes, and ignores all messages before Sync.
  if (type == PqMsg_ErrorResponse) return status;
  foreach_ptr(StringInfoData, message, close_messages) process_close_message(message);
  return status == 0 && needs_flush ? pq_flush() : status;
}

/// Returns the type of the next message. The client's idle time is not the statement's.
int peek_message_type() {
  if (pq_buffer_remaining_data() > 0 || !get_timeout_active(STATEMENT_TIMEOUT))
    return pq_peekbyte();
  const TimestampTz remaining_microseconds =
      get_timeout_finish_time(STATEMENT_TIMEOUT) - GetCurrentTimestamp();
  disable_timeout(STATEMENT_TIMEOUT, true);
  const int message_type = pq_peekbyte();
  enable_timeout_at(STATEMENT_TIMEOUT, GetCurrentTimestamp() + remaining_microseconds);
  return message_type;
}

/// Returns EOF if the next message has not arrived in time, or if is_sync_next has consumed it.
int poll_message_type() {
  const ClientReplies& replies = get_replies();
  if (replies.has_consumed_flush || replies.consumed_close_messages != NIL) return EOF;
  pollfd input{.fd = MyProcPort->sock, .events = POLLIN};
  if (pq_buffer_remaining_data() == 0 && poll(&input, 1, kNextStatementTimeoutMilliseconds) != 1)
    return EOF;
  pq_startmsgread();
  const int message_type = peek_message_type();
  pq_endmsgread();
  return message_type;
}

/// Runs the client library until the tablets know of the last commit, or the next request arrives.
void deliver_commits_while_idle() {
  pollfd input{.fd = MyProcPort->sock, .events = POLLIN};
  int timeout_milliseconds = kDeliveryPollMilliseconds;
  while (has_undelivered_commits() && !ProcDiePending && pq_buffer_remaining_data() == 0 &&
         poll(&input, 1, std::exchange(timeout_milliseconds, 0)) != 1) {
    get_backend_client().deliver_commits(std::chrono::milliseconds(kDeliveryPollMilliseconds));
  }
}

/// `query` is a Query or a PlannedStmt.
bool is_write(const Node* query) {
  const CmdType type = IsA(query, Query) ? reinterpret_cast<const Query*>(query)->commandType
                                         : reinterpret_cast<const PlannedStmt*>(query)->commandType;
  return type != CMD_SELECT && type != CMD_UTILITY;
}

int flush_replies() {
  send_buffered_completion();
  const int status = get_replies().socket_methods->flush();
  if (std::exchange(get_replies().is_becoming_idle, false)) deliver_commits_while_idle();
  return status;
}

void send_copy_output(BufFile* output) {
  if (BufFileSeek(output, 0, 0, SEEK_SET) != 0) {
    ereport(ERROR, errcode_for_file_access(), errmsg("could not rewind the output of COPY"));
  }
  StringInfoData body;
  initStringInfo(&body);
  for (char type = 0; BufFileReadMaybeEOF(output, &type, sizeof(type), true) != 0;) {
    size_t size_bytes = 0;
    BufFileReadExact(output, &size_bytes, sizeof(size_bytes));
    enlargeStringInfo(&body, static_cast<int>(size_bytes));
    BufFileReadExact(output, body.data, size_bytes);
    pq_putmessage(type, body.data, size_bytes);
  }
}

}  // namespace

void intercept_replies() {
  ClientReplies& replies = get_replies();
  replies.socket_methods = PqCommMethods;
  PQcommMethods& methods = replies.intercepting_methods = *replies.socket_methods;
  methods.putmessage = put_message;
  methods.flush = flush_replies;
  PqCommMethods = &methods;
}

void record_commit_start() {
  ClientReplies& replies = get_replies();
  replies.is_committing_at_sync =
      replies.buffered_completion_bytes != 0 && debug_query_string == nullptr;
}

void admit_statement(const void* query) {
  begin_statement_record();
  start_statement_timer();
  // A later statement of the request may follow one that has committed.
  if (!std::exchange(get_replies().is_request_admitted, true)) reject_work_during_drain();
  // Only a write is likely to call the client library soon.
  if (query != nullptr && has_undelivered_commits() && !is_write(static_cast<const Node*>(query)))
    get_backend_client().deliver_commits();
  enforce_session_group();
  acquire_statement_slot(static_cast<const Node*>(query));
  record_admission();
}

// Some drivers send Flush or Close between Execute and Sync. PostgreSQL can peek at only one byte,
// so this consumes those messages, and put_message takes over their effects.
bool is_sync_next() {
  ClientReplies& replies = get_replies();
  while (true) {
    // After Flush, the client may send nothing more until it has the reply.
    if (replies.has_consumed_flush && pq_buffer_remaining_data() == 0) return false;
    pq_startmsgread();
    const int message_type = peek_message_type();
    const bool is_flush =
        message_type == PqMsg_Flush && pq_buffer_remaining_data() > kFlushMessageBytes;
    if (!is_flush && message_type != PqMsg_Close) {
      pq_endmsgread();
      return message_type == PqMsg_Sync;
    }
    const MemoryContext caller_memory = MemoryContextSwitchTo(MessageContext);
    const StringInfo message = makeStringInfo();
    pq_getbyte();
    if (pq_getmessage(message, PQ_SMALL_MESSAGE_LIMIT) != 0) {
      ereport(FATAL, errcode(ERRCODE_PROTOCOL_VIOLATION),
              errmsg("invalid frontend message of type %d", message_type));
    }
    replies.has_consumed_flush |= is_flush;
    if (!is_flush)
      replies.consumed_close_messages = lappend(replies.consumed_close_messages, message);
    MemoryContextSwitchTo(caller_memory);
  }
}

NextMessage poll_next_message() {
  const int message_type = poll_message_type();
  if (message_type == PqMsg_Bind) return NextMessage::kStatement;
  return message_type == PqMsg_Sync ? NextMessage::kSync : NextMessage::kOtherOrNone;
}

bool is_statement_message_next() {
  const int message_type = poll_message_type();
  return message_type == PqMsg_Bind || message_type == PqMsg_Describe ||
         message_type == PqMsg_Execute;
}

// The portals of a simple query and of the statement EXECUTE are hidden. That of a cursor has the
// text of its declaration.
bool is_executed_by_message(const PlannedStmt* planned) {
  return MyProcPort != nullptr && ActivePortal != nullptr && ActivePortal->visible &&
         list_length(ActivePortal->stmts) == 1 && linitial(ActivePortal->stmts) == planned &&
         debug_query_string != nullptr && ActivePortal->sourceText != debug_query_string &&
         strcmp(ActivePortal->sourceText, debug_query_string) == 0;
}

bool hold_copy_output(absl::FunctionRef<bool()> run_attempt) {
  BufFile* const output = BufFileCreateTemp(false);
  bool is_successful = false;
  run_in_nested_context([&] {
    get_mutable_statement_context().buffered_copy_output = output;
    is_successful = run_attempt();
  });
  if (is_successful) send_copy_output(output);
  BufFileClose(output);
  return is_successful;
}

void send_results(Tuplestorestate* results, TupleDesc descriptor, DestReceiver* destination) {
  TupleTableSlot* slot = MakeSingleTupleTableSlot(descriptor, &TTSOpsMinimalTuple);
  destination->rStartup(destination, CMD_SELECT, descriptor);
  while (tuplestore_gettupleslot(results, true, false, slot)) {
    CHECK_FOR_INTERRUPTS();
    destination->receiveSlot(slot, destination);
  }
  destination->rShutdown(destination);
  ExecDropSingleTupleTableSlot(slot);
  tuplestore_rescan(results);
}

void check_output_conversion(Portal portal, Tuplestorestate* results) {
  if (results == nullptr) return;
  const PQcommMethods* const sending_methods = PqCommMethods;
  PQcommMethods discarding_methods = *sending_methods;
  discarding_methods.putmessage = [](char, const char*, size_t) { return 0; };
  // Only the reply to a simple query, whose portal is hidden, includes the column names.
  DestReceiver* receiver = CreateDestReceiver(portal->visible ? DestRemoteExecute : DestRemote);
  SetRemoteDestReceiverParams(receiver, portal);
  PqCommMethods = &discarding_methods;
  PG_TRY();
  {
    send_results(results, portal->tupDesc, receiver);
  }
  PG_FINALLY();
  {
    PqCommMethods = sending_methods;
  }
  PG_END_TRY();
  receiver->rDestroy(receiver);
}

}  // namespace nyala
