#include "replication/takeover/takeover_protocol.h"

#include "common/bytes.h"

namespace nyala {

std::string TakeoverRequest::encode_request() const {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_string(leader_address);
  writer.write_varint(tablet_ids.size());
  for (const TabletId tablet_id : tablet_ids) writer.write_varint(tablet_id.value);
  return bytes;
}

Result<TakeoverRequest> TakeoverRequest::decode_request(std::string_view bytes) {
  ByteReader reader(bytes);
  TakeoverRequest request{.leader_address = Address(reader.read_string())};
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    request.tablet_ids.push_back({reader.read_varint()});
  }
  if (!reader.has_failed() && reader.is_at_end()) return request;
  return make_error(ErrorCode::kCorruption, "malformed TakeoverRequest: size={}", bytes.size());
}

std::string TakeoverResponse::encode_response() const {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_varint(leader_addresses.size());
  for (const Address& address : leader_addresses) writer.write_string(address);
  return bytes;
}

Result<TakeoverResponse> TakeoverResponse::decode_response(std::string_view bytes) {
  ByteReader reader(bytes);
  TakeoverResponse response;
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    response.leader_addresses.emplace_back(reader.read_string());
  }
  if (!reader.has_failed() && reader.is_at_end()) return response;
  return make_error(ErrorCode::kCorruption, "malformed TakeoverResponse: size={}", bytes.size());
}

}  // namespace nyala
