// The cost of the scan executor alone, over blocks that are already encoded in memory.
//
// scan/NAME reports the time per scanned row of a large table. request/NAME is one request over
// many tiny tablets, from decoding the plan to the partial result. merge/NAME merges 60 of those.
// NYALA_SIMD_TARGET=AVX2 limits the instruction set.
#include <absl/container/flat_hash_map.h>
#include <benchmark/benchmark.h>
#include <hwy/targets.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>
#include <map>

#include "common/check.h"
#include "common/random.h"
#include "exec/aggregate/top_groups.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_codec.h"
#include "exec/scan_executor.h"
#include "exec/scan_merger.h"

namespace nyala {
namespace {

using enum ExpressionKind;
using enum AggregateKind;

constexpr Type kInteger{TypeKind::kInt32};
constexpr Type kBigint{TypeKind::kInt64};
constexpr Type kDouble{TypeKind::kFloat64};
constexpr Type kText{TypeKind::kText};
constexpr Type kTimestamp{TypeKind::kTimestampTz};
constexpr int64_t kHour = 3'600'000'000;
constexpr int64_t kStartTime = 500'000 * kHour;

struct ColumnGenerator {
  std::string name;
  Type type;
  /// `progress` runs from 0 to 1 in each tablet. A text or a double is made from the integer.
  std::function<int64_t(Random&, double progress)> draw_integer;
  double null_fraction = 0;
};

auto make_uniform(uint64_t bound) {
  return [=](Random& random, double) { return static_cast<int64_t>(random.draw_below(bound)); };
}

auto make_skewed(double bound) {
  return
      [=](Random& random, double) { return std::llround(std::pow(bound, random.draw_fraction())); };
}

auto make_time(int64_t jitter) {
  return [=](Random& random, double progress) {
    return kStartTime + std::llround(progress * 120 * kHour) + make_uniform(jitter)(random, 0);
  };
}

const std::vector<ColumnGenerator> kGenerators{
    {"status", kText, make_uniform(8)},
    {"region", kText, make_uniform(12)},
    {"carrier", kText, make_uniform(200)},
    {"tracking", kText, make_uniform(1'000'000)},
    {"weight", kInteger, make_uniform(30'000)},
    {"customer", kInteger, make_skewed(100'000)},
    {"truck", kInteger, make_uniform(90'000), 0.05},
    {"depot", kInteger, make_uniform(500)},
    {"user", kBigint, [](Random& random, double) { return random.draw_below(1'000'000) << 20; }},
    {"charge", {TypeKind::kDecimal, 12, 2}, make_uniform(500'000)},
    {"speed", kDouble, make_uniform(100'000), 0.6},
    {"created", kTimestamp, make_time(1)},
    {"promised", kTimestamp, make_time(48 * kHour)},
    {"eta", kTimestamp, make_time(48 * kHour), 0.02}};

const Schema kSchema = [] {
  Schema schema{.key_columns = {ColumnId{1}}};
  for (const ColumnGenerator& generator : kGenerators) {
    const ColumnId id{static_cast<uint32_t>(schema.columns.size() + 1)};
    schema.columns.push_back({id, generator.name, generator.type});
  }
  return schema;
}();

struct Block {
  size_t row_count = 0;
  std::vector<Vector> columns;
};

/// Encodes each column as narrowly as BlockCursor allows, with dictionaries of its own.
class Tablet {
 public:
  Tablet(size_t row_count, Random& random) {
    for (size_t first = 0; first < row_count; first += kMaxBlockRows) {
      blocks_.push_back({std::min(kMaxBlockRows, row_count - first)});
    }
    for (const ColumnGenerator& generator : kGenerators) {
      std::vector<int64_t> integers(row_count);
      for (size_t row = 0; row < row_count; ++row) {
        integers[row] = generator.draw_integer(random, static_cast<double>(row) / row_count);
      }
      const Dictionary dictionary = generator.type == kText ? encode_text(integers) : Dictionary();
      for (size_t index = 0; index < blocks_.size(); ++index) {
        const auto slice =
            std::span(integers).subspan(index * kMaxBlockRows, blocks_[index].row_count);
        Vector& vector =
            blocks_[index].columns.emplace_back(encode_block(generator.type, slice, dictionary));
        vector.null_bitmap = draw_nulls(generator.null_fraction, random);
      }
    }
  }

  std::span<const Block> get_blocks() const { return blocks_; }

 private:
  template <class T>
  T* allocate_array(size_t count) {
    return reinterpret_cast<T*>(
        buffers_.emplace_back(count * sizeof(T) + kVectorPaddingBytes, '\0').data());
  }

  /// Replaces the integers with codes.
  Dictionary encode_text(std::vector<int64_t>& integers) {
    static uint64_t last_dictionary_id = 0;
    absl::flat_hash_map<int64_t, int64_t> codes;
    for (int64_t& integer : integers)
      integer = codes.try_emplace(integer, codes.size()).first->second;
    auto* entries = allocate_array<std::string_view>(codes.size());
    char* next = allocate_array<char>(codes.size() * 16);
    for (const auto& [integer, code] : codes) {
      char* begin = std::exchange(next, fmt::format_to(next, "value_{}", integer));
      entries[code] = {begin, next};
    }
    return {++last_dictionary_id, {entries, codes.size()}};
  }

  Vector encode_block(Type type, std::span<const int64_t> integers, Dictionary dictionary) {
    if (type == kDouble) {
      auto* doubles = allocate_array<double>(integers.size());
      std::ranges::transform(integers, doubles, [](int64_t integer) { return integer * 0.001; });
      return {.encoding = VectorEncoding::kPlain, .data = doubles};
    }
    if (2 * dictionary.entries.size() > blocks_.size() * blocks_[0].row_count) {
      auto* strings = allocate_array<std::string_view>(integers.size());
      char* next = allocate_array<char>(integers.size() * 16);
      for (size_t row = 0; row < integers.size(); ++row) {
        const std::string_view entry = dictionary.entries[integers[row]];
        strings[row] = {next, entry.size()};
        next += entry.copy(next, entry.size());
      }
      return {.encoding = VectorEncoding::kPlain, .data = strings};
    }
    const int64_t base = type == kText ? 0 : std::ranges::min(integers);
    const auto span = static_cast<uint64_t>(std::ranges::max(integers) - base);
    const auto width = static_cast<uint8_t>(std::bit_ceil((std::bit_width(span | 1) + 7U) / 8));
    char* data = allocate_array<char>(integers.size() * width);
    for (size_t row = 0; row < integers.size(); ++row) {
      const int64_t element = integers[row] - base;
      std::memcpy(data + row * width, &element, width);
    }
    return {type == kText ? VectorEncoding::kDictionary : VectorEncoding::kFrameOfReference,
            width,
            base,
            data,
            nullptr,
            dictionary};
  }

  const uint64_t* draw_nulls(double null_fraction, Random& random) {
    if (null_fraction == 0) return nullptr;
    auto* words = allocate_array<uint64_t>(kMaxBlockRows / 64);
    for (size_t row = 0; row < kMaxBlockRows; ++row) {
      words[row / 64] |= uint64_t{random.draw_bool(null_fraction)} << (row % 64);
    }
    return words;
  }

  std::deque<std::string> buffers_;
  std::vector<Block> blocks_;
};

class MemoryCursor final : public BlockCursor {
 public:
  explicit MemoryCursor(std::span<const Block> blocks) : blocks_(blocks) {}

  Result<size_t> advance_block() override {
    return ++position_ > blocks_.size() ? 0 : blocks_[position_ - 1].row_count;
  }
  BlockStatistics get_statistics(ColumnId column) override { return {}; }
  Result<const uint64_t*> read_visible_rows() override { return nullptr; }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override {
    return blocks_[position_ - 1].columns[column.value - 1];
  }

 private:
  std::span<const Block> blocks_;
  size_t position_ = 0;
};

Expression make_column(std::string_view name) {
  return make_column_reference(*kSchema.find_column(name));
}

ScanPlan make_aggregation(std::optional<Expression> filter, std::vector<Expression> keys,
                          std::vector<Aggregate> aggregates) {
  return {{}, std::move(filter), std::move(keys), std::move(aggregates), true};
}

ScanPlan add_limit(ScanPlan plan, SortKey sort_key, uint64_t limit) {
  plan.sort_keys = {sort_key};
  plan.limit = limit;
  plan.allows_group_pruning = is_prunable_plan(plan);
  return plan;
}

Expression make_country_lookup() {
  std::vector<Value> values(1000);
  for (int64_t depot = 0; depot < 500; ++depot) {
    values[depot] = depot;
    values[500 + depot] = fmt::format("country_{}", depot % 20);
  }
  return make_operation(kLookup, kText, {make_column("depot")}, std::move(values));
}

std::map<std::string, ScanPlan> make_plans() {
  const Expression status = make_column("status");
  const Expression carrier = make_column("carrier");
  const Expression weight = make_column("weight");
  const Expression eta = make_column("eta");
  const Expression promised = make_column("promised");
  const Expression speed = make_column("speed");
  const Expression is_open = make_comparison(kNotEqual, status, "value_0");
  const Expression delay = make_operation(
      kCast, kBigint, {make_operation(kSubtract, {TypeKind::kInterval}, {eta, promised})});
  const Expression delay_days =
      make_operation(kDivide, kBigint, {delay, make_constant(kBigint, 24 * kHour)});
  const Expression hour = make_operation(kDateBin, kTimestamp, {promised}, {kHour, int64_t{0}});
  const Expression product =
      make_operation(kMultiply, {TypeKind::kDecimal, 38, 2}, {make_column("charge"), weight});
  ScanPlan all_columns;
  for (const ColumnSchema& column : kSchema.columns) {
    all_columns.projections.push_back(make_column_reference(column));
  }
  ScanPlan one_customer = all_columns;
  one_customer.filter = make_predicate(
      kAnd, {is_open, make_comparison(kEqual, make_column("customer"), int64_t{700})});
  return {
      {"few_groups", make_aggregation(make_predicate(kIn, {make_column("region")},
                                                     {"value_1", "value_5", "value_9"}),
                                      {status}, {{}, {kSum, weight}, {kMax, eta}})},
      {"time_bins", make_aggregation(make_predicate(kGreater, {eta, promised}), {carrier, hour},
                                     {{}, {kSum, delay}, {kSum, delay_days}, {kCount, delay}})},
      {"skewed_groups", add_limit(make_aggregation(is_open, {make_column("customer")},
                                                   {{kSum, make_column("charge")}}),
                                  {1, true}, 20)},
      {"selective_top", add_limit(one_customer, {13}, 50)},
      {"lookup_distinct",
       make_aggregation({}, {make_country_lookup()}, {{}, {kCountDistinct, make_column("truck")}})},
      {"ungrouped", make_aggregation(is_open, {}, {{kSum, product}, {kMin, speed}, {kSum, speed}})},
      {"null_values",
       make_aggregation({}, {carrier}, {{kSum, speed}, {kCount, speed}, {kMax, speed}})},
      {"sparse_keys", add_limit(make_aggregation({}, {make_column("user")}, {{}}), {1, true}, 10)},
      {"text_keys",
       add_limit(make_aggregation({}, {make_column("tracking")}, {{}}), {1, true}, 10)},
      {"sparse_distinct", make_aggregation({}, {status}, {{kCountDistinct, make_column("user")}})},
      {"like",
       make_aggregation(make_predicate(kLike, {make_column("tracking")}, {"%123%"}), {}, {{}})},
      {"text_max", make_aggregation({}, {status}, {{kMax, carrier}})},
      {"ascending_top", add_limit(all_columns, {11, true}, 50)}};
}

std::vector<Tablet> make_tablets(size_t tablet_count, size_t row_count) {
  static Random random(1);
  std::vector<Tablet> tablets;
  tablets.reserve(tablet_count);
  while (tablets.size() < tablet_count) tablets.emplace_back(row_count, random);
  return tablets;
}

std::string serve_request(std::string_view encoded_plan, std::span<const Tablet> tablets) {
  ScanExecutor executor(
      check_ok(compile_scan_plan(check_ok(decode_scan_plan(encoded_plan)), kSchema)));
  for (const Tablet& tablet : tablets) {
    MemoryCursor cursor(tablet.get_blocks());
    check_ok(executor.consume_blocks(cursor));
  }
  executor.prune_groups(exec::PruningMode::kWhenSkewed);
  return executor.take_partial_result();
}

void measure_requests(benchmark::State& state, const ScanPlan& plan,
                      std::span<const Tablet> tablets) {
  const std::string encoded_plan = encode_scan_plan(plan);
  size_t row_count = 0;
  for (const Block& block : tablets[0].get_blocks()) row_count += block.row_count * tablets.size();
  for (auto iteration : state) {
    state.counters["partial_bytes"] =
        static_cast<double>(serve_request(encoded_plan, tablets).size());
  }
  state.counters["time_per_row"] = benchmark::Counter(
      static_cast<double>(row_count),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
}

void measure_scan(benchmark::State& state, const ScanPlan& plan) {
  static const std::vector<Tablet> tablets = make_tablets(40, 104'000);
  measure_requests(state, plan, tablets);
}

constexpr size_t kTinyTabletsPerServer = 50;
constexpr size_t kTinyTabletRows = 1700;

void measure_request(benchmark::State& state, const ScanPlan& plan) {
  static const std::vector<Tablet> tablets = make_tablets(kTinyTabletsPerServer, kTinyTabletRows);
  measure_requests(state, plan, tablets);
}

void measure_merge(benchmark::State& state, const ScanPlan& plan) {
  constexpr size_t kServerCount = 60;
  static const std::vector<Tablet> tablets =
      make_tablets(kServerCount * kTinyTabletsPerServer, kTinyTabletRows);
  std::vector<std::string> partial_results;
  for (size_t first = 0; first < tablets.size(); first += kTinyTabletsPerServer) {
    partial_results.push_back(serve_request(
        encode_scan_plan(plan), std::span(tablets).subspan(first, kTinyTabletsPerServer)));
  }
  for (auto iteration : state) {
    ScanMerger merger(plan);
    for (const std::string& result : partial_results) check_ok(merger.add_partial_result(result));
    state.counters["round_count"] = merger.plan_next_round(plan) ? 2 : 1;
    state.counters["row_count"] = static_cast<double>(check_ok(merger.take_result()).row_count);
  }
}

void measure_point_read(benchmark::State& state) {
  static const std::vector<Tablet> tablets = make_tablets(1, 1);
  ScanPlan plan{.filter = make_comparison(kGreaterOrEqual, make_column("weight"), int64_t{0})};
  for (size_t index = 0; index < 40; ++index) {
    plan.projections.push_back(make_column_reference(kSchema.columns[index % kGenerators.size()]));
  }
  measure_requests(state, plan, tablets);
}
BENCHMARK(measure_point_read)->Name("request/point_read")->Unit(benchmark::kMicrosecond);

[[maybe_unused]] const bool kIsRegistered = [] {
  const char* target_name = std::getenv("NYALA_SIMD_TARGET");
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    if (target_name != nullptr && std::string_view(target_name) == hwy::TargetName(target)) {
      hwy::SetSupportedTargetsForTest(target);
    }
  }
  for (const auto& [prefix, measure] : {std::pair("scan/", measure_scan),
                                        {"request/", measure_request},
                                        {"merge/", measure_merge}}) {
    for (const auto& [name, plan] : make_plans()) {
      benchmark::RegisterBenchmark(prefix + name, measure, plan)->Unit(benchmark::kMicrosecond);
    }
  }
  return true;
}();

}  // namespace
}  // namespace nyala
