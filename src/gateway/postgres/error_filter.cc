#include "gateway/postgres/error_filter.h"

#include <absl/strings/str_split.h>

#include <string>
#include <string_view>

extern "C" {
#include <libpq/libpq.h>
#include <libpq/protocol.h>
}

namespace nyala {
namespace {

constexpr std::string_view kErrorSeverity = "ERROR";
constexpr size_t kSqlstateLength = 5;

ErrorFilter error_filter = nullptr;
const PQcommMethods* socket_methods = nullptr;

/// Returns the value of a field of an ErrorResponse message, or an empty string.
std::string_view find_field(std::string_view message, char field_type) {
  for (const std::string_view field : absl::StrSplit(message, '\0')) {
    if (field.starts_with(field_type)) return field.substr(1);
  }
  return {};
}

std::string encode_error(const SqlError& error) {
  std::string message;
  const auto append_field = [&](char field_type, std::string_view value) {
    if (!value.empty()) message.append(1, field_type).append(value).push_back('\0');
  };
  append_field(PG_DIAG_SEVERITY, kErrorSeverity);
  append_field(PG_DIAG_SEVERITY_NONLOCALIZED, kErrorSeverity);
  append_field(PG_DIAG_SQLSTATE, unpack_sql_state(error.sqlstate));
  append_field(PG_DIAG_MESSAGE_PRIMARY, error.message);
  append_field(PG_DIAG_MESSAGE_DETAIL, error.detail);
  append_field(PG_DIAG_MESSAGE_HINT, error.hint);
  return message + '\0';
}

/// Returns the message to send instead, or nothing.
std::optional<std::string> filter_message(std::string_view message) {
  const std::string_view code = find_field(message, PG_DIAG_SQLSTATE);
  if (find_field(message, PG_DIAG_SEVERITY_NONLOCALIZED) != kErrorSeverity ||
      code.size() != kSqlstateLength) {
    return std::nullopt;
  }
  return error_filter(MAKE_SQLSTATE(code[0], code[1], code[2], code[3], code[4]))
      .transform(encode_error);
}

int send_message(char type, const char* data, size_t size_bytes) {
  if (type == PqMsg_ErrorResponse) {
    // Static, because sending can raise an error, which skips destructors.
    static std::optional<std::string> replacement;
    cpp_call([&] { replacement = filter_message({data, size_bytes}); });
    if (replacement)
      return socket_methods->putmessage(type, replacement->data(), replacement->size());
  }
  return socket_methods->putmessage(type, data, size_bytes);
}

}  // namespace

void install_error_filter(ErrorFilter filter) {
  static PQcommMethods filtering_methods;
  error_filter = filter;
  socket_methods = PqCommMethods;
  filtering_methods = *socket_methods;
  filtering_methods.putmessage = send_message;
  PqCommMethods = &filtering_methods;
}

}  // namespace nyala
