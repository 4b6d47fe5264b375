// The parts of a logged statement that create, alter or rename a sequence.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace nyala {

/// By keyword, such as INCREMENT. The value is empty for NO MINVALUE, NO CYCLE or a plain RESTART.
using SequenceOptions = std::map<std::string, std::string>;

/// Its names have no schema, since only a replay could resolve the search path.
struct SequenceClause {
  /// kCopy is a LIKE that can copy identity columns.
  enum class Kind : uint8_t { kCreation, kAlteration, kCopy };
  Kind kind = Kind::kCreation;
  /// Of the statement's entry in the backup's DDL log.
  int entry_index = 0;
  bool is_in_create_table = false;
  /// These two are empty for CREATE SEQUENCE and ALTER SEQUENCE.
  std::string table_name;
  std::string column_name;
  /// A generated name is neither truncated nor numbered. Empty if a column is altered.
  std::string sequence_name;
  SequenceOptions options;
};

/// Has each pair of an old and a new name in both orders.
using RenameGraph = std::multimap<std::string, std::string>;

struct SequenceClauses {
  std::vector<SequenceClause> clauses;
  RenameGraph exact_relation_renames;
  /// These have the results of make_name_key.
  RenameGraph relation_renames;
  RenameGraph column_renames;
  /// The user's replacement for a missing DDL log, by the labels of list_unrecorded_sequences.
  std::map<std::string, SequenceOptions> supplied_options;
};

/// The result is the same for every name that PostgreSQL can derive by truncation or numbering.
std::string make_name_key(std::string_view name);

void add_sequence_clauses(std::string_view statement, int entry_index, SequenceClauses& output);

/// Parses a user's text. Returns nothing unless all of it is valid.
std::optional<SequenceOptions> parse_sequence_options(std::string_view text);

}  // namespace nyala
