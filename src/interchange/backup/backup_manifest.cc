#include "interchange/backup/backup_manifest.h"

#include "client/restored_log.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/ddl_entry.h"

namespace nyala {

Result<std::vector<pb::DdlEntry>> read_ddl_log(BlockingClient& client, uint64_t last_position,
                                               bool skips_redundant_entries,
                                               uint64_t recovery_position) {
  std::vector<pb::DdlEntry> entries;
  size_t recovered_count = 0;
  pb::ReadDdlLogRequest request;
  if (skips_redundant_entries) request.set_max_skipped_position(last_position);
  while (request.after_position() < last_position) {
    ASSIGN_OR_RETURN(pb::ReadDdlLogResponse response,
                     call_master(client, kReadDdlLogMethod, request, kCatalogTimeout));
    if (response.entries().empty()) {
      return make_error(ErrorCode::kConflict, "the DDL log ends early: expected={} actual={}",
                        last_position, response.last_position());
    }
    for (pb::DdlEntry& entry : *response.mutable_entries()) {
      request.set_after_position(entry.position());
      if (entry.position() > last_position) break;
      if (is_restored_part(entry)) continue;
      RETURN_IF_ERROR(load_restored_parts(client, entry));
      if (entry.restored_entries().empty() && changes_definitions(entry)) entries.push_back(entry);
      entries.append_range(entry.restored_entries());
      if (entry.position() <= recovery_position) recovered_count = entries.size();
    }
  }
  for (pb::DdlEntry& entry : std::span(entries).first(recovered_count))
    entry.set_precedes_recovery(true);
  return entries;
}

}  // namespace nyala
