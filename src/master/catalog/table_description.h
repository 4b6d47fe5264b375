// Describes one table for people: its columns, and the state of each tablet.
#pragma once

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"
#include "protocol/console.pb.h"

namespace nyala {

Result<pb::DescribeTableResponse> make_table_description(const Catalog& catalog,
                                                         const ClusterView& view,
                                                         const pb::TableRecord& table);

}  // namespace nyala
