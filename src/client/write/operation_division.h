// Divides the encoded operations for one tablet among the tablets that have replaced it.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/routing/router.h"

namespace nyala::client_internal {

struct DividedOperations {
  /// Empty if the successor has no row.
  std::string operations;
  /// The index of each of those rows in the undivided operations, ascending.
  std::vector<uint32_t> row_numbers;
};

/// Returns HashPosition::offset of each row of the valid `operations`.
std::vector<uint32_t> list_hash_offsets(const TableRoutes& routes, std::string_view operations);

/// Returns the part of each of the successors of `tablet`, whose keys `operations` must have.
std::vector<DividedOperations> divide_operations(const RemoteTablet& tablet,
                                                 std::string_view operations);

/// Returns the parts by index into routes.tablets, or nothing if no range covers one of the rows.
std::optional<std::map<uint32_t, DividedOperations>> route_operations(const TableRoutes& routes,
                                                                      std::string_view operations);

}  // namespace nyala::client_internal
