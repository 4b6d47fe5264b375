#include "master/catalog/import_records.h"

#include <algorithm>

namespace nyala {
namespace {

bool is_same_import(const pb::ImportId& left, const pb::ImportId& right) {
  return left.original_table_id() == right.original_table_id() &&
         left.input_hash() == right.input_hash();
}

}  // namespace

Result<void> update_import_record(pb::ImportRecordList& list,
                                  const pb::UpdateImportRecordRequest& request) {
  const pb::ImportRecord& record = request.record();
  auto& records = *list.mutable_records();
  const auto stored = std::ranges::find_if(records, [&](const pb::ImportRecord& other) {
    return is_same_import(other.import_id(), record.import_id()) &&
           other.first_key_high() == record.first_key_high() &&
           other.first_key_low() == record.first_key_low();
  });
  if (stored != records.end()) {
    const pb::ImportRevision& revision = stored->revision();
    if (revision.owner_id() == record.revision().owner_id()) {
      if (revision.sequence() >= record.revision().sequence()) return {};
    } else if (revision.owner_id() != request.replaced_revision().owner_id() ||
               revision.sequence() != request.replaced_revision().sequence()) {
      return make_error(ErrorCode::kConflict, "the import's record has owner_id={:016x}",
                        revision.owner_id());
    }
    records.erase(stored);
  }
  *records.Add() = record;
  if (std::ranges::count(records, record.is_finished(), &pb::ImportRecord::is_finished) >
      kMaxImportRecordCount) {
    records.erase(std::ranges::find(records, record.is_finished(), &pb::ImportRecord::is_finished));
  }
  return {};
}

pb::ImportRecordList list_unfinished_imports(const pb::ImportRecordList& list,
                                             const pb::ImportId& import_id) {
  pb::ImportRecordList result;
  for (const pb::ImportRecord& record : list.records()) {
    if (!record.is_finished() && is_same_import(record.import_id(), import_id))
      *result.add_records() = record;
  }
  return result;
}

}  // namespace nyala
