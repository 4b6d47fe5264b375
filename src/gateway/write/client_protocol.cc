#include "gateway/write/client_protocol.h"

#include <array>

extern "C" {
#include <access/printtup.h>
#include <libpq/libpq.h>
#include <libpq/protocol.h>
}

namespace nyala {
namespace {

/// The type and the length.
constexpr ssize_t kFlushMessageBytes = 5;

/// Flushes the output after the reply to the current Execute message.
void flush_after_reply() {
  static const PQcommMethods* socket_methods = nullptr;
  static PQcommMethods flushing_methods;
  socket_methods = PqCommMethods;
  flushing_methods = *socket_methods;
  flushing_methods.putmessage = [](char type, const char* data, size_t size_bytes) {
    const int status = socket_methods->putmessage(type, data, size_bytes);
    if (type != PqMsg_CommandComplete && type != PqMsg_PortalSuspended &&
        type != PqMsg_ErrorResponse) {
      return status;
    }
    PqCommMethods = socket_methods;
    return status != 0 ? status : pq_flush();
  };
  PqCommMethods = &flushing_methods;
}

}  // namespace

// Some drivers send Execute, Flush and Sync together. PostgreSQL can peek at only one byte, so this
// consumes the Flush message and takes over its effect.
bool is_sync_next() {
  pq_startmsgread();
  int message_type = pq_peekbyte();
  if (message_type == PqMsg_Flush && pq_buffer_remaining_data() > kFlushMessageBytes) {
    std::array<char, kFlushMessageBytes> message{};
    pq_getbytes(message.data(), message.size());
    message_type = pq_peekbyte();
    flush_after_reply();
  }
  pq_endmsgread();
  return message_type == PqMsg_Sync;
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
  const PQcommMethods* const socket_methods = PqCommMethods;
  PQcommMethods discarding_methods = *socket_methods;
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
    PqCommMethods = socket_methods;
  }
  PG_END_TRY();
  receiver->rDestroy(receiver);
}

}  // namespace nyala
