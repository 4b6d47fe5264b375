// Gives restored tables their sequences, constraints, defaults and indexes. Requires C++ mode.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/data/schema.h"
#include "gateway/postgres.h"
#include "protocol/table_metadata.pb.h"

namespace nyala {

/// Leaves the rows that a restore is loading to superusers.
void protect_staging_table(Oid relation_id);

/// The tables of one restore, which may share sequences and refer to each other.
class RestoredRules {
 public:
  /// Requires a relation with the columns and the key of `definition`.
  void add_table(Oid relation_id, const pb::TableDefinition& definition);
  /// Requires run_with_rule_settings.
  void create_rules();

 private:
  struct RestoredTable {
    Oid relation_id = InvalidOid;
    Schema schema;
    pb::SqlRules rules;
  };

  void create_sequences(const RestoredTable& table, bool is_owned);
  void create_constraints_and_defaults(const RestoredTable& table) const;
  /// Creates one index for each indexed column, since the table's definition has no more of them.
  static void create_indexes(const RestoredTable& table);
  static void create_partitions_and_foreign_keys(const RestoredTable& table);

  std::vector<RestoredTable> tables_;
  /// Maps the regclass literal of each sequence in the backup to that in this cluster.
  std::map<std::string, std::string> new_literals_;
};

}  // namespace nyala
