#include "client/write/operation_division.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/data/row_operation.h"

namespace nyala::client_internal {
namespace {

uint32_t get_hash_offset(const TableRoutes& routes, std::string_view key) {
  return get_partition_key(routes.table->partition_schema, routes.key_types, key).hash.offset;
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
  struct Run {
    std::string encoded_rows;
    size_t row_count = 0;
  };
  const auto get_last_offset = [](const auto& successor) {
    return successor->subbucket.get_last_offset();
  };
  std::vector<DividedOperations> parts(tablet.successors.size());
  uint32_t row_number = 0;
  OperationReader reader;
  for (reader.reset_input(operations); reader.advance_run();) {
    std::vector<Run> runs(parts.size());
    while (reader.advance_row()) {
      const uint32_t offset = get_hash_offset(*tablet.table->routes, reader.get_key());
      const size_t index =
          std::ranges::lower_bound(tablet.successors, offset, {}, get_last_offset) -
          tablet.successors.begin();
      runs[index].encoded_rows += reader.get_encoded_row();
      ++runs[index].row_count;
      parts[index].row_numbers.push_back(row_number++);
    }
    for (const auto& [run, part] : std::views::zip(runs, parts)) {
      if (run.row_count == 0) continue;
      ByteWriter writer(part.operations);
      writer.write_raw(reader.get_encoded_spec());
      writer.write_varint(run.row_count);
      writer.write_raw(run.encoded_rows);
    }
  }
  return parts;
}

}  // namespace nyala::client_internal
