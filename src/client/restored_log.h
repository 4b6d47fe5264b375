// A restore appends a backup's DDL log as the restored_entries of one entry, which gateways apply
// atomically. If that exceeds a request, earlier entries store it in *parts*.
//
// The entry of a part has one restored entry with is_staging, which changes nothing and nests the
// part. The final entry refers to it by a restored entry with is_placeholder and its position.
#pragma once

#include <functional>

#include "client/master_call.h"
#include "protocol/catalog_change.pb.h"

namespace nyala {

/// True if `entry` only stores a part.
bool is_restored_part(const pb::DdlEntry& entry);

/// Moves all but the first restored entry of `request` to parts. `change_catalog` sends a request.
Result<void> store_restored_parts(
    pb::ChangeCatalogRequest& request,
    const std::function<Result<pb::ChangeCatalogResponse>(pb::ChangeCatalogRequest)>&
        change_catalog);

/// Replaces the references in `entry` by their parts. `on_progress` runs after each.
Result<void> load_restored_parts(
    BlockingClient& client, pb::DdlEntry& entry, const std::function<void()>& on_progress = [] {});

}  // namespace nyala
