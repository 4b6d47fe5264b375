// A scan returns the stored texts of enum values, which differ from their labels after a RENAME
// VALUE.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <vector>

#include "client/sql_rules.h"

namespace nyala {

class EnumLabelDecoder {
 public:
  /// Changes no batch.
  EnumLabelDecoder() = default;
  /// For the batches of make_projection_plan(schema, columns).
  EnumLabelDecoder(const SqlRules& rules, const Schema& schema, std::span<const ColumnId> columns);

  /// Replaces each stored text by its label.
  void decode_batch(ColumnBatch& batch) const;

 private:
  /// By column index and stored text, the labels that differ from that text.
  absl::flat_hash_map<size_t, absl::flat_hash_map<std::string, std::string>> labels_;
};

}  // namespace nyala
