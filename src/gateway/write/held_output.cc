#include "gateway/write/held_output.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "gateway/postgres.h"

extern "C" {
#include <libpq/libpq.h>
#include <libpq/protocol.h>
}

namespace nyala {
namespace {

struct MessageHeader {
  uint32_t size_bytes;
  char type;
};

/// Each message is a MessageHeader and its body.
std::array<char, 256 << 10> held_messages;
size_t held_bytes = 0;
bool has_sent_results = false;
const PQcommMethods* socket_methods = nullptr;
PQcommMethods holding_methods;

void send_held_messages() {
  has_sent_results = true;
  for (size_t offset = 0; offset < held_bytes;) {
    MessageHeader header{};
    std::memcpy(&header, held_messages.data() + offset, sizeof header);
    offset += sizeof header;
    socket_methods->putmessage(header.type, held_messages.data() + offset, header.size_bytes);
    offset += header.size_bytes;
  }
  held_bytes = 0;
}

int put_message(char type, const char* body, size_t size_bytes) {
  if (!has_sent_results && type != PqMsg_NoticeResponse && type != PqMsg_ErrorResponse) {
    const MessageHeader header{static_cast<uint32_t>(size_bytes), type};
    if (held_bytes + sizeof header + size_bytes <= held_messages.size()) {
      std::memcpy(held_messages.data() + held_bytes, &header, sizeof header);
      std::copy_n(body, size_bytes, held_messages.data() + held_bytes + sizeof header);
      held_bytes += sizeof header + size_bytes;
      return 0;
    }
    send_held_messages();
  }
  return socket_methods->putmessage(type, body, size_bytes);
}

}  // namespace

void begin_holding_output() {
  has_sent_results = false;
  socket_methods = PqCommMethods;
  holding_methods = *socket_methods;
  holding_methods.putmessage = put_message;
  PqCommMethods = &holding_methods;
}

bool discard_held_output() {
  held_bytes = 0;
  return !has_sent_results;
}

void end_holding_output() {
  PqCommMethods = socket_methods;
  send_held_messages();
}

}  // namespace nyala
