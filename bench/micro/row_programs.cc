// The CPU time per row of upserts with row programs, against one with a version guard. Each updates
// the 10 columns of a random row among 100,000.
#include <benchmark/benchmark.h>

#include <numeric>

#include "common/data/row_program.h"
#include "exec/expression_builder.h"
#include "shipment_stores.h"

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr uint32_t kColumnCount = 10;
constexpr int64_t kRowCount = 100'000;
constexpr size_t kRowsPerRound = 4096;
constexpr size_t kRoundCount = 1000;
constexpr Type kBigint{TypeKind::kInt64};
constexpr Type kText{TypeKind::kText};

enum class Form : uint8_t { kVersionGuard, kNullOrLess, kDistinctRow, kCoalesceAll, kArithmetic };

/// Column 0 is the version. The last three are text.
Type get_type(uint32_t index) { return index < kColumnCount - 3 ? kBigint : kText; }
Expression make_stored(uint32_t index) {
  return make_stored_reference({index + 2}, get_type(index));
}
Expression make_new(uint32_t index) { return make_value_reference(index, get_type(index)); }

/// IS DISTINCT FROM, as the gateway translates it.
Expression make_distinct_test(uint32_t index) {
  const std::vector operands{make_stored(index), make_new(index)};
  const Expression null_test = make_predicate(
      kNotEqual, {make_predicate(kIsNull, {operands[0]}), make_predicate(kIsNull, {operands[1]})});
  return make_predicate(kCoalesce, {make_predicate(kNotEqual, operands), null_test});
}

WriteSpec make_spec(Form form) {
  WriteSpec spec;
  for (uint32_t index = 0; index < kColumnCount; ++index) spec.assignments.push_back({{index + 2}});
  RowProgram program;
  const auto compute_column = [&](uint32_t index, ExpressionKind kind) {
    spec.assignments[index].update_action = UpdateAction::kKeep;
    program.assignments.push_back(
        {{index + 2},
         make_operation(kind, get_type(index), {make_new(index), make_stored(index)})});
  };
  switch (form) {
    case Form::kVersionGuard:
      spec.assignments[0].guard = VersionGuard::kGreater;
      return spec;
    case Form::kNullOrLess:
      program.conditions = {
          make_predicate(kOr, {make_predicate(kIsNull, {make_stored(0)}),
                               make_predicate(kLess, {make_stored(0), make_new(0)})})};
      break;
    case Form::kDistinctRow:
      program.conditions = {make_predicate(kOr, {})};
      for (uint32_t index = kColumnCount; index-- > 0;)
        program.conditions[0].arguments.push_back(make_distinct_test(index));
      break;
    case Form::kCoalesceAll:
      for (uint32_t index = 0; index < kColumnCount; ++index) compute_column(index, kCoalesce);
      break;
    case Form::kArithmetic:
      compute_column(1, kSubtract);
      compute_column(2, kSubtract);
      break;
  }
  spec.program = encode_row_program(program);
  return spec;
}

/// Only the version and columns 1 and 2 change, so IS DISTINCT FROM compares nearly every column.
std::vector<std::string> encode_entries(Form form, size_t rows_per_entry, int64_t& version,
                                        Random& random) {
  WriteBatch batch{make_spec(form), {kRowsPerRound, {Column(kBigint)}}};
  for (uint32_t index = 0; index < kColumnCount; ++index)
    batch.rows.columns.emplace_back(get_type(index));
  for (size_t row = 0; row < kRowsPerRound; ++row) {
    const auto key = static_cast<int64_t>(random.draw_below(kRowCount));
    batch.rows.columns[0].append_int64(key);
    for (uint32_t index = 0; index < kColumnCount; ++index) {
      Column& column = batch.rows.columns[index + 1];
      if (get_type(index) == kText) {
        column.append_bytes(fmt::format("status {}", key % 50));
      } else {
        column.append_int64(index < 3 ? ++version : key);
      }
    }
  }
  const OperationEncoder encoder(batch);
  std::vector<uint32_t> rows(kRowsPerRound);
  std::iota(rows.begin(), rows.end(), 0);
  std::vector<std::string> entries;
  for (size_t row = 0; row < kRowsPerRound; row += rows_per_entry) {
    encoder.append_run(entries.emplace_back(), std::span(rows).subspan(row, rows_per_entry));
  }
  return entries;
}

/// Includes the leader's validation. The forms alternate, so that other load affects them alike.
void apply_upserts(benchmark::State& state) {
  constexpr std::array kNames = {"version_guard_ns", "null_or_less_ns", "distinct_row_ns",
                                 "coalesce_all_ns", "arithmetic_ns"};
  Schema schema{.columns = {{{1}, "id", kBigint, false}}, .key_columns = {{1}}};
  for (uint32_t index = 0; index < kColumnCount; ++index) {
    schema.columns.push_back({{index + 2}, fmt::format("c{}", index), get_type(index)});
  }
  for (auto iteration : state) {
    ShipmentStores server({1, 1000, 100});
    const auto store = TabletStore::create_store(*server.context, "unused", schema);
    int64_t version = 0;
    std::vector<RowOutcome> outcomes;
    std::array<std::vector<double>, kNames.size()> times;
    for (size_t round = 0; round < kRoundCount; ++round) {
      const size_t form = round % kNames.size();
      const auto entries =
          encode_entries(static_cast<Form>(form), state.range(0), version, server.random);
      outcomes.clear();
      times[form].push_back(measure_nanoseconds([&] {
        for (const std::string& entry : entries) {
          check_ok(validate_operations(schema, entry));
          check_ok(store->apply_operations(++server.now, entry, outcomes));
        }
      }));
      NYALA_CHECK(std::ranges::all_of(outcomes, is_applied));
    }
    for (size_t form = 0; form < kNames.size(); ++form) {
      state.counters[kNames[form]] = get_median(times[form]) / kRowsPerRound;
    }
  }
}

BENCHMARK(apply_upserts)->ArgName("rows_per_entry")->Arg(1)->Arg(128)->Iterations(1);

}  // namespace
}  // namespace nyala
