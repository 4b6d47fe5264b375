#include "master/catalog/unrecorded_row_security.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "protocol/sql_rules_message.h"

namespace nyala {
namespace {

bool records_row_security(const pb::DdlEntry& entry) {
  return std::ranges::any_of(entry.changes(), [](const pb::DdlEntry::AppliedChange& applied) {
    return has_row_security_flag(applied.change().set_sql_rules());
  });
}

/// Searches for single keywords, because comments can separate them.
bool may_enable_row_security(const pb::DdlEntry& entry) {
  const std::string text = absl::AsciiStrToUpper(entry.sql_payload());
  return (text.contains("SECURITY") && text.contains("LEVEL") && text.contains("ALTER") &&
          (text.contains("ENABLE") || text.contains("FORCE"))) ||
         std::ranges::any_of(entry.restored_entries(), may_enable_row_security);
}

}  // namespace

bool may_lack_row_security(const std::deque<pb::DdlEntry>& ddl_log) {
  return std::ranges::none_of(ddl_log, records_row_security) &&
         std::ranges::any_of(ddl_log, may_enable_row_security);
}

}  // namespace nyala
