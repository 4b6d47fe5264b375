#include "workload/panels.h"

#include <numeric>

#include "workload/shipments.h"

namespace nyala::workload {
namespace {

using enum PanelFunction;

constexpr std::array kGroupColumns = {"status",     "region",      "carrier",       "service_level",
                                      "cargo_type", "origin_city", "payment_state", "priority",
                                      "depot_id",   "incoterm"};
constexpr auto kMeasures =
    std::to_array<std::pair<PanelFunction, const char*>>({{kSum, "weight_kg"},
                                                          {kSum, "charge"},
                                                          {kMax, "eta"},
                                                          {kSum, "remaining_km"},
                                                          {kMin, "promised_at"},
                                                          {kSum, "piece_count"},
                                                          {kMax, "last_event_at"},
                                                          {kSum, "insured_value"}});
constexpr std::array kFilterColumns = {"region", "service_level", "status", "cargo_type",
                                       "currency"};
constexpr std::array kFunctionNames = {"sum", "min", "max"};
static_assert(kGroupColumns.size() * kMeasures.size() * kFilterColumns.size() == kMaxPanelCount);

/// Permutes the combinations, so that consecutive panels differ in all three columns.
constexpr size_t kCombinationStride = 93;
static_assert(std::gcd(kCombinationStride, kMaxPanelCount) == 1);

Panel make_panel(size_t combination) {
  const char* const group = kGroupColumns[combination % kGroupColumns.size()];
  combination /= kGroupColumns.size();
  const auto [function, measure] = kMeasures[combination % kMeasures.size()];
  const char* const filter = kFilterColumns[combination / kMeasures.size()];
  return {find_column_index(group), find_column_index(measure), find_column_index(filter), function,
          fmt::format("SELECT {}, count(*), {}({}) FROM shipments "
                      "WHERE created_at >= $1 AND {} = $2 GROUP BY 1",
                      group, kFunctionNames[std::to_underlying(function)], measure, filter)};
}

}  // namespace

const Panel& get_panel(size_t panel_index) {
  static const std::vector<Panel> panels = [] {
    std::vector<Panel> result;
    while (result.size() < kMaxPanelCount)
      result.push_back(make_panel(result.size() * kCombinationStride % kMaxPanelCount));
    return result;
  }();
  return panels[panel_index];
}

}  // namespace nyala::workload
