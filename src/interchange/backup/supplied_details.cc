#include "interchange/backup/supplied_details.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "interchange/backup/restored_sequences.h"
#include "interchange/backup/sql_tokens.h"

namespace nyala {
namespace {

/// Unquoted. The relation name of SCHEMA.* is empty.
struct SqlName {
  std::string schema_name;
  std::string relation_name;

  friend auto operator<=>(const SqlName&, const SqlName&) = default;
};

std::string quote_shell_argument(std::string_view text) {
  return '\'' + absl::StrReplaceAll(text, {{"'", R"('\'')"}}) + '\'';
}

std::string format_name_argument(const SqlName& name) {
  return "--sql-name " + quote_shell_argument(quote_identifier(name.schema_name) + '.' +
                                              quote_identifier(name.relation_name));
}

Result<SqlName> parse_sql_name(const std::string& text) {
  const std::vector<std::string> tokens = split_sql_tokens(text);
  const auto is_identifier = [](const std::string& token) {
    return is_word_token(token) && !decode_identifier(token).empty() &&
           std::ranges::count(token, '"') % 2 == 0;
  };
  if (tokens.size() != 3 || !is_identifier(tokens[0]) || tokens[1] != "." ||
      (tokens[2] != "*" && !is_identifier(tokens[2]))) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--sql-name {}: expected SCHEMA.TABLE or SCHEMA.*, with double quotes as in SQL", text);
  }
  return SqlName{decode_identifier(tokens[0]),
                 tokens[2] == "*" ? "" : decode_identifier(tokens[2])};
}

/// Returns the SQL names for which the masters' name is `table_name`.
std::vector<SqlName> list_possible_names(const std::string& table_name) {
  std::vector<SqlName> names = {{"public", table_name}};
  for (size_t offset = 1; offset + 1 < table_name.size(); ++offset) {
    if (table_name[offset] == '.' && table_name.substr(0, offset) != "public")
      names.push_back({table_name.substr(0, offset), table_name.substr(offset + 1)});
  }
  std::erase_if(names, [](const SqlName& name) {
    return std::max(name.schema_name.size(), name.relation_name.size()) > kMaxIdentifierBytes;
  });
  return names;
}

class DetailResolver {
 public:
  Result<void> parse_arguments(const RestoreOptions& options) {
    for (const std::string& text : options.sql_names) {
      ASSIGN_OR_RETURN(const SqlName name, parse_sql_name(text));
      supplied_names_.insert(name);
      if (!name.relation_name.empty()) unused_arguments_.insert(format_name_argument(name));
    }
    for (const std::string& text : options.sequence_definitions) {
      const size_t separator = text.rfind('=');
      const std::string label = text.substr(0, separator);
      const auto parsed = parse_sequence_options(text.substr(separator + 1));
      if (separator == std::string::npos || !parsed ||
          !supplied_sequences_.emplace(label, *parsed).second) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--sequence {}: expected NAME=OPTIONS once per name, with options of "
                          "CREATE SEQUENCE, RESTART or GENERATED",
                          text);
      }
      if (label != "*") unused_arguments_.insert("--sequence " + label);
    }
    return {};
  }

  Result<void> resolve_table_name(pb::TableDefinition& table) {
    ASSIGN_OR_RETURN(const bool is_schema_known, has_sequence_in_own_schema(table));
    const std::vector<SqlName> candidates = list_possible_names(table.name());
    if (is_schema_known || !table.name().contains('.') || candidates.empty()) return {};
    const auto select_candidates = [&](bool uses_wildcard) {
      return std::ranges::to<std::vector>(std::views::filter(candidates, [&](const SqlName& name) {
        return supplied_names_.contains(
            {name.schema_name, uses_wildcard ? "" : name.relation_name});
      }));
    };
    std::vector<SqlName> matches = candidates.size() == 1 ? candidates : select_candidates(false);
    if (matches.empty()) matches = select_candidates(true);
    if (matches.size() == 1) {
      table.mutable_sql_rules()->mutable_details()->set_schema_name(matches[0].schema_name);
      unused_arguments_.erase(format_name_argument(matches[0]));
    } else {
      missing_arguments_.insert(fmt::format(
          "either {}", fmt::join(std::views::transform(candidates, format_name_argument), " or ")));
    }
    return {};
  }

  Result<void> resolve_sequences(const pb::TableDefinition& table) {
    ASSIGN_OR_RETURN(const std::vector<std::string> labels, list_unrecorded_sequences(table));
    for (const std::string& label : labels) {
      const auto supplied =
          supplied_sequences_.find(supplied_sequences_.contains(label) ? label : "*");
      if (supplied == supplied_sequences_.end()) {
        missing_arguments_.insert("--sequence " + quote_shell_argument(label + "=OPTIONS"));
      } else {
        resolved_sequences_[label] = supplied->second;
        unused_arguments_.erase("--sequence " + label);
      }
    }
    return {};
  }

  Result<std::map<std::string, SequenceOptions>> finish_resolution() const {
    if (!missing_arguments_.empty()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "this backup does not record every schema and sequence. Supply them with:\n  {}\n"
          "--sql-name 'SCHEMA.*' covers a schema's tables. OPTIONS are those of CREATE SEQUENCE "
          "and "
          "GENERATED ALWAYS, and --sequence '*=' gives the other sequences PostgreSQL's defaults",
          fmt::join(missing_arguments_, "\n  "));
    }
    if (!unused_arguments_.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} matches nothing that the backup lacks for the restored tables",
                        *unused_arguments_.begin());
    }
    return resolved_sequences_;
  }

 private:
  std::set<SqlName> supplied_names_;
  std::map<std::string, SequenceOptions> supplied_sequences_;
  std::map<std::string, SequenceOptions> resolved_sequences_;
  std::set<std::string> missing_arguments_;
  std::set<std::string> unused_arguments_;
};

}  // namespace

Result<std::map<std::string, SequenceOptions>> apply_supplied_details(
    const pb::BackupManifest& manifest, const RestoreOptions& options,
    std::span<pb::TableDefinition* const> tables) {
  DetailResolver resolver;
  RETURN_IF_ERROR(resolver.parse_arguments(options));
  if (manifest.ddl_log().empty()) {
    for (pb::TableDefinition* table : tables) {
      if (!manifest.includes_schema_names()) RETURN_IF_ERROR(resolver.resolve_table_name(*table));
      RETURN_IF_ERROR(resolver.resolve_sequences(*table));
    }
  }
  return resolver.finish_resolution();
}

}  // namespace nyala
