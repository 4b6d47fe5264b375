#include "master/gateway/resource_group_service.h"

#include <algorithm>
#include <ranges>

#include "common/resource_group.h"

namespace nyala {

void ResourceGroupService::apply_report(const ClusterView& view,
                                        const pb::ReportGatewayRequest& report,
                                        pb::ReportGatewayResponse& response) {
  const bool has_all_reports =
      !view.is_new() ||
      std::ranges::all_of(view.get_gateways() | std::views::values, &GatewayView::has_reported);
  slots_.apply_report(view.get_time(), report, has_all_reports, response);

  const Catalog& catalog = replica_.get_catalog();
  if (!catalog.is_feature_enabled(kResourceGroupFeature) || !report.has_resource_groups() ||
      report.ddl_position() < catalog.get_definition_position() ||
      report.resource_groups().SerializeAsString() ==
          catalog.get_gateways().resource_groups().SerializeAsString()) {
    return;
  }
  // The next report repeats a proposal that fails.
  pb::CatalogEntry entry;
  *entry.mutable_update_gateways()->mutable_resource_groups() = report.resource_groups();
  replica_.propose_entry(entry, [](const Result<void>&) {});
}

}  // namespace nyala
