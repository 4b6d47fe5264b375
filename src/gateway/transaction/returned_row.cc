#include "gateway/transaction/returned_row.h"

#include <algorithm>

#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/datum_conversion.h"
#include "gateway/transaction/commit_settings.h"
#include "protocol/master_client.h"
#include "protocol/transaction_protocol.h"

extern "C" {
#include <mb/pg_wchar.h>
#include <tcop/pquery.h>
}

namespace nyala {
namespace {

/// PostgreSQL converts the encoding and checks the format codes only when it sends a row.
bool can_send_any_row(Portal portal) {
  const auto is_valid_format = [](int16 format) { return format == 0 || format == 1; };
  return portal->holdStore != nullptr && pg_get_client_encoding() == GetDatabaseEncoding() &&
         (portal->formats == nullptr ||
          std::all_of(portal->formats, portal->formats + portal->tupDesc->natts, is_valid_format));
}

}  // namespace

bool ReturnedRow::is_available() const {
  const VersionGate& gate =
      get_backend_client().get_async_client().get_master_client().get_version_gate();
  return attempt_count_ == 1 && is_atomic_commit_enabled() && can_send_any_row(ActivePortal) &&
         gate.is_feature_enabled(kReturnedRowsFeature);
}

void ReturnedRow::request_columns(const Schema& schema, const List* returning) {
  foreach_node(TargetEntry, entry, returning) {
    const ColumnId id = get_column_id(castNode(Var, entry->expr)->varattno);
    const size_t index = std::ranges::find(columns_, id) - columns_.begin();
    if (index == columns_.size()) columns_.push_back(id);
    result_columns_.push_back({index, schema.find_column(id)->type});
  }
}

void ReturnedRow::store_result(PortalData* portal) const {
  if (values_.empty()) return;
  auto* datums = palloc0_array(Datum, result_columns_.size());
  auto* null_flags = palloc_array(bool, result_columns_.size());
  for (size_t position = 0; position < result_columns_.size(); ++position) {
    const ResultColumn& column = result_columns_[position];
    const ValueView value = view_value(values_[column.index]);
    null_flags[position] = is_null(value);
    if (!is_null(value)) datums[position] = make_datum(column.type, value);
  }
  tuplestore_putvalues(portal->holdStore, portal->tupDesc, datums, null_flags);
}

void ReturnedRow::begin_attempt() { *this = ReturnedRow(attempt_count_ + 1); }

void ReturnedRow::end_attempts() { *this = ReturnedRow(); }

}  // namespace nyala
