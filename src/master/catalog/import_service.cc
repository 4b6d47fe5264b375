#include "master/catalog/import_service.h"

#include "master/catalog/import_records.h"

namespace nyala {

ImportService::ImportService(LeaderGate& gate, CatalogReplica& replica) : replica_(replica) {
  gate.register_handler(kListImportRecordsMethod, Admission::kConfirmedLeader, *this,
                        &ImportService::list_records);
  gate.register_handler(kUpdateImportRecordMethod, Admission::kLeader, *this,
                        &ImportService::update_record);
}

void ImportService::list_records(const pb::ImportId& request, Reply<pb::ImportRecordList> reply) {
  reply(list_unfinished_imports(replica_.get_catalog().get_import_records(), request));
}

void ImportService::update_record(const pb::UpdateImportRecordRequest& request,
                                  Reply<pb::UpdateImportRecordResponse> reply) {
  if (!replica_.get_catalog().is_feature_enabled(kImportRecordsFeature)) {
    return reply(make_error(ErrorCode::kUnsupported, "{} need cluster version {}",
                            kImportRecordsFeature.name, kImportRecordsFeature.version));
  }
  pb::CatalogEntry entry;
  *entry.mutable_update_import_record() = request;
  replica_.propose_entry(entry, [reply = std::move(reply)](const Result<void>& applied) {
    reply(applied.transform([] { return pb::UpdateImportRecordResponse(); }));
  });
}

}  // namespace nyala
