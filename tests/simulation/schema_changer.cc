#include "simulation/schema_changer.h"

#include <spdlog/spdlog.h>

#include "protocol/catalog_change_methods.h"
#include "protocol/master_conversion.h"
#include "simulation/test_table.h"

namespace nyala::simulation {

using namespace std::chrono_literals;

SchemaChanger::SchemaChanger(ClientProcess& process) : process_(process) {
  if (process_.workload.scenario.has_schema_changes) schedule_change();
}

void SchemaChanger::schedule_change() {
  process_.schedule_task(1s * process_.workload.scenario.time_scale, [this] {
    if (process_.workload.is_stopped) return;
    is_busy_ = true;
    pb::ChangeCatalogRequest request;
    request.set_request_id(process_.get_random().draw_uint64() | 1);
    *request.add_changes() = draw_change();
    spdlog::info("schema change: {}", request.changes(0).ShortDebugString());
    process_.client.get_master_client().send_call(
        kChangeCatalogMethod, request, 3s,
        [this](const Result<pb::ChangeCatalogResponse>& response) {
          // An earlier change that timed out may have left another column name, or the range.
          if (response) {
            ++process_.workload.statistics["schema_change"];
          } else if (response.error().code != ErrorCode::kNotFound &&
                     (response.error().code != ErrorCode::kAlreadyExists ||
                      !process_.workload.scenario.drops_range)) {
            process_.workload.check_error("schema_change", response.error());
          }
          is_busy_ = false;
          schedule_change();
        });
  });
}

pb::TableChange SchemaChanger::draw_change() {
  Random& random = process_.get_random();
  const Scenario& scenario = process_.workload.scenario;
  const std::string new_name = fmt::format("extra_{}", ++last_name_index_);
  pb::TableChange change;
  change.set_table_id(process_.table->id.value);
  if (range_count_ < scenario.range_count && random.draw_bool(0.6)) {
    *change.mutable_add_range() = convert_to_message(make_range(scenario, range_count_++));
  } else if (scenario.has_truncation && !has_truncated_ && random.draw_bool(0.4)) {
    has_truncated_ = true;
    if (scenario.drops_range) {
      *change.mutable_drop_range() = convert_to_message(make_range(scenario, 0));
      lacks_first_range_ = true;
    } else {
      change.mutable_truncate_table();
    }
  } else if (std::exchange(lacks_first_range_, false)) {
    *change.mutable_add_range() = convert_to_message(make_range(scenario, 0));
  } else if (random.draw_bool(0.3)) {
    pb::TableChange::ColumnIdList& indexed = *change.mutable_set_indexed_columns();
    for (const ColumnSchema& column : process_.table->schema.columns) {
      if (random.draw_bool(0.6)) indexed.add_column_ids(column.id.value);
    }
  } else if (column_names_.empty() || random.draw_bool(0.5)) {
    const ColumnSchema column{.type = draw_type(random)};
    pb::AddColumn& addition = *change.mutable_add_column();
    addition.set_name(column_names_.emplace_back(new_name));
    addition.set_is_nullable(true);
    ByteWriter type_writer(*addition.mutable_type());
    write_type(type_writer, column.type);
    ByteWriter value_writer(*addition.mutable_default_value());
    write_value(value_writer, view_value(draw_value(random, column, 8)));
  } else if (random.draw_bool(0.3)) {
    change.mutable_rename_column()->set_name(std::exchange(column_names_.back(), new_name));
    change.mutable_rename_column()->set_new_name(new_name);
  } else {
    change.set_drop_column(column_names_.front());
    column_names_.erase(column_names_.begin());
  }
  return change;
}

}  // namespace nyala::simulation
