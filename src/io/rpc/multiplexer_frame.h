// The frames between a caller and an RpcMultiplexer: a ChannelHeader and a body. A channel stands
// for one connection to a server. Both ends run the same program. Internal to src/io.
#pragma once

#include "io/rpc/rpc_frame.h"

namespace nyala {

enum class ChannelEvent : uint8_t {
  /// From the caller. The body is the server's address.
  kOpen = 1,
  /// The body is a frame of rpc_frame.h.
  kFrame,
  /// From the multiplexer, the body is an error's code and its message. The channel's later frames
  /// are discarded.
  kClose,
};

struct [[gnu::packed]] ChannelHeader {
  ChannelEvent event;
  /// Never reused by one caller.
  uint64_t channel_id = 0;
};

inline void send_channel_event(Connection& link, ChannelHeader header, std::string_view body) {
  link.send_frame({reinterpret_cast<const char*>(&header), sizeof header}, body);
}

struct [[gnu::packed]] ChannelFrameHeaders {
  ChannelFrameHeaders(uint64_t channel_id, FrameHeader header)
      : channel{ChannelEvent::kFrame, channel_id}, frame(header) {}

  std::string_view get_bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }

  ChannelHeader channel;
  FrameHeader frame;
};

inline void send_channel_frame(Connection& link, uint64_t channel_id, FrameHeader header,
                               std::string_view body) {
  link.send_frame(ChannelFrameHeaders(channel_id, header).get_bytes(), body);
}

/// Removes the header from `frame`. A truncated frame gives a header of no valid event.
inline ChannelHeader split_channel_header(SharedBytes& frame) {
  ByteReader reader(frame.get_view());
  const auto header = reader.read_fixed<ChannelHeader>();
  frame = frame.make_slice(reader.get_remaining());
  return header;
}

}  // namespace nyala
