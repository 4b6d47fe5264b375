#include "workload/shipments.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "common/check.h"
#include "common/random.h"

namespace nyala::workload {
namespace {

constexpr int64_t kFirstCreationTime = 1'767'225'600 * kMicrosecondsPerSecond;  // 2026-01-01
constexpr int64_t kInitialTimeSpan = 72 * kMicrosecondsPerHour;
constexpr double kZipfComplement = 1 - 0.99;

Random make_random(uint64_t seed, uint64_t shipment_id, uint64_t stream) {
  return Random(Random(seed ^ (shipment_id * 0xd1342543de82ef95)).draw_uint64() +
                stream * 0xda942042e4dd58b5);
}

}  // namespace

/// The inputs of one cell's generator.
class ValueSource {
 public:
  const Dataset& dataset;
  uint64_t shipment_id;
  uint64_t version;
  Random random;
  TextBuffer& buffer;

  int64_t draw_integer(int64_t minimum, int64_t maximum) {
    return minimum + static_cast<int64_t>(random.draw_below(maximum - minimum + 1));
  }
  /// Returns a multiple of 1 / `divisor`, as a sensor reports it.
  double draw_measurement(int64_t minimum, int64_t maximum, int64_t divisor) {
    return static_cast<double>(draw_integer(minimum * divisor, maximum * divisor)) / divisor;
  }
  std::string_view draw_choice(std::span<const std::string_view> choices) {
    return choices[random.draw_below(choices.size())];
  }
  std::string_view draw_choice(std::initializer_list<std::string_view> choices) {
    return draw_choice(std::span(choices));
  }
  /// Returns `prefix` and a number below `count`, in three digits.
  std::string_view draw_numbered_name(std::string_view prefix, int64_t count) {
    char* end = buffer.data() + prefix.copy(buffer.data(), prefix.size());
    const int64_t number = draw_integer(0, count - 1);
    for (const int64_t digit : {number / 100, number / 10 % 10, number % 10}) *end++ = '0' + digit;
    return {buffer.data(), end};
  }
  /// Returns `prefix`, then hexadecimal digits: 9 of the shipment ID and random ones up to `size`.
  std::string_view draw_unique_code(std::string_view prefix, size_t size) {
    constexpr size_t kIdDigitCount = 9;
    uint64_t digits = shipment_id;
    for (size_t index = prefix.copy(buffer.data(), prefix.size()); index < size; ++index) {
      if (index == prefix.size() + kIdDigitCount) digits = random.draw_uint64();
      buffer[index] = "0123456789ABCDEF"[digits % 16];
      digits /= 16;
    }
    return {buffer.data(), size};
  }
  /// Returns a whole second between the given numbers of hours after creation.
  int64_t draw_time(int64_t minimum_hours, int64_t maximum_hours) {
    const int64_t seconds = dataset.get_creation_time(shipment_id) / kMicrosecondsPerSecond;
    return (seconds + draw_integer(minimum_hours * 3600, maximum_hours * 3600)) *
           kMicrosecondsPerSecond;
  }
  std::string_view draw_status() {
    const bool is_old =
        shipment_id + dataset.get_recent_row_count() < dataset.get_initial_row_count();
    if (is_old && version == 0 && random.draw_bool(0.8)) return "delivered";
    return draw_choice({"booked", "picked_up", "in_transit", "at_depot", "in_customs",
                        "out_for_delivery", "delivered", "exception"});
  }
  int64_t draw_customer() {
    static const ZipfDistribution distribution(kCustomerCount);
    return get_customer_id(distribution.get_rank(random.draw_fraction()));
  }
};

namespace {

constexpr Type kBigint{TypeKind::kInt64};
constexpr Type kInteger{TypeKind::kInt32};
constexpr Type kSmallint{TypeKind::kInt16};
constexpr Type kDouble{TypeKind::kFloat64};
constexpr Type kText{TypeKind::kText};
constexpr Type kTime{TypeKind::kTimestampTz};
constexpr Type kMoney{TypeKind::kDecimal, 12, 2};
using enum ColumnGroup;

#define GENERATE(...) [](ValueSource& source) -> ValueView { return __VA_ARGS__; }

// clang-format off
constexpr auto kColumns = std::to_array<ColumnDefinition>({
    {"shipment_id", kBigint, kStatic, 0, GENERATE(static_cast<int64_t>(source.shipment_id))},
    {"status", kText, kTelemetry, 0, GENERATE(source.draw_status())},
    {"region", kText, kStatic, 0, GENERATE(source.draw_choice(kRegions))},
    {"carrier", kText, kStatic, 0, GENERATE(source.draw_numbered_name("carrier-", 200))},
    {"service_level", kText, kStatic, 0, GENERATE(source.draw_choice({"economy", "standard", "express", "same_day"}))},
    {"cargo_type", kText, kStatic, 0, GENERATE(source.draw_choice({"pallet", "parcel", "bulk", "liquid", "chilled", "frozen"}))},
    {"origin_city", kText, kStatic, 0, GENERATE(source.draw_numbered_name("city-", 250))},
    {"destination_city", kText, kStatic, 0, GENERATE(source.draw_numbered_name("city-", 250))},
    {"currency", kText, kStatic, 0, GENERATE(source.draw_choice({"EUR", "EUR", "EUR", "PLN", "SEK", "GBP"}))},
    {"incoterm", kText, kStatic, 0.3, GENERATE(source.draw_choice({"EXW", "FCA", "CPT", "CIP", "DAP", "DDP"}))},
    {"payment_state", kText, kBilling, 0, GENERATE(source.draw_choice({"open", "invoiced", "paid", "disputed"}))},
    {"tracking_code", kText, kStatic, 0, GENERATE(source.draw_unique_code("BF-", 16))},
    {"order_reference", kText, kStatic, 0.05, GENERATE(source.draw_unique_code("ORDER-", source.draw_integer(16, 24)))},
    {"created_at", kTime, kStatic, 0, GENERATE(source.dataset.get_creation_time(source.shipment_id))},
    {"pickup_at", kTime, kStatic, 0, GENERATE(source.draw_time(0, 2))},
    {"departed_at", kTime, kStatic, 0.1, GENERATE(source.draw_time(2, 4))},
    {"promised_at", kTime, kStatic, 0, GENERATE(source.draw_time(6, 12))},
    {"customs_cleared_at", kTime, kStatic, 0.8, GENERATE(source.draw_time(3, 6))},
    {"eta", kTime, kTelemetry, 0.03, GENERATE(source.draw_time(3, 11))},
    {"last_event_at", kTime, kTelemetry, 0, GENERATE(source.draw_time(0, 4))},
    {"invoiced_at", kTime, kBilling, 0.4, GENERATE(source.draw_time(1, 12))},
    {"truck_id", kInteger, kStatic, 0.02, GENERATE(source.draw_integer(1, 90'000))},
    {"customer_id", kInteger, kStatic, 0, GENERATE(source.draw_customer())},
    {"depot_id", kInteger, kStatic, 0, GENERATE(source.draw_integer(1, kDepotCount))},
    {"driver_id", kInteger, kStatic, 0.02, GENERATE(source.draw_integer(1, 120'000))},
    {"route_id", kInteger, kStatic, 0, GENERATE(source.draw_integer(1, 20'000))},
    {"weight_kg", kInteger, kStatic, 0, GENERATE(source.draw_integer(1, 24'000))},
    {"piece_count", kSmallint, kStatic, 0, GENERATE(source.draw_integer(1, 60))},
    {"priority", kSmallint, kStatic, 0, GENERATE(source.draw_integer(1, 5))},
    {"stop_count", kSmallint, kStatic, 0, GENERATE(source.draw_integer(0, 9))},
    {"remaining_km", kInteger, kTelemetry, 0, GENERATE(source.draw_integer(0, 3000))},
    {"event_seq", kBigint, kTelemetry, 0, GENERATE(static_cast<int64_t>(source.version))},
    {"latitude", kDouble, kTelemetry, 0, GENERATE(source.draw_measurement(36, 69, 100'000))},
    {"longitude", kDouble, kTelemetry, 0, GENERATE(source.draw_measurement(-9, 30, 100'000))},
    {"speed_kmh", kDouble, kTelemetry, 0, GENERATE(source.draw_measurement(0, 100, 10))},
    {"volume_m3", kDouble, kStatic, 0, GENERATE(source.draw_measurement(0, 90, 100))},
    {"temperature_c", kDouble, kStatic, 0.7, GENERATE(source.draw_measurement(-25, 20, 10))},
    {"charge", kMoney, kBilling, 0, GENERATE(source.draw_integer(500, 500'000))},
    {"insured_value", kMoney, kStatic, 0.5, GENERATE(source.draw_integer(10'000, 10'000'000))},
    {"is_hazardous", {TypeKind::kBoolean}, kStatic, 0, GENERATE(int64_t{source.random.draw_bool(0.04)})},
});
// clang-format on
static_assert(kColumns.size() == 40);

}  // namespace

std::span<const ColumnDefinition> get_shipment_columns() { return kColumns; }

size_t find_column_index(std::string_view name) {
  const auto* column = std::ranges::find(kColumns, name, &ColumnDefinition::name);
  NYALA_CHECK(column != kColumns.end(), "name={}", name);
  return column - kColumns.begin();
}

int64_t Dataset::get_creation_time(uint64_t shipment_id) const {
  return kFirstCreationTime + static_cast<int64_t>(static_cast<double>(shipment_id) *
                                                   (double{kInitialTimeSpan} / initial_row_count_));
}

ColumnGroup Dataset::get_column_group(size_t column_index) const {
  static const std::array text_indexes = {
      find_column_index("carrier"), find_column_index("destination_city"),
      find_column_index("tracking_code"), find_column_index("order_reference")};
  return updates_text_ && std::ranges::contains(text_indexes, column_index)
             ? kTelemetry
             : kColumns[column_index].group;
}

ValueView Dataset::generate_value(size_t column_index, uint64_t shipment_id, uint64_t version,
                                  TextBuffer& buffer) const {
  const ColumnDefinition& column = kColumns[column_index];
  ValueSource source{*this, shipment_id, version,
                     make_random(seed_, shipment_id, version * kColumns.size() + column_index),
                     buffer};
  if (column.null_fraction > 0 && source.random.draw_bool(column.null_fraction)) return {};
  return column.generate_value(source);
}

// Rank k covers [k + 0.5, k + 1.5) of the continuous density, which is within 10% of the discrete
// probability at rank 0 and closer after it.
ZipfDistribution::ZipfDistribution(uint64_t count)
    : count_(count),
      lower_integral_(std::pow(0.5, kZipfComplement)),
      integral_range_(std::pow(count + 0.5, kZipfComplement) - lower_integral_) {}

uint64_t ZipfDistribution::get_rank(double fraction) const {
  const double position =
      std::pow(lower_integral_ + fraction * integral_range_, 1 / kZipfComplement);
  return std::min(count_ - 1, static_cast<uint64_t>(std::max(0.0, position - 0.5)));
}

int64_t get_customer_id(uint64_t rank) { return 1 + rank * 61'813 % kCustomerCount; }

std::string_view get_depot_country(uint64_t depot_id) {
  static constexpr auto kCountries =
      std::to_array<std::string_view>({"AT", "BE", "CZ", "DE", "DK", "EE", "ES", "FI", "FR", "GB",
                                       "HU", "IT", "LT", "LV", "NL", "NO", "PL", "PT", "RO", "SE"});
  return kCountries[Random(depot_id).draw_below(kCountries.size())];
}

std::string make_create_statement(std::string_view table_name, size_t tablet_count) {
  std::vector<std::string> columns;
  for (const ColumnDefinition& column : kColumns)
    columns.push_back(fmt::format("{} {}", column.name, column.type));
  return fmt::format("CREATE TABLE {} ({}, PRIMARY KEY (shipment_id)) WITH (tablets = {})",
                     table_name, fmt::join(columns, ", "), tablet_count);
}

std::vector<std::string> get_setup_statements(size_t tablet_count) {
  std::vector<std::string> depots;
  for (uint64_t depot_id = 1; depot_id <= kDepotCount; ++depot_id) {
    depots.push_back(
        fmt::format("({0}, 'depot-{0}', '{1}')", depot_id, get_depot_country(depot_id)));
  }
  return {make_create_statement("shipments", tablet_count),
          "CREATE TABLE depots (depot_id integer PRIMARY KEY, name text, country text) WITH "
          "(tablets = 1)",
          fmt::format("INSERT INTO depots VALUES {}", fmt::join(depots, ", "))};
}

Result<void> check_shipment_columns(const Schema& schema) {
  for (size_t index = 0; index < kColumns.size(); ++index) {
    if (index >= schema.columns.size() || schema.columns[index].name != kColumns[index].name) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the table shipments is not the benchmark's: its column {} must be {}",
                        index + 1, kColumns[index].name);
    }
  }
  return {};
}

}  // namespace nyala::workload
