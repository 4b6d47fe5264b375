#include "storage/format/value_bounds.h"

#include "storage/format/page.h"

namespace nyala::storage {
namespace {

using Limits = std::numeric_limits<int64_t>;

double decode_double_prefix(int64_t prefix) {
  return prefix < 0 ? -std::bit_cast<double>(0 - static_cast<uint64_t>(prefix))
                    : std::bit_cast<double>(prefix);
}

/// Returns the least string whose sort prefix is `prefix`, stored at `output`.
std::string_view decode_string_prefix(int64_t prefix, char* output) {
  const uint64_t bytes = std::byteswap(static_cast<uint64_t>(prefix ^ Limits::min()));
  std::memcpy(output, &bytes, sizeof bytes);
  return {output, sizeof bytes - std::countl_zero(bytes) / 8};
}

}  // namespace

BlockStatistics ValueBounds::get_statistics(PhysicalType type, StringScratch& scratch) const {
  BlockStatistics statistics{.may_have_nulls = has_nulls, .may_have_values = has_values()};
  if (!has_values()) return statistics;
  switch (type) {
    case PhysicalType::kInt64:
      statistics.min = min;
      statistics.max = max;
      break;
    case PhysicalType::kDouble:
      statistics.min = decode_double_prefix(min);
      statistics.max = decode_double_prefix(max);
      break;
    case PhysicalType::kInt128:
      if (min != Limits::min()) statistics.min = Int128{min};
      if (max != Limits::max()) statistics.max = Int128{max};
      break;
    case PhysicalType::kBytes:
      statistics.min = decode_string_prefix(min, scratch.data());
      if (max != Limits::max()) statistics.max = decode_string_prefix(max + 1, scratch.data() + 8);
      break;
  }
  return statistics;
}

ValueBounds compute_bounds(const Page& page, size_t row_count) {
  ValueBounds bounds;
  size_t value_count = 0;
  const auto add_rows = [&](auto get_prefix) {
    page.visit_non_null_rows(row_count, [&](size_t row) {
      bounds.add_prefix(get_prefix(row));
      ++value_count;
    });
  };
  if (page.get_kind() == PageKind::kInteger) {
    add_rows([&](size_t row) { return page.get_int64(row); });
  } else if (page.get_kind() <= PageKind::kDouble) {
    add_rows([&](size_t row) { return get_sort_prefix(page.get_double(row)); });
  } else {
    add_rows([&](size_t row) { return get_sort_prefix(page.get_value(row)); });
  }
  bounds.has_nulls = value_count != row_count;
  return bounds;
}

}  // namespace nyala::storage
