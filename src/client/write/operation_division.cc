#include "client/write/operation_division.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "common/bytes.h"
#include "common/data/row_operation.h"

namespace nyala::client_internal {
namespace {

uint32_t get_hash_offset(const TableRoutes& routes, std::string_view key) {
  return get_partition_key(routes.table->partition_schema, routes.key_types, key).hash.offset;
}

std::map<uint32_t, DividedOperations> divide_by_key(
    std::string_view operations, absl::FunctionRef<uint32_t(std::string_view)> choose_part) {
  struct Run {
    std::string encoded_rows;
    std::vector<uint32_t> row_numbers;
  };
  std::map<uint32_t, DividedOperations> parts;
  uint32_t row_number = 0;
  OperationReader reader;
  for (reader.reset_input(operations); reader.advance_run();) {
    std::map<uint32_t, Run> runs;
    while (reader.advance_row()) {
      Run& run = runs[choose_part(reader.get_key())];
      run.encoded_rows += reader.get_encoded_row();
      run.row_numbers.push_back(row_number++);
    }
    for (const auto& [index, run] : runs) {
      DividedOperations& part = parts[index];
      ByteWriter writer(part.operations);
      writer.write_raw(reader.get_encoded_spec());
      writer.write_varint(run.row_numbers.size());
      writer.write_raw(run.encoded_rows);
      part.row_numbers.append_range(run.row_numbers);
    }
  }
  return parts;
}

}  // namespace

std::vector<uint32_t> list_hash_offsets(const TableRoutes& routes, std::string_view operations) {
  std::vector<uint32_t> offsets;
  OperationReader reader;
  for (reader.reset_input(operations); reader.advance_run();) {
    while (reader.advance_row()) offsets.push_back(get_hash_offset(routes, reader.get_key()));
  }
  return offsets;
}

std::vector<DividedOperations> divide_operations(const RemoteTablet& tablet,
                                                 std::string_view operations) {
  const auto get_last_offset = [](const auto& successor) {
    return successor->subbucket.get_last_offset();
  };
  const auto find_successor = [&](std::string_view key) {
    const uint32_t offset = get_hash_offset(*tablet.table->routes, key);
    return static_cast<uint32_t>(
        std::ranges::lower_bound(tablet.successors, offset, {}, get_last_offset) -
        tablet.successors.begin());
  };
  std::vector<DividedOperations> parts(tablet.successors.size());
  for (auto& [index, part] : divide_by_key(operations, find_successor))
    parts[index] = std::move(part);
  return parts;
}

std::optional<std::map<uint32_t, DividedOperations>> route_operations(const TableRoutes& routes,
                                                                      std::string_view operations) {
  constexpr uint32_t kNoTablet = UINT32_MAX;
  std::map<uint32_t, DividedOperations> parts = divide_by_key(
      operations,
      [&](std::string_view key) { return routes.find_tablet(key).value_or(kNoTablet); });
  if (parts.contains(kNoTablet)) return std::nullopt;
  return parts;
}

}  // namespace nyala::client_internal
