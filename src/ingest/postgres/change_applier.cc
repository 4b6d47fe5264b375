#include "ingest/postgres/change_applier.h"

#include <algorithm>
#include <ranges>

#include "ingest/postgres/schema_changes.h"
#include "ingest/postgres/truncation.h"

namespace nyala {
namespace {

constexpr size_t kMaxBufferBytes = 8 << 20;

/// See MovedRows.
std::string join_key_texts(const TargetTable& target, const Tuple& tuple) {
  std::string key;
  for (const size_t index : target.get_key_indexes())
    ByteWriter(key).write_string(tuple[index].text);
  return key;
}

/// With REPLICA IDENTITY FULL or NOTHING, the message does not show the key.
bool has_other_key(const SourceTable& table, const RelationMessage& relation) {
  return relation.replica_identity != 'f' && relation.replica_identity != 'n' &&
         std::ranges::any_of(relation.columns, [&](const RelationMessage::Column& column) {
           return column.is_identity != std::ranges::contains(table.key_names, column.name);
         });
}

std::unexpected<Error> reject_change(const TargetTable& target, std::string_view change) {
  return std::unexpected(make_schema_error(target.get_source(), change));
}

}  // namespace

ChangeApplier::ChangeApplier(ChangeSink& sink, std::vector<TargetTable> targets,
                             PostgresConnection& source, const RowFilters& filters,
                             std::set<uint32_t>& stale_oids)
    : sink_(sink), stale_oids_(stale_oids) {
  for (TargetTable& target : targets) {
    const uint32_t oid = target.get_source().oid;
    TableState& table = tables_.emplace(oid, TableState{std::move(target)}).first->second;
    if (const auto filter = filters.find(oid); filter != filters.end()) {
      table.filter_check =
          RowFilterCheck::create_check(source, filter->second, table.target.get_source());
    }
  }
}

ChangeApplier::PendingTable* ChangeApplier::find_table(uint32_t oid) {
  if (const auto pending = pending_tables_.find(oid); pending != pending_tables_.end())
    return &pending->second;
  const auto table = tables_.find(oid);
  if (table == tables_.end()) return nullptr;
  return &(pending_tables_[oid] = {&table->second, table->second.committed_layout});
}

Result<void> ChangeApplier::visit_messages(std::span<const SourceTransaction> transactions,
                                           const auto& handle) {
  for (auto& [oid, pending] : pending_tables_) pending.layout = pending.table->committed_layout;
  size_t number = 0;
  for (const SourceTransaction& transaction : transactions) {
    for (ByteReader reader(transaction.messages.bytes.get_view()); !reader.is_at_end();) {
      const std::string_view message = reader.read_string();
      RETURN_IF_ERROR(get_message_kind(message) == PgoutputMessageKind::kRelation
                          ? update_layout(message)
                          : handle(message, ++number));
    }
  }
  return {};
}

Result<std::vector<const TargetTable*>> ChangeApplier::list_truncated_tables(
    std::span<const SourceTransaction> transactions) {
  pending_tables_.clear();
  changes_.clear_rows();
  change_count_ = 0;
  RETURN_IF_ERROR(
      visit_messages(transactions, std::bind_front(&ChangeApplier::inspect_message, this)));
  std::vector<const TargetTable*> truncated_tables;
  for (const auto& [oid, pending] : pending_tables_) {
    if (pending.truncation_number != 0) truncated_tables.push_back(&pending.table->target);
  }
  return truncated_tables;
}

Result<uint64_t> ChangeApplier::stage_transactions(std::span<const SourceTransaction> transactions,
                                                   bool skips_truncations) {
  // This pass also finds the moved rows.
  ASSIGN_OR_RETURN(const auto truncated_tables, list_truncated_tables(transactions));
  for (const TargetTable* table : truncated_tables) {
    if (!skips_truncations) RETURN_IF_ERROR(stage_deletion_of_all_rows(sink_, table->get_table()));
  }
  RETURN_IF_ERROR(
      visit_messages(transactions, std::bind_front(&ChangeApplier::apply_message, this)));
  RETURN_IF_ERROR(stage_buffer());
  for (const auto& [oid, pending] : pending_tables_) {
    RETURN_IF_ERROR(check_filter(*pending.table));
    RETURN_IF_ERROR(pending.moved_rows.stage_stored_values(sink_, pending.table->target));
  }
  for (const SourceTransaction& transaction : transactions)
    RETURN_IF_ERROR(transaction.messages.verify_checksum());
  return change_count_;
}

std::vector<TableHandle> ChangeApplier::list_written_tables() const {
  std::vector<TableHandle> tables;
  for (const auto& [oid, pending] : pending_tables_)
    tables.push_back(pending.table->target.get_table());
  return tables;
}

void ChangeApplier::finish_commit() {
  for (auto& [oid, pending] : pending_tables_)
    pending.table->committed_layout = std::move(pending.layout);
  pending_tables_.clear();
}

Result<void> ChangeApplier::update_layout(std::string_view message) {
  ASSIGN_OR_RETURN(const RelationMessage relation, decode_relation_message(message));
  PendingTable* const pending = find_table(relation.table_oid);
  if (pending == nullptr) return {};
  const TargetTable& target = pending->table->target;
  pending->layout = {.value_count = relation.columns.size()};
  auto match = relation.columns.begin();
  for (const auto& [index, column] : std::views::enumerate(target.get_source().columns)) {
    match = std::ranges::find(match, relation.columns.end(), column.name,
                              &RelationMessage::Column::name);
    if (match == relation.columns.end())
      return reject_change(target,
                           fmt::format("column \"{}\" was dropped or renamed", column.name));
    // Either a later column had the name, or an earlier one was published, for some time.
    const RelationMessage::Column& sent = relation.columns[index];
    if (sent.name != column.name) {
      stale_oids_.insert(relation.table_oid);
      return make_error(
          ErrorCode::kUnavailable,
          "source table {} had another column at the index of \"{}\", and needs a reload",
          target.get_source().get_sql_name(), column.name);
    }
    if (sent.type_oid != column.type_oid || sent.type_modifier != column.type_modifier)
      return reject_change(target,
                           fmt::format("the type of column \"{}\" has changed", column.name));
  }
  if (has_other_key(target.get_source(), relation))
    return reject_change(target, "its key has changed");
  return {};
}

Result<ChangeApplier::PendingTable*> ChangeApplier::decode_row(std::string_view message) {
  RETURN_IF_ERROR(decode_row_message(message, row_));
  PendingTable* const pending = find_table(row_.table_oid);
  if (pending == nullptr) return nullptr;
  const TupleLayout& layout = pending->layout;
  const bool is_deletion = get_message_kind(message) == PgoutputMessageKind::kDelete;
  for (Tuple* tuple : {&row_.old_tuple, &row_.new_tuple}) {
    if (tuple == &row_.old_tuple ? tuple->empty() : is_deletion) continue;
    if (tuple->empty() || tuple->size() != layout.value_count) {
      return make_error(
          ErrorCode::kCorruption, "a row of source table {} has {} values; expected {}",
          pending->table->target.get_source().get_sql_name(), tuple->size(), layout.value_count);
    }
    tuple->resize(pending->table->target.get_source().columns.size());
  }
  for (size_t index = 0; !is_deletion && index < row_.old_tuple.size(); ++index) {
    if (row_.new_tuple[index].kind == TupleValue::Kind::kUnchanged &&
        row_.old_tuple[index].kind == TupleValue::Kind::kText) {
      row_.new_tuple[index] = row_.old_tuple[index];
    }
  }
  return pending;
}

Result<void> ChangeApplier::inspect_message(std::string_view message, size_t number) {
  if (get_message_kind(message) == PgoutputMessageKind::kTruncate) {
    ASSIGN_OR_RETURN(const std::vector<uint32_t> oids, decode_truncate_message(message));
    for (const uint32_t oid : oids) {
      if (PendingTable* pending = find_table(oid)) pending->truncation_number = number;
    }
    ++change_count_;
  } else if (is_identity_update(message)) {
    ASSIGN_OR_RETURN(PendingTable* const pending, decode_row(message));
    if (pending == nullptr || !has_unchanged_values(row_.new_tuple)) return {};
    for (const Tuple* tuple : {&row_.old_tuple, &row_.new_tuple})
      pending->moved_rows.track_key(join_key_texts(pending->table->target, *tuple));
  }
  return {};
}

Result<void> ChangeApplier::apply_message(std::string_view message, size_t number) {
  const PgoutputMessageKind kind = get_message_kind(message);
  if (!is_row_change(kind)) return {};
  ASSIGN_OR_RETURN(PendingTable* const pending, decode_row(message));
  if (pending == nullptr) return {};
  ++change_count_;
  if (number < pending->truncation_number) return {};
  if (auto& check = pending->table->filter_check; check && kind != PgoutputMessageKind::kDelete) {
    // An update whose old row is excluded would have been sent as an insert, with all values.
    for (const Tuple* tuple : {&row_.old_tuple, &row_.new_tuple}) {
      if (!tuple->empty() && check->add_row(*tuple)) RETURN_IF_ERROR(check_filter(*pending->table));
    }
  }
  RETURN_IF_ERROR(apply_row(kind, *pending));
  return changes_.get_size_bytes() < kMaxBufferBytes ? Result<void>() : stage_buffer();
}

Result<void> ChangeApplier::apply_row(PgoutputMessageKind kind, PendingTable& pending) {
  TargetTable& target = pending.table->target;
  MovedRows& moved_rows = pending.moved_rows;
  Tuple& tuple = row_.new_tuple;
  if (kind == PgoutputMessageKind::kInsert && has_unchanged_values(tuple)) {
    return reject_change(target,
                         "an update has moved a row into the publication's row filter without its "
                         "unchanged TOAST values, which needs REPLICA IDENTITY FULL");
  }
  if (target.get_key_indexes().empty()) {
    if (kind == PgoutputMessageKind::kInsert)
      return target.add_row(changes_, OperationKind::kInsert, tuple);
    return reject_change(target,
                         "an update or delete needs a primary key that is not deferrable, or "
                         "REPLICA IDENTITY USING INDEX");
  }
  if (kind == PgoutputMessageKind::kDelete) {
    if (moved_rows.has_tracked_keys())
      moved_rows.record_deletion(join_key_texts(target, row_.old_tuple));
    return target.add_row(changes_, OperationKind::kDelete, row_.old_tuple);
  }
  bool is_moved = false;
  if (!row_.old_tuple.empty() || moved_rows.has_tracked_keys()) {
    const Tuple& old_tuple = row_.old_tuple.empty() ? tuple : row_.old_tuple;
    const std::string old_key = join_key_texts(target, old_tuple);
    const std::string key = join_key_texts(target, tuple);
    is_moved = key != old_key;
    if (is_moved) RETURN_IF_ERROR(target.add_row(changes_, OperationKind::kDelete, old_tuple));
    moved_rows.record_write(old_key, old_tuple, key, tuple);
  }
  const bool is_partial = !is_moved && has_unchanged_values(tuple);
  return target.add_row(changes_, is_partial ? OperationKind::kUpdate : OperationKind::kUpsert,
                        tuple);
}

Result<void> ChangeApplier::check_filter(TableState& table) {
  if (!table.filter_check) return {};
  ASSIGN_OR_RETURN(const bool is_accepted, table.filter_check->check_rows());
  if (is_accepted) return {};
  const SourceTable& source = table.target.get_source();
  stale_oids_.insert(source.oid);
  return make_error(ErrorCode::kUnavailable,
                    "source table {} was published without its row filter, and needs a reload",
                    source.get_sql_name());
}

Result<void> ChangeApplier::stage_buffer() {
  RETURN_IF_ERROR(sink_.stage_changes(changes_));
  changes_.clear_rows();
  return {};
}

}  // namespace nyala
