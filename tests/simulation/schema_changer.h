// Adds, renames and drops columns, adds ranges and truncates the table while the workload runs.
#pragma once

#include <string>
#include <vector>

#include "protocol/catalog_change.pb.h"
#include "protocol/master_client.h"
#include "simulation/workload.h"

namespace nyala::simulation {

class SchemaChanger {
 public:
  explicit SchemaChanger(ClientProcess& process);

  bool is_busy() const { return is_busy_; }

 private:
  void schedule_change();
  pb::TableChange draw_change();

  ClientProcess& process_;
  bool is_busy_ = false;
  bool has_truncated_ = false;
  bool lacks_first_range_ = false;
  uint32_t range_count_ = 1;
  uint32_t last_name_index_ = 0;
  /// The columns that may have been added and not dropped.
  std::vector<std::string> column_names_;
};

}  // namespace nyala::simulation
