// The gateways' part of an entry of the DDL log. See docs/internals/formats/ddl-payload.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/result.h"

namespace nyala {

/// A DDL statement, and the session state that gives its text the same meaning on every gateway.
struct LoggedStatement {
  std::string text;
  std::string current_role;
  std::string session_role;
  std::vector<std::pair<std::string, std::string>> settings;
  /// The `TimestampTz` that a literal such as 'now' or 'today' refers to; 0 if unknown.
  int64_t transaction_start_time = 0;
  /// Random. The IDs of the sequences that the statement creates or restarts derive from it.
  uint64_t statement_id = 0;
  /// It is the ALTER SEQUENCE ... RESTART of a setval, whose replay waits for no transaction.
  bool is_nonblocking_restart = false;
  /// It is an ALTER TABLE that has replaced its table in the cluster.
  bool is_table_rewrite = false;
  /// Version 0.3.0 or an earlier one logged it. Derived from the payload's format version.
  bool is_legacy = false;

  friend bool operator==(const LoggedStatement&, const LoggedStatement&) = default;
};

/// Returns the ID that a statement gives the sequence `relation_name`, which has no schema.
uint64_t derive_sequence_id(std::string_view relation_name, uint64_t statement_id);

std::string encode_statements(std::span<const LoggedStatement> statements);
Result<std::vector<LoggedStatement>> decode_statements(std::string_view payload);

/// Reads only the header of `payload`. Returns 0 if it is empty.
uint64_t count_statements(std::string_view payload);

}  // namespace nyala
