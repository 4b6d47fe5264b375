#include "master/catalog/table_description.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <algorithm>

#include "common/data/hidden_key.h"
#include "common/data/key_encoding.h"
#include "common/data/schema.h"
#include "common/data/type_categories.h"
#include "master/console/cluster_report.h"
#include "protocol/sql_rules_message.h"

namespace nyala {
namespace {

std::string format_decimal(Int128 unscaled, int scale) {
  if (scale == 0) return fmt::to_string(unscaled);
  const Int128 magnitude = unscaled < 0 ? -unscaled : unscaled;
  return fmt::format("{}{}.{:0{}}", unscaled < 0 ? "-" : "", magnitude / get_power_of_ten(scale),
                     magnitude % get_power_of_ten(scale), scale);
}

std::string format_bound(const std::string& encoded, Type type) {
  if (encoded.empty()) return "unbounded";
  std::string scratch;
  const ValueView value = decode_key_column(encoded, get_physical_type(type), scratch);
  if (const auto* bytes = std::get_if<std::string_view>(&value)) {
    const bool is_text = type.kind == TypeKind::kText || type.kind == TypeKind::kVarchar;
    return is_text ? std::string(*bytes) : absl::BytesToHexString(*bytes);
  }
  if (const auto* real = std::get_if<double>(&value)) return fmt::to_string(*real);
  if (const auto* wide = std::get_if<Int128>(&value)) return format_decimal(*wide, type.scale);
  const int64_t integer = std::get<int64_t>(value);
  if (has_infinities(type)) {
    const auto [minimum, maximum] = get_integer_range(type);
    if (integer == minimum) return "-infinity";
    if (integer == maximum) return "infinity";
  }
  if (type.kind == TypeKind::kDate) return absl::FormatCivilTime(absl::CivilDay() + integer);
  if (type.kind == TypeKind::kTimestamp || type.kind == TypeKind::kTimestampTz) {
    return absl::FormatTime("%Y-%m-%d %H:%M:%E*S", absl::FromUnixMicros(integer),
                            absl::UTCTimeZone()) +
           (type.kind == TypeKind::kTimestampTz ? "+00" : "");
  }
  return format_decimal(integer, type.scale);
}

std::string describe_subbucket(Subbucket subbucket) {
  if (subbucket.is_whole_bucket()) return "";
  const uint32_t count = 1U << subbucket.get_depth();
  return fmt::format("{}/{}", subbucket.node + 2 - count, count);
}

void describe_columns(const Schema& schema, const pb::SqlRules& rules,
                      pb::DescribeTableResponse& response) {
  for (const ColumnSchema& column : schema.columns) {
    if (is_hidden_column(column.id)) continue;
    pb::DescribeTableResponse::Column& description = *response.add_columns();
    description.set_name(column.name);
    description.set_type(get_type_sql(column, rules));
    description.set_is_nullable(column.is_nullable);
    const auto key = std::ranges::find(schema.key_columns, column.id);
    if (key != schema.key_columns.end() && !has_hidden_key(schema)) {
      description.set_key_position(key - schema.key_columns.begin() + 1);
    }
  }
}

void describe_replicas(const ClusterView& view, const pb::TabletRecord& record,
                       pb::DescribeTableResponse::Tablet& description) {
  const TabletView& tablet = view.get_tablet({record.tablet_id()});
  const ReplicaView* leader = view.find_leader(tablet);
  for (const pb::Member& member : record.membership().members()) {
    pb::DescribeTableResponse::Replica& replica = *description.add_replicas();
    replica.set_address(member.address());
    replica.set_is_leader(leader != nullptr && leader->server_id.value == member.server_id());
    replica.set_is_learner(member.is_learner());
    replica.set_is_healthy(view.is_replica_healthy(tablet, {member.server_id()}));
  }
}

}  // namespace

Result<pb::DescribeTableResponse> make_table_description(const Catalog& catalog,
                                                         const ClusterView& view,
                                                         const pb::TableRecord& table) {
  const pb::TableDefinition& definition = table.definition();
  ASSIGN_OR_RETURN(const Schema schema, decode_schema(definition.schema()));
  pb::DescribeTableResponse response;
  response.set_name(definition.name());
  describe_columns(schema, definition.sql_rules(), response);
  PlacementChecker placement(catalog, view);
  for (const pb::RangeRecord& range : table.ranges()) {
    std::string range_text;
    if (definition.partition_schema().has_range_key_index()) {
      const Type type = schema.get_key_types().at(definition.partition_schema().range_key_index());
      range_text = fmt::format("[{}, {})", format_bound(range.bounds().lower(), type),
                               format_bound(range.bounds().upper(), type));
    }
    for (const pb::RangeTablet& listed : range.tablets()) {
      const TabletId tablet_id{listed.tablet_id()};
      const pb::TabletRecord& record = catalog.get_tablets().at(tablet_id);
      pb::DescribeTableResponse::Tablet& tablet = *response.add_tablets();
      tablet.set_tablet_id(tablet_id.value);
      tablet.set_bucket(listed.bucket());
      tablet.set_subbucket(describe_subbucket({listed.subbucket()}));
      tablet.set_range(range_text);
      describe_replicas(view, record, tablet);
      add_tablet_health(view, placement, record, definition.replication_factor(),
                        *tablet.mutable_health());
      add_tablet_statistics(view.get_tablet(tablet_id), *tablet.mutable_statistics());
    }
  }
  return response;
}

}  // namespace nyala
