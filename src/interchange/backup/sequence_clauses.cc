#include "interchange/backup/sequence_clauses.h"

#include <algorithm>
#include <initializer_list>
#include <ranges>
#include <regex>
#include <span>

#include "interchange/backup/sql_tokens.h"

namespace nyala {
namespace {

using Kind = SequenceClause::Kind;

/// PostgreSQL truncates names to 63 bytes, and keeps more than kKeyBytes of each part.
constexpr size_t kLongNameBytes = 56;
constexpr size_t kKeyBytes = 26;

bool is_one_of(std::string_view token, std::initializer_list<std::string_view> words) {
  return std::ranges::contains(words, token);
}

std::string consume_name(Tokens& tokens) { return consume_qualified_name(tokens).back(); }

/// Returns an empty string if no number follows.
std::string consume_number(Tokens& tokens) {
  for (const char* word : {"BY", "WITH", "+"}) consume_words(tokens, {word});
  const std::string sign = consume_words(tokens, {"-"}) ? "-" : "";
  if (tokens.empty() || tokens[0][0] < '0' || tokens[0][0] > '9') return {};
  return sign + consume_token(tokens);
}

void parse_options(Tokens tokens, SequenceClause& clause) {
  while (!tokens.empty() && tokens[0] != ")") {
    const std::string word = consume_token(tokens);
    if (word == "NO") {
      clause.options[consume_token(tokens)] = "";
    } else if (word == "CYCLE") {
      clause.options[word] = word;
    } else if (word == "AS") {
      clause.options[word] = consume_name(tokens);
    } else if (word == "GENERATED") {
      clause.options[word] = consume_words(tokens, {"ALWAYS"}) ? "ALWAYS" : "BY DEFAULT";
      consume_words(tokens, {"BY", "DEFAULT"});
      if (consume_words(tokens, {"AS", "IDENTITY"}) && !consume_words(tokens, {"("})) return;
    } else if (word == "NAME") {
      clause.sequence_name = consume_name(tokens);
    } else if (word == "BY") {  // Of OWNED BY.
      consume_name(tokens);
    } else if (is_one_of(word,
                         {"INCREMENT", "MINVALUE", "MAXVALUE", "START", "RESTART", "CACHE"})) {
      clause.options[word] = consume_number(tokens);
    }
  }
}

/// Splits at the commas outside of brackets, and ends at a bracket that closes the list.
std::vector<Tokens> split_list(Tokens tokens) {
  std::vector<Tokens> elements;
  auto start = tokens.begin();
  auto end = start;
  for (int depth = 0; end != tokens.end(); ++end) {
    if (is_one_of(*end, {"(", "["})) ++depth;
    if (is_one_of(*end, {")", "]"}) && --depth < 0) break;
    if (depth > 0 || *end != ",") continue;
    elements.emplace_back(start, end);
    start = end + 1;
  }
  elements.emplace_back(start, end);
  return elements;
}

/// Parses an element of CREATE TABLE or an action of ALTER TABLE. False if it affects no sequence.
bool parse_column(Tokens tokens, SequenceClause& clause) {
  if (consume_words(tokens, {"LIKE"})) {
    clause.kind = Kind::kCopy;
    return std::ranges::contains(tokens, "INCLUDING");
  }
  if (!clause.is_in_create_table && !is_one_of(consume_token(tokens), {"ADD", "ALTER"}))
    return false;
  consume_words(tokens, {"COLUMN"});
  clause.column_name = consume_name(tokens);
  if (tokens.empty() || consume_words(tokens, {"SET", "DEFAULT"})) return false;
  if (is_one_of(tokens[0], {"SET", "RESTART"})) {
    clause.kind = Kind::kAlteration;
    parse_options(tokens, clause);
    return !clause.options.empty();
  }
  clause.sequence_name = clause.table_name + '_' + clause.column_name + "_seq";
  if (decode_identifier(tokens[0]).contains("serial")) return true;
  for (; !tokens.empty(); consume_token(tokens)) {
    if (Tokens rest = tokens; consume_words(rest, {"GENERATED", "ALWAYS", "AS", "IDENTITY"}) ||
                              consume_words(rest, {"GENERATED", "BY", "DEFAULT"})) {
      parse_options(tokens, clause);
      return true;
    }
  }
  return false;
}

void add_rename(const std::string& relation_name, Tokens tokens, SequenceClauses& output) {
  consume_words(tokens, {"COLUMN"});
  if (tokens.size() != 2 && tokens.size() != 3) return;
  const bool is_column = tokens.size() == 3;
  RenameGraph& renames = is_column ? output.column_renames : output.relation_renames;
  const std::string old_key =
      make_name_key(is_column ? decode_identifier(tokens[0]) : relation_name);
  const std::string new_key = make_name_key(decode_identifier(tokens.back()));
  renames.emplace(old_key, new_key);
  renames.emplace(new_key, old_key);
  if (is_column) return;
  const std::string new_name = decode_identifier(tokens.back());
  output.exact_relation_renames.insert({{relation_name, new_name}, {new_name, relation_name}});
}

/// `tokens` follow CREATE, or start a statement of another kind.
void add_definition(Tokens tokens, int entry_index, SequenceClauses& output) {
  const bool is_creation = !consume_words(tokens, {"ALTER"});
  consume_words(tokens, {"UNLOGGED"});
  const std::string object_type = consume_token(tokens);
  if (!is_one_of(object_type, {"TABLE", "SEQUENCE", "INDEX"})) return;
  const std::string name = consume_name(tokens);
  if (consume_words(tokens, {"RENAME"})) return add_rename(name, tokens, output);
  if (object_type == "SEQUENCE" && !consume_words(tokens, {"SET"}) &&
      !consume_words(tokens, {"OWNER"})) {
    SequenceClause clause{.kind = is_creation ? Kind::kCreation : Kind::kAlteration,
                          .entry_index = entry_index,
                          .sequence_name = name};
    parse_options(tokens, clause);
    output.clauses.push_back(std::move(clause));
  }
  if (object_type != "TABLE") return;
  consume_words(tokens, {is_creation ? "(" : "*"});
  for (const Tokens element : split_list(tokens)) {
    SequenceClause clause{
        .entry_index = entry_index, .is_in_create_table = is_creation, .table_name = name};
    if (parse_column(element, clause)) output.clauses.push_back(std::move(clause));
  }
}

}  // namespace

std::string make_name_key(std::string_view name) {
  const std::string_view stem = name.substr(0, name.find_last_not_of("0123456789") + 1);
  if (stem.ends_with("_seq")) name = stem;
  return std::string(name.size() < kLongNameBytes ? name : name.substr(0, kKeyBytes));
}

void add_sequence_clauses(std::string_view statement, int entry_index, SequenceClauses& output) {
  const std::vector<std::string> tokens = split_sql_tokens(statement);
  // CREATE SCHEMA can have several definitions.
  for (const auto definition : std::views::split(tokens, std::string("CREATE")))
    add_definition(Tokens(definition), entry_index, output);
}

std::optional<SequenceOptions> parse_sequence_options(std::string_view text) {
  static const std::regex option_pattern(
      "(GENERATED (ALWAYS|BY DEFAULT)|AS (SMALLINT|INT|INTEGER|BIGINT)|(NO )?CYCLE|NO "
      "(MIN|MAX)VALUE|"
      "(INCREMENT( BY)?|(MIN|MAX)VALUE|(RE)?START( WITH)?|CACHE) ([-+] )?[0-9]{1,19}) ");
  const std::vector<std::string> tokens = split_sql_tokens(text);
  std::string normalized_text;
  for (const std::string& token : tokens) normalized_text += token + ' ';
  if (!std::regex_replace(normalized_text, option_pattern, "").empty()) return std::nullopt;
  SequenceClause clause;
  parse_options(tokens, clause);
  return clause.options;
}

}  // namespace nyala
