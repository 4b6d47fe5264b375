#include "client/shared/shared_protocol.h"

namespace nyala::client_internal {

std::string SharedFetchRequest::encode_request() const {
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_varint(min_timestamp.value);
  writer.write_varint(forgets_voters);
  writer.write_varint(server_addresses.size());
  for (const Address& address : server_addresses) writer.write_string(address);
  return encoded;
}

Result<SharedFetchRequest> SharedFetchRequest::decode_request(std::string_view encoded) {
  ByteReader reader(encoded);
  SharedFetchRequest request;
  request.min_timestamp = {reader.read_varint()};
  request.forgets_voters = reader.read_varint() != 0;
  request.server_addresses.resize(reader.read_count());
  for (Address& address : request.server_addresses) address = reader.read_string();
  if (!reader.has_failed() && reader.is_at_end()) return request;
  return make_error(ErrorCode::kCorruption, "malformed SharedFetchRequest: size={}",
                    encoded.size());
}

}  // namespace nyala::client_internal
