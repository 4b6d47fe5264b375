#include "storage/index/index_filter.h"

#include <algorithm>
#include <span>

#include "common/type_categories.h"
#include "storage/format/value_bounds.h"

namespace nyala {
namespace {

using Clause = std::vector<IndexTerm>;

template <class Integer>
uint64_t hash_integer(Integer integer) {
  return hash_bytes({reinterpret_cast<const char*>(&integer), sizeof integer});
}

void add_term_clause(const Expression& operand, std::span<const Value> values, const Schema& schema,
                     std::vector<Clause>& clauses) {
  if (operand.kind == ExpressionKind::kTrimSpaces ||
      (operand.kind == ExpressionKind::kCast &&
       is_subtype(operand.arguments[0].type, operand.type))) {
    return add_term_clause(operand.arguments[0], values, schema, clauses);
  }
  if (operand.kind != ExpressionKind::kColumn) return;
  const ColumnSchema* column = schema.find_column(operand.column);
  if (column == nullptr || !column->is_indexed) return;
  IndexTerm& term = clauses.emplace_back().emplace_back(column->id);
  for (const Value& value : values) {
    if (!is_null(value)) term.hashes.push_back(hash_indexed_value(view_value(value)));
  }
}

void unite_clauses(Clause& target, const Clause& source) {
  for (const IndexTerm& term : source) {
    const auto existing = std::ranges::find(target, term.column, &IndexTerm::column);
    existing == target.end() ? target.push_back(term) : existing->hashes.append_range(term.hashes);
  }
}

void add_clauses(const Expression& filter, const Schema& schema, std::vector<Clause>& clauses) {
  const std::vector<Expression>& arguments = filter.arguments;
  if (filter.kind == ExpressionKind::kAnd) {
    for (const Expression& argument : arguments) add_clauses(argument, schema, clauses);
  } else if (filter.kind == ExpressionKind::kIn) {
    add_term_clause(arguments[0], filter.values, schema, clauses);
  } else if (filter.kind == ExpressionKind::kEqual) {
    for (const size_t index : {0, 1}) {
      if (arguments[index].kind != ExpressionKind::kConstant) continue;
      add_term_clause(arguments[1 - index], arguments[index].values, schema, clauses);
    }
  } else if (filter.kind == ExpressionKind::kOr) {
    Clause united;
    for (const Expression& argument : arguments) {
      std::vector<Clause> implied;
      add_clauses(argument, schema, implied);
      if (implied.empty()) return;
      unite_clauses(united, implied.front());
    }
    clauses.push_back(std::move(united));
  }
}

}  // namespace

uint32_t hash_indexed_value(const ValueView& value) {
  if (const auto* bytes = std::get_if<std::string_view>(&value)) {
    return hash_bytes(bytes->substr(0, bytes->find_last_not_of(' ') + 1)) >> 32;
  }
  if (const auto* integer = std::get_if<Int128>(&value)) return hash_integer(*integer) >> 32;
  return hash_integer(storage::get_sort_prefix(value)) >> 32;
}

IndexFilter derive_index_filter(const std::optional<Expression>& filter, const Schema& schema) {
  IndexFilter result;
  if (filter) add_clauses(*filter, schema, result.clauses);
  for (Clause& clause : result.clauses) {
    for (auto& [column, hashes] : clause) {
      std::ranges::sort(hashes);
      hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
    }
  }
  return result;
}

}  // namespace nyala
