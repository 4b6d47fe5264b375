// The masters' methods for import_records.h.
#pragma once

#include "master/membership/leader_gate.h"
#include "protocol/import_record_methods.h"

namespace nyala {

/// Thread ownership: the event loop.
class ImportService {
 public:
  /// Registers the handlers. The references must outlive this object.
  ImportService(LeaderGate& gate, CatalogReplica& replica);

 private:
  void list_records(const pb::ImportId& request, Reply<pb::ImportRecordList> reply);
  void update_record(const pb::UpdateImportRecordRequest& request,
                     Reply<pb::UpdateImportRecordResponse> reply);

  CatalogReplica& replica_;
};

}  // namespace nyala
