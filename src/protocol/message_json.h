// The JSON form of control messages, for tools and the web console.
#pragma once

#include <google/protobuf/json/json.h>

#include <string>

#include "common/result.h"

namespace nyala {

/// Returns one line with every field under its declared name. A 64-bit integer that a double cannot
/// hold is a string.
inline Result<std::string> encode_json(const google::protobuf::Message& message) {
  std::string json;
  const auto status =
      google::protobuf::json::MessageToJsonString(message, &json,
                                                  {.always_print_fields_with_no_presence = true,
                                                   .preserve_proto_field_names = true,
                                                   .unquote_int64_if_possible = true});
  if (!status.ok()) return make_error(ErrorCode::kInternal, "encode_json: {}", status.ToString());
  return json;
}

}  // namespace nyala
