// A clause counts for a sequence if it has any name that renames connect with it, in any schema.
// The options are used only if they do not depend on which of those clauses really meant the
// sequence.
#include "interchange/backup/logged_sequences.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <optional>
#include <set>

#include "interchange/backup/rule_dependencies.h"
#include "interchange/backup/sql_tokens.h"
#include "protocol/ddl_payload.h"

namespace nyala {
namespace {

using Kind = SequenceClause::Kind;
using Sequence = pb::SqlRules::Sequence;

void add_connected_names(const RenameGraph& renames, std::string_view name,
                         std::set<std::string>& keys) {
  for (std::vector<std::string> pending = {std::string(name)}; !pending.empty();) {
    const auto [key, is_new] = keys.insert(pending.back());
    pending.pop_back();
    if (!is_new) continue;
    const auto [begin, end] = renames.equal_range(*key);
    for (auto rename = begin; rename != end; ++rename) pending.push_back(rename->second);
  }
}

void add_connected_keys(const RenameGraph& renames, std::string_view name,
                        std::set<std::string>& keys) {
  add_connected_names(renames, make_name_key(name), keys);
}

/// Removes the clauses whose names only share a key with `sequence_name`, unless PostgreSQL may
/// have generated or truncated any of the names.
void remove_similar_names(const SequenceClauses& log, const std::string& sequence_name,
                          std::vector<SequenceClause>& clauses) {
  const auto has_exact_name = [](const SequenceClause& clause) {
    return clause.table_name.empty() && clause.sequence_name.size() <= kMaxIdentifierBytes;
  };
  std::set<std::string> names;
  add_connected_names(log.exact_relation_renames, sequence_name, names);
  const auto has_other_name = [&](const SequenceClause& clause) {
    return !names.contains(clause.sequence_name);
  };
  if (std::ranges::all_of(clauses, has_exact_name) && !std::ranges::all_of(clauses, has_other_name))
    std::erase_if(clauses, has_other_name);
}

/// `sequence_sql` is empty for an identity column.
std::vector<SequenceClause> select_clauses(const SequenceClauses& log, std::string_view table_name,
                                           const std::string& column_name,
                                           const std::string& sequence_sql) {
  std::set<std::string> table_keys;
  std::set<std::string> column_keys;
  std::set<std::string> sequence_keys;
  if (sequence_sql.empty()) {
    add_connected_keys(log.column_renames, column_name, column_keys);
    for (size_t offset = 0; offset < table_name.size(); ++offset) {
      if (offset == 0 || table_name[offset - 1] == '.')
        add_connected_keys(log.relation_renames, table_name.substr(offset), table_keys);
    }
  } else {
    add_connected_keys(log.relation_renames, split_qualified_name(sequence_sql).second,
                       sequence_keys);
  }
  const auto has_column = [&](const SequenceClause& clause) {
    return table_keys.contains(make_name_key(clause.table_name)) &&
           (clause.kind == Kind::kCopy || column_keys.contains(make_name_key(clause.column_name)));
  };
  for (const SequenceClause& clause : log.clauses) {
    if (clause.kind == Kind::kCreation && has_column(clause))
      add_connected_keys(log.relation_renames, clause.sequence_name, sequence_keys);
  }
  std::vector<SequenceClause> clauses;
  for (const SequenceClause& clause : log.clauses) {
    if (has_column(clause) || sequence_keys.contains(make_name_key(clause.sequence_name)))
      clauses.push_back(clause);
  }
  if (!sequence_sql.empty())
    remove_similar_names(log, split_qualified_name(sequence_sql).second, clauses);
  return clauses;
}

/// Returns -1 if no entry creates the table.
int find_creation_index(const pb::BackupManifest& manifest, uint64_t table_id) {
  const auto is_creation = [&](const pb::DdlEntry::AppliedChange& applied) {
    return applied.change().has_create_table() && applied.table().table_id() == table_id;
  };
  int index = manifest.ddl_log_size() - 1;
  while (index >= 0 && std::ranges::none_of(manifest.ddl_log(index).changes(), is_creation))
    --index;
  return index;
}

bool sets_options(const SequenceClause& clause) {
  return std::ranges::any_of(clause.options, [&](const auto& option) {
    return option.first != "RESTART" &&
           (option.second != "BY DEFAULT" || clause.kind == Kind::kAlteration);
  });
}

int64_t get_type_maximum(const std::string& type) {
  if (type == "smallint" || type == "int2") return INT16_MAX;
  return type == "bigint" || type == "int8" ? INT64_MAX : INT32_MAX;
}

/// Follows PostgreSQL's init_params. Returns false for a number that is not decimal.
bool apply_clause(const SequenceClause& clause, Sequence& sequence) {
  SequenceOptions options = clause.options;
  if (clause.kind == Kind::kCreation && sets_options(clause)) {
    options.insert({{"MINVALUE", ""}, {"MAXVALUE", ""}, {"START", ""}});
    if (clause.table_name.empty()) options.emplace("AS", "bigint");
  }
  if (clause.kind == Kind::kCreation) options.emplace("RESTART", "");
  if (options.contains("AS")) {
    const int64_t former_maximum = get_type_maximum(sequence.type());
    const int64_t maximum = get_type_maximum(options["AS"]);
    sequence.set_type(options["AS"]);
    if (sequence.max_value() == former_maximum) sequence.set_max_value(maximum);
    if (sequence.min_value() == -former_maximum - 1) sequence.set_min_value(-maximum - 1);
  }
  bool is_valid = true;
  const auto read_option = [&](const char* keyword, int64_t current_value, int64_t default_value) {
    const auto option = options.find(keyword);
    if (option == options.end()) return current_value;
    int64_t value = default_value;
    is_valid &= option->second.empty() ||
                absl::SimpleAtoi(absl::StrReplaceAll(option->second, {{"_", ""}}), &value);
    return value;
  };
  sequence.set_increment(read_option("INCREMENT", sequence.increment(), 1));
  const bool is_ascending = sequence.increment() > 0;
  const int64_t maximum = get_type_maximum(sequence.type());
  sequence.set_min_value(
      read_option("MINVALUE", sequence.min_value(), is_ascending ? 1 : -maximum - 1));
  sequence.set_max_value(
      read_option("MAXVALUE", sequence.max_value(), is_ascending ? maximum : -1));
  sequence.set_start_value(read_option("START", sequence.start_value(),
                                       is_ascending ? sequence.min_value() : sequence.max_value()));
  sequence.set_first_value(read_option("RESTART", sequence.first_value(), sequence.start_value()));
  sequence.set_cache_size(read_option("CACHE", sequence.cache_size(), 1));
  if (options.contains("CYCLE")) sequence.set_cycles(!options["CYCLE"].empty());
  if (options.contains("GENERATED") && !sequence.identity().empty())
    sequence.set_identity(options["GENERATED"]);
  return is_valid;
}

/// Returns nothing if `clauses` allow several results.
std::optional<Sequence> resolve_options(const std::vector<SequenceClause>& clauses,
                                        Sequence defaults) {
  if (std::ranges::all_of(clauses, [](const auto& clause) { return clause.table_name.empty(); })) {
    defaults.set_type("bigint");
    defaults.set_max_value(INT64_MAX);
  }
  const bool is_unique = std::ranges::count(clauses, Kind::kCreation, &SequenceClause::kind) == 1;
  std::optional<Sequence> result;
  for (const SequenceClause& clause : clauses) {
    if (clause.kind == Kind::kCreation) {
      Sequence created = defaults;
      if (!apply_clause(clause, created) ||
          (result && result->SerializeAsString() != created.SerializeAsString())) {
        return std::nullopt;
      }
      result = created;
    } else if (result && is_unique) {
      if (!apply_clause(clause, *result)) return std::nullopt;
    } else if (result) {
      // With a step of 1, the column's values show where to continue after any RESTART.
      const bool has_unit_step = result->increment() == 1 || result->increment() == -1;
      if (has_unit_step ? sets_options(clause) : !clause.options.empty()) return std::nullopt;
    }
  }
  return result;
}

bool has_valid_bounds(const Sequence& sequence) {
  const int64_t maximum = get_type_maximum(sequence.type());
  return std::ranges::is_sorted(std::array{-maximum - 1, sequence.min_value(),
                                           sequence.start_value(), sequence.max_value(), maximum});
}

}  // namespace

SequenceClauses parse_sequence_clauses(const pb::BackupManifest& manifest) {
  SequenceClauses log;
  for (int index = 0; index < manifest.ddl_log_size(); ++index) {
    const auto statements = decode_statements(manifest.ddl_log(index).sql_payload());
    if (!statements) continue;  // The entry of a native client has no payload.
    for (const LoggedStatement& statement : *statements) {
      if (statement.is_legacy) add_sequence_clauses(statement.text, index, log);
    }
  }
  return log;
}

Result<void> apply_logged_options(const pb::BackupManifest& manifest, const SequenceClauses& log,
                                  const pb::TableDefinition& table, const std::string& column_name,
                                  Sequence& sequence) {
  std::vector<SequenceClause> clauses =
      select_clauses(log, table.name(), column_name, sequence.name());
  const int creation_index = find_creation_index(manifest, table.table_id());
  const auto is_own_creation = [&](const SequenceClause& clause) {
    return clause.is_in_create_table && clause.entry_index == creation_index;
  };
  if (const auto own = std::ranges::find_if(clauses, is_own_creation); own != clauses.end()) {
    // Other entries create other tables, which matter only as possible targets of alterations.
    const auto is_other_creation = [&](const SequenceClause& clause) {
      return clause.is_in_create_table && !is_own_creation(clause);
    };
    std::ranges::replace_if(clauses, is_other_creation, SequenceClause(*own));
  }
  std::optional<Sequence> resolved;
  if (std::ranges::contains(clauses, Kind::kCreation, &SequenceClause::kind) &&
      !std::ranges::contains(clauses, Kind::kCopy, &SequenceClause::kind)) {
    resolved = resolve_options(clauses, sequence);
  } else if (std::ranges::none_of(clauses.empty() ? clauses : log.clauses, sets_options)) {
    return {};
  }
  // The column's values do not show where a sequence with CYCLE continues.
  if (!resolved || resolved->cycles() || !has_valid_bounds(*resolved)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "only the DDL log of this backup determines the sequence of column \"{}\" of "
                      "table \"{}\"; restore the whole backup into a new cluster, and back up the "
                      "table there",
                      column_name, table.name());
  }
  sequence = *std::move(resolved);
  return {};
}

Result<void> apply_supplied_options(const SequenceOptions& options, const std::string& table_name,
                                    bool is_column_sequence, Sequence& sequence) {
  if (options.contains("GENERATED") && sequence.identity().empty())
    return make_error(ErrorCode::kInvalidArgument, "GENERATED applies only to identity columns");
  const std::optional<Sequence> resolved = resolve_options(
      {{.table_name = is_column_sequence ? table_name : "", .options = options}}, sequence);
  if (!resolved || !has_valid_bounds(*resolved) || resolved->min_value() == resolved->max_value() ||
      resolved->first_value() < resolved->min_value() ||
      resolved->first_value() > resolved->max_value()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected MINVALUE < MAXVALUE within the sequence's type, and START and "
                      "RESTART between them");
  }
  if (resolved->increment() == 0 || resolved->cache_size() < 1)
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a nonzero INCREMENT and a positive CACHE");
  if (resolved->cycles() && !options.contains("RESTART"))
    return make_error(ErrorCode::kInvalidArgument, "CYCLE requires RESTART with the next value");
  sequence = *resolved;
  return {};
}

}  // namespace nyala
