#include "gateway/write/executor/scanned_rows.h"

#include <utility>

#include "common/data/hidden_key.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/gateway_transaction.h"

namespace nyala {

bool can_move_rows(const Schema& schema) { return !is_hidden_column(schema.key_columns.back()); }

OutcomeSet require_existing_row(OutcomeSet outcomes) {
  return OutcomeSet::from_bits(outcomes.get_bits() & ~OutcomeSet{RowOutcome::kNotFound}.get_bits());
}

WriteBatch extract_written_rows(Oid relation_id, const Schema& schema, WriteBatch& batch) {
  WriteBuffer& buffer = get_transaction().get_writes();
  std::vector<uint32_t> written_rows;
  std::vector<uint32_t> stored_rows;
  const auto keys = encode_keys(batch.rows, schema.key_columns.size());
  for (uint32_t row = 0; row < keys.size(); ++row) {
    const auto operation =
        buffer.find_last_operation(relation_id, keys[row], buffer.get_operation_count());
    (operation ? written_rows : stored_rows).push_back(row);
  }
  WriteBatch written{batch.spec, select_rows(batch.rows, written_rows)};
  batch.rows = select_rows(batch.rows, stored_rows);
  return written;
}

}  // namespace nyala
