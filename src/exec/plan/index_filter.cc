#include "exec/plan/index_filter.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "common/data/type_categories.h"

namespace nyala::exec {
namespace {

/// The lookups of a scan run in one step of one thread, so a longer list is left to the workers.
constexpr size_t kMaxValueCount = 1024;

template <class Number>
uint64_t hash_number(Number number) {
  return hash_bytes({reinterpret_cast<const char*>(&number), sizeof number});
}

/// Returns the column whose values have the same hashes as those of `operand`, or 0.
ColumnId find_hashed_column(const Expression& operand) {
  if (operand.kind == ExpressionKind::kTrimSpaces ||
      (operand.kind == ExpressionKind::kCast &&
       is_subtype(operand.arguments[0].type, operand.type))) {
    return find_hashed_column(operand.arguments[0]);
  }
  return operand.kind == ExpressionKind::kColumn ? operand.column : ColumnId{};
}

}  // namespace

uint32_t hash_indexed_value(const ValueView& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return hash_number(*integer) >> 32;
  if (const auto* bytes = std::get_if<std::string_view>(&value)) {
    return hash_bytes(bytes->substr(0, bytes->find_last_not_of(' ') + 1)) >> 32;
  }
  if (const auto* integer = std::get_if<Int128>(&value)) return hash_number(*integer) >> 32;
  const double real = std::get<double>(value);
  if (std::isnan(real)) return hash_number(std::numeric_limits<int64_t>::max()) >> 32;
  return hash_number(real == 0 ? 0.0 : real) >> 32;
}

IndexFilter::IndexFilter(const std::optional<Expression>& filter,
                         absl::FunctionRef<bool(ColumnId)> is_indexed) {
  if (filter) clauses_ = derive_clauses(*filter, is_indexed);
  for (Clause& clause : clauses_) {
    for (auto& [column, hashes] : clause) {
      std::ranges::sort(hashes);
      hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
    }
  }
}

IndexFilter::ClauseList IndexFilter::derive_clauses(const Expression& filter,
                                                    absl::FunctionRef<bool(ColumnId)> is_indexed) {
  const std::vector<Expression>& arguments = filter.arguments;
  ClauseList clauses;
  const auto add_term = [&](const Expression& operand, std::span<const Value> values) {
    const ColumnId column = find_hashed_column(operand);
    if (!column || values.size() > kMaxValueCount || !is_indexed(column)) return;
    Term& term = clauses.emplace_back().emplace_back(column);
    for (const Value& value : values) {
      if (!is_null(value)) term.hashes.push_back(hash_indexed_value(view_value(value)));
    }
  };
  if (filter.kind == ExpressionKind::kIn) {
    add_term(arguments[0], filter.values);
  } else if (filter.kind == ExpressionKind::kEqual) {
    for (const size_t index : {0, 1}) {
      if (arguments[index].kind != ExpressionKind::kConstant) continue;
      add_term(arguments[1 - index], arguments[index].values);
    }
  } else if (filter.kind == ExpressionKind::kAnd) {
    for (const Expression& argument : arguments) {
      std::ranges::move(derive_clauses(argument, is_indexed), std::back_inserter(clauses));
    }
  } else if (filter.kind == ExpressionKind::kOr) {
    Clause united;
    size_t value_count = 0;
    for (const Expression& argument : arguments) {
      const ClauseList implied = derive_clauses(argument, is_indexed);
      if (implied.empty()) return {};
      for (const Term& term : implied.front()) value_count += term.hashes.size();
      if (value_count > kMaxValueCount) return {};
      unite_clauses(united, implied.front());
    }
    clauses.push_back(std::move(united));
  }
  return clauses;
}

void IndexFilter::unite_clauses(Clause& target, const Clause& source) {
  for (const Term& term : source) {
    auto* existing = std::ranges::find(target, term.column, &Term::column);
    if (existing == target.end()) existing = &target.emplace_back(term.column);
    existing->hashes.insert(existing->hashes.end(), term.hashes.begin(), term.hashes.end());
  }
}

const IndexFilter::Term* IndexFilter::find_narrowest_term() const {
  const Term* narrowest = nullptr;
  for (const Clause& clause : clauses_) {
    if (clause.size() != 1) continue;
    const Term& term = clause.front();
    if (narrowest == nullptr || term.hashes.size() < narrowest->hashes.size()) narrowest = &term;
  }
  return narrowest;
}

BlockSet IndexFilter::find_blocks(const BlockDirectory& directory, uint32_t rowset_index,
                                  const Term* ignored_term) const {
  BlockSet candidates = ~BlockSet();
  for (const Clause& clause : clauses_) {
    if (clause.data() == ignored_term) continue;
    BlockSet blocks;
    for (const Term& term : clause) {
      blocks |= directory.find_indexed_blocks(rowset_index, term.column, term.hashes);
    }
    candidates &= blocks;
    if (candidates.none()) break;
  }
  return candidates;
}

bool has_index_filter(const std::optional<Expression>& filter, const Schema& schema) {
  const auto is_indexed = [&](ColumnId id) {
    const ColumnSchema* column = schema.find_column(id);
    return column != nullptr && column->is_indexed;
  };
  return !IndexFilter(filter, is_indexed).is_empty();
}

}  // namespace nyala::exec
