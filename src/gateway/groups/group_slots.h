// This gateway's part of each resource group's concurrency. The status worker gets the quotas from
// the masters' SlotAllocator, and sessions take slots within them.
#pragma once

#include <vector>

#include "gateway/groups/group_catalog.h"

namespace nyala {

namespace pb {
class ReportGatewayRequest;
class ReportGatewayResponse;
}  // namespace pb

/// These two run in the postmaster. See shared_state.h.
void request_group_memory();
void initialize_group_memory();

/// Waits for a slot unless the session has one, and raises 53000 after 30 s. Requires PostgreSQL
/// mode.
void acquire_group_slot(const GroupDefinition& group);
/// Does nothing without a slot. Raises no error.
void release_group_slot();

// These two are for the status worker.

/// Adds the groups and the use of their slots. Requires C++ mode and a transaction.
void add_resource_groups(pb::ReportGatewayRequest& request);
/// `response` is null if the masters have not answered. Each group then gets at least one slot.
void apply_group_quotas(const pb::ReportGatewayResponse* response);

}  // namespace nyala
