#include "gateway/postgres/error_filter.h"

#include <absl/strings/str_split.h>

#include <string>
#include <string_view>

#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_classification.h"

extern "C" {
#include <libpq/libpq.h>
#include <libpq/protocol.h>
}

namespace nyala {

struct InstalledErrorFilter {
  ErrorFilter filter_error = nullptr;
  const PQcommMethods* socket_methods = nullptr;
  PQcommMethods filtering_methods{};
  /// Not a local variable, because sending it can raise an error, which skips destructors.
  std::optional<std::string> replacement;
};

namespace {

InstalledErrorFilter& get_installed_filter() {
  return get_session_context().error_filter.get_state();
}

constexpr std::string_view kErrorSeverity = "ERROR";
constexpr size_t kSqlstateLength = 5;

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
  const int sqlstate = MAKE_SQLSTATE(code[0], code[1], code[2], code[3], code[4]);
  const std::optional<SqlError> replacement =
      get_installed_filter().filter_error(sqlstate, find_field(message, PG_DIAG_MESSAGE_PRIMARY));
  // PostgreSQL sends an error before it aborts the transaction.
  record_error_code(sqlstate, find_field(message, PG_DIAG_SOURCE_FILE));
  if (replacement) record_error_code(replacement->sqlstate);
  return replacement.transform(encode_error);
}

int send_message(char type, const char* data, size_t size_bytes) {
  const PQcommMethods* socket_methods = get_installed_filter().socket_methods;
  if (type == PqMsg_ErrorResponse) {
    std::optional<std::string>& replacement = get_installed_filter().replacement;
    cpp_call([&] { replacement = filter_message({data, size_bytes}); });
    if (replacement)
      return socket_methods->putmessage(type, replacement->data(), replacement->size());
  }
  return socket_methods->putmessage(type, data, size_bytes);
}

}  // namespace

void install_error_filter(ErrorFilter filter) {
  InstalledErrorFilter& installed =
      get_installed_filter() = {filter, PqCommMethods, *PqCommMethods};
  installed.filtering_methods.putmessage = send_message;
  PqCommMethods = &installed.filtering_methods;
}

}  // namespace nyala
