// The frames of an RPC connection: a FrameHeader and a body. Internal to src/io.
#pragma once

#include "common/cluster_version.h"
#include "io/network.h"

namespace nyala {

enum class FrameKind : uint8_t {
  kRequest = 1,
  kResponse,
  /// The body is the error's code and its message.
  kError,
  kCancel,
  /// The server answers with kPong at once, whatever services it has.
  kPing,
  kPong,
  /// The body is an address. The server forwards all later frames there, or closes the connection.
  kRelayTo,
  /// A relay's first frame. The body is the PeerRole of its caller, in one byte. With
  /// kResourceGroupFeature, 8 bytes of Connection::get_peer_group_id follow unless that is 0.
  kRelayedRole,
  /// The next bytes of a response. See response_parts.h.
  kResponsePart,
  /// The caller's answer to each kResponsePart.
  kPartReceipt,
  /// The caller allows one more part of its call's background response.
  kPartGrant,
  /// A one-way message from the server. See RpcResponder::send_reverse_message.
  kReverseMessage = 16,
};

struct [[gnu::packed]] FrameHeader {
  FrameKind kind;
  uint16_t method = 0;
  uint64_t call_id = 0;  ///< 0 for a one-way message.
  /// Of a request: twice RpcFence::generation, plus is_checked_at_response. Of a kResponsePart: the
  /// size of the whole response.
  uint64_t fence = 0;
  /// Of a request and a response: the sender's cluster, or 0 if it is not pinned or not known.
  uint64_t cluster_id = 0;
  /// Of a request and a response: VersionGate::get_cluster_version. Of an error: 0, or the minimum
  /// version if the caller does not support it.
  ClusterVersion cluster_version = 0;
  /// Of a request. A relay passes them on, which the handshake cannot.
  VersionRange supported_versions = kSupportedVersions;
};
static_assert(sizeof(FrameHeader) == 30);

inline void send_rpc_frame(Connection& connection, FrameHeader header, std::string_view body) {
  connection.send_frame({reinterpret_cast<const char*>(&header), sizeof header}, body);
}

inline void send_error_frame(Connection& connection, uint64_t call_id, const Error& error,
                             ClusterVersion required_version = 0) {
  send_rpc_frame(
      connection,
      {.kind = FrameKind::kError, .call_id = call_id, .cluster_version = required_version},
      static_cast<char>(error.code) + error.message);
}

/// Removes the header from `frame`. A truncated frame gives a header of no valid kind.
inline FrameHeader split_header(SharedBytes& frame) {
  ByteReader reader(frame.get_view());
  const auto header = reader.read_fixed<FrameHeader>();
  frame = frame.make_slice(reader.get_remaining());
  return header;
}

/// Connects to `target`, through the server at `relay` unless that is empty.
inline std::unique_ptr<Connection> open_routed_connection(Network& network, const Address& target,
                                                          const Address& relay,
                                                          ConnectionCallbacks callbacks) {
  auto connection = network.open_connection(relay.empty() ? target : relay, std::move(callbacks));
  if (!relay.empty()) send_rpc_frame(*connection, {FrameKind::kRelayTo}, target);
  return connection;
}

}  // namespace nyala
