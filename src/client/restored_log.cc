#include "client/restored_log.h"

#include <algorithm>

#include "protocol/catalog_read_methods.h"

namespace nyala {
namespace {

constexpr size_t kMaxPartBytes = 16 << 20;
constexpr Duration kPartTimeout = std::chrono::seconds(30);

}  // namespace

bool is_restored_part(const pb::DdlEntry& entry) {
  return entry.restored_entries_size() == 1 && entry.restored_entries(0).is_staging();
}

Result<void> store_restored_parts(
    pb::ChangeCatalogRequest& request,
    const std::function<Result<pb::ChangeCatalogResponse>(pb::ChangeCatalogRequest)>&
        change_catalog) {
  google::protobuf::RepeatedPtrField<pb::DdlEntry> entries;
  entries.Swap(request.mutable_restored_entries());
  *request.add_restored_entries() = std::move(entries[0]);
  for (auto next = entries.begin() + 1; next != entries.end();) {
    pb::ChangeCatalogRequest part_request;
    pb::DdlEntry& part = *part_request.add_restored_entries();
    part.set_is_staging(true);
    size_t size_bytes = 0;
    do {
      size_bytes += next->ByteSizeLong();
      *part.add_restored_entries() = std::move(*next++);
    } while (next != entries.end() && size_bytes + next->ByteSizeLong() <= kMaxPartBytes);
    ASSIGN_OR_RETURN(const pb::ChangeCatalogResponse response,
                     change_catalog(std::move(part_request)));
    pb::DdlEntry& reference = *request.add_restored_entries();
    reference.set_is_placeholder(true);
    reference.set_position(response.entry().position());
  }
  return {};
}

Result<void> load_restored_parts(BlockingClient& client, pb::DdlEntry& entry,
                                 const std::function<void()>& on_progress) {
  if (std::ranges::none_of(entry.restored_entries(), &pb::DdlEntry::is_placeholder)) return {};
  google::protobuf::RepeatedPtrField<pb::DdlEntry> entries;
  for (const pb::DdlEntry& restored : entry.restored_entries()) {
    if (!restored.is_placeholder()) {
      *entries.Add() = restored;
      continue;
    }
    pb::ReadDdlLogRequest request;
    request.set_after_position(restored.position() - 1);
    ASSIGN_OR_RETURN(const pb::ReadDdlLogResponse response,
                     call_master(client, kReadDdlLogMethod, request, kPartTimeout));
    if (response.entries().empty() || !is_restored_part(response.entries(0))) {
      return make_error(ErrorCode::kCorruption,
                        "the DDL log lacks a part of a restore: position={}", restored.position());
    }
    entries.MergeFrom(response.entries(0).restored_entries(0).restored_entries());
    on_progress();
  }
  entry.mutable_restored_entries()->Swap(&entries);
  return {};
}

}  // namespace nyala
