#include "protocol/ddl_payload.h"

#include "common/bytes.h"

namespace nyala {
namespace {

constexpr uint8_t kFormatVersion = 4;
constexpr uint8_t kNonblockingRestartFlag = 1;
constexpr uint8_t kTableRewriteFlag = 2;

}  // namespace

uint64_t derive_sequence_id(std::string_view relation_name, uint64_t statement_id) {
  return hash_bytes(relation_name, statement_id);
}

std::string encode_statements(std::span<const LoggedStatement> statements) {
  std::string payload;
  ByteWriter writer(payload);
  writer.write_fixed(kFormatVersion);
  writer.write_varint(statements.size());
  for (const LoggedStatement& statement : statements) {
    writer.write_string(statement.text);
    writer.write_string(statement.current_role);
    writer.write_string(statement.session_role);
    writer.write_varint(statement.settings.size());
    for (const auto& [name, value] : statement.settings) {
      writer.write_string(name);
      writer.write_string(value);
    }
    writer.write_fixed(statement.transaction_start_time);
    writer.write_fixed(statement.statement_id);
    writer.write_fixed<uint8_t>((statement.is_nonblocking_restart ? kNonblockingRestartFlag : 0) |
                                (statement.is_table_rewrite ? kTableRewriteFlag : 0));
  }
  return payload;
}

Result<std::vector<LoggedStatement>> decode_statements(std::string_view payload) {
  ByteReader reader(payload);
  const auto version = reader.read_fixed<uint8_t>();
  if (version == 0 || version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "DDL log entry has format version {}; expected 1 to {}", version,
                      kFormatVersion);
  }
  std::vector<LoggedStatement> statements(reader.read_count());
  for (LoggedStatement& statement : statements) {
    statement.text = reader.read_string();
    statement.current_role = reader.read_string();
    statement.session_role = reader.read_string();
    statement.settings.resize(reader.read_count());
    for (auto& [name, value] : statement.settings) {
      name = reader.read_string();
      value = reader.read_string();
    }
    if (version >= 2) statement.transaction_start_time = reader.read_fixed<int64_t>();
    if (version >= 3) statement.statement_id = reader.read_fixed<uint64_t>();
    const uint8_t flags = version >= 4 ? reader.read_fixed<uint8_t>() : 0;
    statement.is_nonblocking_restart = (flags & kNonblockingRestartFlag) != 0;
    statement.is_table_rewrite = (flags & kTableRewriteFlag) != 0;
    statement.is_legacy = version < 4;
  }
  if (reader.has_failed()) return make_error(ErrorCode::kCorruption, "malformed DDL log entry");
  return statements;
}

uint64_t count_statements(std::string_view payload) {
  return payload.empty() ? 0 : ByteReader(payload.substr(1)).read_varint();
}

}  // namespace nyala
