// Chooses the voters of the timestamp tablet, and the steps that lead to them. Sans-IO.
//
// Every request needs a majority of that tablet, and it has no rows. So its moves wait for no copy
// limit, memory or balancing, and do not count as load.
#pragma once

#include <optional>

#include "master/placement/cluster_load.h"

namespace nyala {

/// Returns the servers that should vote, given the current `membership`: 5 if that many are usable,
/// and otherwise up to 3. With three racks, none holds a majority. A voter stays unless it is
/// leaving, another server shares fewer failure domains, or it is one of several slow voters. In a
/// large cluster, no two share a tablet, so that their loss leaves every tablet a majority.
ServerList choose_timestamp_voters(ClusterLoad& load, const pb::Membership& membership);

/// True if one of `expected_voters` is not among `voters`, and can be added now.
bool can_add_voter(const ServerList& voters, const ServerList& expected_voters);

/// Returns the first membership of a new tablet, which has no members if no server can create it.
pb::Membership place_timestamp_tablet(ClusterLoad& load);

/// Returns the change that `leader` should make now for `tablet` to get `expected_voters`. Requires
/// that the recorded membership is the newest one.
std::optional<pb::ChangeMembership> plan_timestamp_change(ClusterLoad& load,
                                                          const ClusterView& view,
                                                          const pb::TabletRecord& tablet,
                                                          const ReplicaView& leader,
                                                          const ServerList& expected_voters);

/// Returns the servers whose clocks a new tablet has to exceed, and that have not reported them
/// since they adopted its ID. Requires that the tablet is not placed.
std::vector<ServerId> list_unreported_servers(const Catalog& catalog, const ClusterView& view);
/// Returns the tables whose commits the reported clocks may not cover. See pb::FenceRecord::Table.
std::set<TableId> list_unreported_tables(const Catalog& catalog, const ClusterView& view);

/// Has only the first three fields.
pb::TimestampRoute make_timestamp_route(const Catalog& catalog);
/// Has only the other fields.
pb::TimestampRoute choose_timestamp_proxies(const Catalog& catalog, const ClusterView& view);

}  // namespace nyala
