// The panels of many different dashboards. Each is one statement of the form
//   SELECT group, count(*), function(measure) FROM shipments
//   WHERE created_at >= $1 AND filter = $2 GROUP BY 1
#pragma once

#include <cstdint>
#include <string>

namespace nyala::workload {

enum class PanelFunction : uint8_t { kSum, kMin, kMax };

/// The indexes are those of get_shipment_columns(). The filter column is a text without NULLs.
struct Panel {
  size_t group_index = 0;
  size_t measure_index = 0;
  size_t filter_index = 0;
  PanelFunction function = PanelFunction::kSum;
  std::string sql;
};

inline constexpr size_t kMaxPanelCount = 400;

/// Requires `panel_index` < kMaxPanelCount. No two panels are equal.
const Panel& get_panel(size_t panel_index);

}  // namespace nyala::workload
