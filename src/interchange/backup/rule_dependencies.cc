// The expressions are PostgreSQL's output for the search path pg_catalog, in which only the objects
// of users have qualified names.
#include "interchange/backup/rule_dependencies.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <optional>
#include <vector>

#include <ranges>

#include "common/data/hidden_key.h"

namespace nyala {
namespace {

struct Dependency {
  /// In the form of a table name.
  std::string name;
  bool is_function = false;
};

/// Requires that `text` starts with a quote, which the contents have doubled.
std::string consume_quoted_text(std::string_view& text) {
  const char quote = text.front();
  std::string contents;
  while (true) {
    const size_t end = std::min(text.find(quote, 1), text.size());
    contents += text.substr(1, end - 1);
    text.remove_prefix(std::min(end + 1, text.size()));
    if (!text.starts_with(quote)) return contents;
    contents += quote;
  }
}

/// Returns an empty string for a number or an operator, and consumes it too.
std::string consume_identifier(std::string_view& text) {
  if (text.empty()) return {};
  if (text.front() == '"') return consume_quoted_text(text);
  const auto is_word_character = [](char value) {
    return absl::ascii_isalnum(value) || value == '_';
  };
  const std::string word(text.begin(), std::ranges::find_if_not(text, is_word_character));
  text.remove_prefix(std::max<size_t>(word.size(), 1));
  return absl::ascii_isdigit(word[0]) ? "" : word;
}

/// Consumes one token, or a qualified name, which it returns.
std::optional<std::string> consume_qualified_name(std::string_view& text) {
  const std::string schema_name = consume_identifier(text);
  if (schema_name.empty() || !absl::ConsumePrefix(&text, ".")) return std::nullopt;
  const std::string name = consume_identifier(text);
  if (name.empty() || schema_name == "pg_catalog" || schema_name == "information_schema" ||
      schema_name == "nyala") {
    return std::nullopt;
  }
  return schema_name == "public" ? name : schema_name + '.' + name;
}

std::vector<Dependency> list_dependencies(std::string_view expression) {
  std::vector<Dependency> dependencies;
  while (!expression.empty()) {
    if (expression.front() == '\'') {
      const std::string literal = consume_quoted_text(expression);
      std::string_view text = literal;
      if (const auto name = consume_qualified_name(text);
          name && expression.starts_with("::regclass"))
        dependencies.push_back({*name});
    } else if (const auto name = consume_qualified_name(expression)) {
      dependencies.push_back({*name, expression.starts_with('(')});
    }
  }
  return dependencies;
}

}  // namespace

std::pair<std::string, std::string> split_qualified_name(std::string_view name_sql) {
  std::string schema_name = consume_identifier(name_sql);
  absl::ConsumePrefix(&name_sql, ".");
  return {std::move(schema_name), consume_identifier(name_sql)};
}

Result<void> check_rule_dependencies(const pb::TableDefinition& table,
                                     const pb::SqlObjectNames& objects,
                                     const std::set<std::string>& table_names) {
  const auto is_available = [&](const Dependency& dependency) {
    const std::string& name = dependency.name;
    if (dependency.is_function) return std::ranges::contains(objects.function_names(), name);
    const auto get_name = [](const pb::SqlRules::Sequence& sequence) {
      std::string_view text = sequence.name();
      return consume_qualified_name(text);
    };
    return table_names.contains(name) || std::ranges::contains(objects.relation_names(), name) ||
           std::ranges::contains(table.sql_rules().sequences(), name, get_name);
  };
  const auto check_expression = [&](const std::string& expression) -> Result<void> {
    for (const Dependency& dependency : list_dependencies(expression)) {
      if (is_available(dependency)) continue;
      return make_error(ErrorCode::kNotFound,
                        "table \"{}\" has the constraint or default {}, and the cluster lacks the "
                        "{} \"{}\"; create it first, or restore a whole backup into a new cluster",
                        table.name(), expression, dependency.is_function ? "function" : "relation",
                        dependency.name);
    }
    return {};
  };
  for (const auto& type : table.sql_rules().details().user_types()) {
    for (const std::string& signature : type.signatures()) {
      if (std::ranges::binary_search(objects.type_signatures(), signature)) continue;
      return make_error(ErrorCode::kNotFound,
                        "a column of table \"{}\" needs the {}, which the cluster lacks; create it "
                        "first, or restore a whole backup into a new cluster",
                        table.name(), signature);
    }
  }
  // PostgreSQL rejects a sequence with the name of a type.
  for (std::string_view signature : objects.type_signatures()) {
    if (!absl::ConsumePrefix(&signature, "enum type ") &&
        !absl::ConsumePrefix(&signature, "domain "))
      continue;
    const std::optional<std::string> type_name = consume_qualified_name(signature);
    for (const pb::SqlRules::Sequence& sequence : table.sql_rules().sequences()) {
      std::string_view name = sequence.name();
      if (!type_name || consume_qualified_name(name) != type_name) continue;
      return make_error(
          ErrorCode::kAlreadyExists,
          "a type has the name of sequence {}, which table \"{}\" needs; drop or rename it",
          sequence.name(), table.name());
    }
  }
  for (const auto& rule : table.sql_rules().checks())
    RETURN_IF_ERROR(check_expression(rule.expression()));
  for (const auto& rule : table.sql_rules().defaults())
    RETURN_IF_ERROR(check_expression(rule.expression()));
  for (const std::string& signature : table.sql_rules().details().function_signatures()) {
    if (std::ranges::contains(objects.function_signatures(), signature)) continue;
    return make_error(
        ErrorCode::kNotFound,
        "a constraint or default of table \"{}\" calls the function {}, which the "
        "cluster lacks; create it first, or restore a whole backup into a new cluster",
        table.name(), signature);
  }
  return {};
}

std::string describe_primary_key(const pb::TableDefinition& table) {
  const Schema schema = decode_schema(table.schema()).value_or(Schema());
  std::string description;
  for (const ColumnId id : get_primary_key(schema)) {
    const ColumnSchema& column = *schema.find_column(id);
    description +=
        fmt::format("{}{:?} {}", description.empty() ? "" : ", ", column.name, column.type);
  }
  return description;
}

std::vector<std::string> remove_unavailable_objects(
    pb::BackupManifest::Table& source, const pb::SqlObjectNames& objects,
    const std::map<std::string, std::string>& keys) {
  pb::TableObjects& table = *source.mutable_objects();
  std::vector<std::string> notices;
  for (const auto& partition : std::exchange(*table.mutable_partitions(), {})) {
    const std::string name =
        (partition.schema_name() == "public" ? "" : partition.schema_name() + '.') +
        partition.name();
    if (!keys.contains(name) && !std::ranges::contains(objects.relation_names(), name)) {
      *table.add_partitions() = partition;
      continue;
    }
    notices.push_back(
        fmt::format("the name of partition \"{}\" is taken, so table \"{}\" has its rows in a "
                    "range without a name",
                    name, table.table_name()));
  }
  const auto foreign_keys = std::exchange(*table.mutable_foreign_keys(), {});
  for (const auto& [key, referenced_key] :
       std::views::zip(foreign_keys, source.referenced_keys())) {
    const auto current_key = keys.find(key.referenced_table_name());
    if (current_key != keys.end() && current_key->second == referenced_key) {
      *table.add_foreign_keys() = key;
      continue;
    }
    notices.push_back(
        fmt::format("foreign key \"{}\" of table \"{}\" is not restored, because there is no table "
                    "\"{}\" with the primary key ({})",
                    key.name(), table.table_name(), key.referenced_table_name(), referenced_key));
  }
  return notices;
}

}  // namespace nyala
