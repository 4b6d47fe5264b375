// Hive's layout keeps a table's partition columns in the names of its directories, as in
// day=2024-01-31/region=north/part-0.parquet, and omits them from the files.
#pragma once

#include "interchange/import/input_file.h"

namespace nyala {

struct PathPartition {
  std::string name;
  /// Absent for NULL.
  std::optional<std::string> value;
};

/// Returns the directories of the form NAME=VALUE directly above `path`, the outermost first.
std::vector<PathPartition> list_path_partitions(const std::string& path);

/// Appends a text field with a constant value for each of `partitions` that `file` lacks.
void add_partition_fields(InputFile& file, std::vector<PathPartition> partitions);
bool is_partition_field(const InputFile& file, int64_t field_index);

}  // namespace nyala
