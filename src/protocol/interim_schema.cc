#include "protocol/interim_schema.h"

namespace nyala {

Schema make_interim_schema(const Schema& stored, const Schema& changed) {
  Schema interim = stored;
  ++interim.version;
  for (const ColumnSchema& column : changed.columns) {
    if (stored.find_column(column.id) == nullptr) interim.columns.push_back(column);
  }
  for (ColumnSchema& column : interim.columns) {
    const ColumnSchema* kept = changed.find_column(column.id);
    column.is_nullable |= kept == nullptr || kept->is_nullable;
    // An added column may have the name of a dropped one.
    column.name = fmt::format("column {}", column.id);
  }
  return interim;
}

Result<Schema> decode_interim_schema(const Schema& stored, std::string_view encoded) {
  ASSIGN_OR_RETURN(Schema interim, decode_schema(encoded));
  if (interim == make_interim_schema(stored, interim)) return interim;
  return make_error(ErrorCode::kSchemaMismatch,
                    "the transaction's schema does not extend the tablet's: version={} "
                    "tablet_version={}",
                    interim.version, stored.version);
}

}  // namespace nyala
