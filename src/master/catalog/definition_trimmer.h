// Keeps the size of an entry of the DDL log from being the product of its change count and the size
// of a table's definition. See DdlEntry.AppliedChange.table.
#pragma once

#include <map>

#include "protocol/catalog_change.pb.h"

namespace nyala {

class DefinitionTrimmer {
 public:
  /// Call it for each change of one entry, in order. `applied` must outlive this object.
  void add_change(pb::DdlEntry::AppliedChange& applied) {
    pb::DdlEntry::AppliedChange*& previous = last_changes_[applied.table().table_id()];
    if (previous != nullptr && !previous->change().has_create_table()) {
      // Unlike clear_schema, this frees the memory.
      std::string().swap(*previous->mutable_table()->mutable_schema());
      previous->mutable_table()->clear_sql_rules();
    }
    previous = &applied;
  }

 private:
  std::map<uint64_t, pb::DdlEntry::AppliedChange*> last_changes_;
};

}  // namespace nyala
