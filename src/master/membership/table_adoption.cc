#include "master/membership/table_adoption.h"

#include <algorithm>

#include "master/catalog/catalog_features.h"
#include "master/catalog/table_change.h"
#include "master/membership/recovered_table.h"
#include "master/membership/unlisted_tablets.h"
#include "master/split/split_adoption.h"
#include "protocol/permanent_id.h"

namespace nyala {
namespace {

using Description = pb::RecoverTabletsResponse::Adoption;

struct Generation {
  /// The definition with the highest version.
  const pb::TableDefinition* table = nullptr;
  /// first_tablet_id orders the generations.
  pb::RangeRecord range;
  bool has_rows = false;
};

/// Generations with one table ID and bucket count, and disjoint ranges.
using Selection = std::vector<const Generation*>;

bool is_complete(const Generation& generation) {
  uint64_t position = 0;
  for (const pb::RangeTablet& tablet : generation.range.tablets()) {
    const Subbucket subbucket{tablet.subbucket()};
    if (position != (uint64_t{tablet.bucket()} << 32) + subbucket.get_first_offset()) return false;
    position += uint64_t{subbucket.get_last_offset() - subbucket.get_first_offset()} + 1;
  }
  return position == uint64_t{generation.table->partition_schema().bucket_count()} << 32;
}

bool are_disjoint(const pb::RangeBounds& left, const pb::RangeBounds& right) {
  return is_range_below(left, right) || is_range_below(right, left);
}

bool are_equal(const pb::RangeBounds& left, const pb::RangeBounds& right) {
  return left.lower() == right.lower() && left.upper() == right.upper();
}

/// Returns the first of `generations` that `is_eligible`, and the later ones that fit beside it.
Selection select_generations(std::span<const Generation* const> generations,
                             const std::function<bool(const Generation&)>& is_eligible) {
  Selection selection;
  for (const Generation* generation : generations) {
    const auto fits = [&](const Generation* other) {
      return other->table->table_id() == generation->table->table_id() &&
             other->table->partition_schema().bucket_count() ==
                 generation->table->partition_schema().bucket_count() &&
             are_disjoint(other->range.bounds(), generation->range.bounds());
    };
    if (is_eligible(*generation) && std::ranges::all_of(selection, fits))
      selection.push_back(generation);
  }
  std::ranges::sort(selection, {}, [](const auto* each) { return each->range.bounds().lower(); });
  return selection;
}

class AdoptionPlanner {
 public:
  AdoptionPlanner(const Catalog& catalog, const ClusterView& view, ClusterLoad& load)
      : catalog_(catalog), view_(view), load_(load) {}

  AdoptionPlan make_plan(pb::RecoverTabletsResponse& response) && {
    remaining_ids_.insert_range(list_unlisted_tablets(catalog_, view_));
    const bool is_pending = is_adoption_pending(catalog_);
    if (!is_pending && remaining_ids_.empty()) return {};
    pb::CatalogEntry::UpdateCluster splits;
    unlisted_ = plan_split_adoptions(catalog_, view_, load_, splits);
    if (!splits.adopted_splits().empty()) wait_for("the successors of a split");
    std::map<TableId, std::vector<TabletId>> ids_by_table;
    for (const TabletId tablet_id : remaining_ids_) {
      const bool has_leader = await_description(tablet_id);
      const auto& description = view_.get_tablet(tablet_id).description;
      if (has_leader && description && unlisted_.other_ids.contains(tablet_id))
        ids_by_table[get_permanent_id(description->table())].push_back(tablet_id);
    }
    std::map<TableId, const pb::TableRecord*> tables;
    for (const TableId table_id : catalog_.get_table_ids() | std::views::values) {
      const pb::TableRecord& table = catalog_.get_tables().at(table_id);
      tables[get_permanent_id(table.definition())] = &table;
    }
    for (auto& [permanent_id, tablet_ids] : ids_by_table)
      plan_table(tables[permanent_id], std::move(tablet_ids));
    for (const TabletId tablet_id : remaining_ids_) {
      description_.add_leftover_tablet_ids(tablet_id.value);
      // The successors of a listed tablet are deleted with their table.
      if (unlisted_.other_ids.contains(tablet_id) || !view_.get_tablet(tablet_id).origin)
        plan_.leftover_ids.push_back(tablet_id);
    }
    describe_servers();
    description_.set_is_pending(is_pending || plan_.update.ByteSizeLong() != 0 ||
                                !description_.wait_reason().empty());
    if (!description_.wait_reason().empty() || !description_.awaited_addresses().empty()) {
      plan_.update.Clear();
      plan_.leftover_ids.clear();
    } else if (is_pending && plan_.update.adopted_tables().empty()) {
      // An entry of its own, since concurrent changes can cancel an adoption.
      plan_.update.set_checked_server_id(catalog_.get_servers().begin()->first.value);
      plan_.update.set_checked_next_id(catalog_.get_next_tablet_id().value);
    }
    *response.mutable_adoption() = std::move(description_);
    return std::move(plan_);
  }

 private:
  void wait_for(std::string reason) { description_.set_wait_reason(std::move(reason)); }

  /// The plan proceeds without failed servers only if no tablet can have its majority on them.
  void describe_servers() {
    bool are_all_failed = true;
    for (const ServerLoad& server : load_.get_servers()) {
      if (server.is_live) {
        description_.add_live_addresses(server.record->address());
      } else if (!is_server_lost(*server.record) && is_server_permanent(*server.record)) {
        description_.add_awaited_addresses(server.record->address());
        are_all_failed &= server.has_failed;
      }
    }
    const auto has_majority = [this](const pb::TableRecord& table) {
      return std::cmp_less_equal(2 * description_.awaited_addresses_size(),
                                 table.definition().replication_factor());
    };
    if (are_all_failed && remaining_ids_.empty() &&
        std::ranges::all_of(catalog_.get_tables() | std::views::values, has_majority)) {
      description_.clear_awaited_addresses();
    }
  }

  const pb::Membership& get_membership(TabletId tablet_id) const {
    const auto record = catalog_.get_tablets().find(tablet_id);
    return record != catalog_.get_tablets().end() ? record->second.membership()
                                                  : view_.get_tablet(tablet_id).newest_membership;
  }

  /// Returns true if the tablet has a leader or will get one. The plan waits for its description.
  bool await_description(TabletId tablet_id) {
    const TabletView& tablet = view_.get_tablet(tablet_id);
    const ServerList voters = load_.list_voters(get_membership(tablet_id));
    const auto is_running = [&](ServerId id) { return view_.is_replica_healthy(tablet, id); };
    const auto is_opening = [&](const ReplicaView& replica) {
      return replica.state == pb::REPLICA_STATE_OPENING && view_.is_server_live(replica.server_id);
    };
    if (view_.find_leader(tablet) != nullptr) {
      if (tablet.description && tablet.description->has_is_open() && tablet.has_statistics)
        return true;
    } else if (2 * std::ranges::count_if(voters, &ServerLoad::has_failed) >= std::ssize(voters) &&
               std::ranges::any_of(get_membership(tablet_id).members(), [&](const auto& each) {
                 return is_running({each.server_id()});
               })) {
      // A successor is restarted only as a listed tablet.
      if (unlisted_.other_ids.contains(tablet_id)) {
        plan_.restarted_ids.push_back(tablet_id);
      } else if (!catalog_.get_tablets().contains(tablet_id)) {
        return false;
      }
    } else if (2 * std::ranges::count_if(voters, is_running, &ServerLoad::server_id) <=
                   std::ssize(voters) &&
               std::ranges::none_of(tablet.replicas, is_opening)) {
      return false;
    }
    wait_for(fmt::format("the leader of tablet {}", tablet_id));
    return true;
  }

  bool is_closed(TabletId tablet_id) const {
    const auto& description = view_.get_tablet(tablet_id).description;
    return description && description->has_is_open() && !description->is_open();
  }

  /// True if DDL has closed or deleted the listed tablet or its successor.
  bool is_removed(TabletId tablet_id) {
    if (await_description(tablet_id)) return is_closed(tablet_id);
    const ServerList voters = load_.list_voters(get_membership(tablet_id));
    return voters.empty() || std::ranges::any_of(voters, [&](const ServerLoad* voter) {
             const ReplicaView* replica =
                 view_.get_tablet(tablet_id).find_replica(voter->server_id);
             return voter->is_live && (!replica || replica->state == pb::REPLICA_STATE_DROPPED);
           });
  }

  /// Returns the complete generations of the open tablets.
  std::vector<Generation> list_generations(std::vector<TabletId> tablet_ids) const {
    const auto get_origin = [this](TabletId id) {
      const TabletId origin_id = view_.get_tablet(id).origin->tablet_id;
      return origin_id ? origin_id : id;
    };
    const auto get_position = [this](TabletId id) {
      const pb::Partition& partition = view_.get_tablet(id).description->partition();
      return std::pair(partition.bucket(), Subbucket{partition.subbucket()}.get_first_offset());
    };
    std::erase_if(tablet_ids, std::bind_front(&AdoptionPlanner::is_closed, this));
    std::ranges::sort(tablet_ids, {},
                      [&](TabletId id) { return std::pair(get_origin(id), get_position(id)); });
    // Within a generation, the positions ascend with the origins.
    const auto continues_generation = [&](TabletId previous_id, TabletId id) {
      const pb::TabletDescription& previous = *view_.get_tablet(previous_id).description;
      const pb::TabletDescription& next = *view_.get_tablet(id).description;
      return previous.table().table_id() == next.table().table_id() &&
             are_equal(previous.partition().range(), next.partition().range()) &&
             get_position(previous_id) < get_position(id);
    };
    std::vector<Generation> generations;
    for (const auto& ids : tablet_ids | std::views::chunk_by(continues_generation)) {
      Generation generation;
      generation.range.set_first_tablet_id(get_origin(ids.front()).value);
      for (const TabletId id : ids) {
        const pb::TabletDescription& description = *view_.get_tablet(id).description;
        if (!generation.table ||
            get_schema_version(description.table()) > get_schema_version(*generation.table)) {
          generation.table = &description.table();
        }
        generation.has_rows |= view_.get_tablet(id).row_count != 0;
        *generation.range.mutable_bounds() = description.partition().range();
        pb::RangeTablet& tablet = *generation.range.add_tablets();
        tablet.set_tablet_id(id.value);
        tablet.set_origin_id(get_origin(id).value);
        tablet.set_bucket(description.partition().bucket());
        tablet.set_subbucket(description.partition().subbucket());
      }
      if (is_complete(generation)) generations.push_back(std::move(generation));
    }
    return generations;
  }

  /// `table` is null if the catalog has no table with the permanent ID of `tablet_ids`.
  void plan_table(const pb::TableRecord* table, std::vector<TabletId> tablet_ids) {
    const std::vector<Generation> generations = list_generations(tablet_ids);
    Selection candidates;
    for (const Generation& generation : generations) candidates.push_back(&generation);
    // A generation without rows may only have been staged.
    std::ranges::sort(candidates, {}, [](const Generation* each) {
      const uint64_t id = each->range.first_tablet_id();
      return std::pair(!each->has_rows, each->has_rows ? ~id : id);
    });
    const auto remove_candidates = [&](const Selection& selection) {
      std::erase_if(candidates, [&](auto* each) { return std::ranges::contains(selection, each); });
    };
    if (table != nullptr && !candidates.empty())
      remove_candidates(extend_table(*table, candidates));
    while (!candidates.empty()) {
      const Selection selection = select_generations(candidates, [](const auto&) { return true; });
      create_table(table, selection);
      remove_candidates(selection);
    }
    // The parent of an incomplete split has the missing rows.
    std::erase_if(tablet_ids, [this](TabletId id) { return !remaining_ids_.contains(id); });
    if (!std::ranges::all_of(tablet_ids, std::bind_front(&AdoptionPlanner::is_closed, this)))
      return;
    for (const TabletId tablet_id : tablet_ids) {
      remaining_ids_.erase(tablet_id);
      plan_.update.add_retired_skipped_ids(tablet_id.value);
      description_.add_closed_tablet_ids(tablet_id.value);
    }
  }

  /// Returns the generations that `table` adopts.
  Selection extend_table(const pb::TableRecord& table, const Selection& candidates) {
    const pb::TableDefinition& definition = table.definition();
    if (catalog_.has_unfenced_tablets({definition.table_id()}))
      wait_for(fmt::format("a drop or truncation in table \"{}\"", definition.name()));
    const auto are_removed = [this](auto&& tablet_ids) {
      return std::ranges::all_of(tablet_ids, std::bind_front(&AdoptionPlanner::is_removed, this));
    };
    const bool are_successors_removed =
        are_removed(unlisted_.descendant_ids[{definition.table_id()}]);
    const Selection selection = select_generations(candidates, [&](const Generation& generation) {
      return std::ranges::all_of(table.ranges(), [&](const pb::RangeRecord& range) {
        // A later range may stem from a truncation, which has removed the generation's rows too.
        const bool is_earlier = range.first_tablet_id() < generation.range.first_tablet_id();
        if (are_disjoint(range.bounds(), generation.range.bounds()))
          return is_earlier || range.is_adopted();
        return is_earlier && are_equal(range.bounds(), generation.range.bounds()) &&
               are_successors_removed && are_removed(list_tablet_ids(range));
      });
    });
    if (selection.empty()) return {};
    auto replaced_ranges = table.ranges() | std::views::filter([&](const pb::RangeRecord& range) {
                             return std::ranges::any_of(selection, [&](const Generation* each) {
                               return are_equal(each->range.bounds(), range.bounds());
                             });
                           });
    const bool replaces_all = std::ranges::distance(replaced_ranges) == table.ranges_size();
    const auto schema = fit_stored_schema(definition, get_definition(selection), replaces_all);
    if (!schema) return {};
    for (const pb::RangeRecord& range : replaced_ranges)
      plan_.replaced_ids.insert_range(list_tablet_ids(range));
    pb::CatalogEntry::AdoptTable& adoption = add_adoption(selection, *schema, definition.name());
    adoption.set_table_id(definition.table_id());
    adoption.set_expected_version(get_schema_version(definition));
    return selection;
  }

  void create_table(const pb::TableRecord* table, const Selection& selection) {
    const pb::TableDefinition& stored = get_definition(selection);
    const Result<Schema> schema = decode_schema(stored.schema());
    if (!schema || (table == nullptr && !catalog_.is_feature_enabled(kMissedTablesFeature))) return;
    pb::TableRecord options;
    options.mutable_definition()->set_replication_factor(view_.get_options().replication_factor);
    if (table != nullptr) *options.mutable_definition() = table->definition();
    for (const Generation* generation : selection) *options.add_ranges() = generation->range;
    auto creation = make_recovered_table(catalog_, options, stored,
                                         {selection.front()->range.tablets(0).tablet_id()});
    pb::CatalogEntry::AdoptTable& adoption =
        add_adoption(selection, *schema, creation.request().changes(0).table_name());
    *adoption.mutable_creation() = std::move(creation);
    Description::Table& entry = *description_.mutable_tables()->rbegin();
    entry.set_is_new(true);
    if (table == nullptr) return;
    adoption.set_table_id(table->definition().table_id());
    entry.set_source_name(table->definition().name());
  }

  static const pb::TableDefinition& get_definition(const Selection& selection) {
    return *std::ranges::max(selection, {}, [](const Generation* each) {
              return get_schema_version(*each->table);
            })->table;
  }

  pb::CatalogEntry::AdoptTable& add_adoption(const Selection& selection, Schema schema,
                                             const std::string& table_name) {
    pb::CatalogEntry::AdoptTable& adoption = *plan_.update.add_adopted_tables();
    Description::Table& entry = *description_.add_tables();
    entry.set_name(table_name);
    entry.set_range_count(selection.size());
    ++schema.version;
    for (const Generation* generation : selection) {
      *adoption.add_ranges() = generation->range;
      for (const TabletId id : list_tablet_ids(generation->range)) {
        *adoption.add_tablets() = make_reported_record(view_, id);
        schema.version = std::max(schema.version, get_unused_schema_version(view_.get_tablet(id)));
        remaining_ids_.erase(id);
      }
    }
    entry.set_tablet_count(adoption.tablets_size());
    adoption.set_bucket_count(selection.front()->table->partition_schema().bucket_count());
    adoption.set_schema(encode_schema(schema));
    return adoption;
  }

  const Catalog& catalog_;
  const ClusterView& view_;
  ClusterLoad& load_;
  UnlistedTablets unlisted_;
  /// The unlisted tablets that the plan neither adopts nor deletes.
  std::set<TabletId> remaining_ids_;
  AdoptionPlan plan_;
  Description description_;
};

}  // namespace

AdoptionPlan plan_adoption(const Catalog& catalog, const ClusterView& view, ClusterLoad& load,
                           pb::RecoverTabletsResponse& description) {
  return AdoptionPlanner(catalog, view, load).make_plan(description);
}

}  // namespace nyala
