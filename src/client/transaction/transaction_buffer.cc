#include "client/transaction/transaction_buffer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "client/context.h"
#include "client/write/batch_preparation.h"
#include "client/write/operation_division.h"
#include "common/check.h"
#include "common/version_gate.h"

namespace nyala::client_internal {
namespace {

/// Sets the allowed_outcomes and commutes of `group`, if its operations can have another outcome.
/// Returns true if one of the outcomes that are possible and allowed is not an applied one.
bool choose_checks(const Schema& schema, OutcomeSet allowed_outcomes, bool may_commute,
                   OperationGroup& group) {
  bool may_skip_rows = false;
  thread_local OperationReader reader;
  for (reader.reset_input(group.operations); reader.advance_run();) {
    const OutcomeSet outcomes = find_possible_outcomes(schema, reader);
    if (!allowed_outcomes.has_all(outcomes)) group.allowed_outcomes = allowed_outcomes;
    may_skip_rows |= !kAppliedOutcomes.has_all(
        OutcomeSet::from_bits(outcomes.get_bits() & allowed_outcomes.get_bits()));
    const WriteSpec& spec = reader.get_spec();
    OutcomeSet tolerated_outcomes = allowed_outcomes;
    tolerated_outcomes.add_outcome(RowOutcome::kOverflow);
    // No work that shares a key deletes its row.
    if (!spec.inserted_by) tolerated_outcomes.add_outcome(RowOutcome::kNotFound);
    may_commute &= can_share_keys(spec) && !schema.version_column &&
                   outcomes.has_outcome(RowOutcome::kOverflow) &&
                   tolerated_outcomes.has_all(outcomes);
  }
  group.commutes = may_commute && group.allowed_outcomes;
  return may_skip_rows;
}

/// True if the tablet has only rows, and has received none of them.
bool is_movable(const BufferedTablet& buffered) {
  return buffered.staged_chunk_count == 0 && !buffered.is_listed;
}

/// Returns the tablets of the newest routes that cover the unstaged rows of `buffered`, or nothing
/// if a row has no range.
std::optional<absl::flat_hash_set<const RemoteTablet*>> find_new_tablets(
    const BufferedTablet& buffered) {
  const TableRoutes& routes = *buffered.tablet->table->routes;
  absl::flat_hash_set<const RemoteTablet*> tablets;
  for (const std::string& chunk : buffered.chunks) {
    for (ByteReader reader(chunk); !reader.is_at_end();) {
      const auto parts = route_operations(routes, read_group(reader).operations);
      if (!parts) return std::nullopt;
      for (const uint32_t index : *parts | std::views::keys)
        tablets.insert(routes.tablets[index].get());
    }
  }
  return tablets;
}

}  // namespace

SharedBytes BufferedTablet::get_last_chunk() const {
  return chunks.empty() ? SharedBytes() : SharedBytes(nullptr, chunks.front());
}

std::string BufferedTablet::encode_read_write_set(bool reserves_all_keys, bool keeps_rows,
                                                  bool shares_keys) const {
  ReadWriteSet read_write_set;
  const bool checks_all_keys = locks_all_keys() || (reserves_all_keys && has_checked_rows);
  if (keeps_rows && staged_chunk_count != 0 && chunks.empty() && !reserves_all_keys && !is_locked &&
      !is_removed) {
    read_write_set.add_all_keys(has_checked_rows, staged_summary.keys);
  } else if (checks_all_keys || staged_chunk_count != 0) {
    read_write_set.add_all_keys(checks_all_keys);
  } else {
    read_write_set.add_groups(get_last_chunk().get_view());
  }
  return read_write_set.encode_read_write_set(shares_keys);
}

// A native transaction's rows all move to the successor of a truncated tablet, in their order.
TabletId TransactionBuffer::get_position_key(const RemoteTablet& tablet) const {
  return context_.options.get_gateway_generation ? tablet.id : tablet.tablet_chain_id;
}

const RemoteTablet* TransactionBuffer::find_divided_tablet(const BufferedTablet& buffered) const {
  // A tablet with staged chunks is not split. If it was, it has discarded them, and says so.
  if (!buffered.tablet->is_deleted || buffered.staged_chunk_count != 0) return nullptr;
  if (buffered.tablet->is_split()) return buffered.tablet;
  if (context_.options.get_gateway_generation || buffered.is_removed) return nullptr;
  const RemoteTablet& tablet = buffered.tablet->find_chain_end();
  return tablet.successors.empty() ? nullptr : &tablet;
}

bool TransactionBuffer::has_divisible_tablet() const {
  return std::ranges::any_of(tablets_, [this](const BufferedTablet& buffered) {
    return find_divided_tablet(buffered) != nullptr;
  });
}

bool TransactionBuffer::divide_tablets() {
  const uint64_t division_count = context_.router.get_division_count();
  if (std::exchange(division_count_, division_count) == division_count || !has_divisible_tablet())
    return false;
  positions_.clear();
  for (BufferedTablet& buffered : std::exchange(tablets_, {}))
    add_divided_tablets(std::move(buffered));
  return true;
}

void TransactionBuffer::add_divided_tablets(BufferedTablet buffered) {
  const RemoteTablet* tablet = find_divided_tablet(buffered);
  if (tablet == nullptr) {
    positions_[get_position_key(*buffered.tablet)] = tablets_.size();
    tablets_.push_back(std::move(buffered));
    return;
  }
  const std::deque<std::string> chunks = std::exchange(buffered.chunks, {});
  const std::vector<uint32_t> row_indexes = std::exchange(buffered.row_indexes, {});
  buffered.has_checked_rows = false;
  std::vector<BufferedTablet> parts(tablet->successors.size(), buffered);
  size_t first_row = 0;
  for (const std::string& chunk : chunks) {
    std::vector<std::string> divided_chunks(parts.size());
    for (ByteReader reader(chunk); !reader.is_at_end();) {
      const OperationGroup group = read_group(reader);
      const size_t group_first_row = first_row;
      const std::vector<DividedOperations> divided = divide_operations(*tablet, group.operations);
      for (const auto& [part, divided_chunk, rows] :
           std::views::zip(parts, divided_chunks, divided)) {
        if (rows.row_numbers.empty()) continue;
        append_group(divided_chunk, group.replace_operations(rows.operations));
        part.has_checked_rows |= group.allowed_outcomes.has_value();
        first_row += rows.row_numbers.size();
        if (row_count_ > kMaxReportedRowCount) continue;
        for (const uint32_t row : rows.row_numbers)
          part.row_indexes.push_back(row_indexes[group_first_row + row]);
      }
    }
    for (const auto& [part, divided_chunk] : std::views::zip(parts, divided_chunks)) {
      buffered_bytes_ += divided_chunk.size();
      total_bytes_ += divided_chunk.size();
      if (!divided_chunk.empty()) part.chunks.push_back(std::move(divided_chunk));
    }
    buffered_bytes_ -= chunk.size();
    total_bytes_ -= chunk.size();
  }
  for (const auto& [part, successor] : std::views::zip(parts, tablet->successors)) {
    part.tablet = successor.get();
    if (!part.chunks.empty() || part.is_listed) add_divided_tablets(std::move(part));
  }
}

BufferedTablet& TransactionBuffer::find_or_add_tablet(const RoutesHandle& routes,
                                                      RemoteTablet& tablet) {
  const auto [entry, is_new] = positions_.try_emplace(get_position_key(tablet), tablets_.size());
  if (!is_new) return tablets_[entry->second];
  if (owners_.empty() || owners_.back() != routes) owners_.push_back(routes);
  return tablets_.emplace_back(&tablet, routes->table->schema.version);
}

void TransactionBuffer::add_group(BufferedTablet& tablet, const OperationGroup& group) {
  tablet.has_checked_rows |= group.allowed_outcomes.has_value();
  if (tablet.chunks.empty() || tablet.chunks.back().size() + group.operations.size() >
                                   context_.options.max_tablet_write_bytes) {
    tablet.chunks.emplace_back();
  }
  std::string& chunk = tablet.chunks.back();
  const size_t previous_size = chunk.size();
  append_group(chunk, group);
  buffered_bytes_ += chunk.size() - previous_size;
  total_bytes_ += chunk.size() - previous_size;
}

Result<void> TransactionBuffer::add_writes(const TableHandle& table, const WriteBatch& batch,
                                           OutcomeSet allowed_outcomes) {
  RETURN_IF_ERROR(context_.router.check_cluster(*table));
  Submission submission(context_.scheduler);
  submission.routes = context_.router.resolve_table(table);
  divide_tablets();
  const Table& newest = *submission.routes->table;
  if (!context_.options.ignores_sql_rules) {
    RETURN_IF_ERROR(reject_affected_writes(newest.sql_rules, newest.schema, {&batch.spec, 1}));
  }
  WrittenDefinition definition(context_, table, submission.routes->table, {&batch, 1});
  RETURN_IF_ERROR(definition.check_table(newest));
  ASSIGN_OR_RETURN(const std::vector<WriteBatch> prepared,
                   prepare_batches(context_, newest, {&batch, 1}));
  const size_t max_chunk_bytes = context_.options.max_tablet_write_bytes;
  RETURN_IF_ERROR(encoder_.encode_batches({prepared.empty() ? &batch : prepared.data(), 1},
                                          max_chunk_bytes, submission));
  const uint64_t row_count = row_count_ + batch.rows.row_count;
  const bool may_commute =
      context_.environment.get_version_gate().is_feature_enabled(kCommutingIncrementsFeature);
  for (const PendingWrite& write : submission.writes) {
    BufferedTablet& tablet = find_or_add_tablet(submission.routes, *write.tablet);
    OperationGroup group{.batch_index = batch_count_,
                         .operations = submission.get_operations(write)};
    may_skip_rows_ |= choose_checks(newest.schema, allowed_outcomes, may_commute, group);
    has_commuting_rows_ |= group.commutes;
    add_group(tablet, group);
    if (row_count > kMaxReportedRowCount) continue;
    for (const uint32_t row :
         std::span(submission.row_indexes).subspan(write.first_row, write.row_count)) {
      tablet.row_indexes.push_back(static_cast<uint32_t>(row_count_) + row);
    }
  }
  if (!context_.options.ignores_sql_rules) {
    std::vector<WriteSpec>& specs = checked_specs_[newest.id];
    // SQL rules do not depend on these, and they may differ in every batch.
    WriteSpec spec = batch.spec;
    spec.unchanged_since = spec.inserted_by = {};
    spec.mark = {};
    if (!std::ranges::contains(specs, spec)) specs.push_back(std::move(spec));
  }
  std::vector<WrittenDefinition>& definitions = definitions_[newest.id];
  if (definitions.empty() || definitions.back() != definition)
    definitions.push_back(std::move(definition));
  row_count_ = row_count;
  ++batch_count_;
  has_mark_request_ |= batch.spec.mark.action != MarkAction::kNone;
  return {};
}

void TransactionBuffer::update_tablets(const TableHandle& table,
                                       const std::function<void(BufferedTablet&)>& update_tablet) {
  const RoutesHandle& routes = context_.router.resolve_table(table);
  divide_tablets();
  absl::flat_hash_set<TabletId> listed_ids;
  for (const TabletRoute& route : table->tablets) listed_ids.insert(route.origin_id);
  for (const auto& tablet : routes->tablets) {
    if (!listed_ids.contains(tablet->origin_id)) continue;
    BufferedTablet& buffered = find_or_add_tablet(routes, *tablet);
    buffered.is_listed = true;
    update_tablet(buffered);
  }
}

void TransactionBuffer::remove_tablets(const TableHandle& table) {
  update_tablets(table, [](BufferedTablet& tablet) { tablet.is_removed = true; });
}

void TransactionBuffer::lock_tablets(const TableHandle& table, Timestamp unchanged_since) {
  update_tablets(table, [&](BufferedTablet& tablet) {
    tablet.unchanged_since = std::min(tablet.unchanged_since, unchanged_since);
  });
}

std::vector<TableHandle> TransactionBuffer::list_tables() const {
  std::map<TableId, TableHandle> tables;
  for (const RoutesHandle& routes : owners_) tables[routes->table->id] = routes->table;
  return {std::from_range, tables | std::views::values};
}

Result<bool> TransactionBuffer::replace_dropped_ranges() {
  absl::flat_hash_set<const RemoteTable*> tables;
  for (const BufferedTablet& buffered : tablets_) {
    const RemoteTablet& tablet = buffered.tablet->find_chain_end();
    if (!tablet.is_deleted || !tablet.successors.empty()) continue;
    // The moved rows must precede those that their new tablet has, which staged ones prevent.
    const auto is_unmovable = [this](const RemoteTablet* new_tablet) {
      const auto position = positions_.find(get_position_key(*new_tablet));
      return position != positions_.end() && !is_movable(tablets_[position->second]);
    };
    const auto new_tablets = find_new_tablets(buffered);
    if (tablet.table->is_dropped || !is_movable(buffered) || !new_tablets ||
        std::ranges::any_of(*new_tablets, is_unmovable)) {
      return std::unexpected(make_deletion_error(tablet));
    }
    tables.insert(tablet.table);
  }
  if (tables.empty()) return false;
  // The earlier rows of a key are in the earlier tablet, so they keep their order.
  positions_.clear();
  for (BufferedTablet& buffered : std::exchange(tablets_, {})) {
    if (tables.contains(buffered.tablet->table) && is_movable(buffered)) {
      route_rows_again(buffered);
    } else {
      positions_[get_position_key(*buffered.tablet)] = tablets_.size();
      tablets_.push_back(std::move(buffered));
    }
  }
  return true;
}

void TransactionBuffer::route_rows_again(const BufferedTablet& buffered) {
  const RoutesHandle& routes = buffered.tablet->table->routes;
  size_t first_row = 0;
  for (const std::string& chunk : buffered.chunks) {
    buffered_bytes_ -= chunk.size();
    total_bytes_ -= chunk.size();
    for (ByteReader reader(chunk); !reader.is_at_end();) {
      const OperationGroup group = read_group(reader);
      const size_t group_first_row = first_row;
      const auto parts = route_operations(*routes, group.operations);
      NYALA_CHECK(parts);
      for (const auto& [index, part] : *parts) {
        BufferedTablet& tablet = find_or_add_tablet(routes, *routes->tablets[index]);
        tablet.schema_version = std::min(tablet.schema_version, buffered.schema_version);
        add_group(tablet, group.replace_operations(part.operations));
        first_row += part.row_numbers.size();
        if (row_count_ > kMaxReportedRowCount) continue;
        for (const uint32_t row : part.row_numbers)
          tablet.row_indexes.push_back(buffered.row_indexes[group_first_row + row]);
      }
    }
  }
}

Result<bool> TransactionBuffer::adopt_newest_routes() {
  bool has_changed = divide_tablets();
  ASSIGN_OR_RETURN(const bool has_moved_rows, replace_dropped_ranges());
  has_changed |= has_moved_rows;
  for (BufferedTablet& buffered : tablets_) {
    while (buffered.tablet->is_deleted) {
      const auto& successors = buffered.tablet->successors;
      // Staged rows exist only on the deleted tablet.
      if (successors.size() != 1 || buffered.staged_chunk_count != 0 || buffered.is_removed) {
        return std::unexpected(make_deletion_error(*buffered.tablet));
      }
      buffered.tablet = successors.front().get();
    }
    const RoutesHandle& routes = buffered.tablet->table->routes;
    const Table& newest = *routes->table;
    if (buffered.schema_version == newest.schema.version) continue;
    RETURN_IF_ERROR(
        reject_affected_writes(newest.sql_rules, newest.schema, checked_specs_[newest.id]));
    for (const WrittenDefinition& definition : definitions_[newest.id])
      RETURN_IF_ERROR(definition.check_table(newest));
    // The tablet checks the staged chunks.
    for (const std::string& chunk : buffered.chunks) {
      for (ByteReader reader(chunk); !reader.is_at_end();) {
        const OperationGroup group = read_group(reader);
        if (const Result<size_t> valid = validate_operations(newest.schema, group.operations);
            !valid) {
          return std::unexpected(Error{ErrorCode::kSchemaMismatch, valid.error().message});
        }
        RETURN_IF_ERROR(validate_stale_group(newest.schema, group));
      }
    }
    buffered.schema_version = newest.schema.version;
    has_changed = true;
  }
  return has_changed;
}

void TransactionBuffer::clear_rows() {
  checked_specs_.clear();
  definitions_.clear();
  tablets_.clear();
  positions_.clear();
  owners_.clear();
  batch_count_ = 0;
  has_mark_request_ = may_skip_rows_ = has_commuting_rows_ = false;
  row_count_ = total_bytes_ = buffered_bytes_ = 0;
}

void TransactionBuffer::update_groups(const std::function<void(OperationGroup&)>& update_group) {
  for (BufferedTablet& tablet : tablets_) {
    for (std::string& chunk : tablet.chunks) {
      const std::string old_chunk = std::exchange(chunk, {});
      for (ByteReader reader(old_chunk); !reader.is_at_end();) {
        OperationGroup group = read_group(reader);
        update_group(group);
        append_group(chunk, group);
      }
      buffered_bytes_ += chunk.size() - old_chunk.size();
      total_bytes_ += chunk.size() - old_chunk.size();
    }
  }
}

void TransactionBuffer::disable_commutation() {
  if (std::exchange(has_commuting_rows_, false))
    update_groups([](OperationGroup& group) { group.commutes = false; });
}

Result<void> TransactionBuffer::set_returned_columns(std::span<const ColumnId> columns) {
  RETURN_IF_ERROR(context_.environment.get_version_gate().check_feature(kReturnedRowsFeature));
  if (row_count_ > 1 || tablets_.size() > row_count_ || has_staged_chunks()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "returned_columns requires one row that is not staged: row_count={}",
                      row_count_);
  }
  const std::string encoded = encode_returned_columns(columns);
  update_groups([&](OperationGroup& group) { group.returned_columns = encoded; });
  return {};
}

void TransactionBuffer::mark_chunk_staged(BufferedTablet& tablet) {
  buffered_bytes_ -= tablet.chunks.front().size();
  tablet.staged_summary.add_groups(tablet.chunks.front());
  tablet.chunks.pop_front();
  ++tablet.staged_chunk_count;
}

bool TransactionBuffer::has_chunks_to_stage() const {
  return buffered_bytes_ != 0 &&
         (has_staged_chunks() || buffered_bytes_ >= context_.options.max_transaction_buffer_bytes ||
          std::ranges::any_of(tablets_,
                              [](const auto& tablet) { return tablet.chunks.size() > 1; }));
}

TabletSet TransactionBuffer::make_tablet_set() const {
  TabletSet set{owners_};
  for (const BufferedTablet& tablet : tablets_) set.tablets.push_back(tablet.tablet);
  return set;
}

TabletSet TransactionBuffer::make_tablet_set(std::span<const uint32_t> positions) const {
  TabletSet set{owners_};
  for (const uint32_t position : positions) set.tablets.push_back(tablets_[position].tablet);
  return set;
}

SharedBytes TransactionBuffer::encode_participants(size_t count) const {
  ParticipantList list;
  absl::flat_hash_map<const RemoteServer*, uint32_t> address_indexes;
  for (const BufferedTablet& buffered : std::span(tablets_).first(count)) {
    const RemoteTablet& tablet = *buffered.tablet;
    Participant& participant =
        list.participants.emplace_back(tablet.table->routes->table->id, tablet.id);
    std::vector<uint32_t>& indexes = participant.replica_indexes;
    for (const RemoteServer* server : tablet.replicas) {
      const auto [entry, is_new] = address_indexes.try_emplace(server, list.addresses.size());
      if (is_new) list.addresses.push_back(server->address);
      indexes.insert(server == tablet.leader ? indexes.begin() : indexes.end(), entry->second);
    }
  }
  return SharedBytes(encode_message(list));
}

}  // namespace nyala::client_internal
