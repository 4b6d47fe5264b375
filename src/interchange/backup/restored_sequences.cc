#include "interchange/backup/restored_sequences.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <arrow/api.h>

#include <map>
#include <random>

#include "interchange/backup/logged_names.h"
#include "interchange/backup/logged_sequences.h"
#include "interchange/backup/rule_dependencies.h"
#include "interchange/table_names.h"
#include "protocol/ddl_payload.h"
#include "protocol/sql_rules_message.h"

namespace nyala {
namespace {

bool is_integer(Type type) {
  return type.kind >= TypeKind::kInt16 && type.kind <= TypeKind::kInt64;
}

/// Manifests before format version 4 have no sequences in their rules. This gives each serial and
/// identity column one with PostgreSQL's default options.
void add_unrecorded_sequences(const Schema& schema, pb::SqlRules& rules) {
  for (const pb::SqlRules::Default& rule : rules.defaults()) {
    const ColumnSchema* column = schema.find_column(ColumnId{rule.column_id()});
    std::string_view name = rule.expression();
    const bool is_identity = name.empty() && rule.constant().empty();
    const bool is_serial = absl::ConsumePrefix(&name, "nextval('") &&
                           absl::ConsumeSuffix(&name, "'::regclass)") && name.contains('.');
    if (column == nullptr || !is_integer(column->type) || !(is_identity || is_serial)) continue;
    // The default of a domain has no expression either.
    if (find_user_type(*column, rules) != nullptr) continue;
    pb::SqlRules::Sequence& sequence = *rules.add_sequences();
    sequence.set_column_id(rule.column_id());
    if (is_serial) sequence.set_name(absl::StrReplaceAll(name, {{"''", "'"}}));
    sequence.set_identity(is_identity ? "BY DEFAULT" : "");
    sequence.set_is_owned(true);
    sequence.set_type(format_as(column->type));
    sequence.set_start_value(1);
    sequence.set_increment(1);
    sequence.set_min_value(1);
    sequence.set_max_value(static_cast<int64_t>(get_integer_range(column->type).max));
    sequence.set_cache_size(1);
  }
}

/// Moves next_value beyond `used_value`, or sets is_exhausted if that would leave the range.
void skip_used_value(int64_t used_value, pb::SqlRules::Sequence& sequence) {
  const Int128 distance = Int128{used_value} - sequence.next_value();
  if (used_value < sequence.min_value() || used_value > sequence.max_value() ||
      distance * sequence.increment() < 0) {
    return;
  }
  const Int128 next_value =
      sequence.next_value() + (distance / sequence.increment() + 1) * sequence.increment();
  sequence.set_next_value(static_cast<int64_t>(
      std::clamp<Int128>(next_value, sequence.min_value(), sequence.max_value())));
  sequence.set_is_exhausted(next_value != sequence.next_value());
}

Result<void> skip_stored_values(BlockingClient& client, const TableHandle& table,
                                pb::SqlRules::Sequence& sequence) {
  const ColumnId column_id{sequence.column_id()};
  ASSIGN_OR_RETURN(ScanPlan plan, make_projection_plan(table->schema, {&column_id, 1}));
  const auto scanner = client.open_scanner(table, std::move(plan), {.may_reject = false});
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<ColumnBatch> batch, client.read_batch(*scanner));
    if (!batch) return {};
    const Column& values = batch->columns[0];
    for (size_t row = 0; row < batch->row_count; ++row) {
      if (!values.is_null(row)) skip_used_value(values.get_int64(row), sequence);
    }
  }
}

/// Returns the name in the form of a table name.
std::string get_full_name(const pb::SqlRules::Sequence& sequence) {
  const auto [schema_name, name] = split_qualified_name(sequence.name());
  return join_table_name(schema_name, name);
}

std::string get_sequence_label(const pb::TableDefinition& table, const Schema& schema,
                               const pb::SqlRules::Sequence& sequence) {
  if (!sequence.name().empty()) return get_full_name(sequence);
  return table.name() + '.' + schema.find_column(ColumnId{sequence.column_id()})->name;
}

/// True if PostgreSQL may have generated the sequence's name for a column of the table.
bool has_table_prefix(const pb::SqlRules::Sequence& sequence, const std::string& table_name) {
  return get_full_name(sequence).starts_with(table_name + '_') && sequence.name().contains("_seq");
}

bool shows_table_schema(const pb::SqlRules::Sequence& sequence, const std::string& table_name,
                        bool is_ownership_guessed) {
  return is_ownership_guessed ? has_table_prefix(sequence, table_name) : sequence.is_owned();
}

/// True if the sequence has the name that PostgreSQL generates for its own column.
bool has_generated_name(const pb::SqlRules::Sequence& sequence, const pb::TableDefinition& table) {
  const Result<Schema> schema = decode_schema(table.schema());
  const ColumnSchema* column =
      schema ? schema->find_column(ColumnId{sequence.column_id()}) : nullptr;
  return column != nullptr &&
         get_full_name(sequence).starts_with(fmt::format("{}_{}_seq", table.name(), column->name));
}

std::string make_sequence_literal(const std::string& sequence_name) {
  return fmt::format("'{}'::regclass", absl::StrReplaceAll(sequence_name, {{"'", "''"}}));
}

/// True if the sequence's column is an integer whose default is the unchanged result of nextval.
bool stores_sequence_values(const Schema& schema, const pb::SqlRules& rules,
                            const pb::SqlRules::Sequence& sequence) {
  const ColumnSchema* column = schema.find_column(ColumnId{sequence.column_id()});
  if (column == nullptr || !is_integer(column->type)) return false;
  const auto remove_casts = [](std::string_view expression) {
    return absl::StrReplaceAll(
        expression,
        {{"(", ""}, {")", ""}, {"::smallint", ""}, {"::integer", ""}, {"::bigint", ""}});
  };
  const std::string call = remove_casts("nextval" + make_sequence_literal(sequence.name()));
  return !sequence.identity().empty() ||
         std::ranges::any_of(rules.defaults(), [&](const auto& rule) {
           return rule.column_id() == sequence.column_id() &&
                  remove_casts(rule.expression()) == call;
         });
}

bool uses_sequence(const pb::TableDefinition& table, const std::string& sequence_name) {
  const pb::SqlRules& rules = table.sql_rules();
  if (!rules.sequences().empty())
    return std::ranges::contains(rules.sequences(), sequence_name, &pb::SqlRules::Sequence::name);
  const std::string literal = make_sequence_literal(sequence_name);
  return std::ranges::any_of(rules.defaults(),
                             [&](const auto& rule) { return rule.expression().contains(literal); });
}

/// Before version 0.4.0, the rules do not say which dot of a table's name ends the name of its
/// schema. An owned sequence shows it, since PostgreSQL keeps that in the table's schema.
void resolve_schema_name(const std::string& table_name, bool is_ownership_guessed,
                         pb::SqlRules& rules) {
  const size_t dot = table_name.find('.');
  const std::string first_name = dot == std::string::npos ? "public" : table_name.substr(0, dot);
  for (const pb::SqlRules::Sequence& sequence : rules.sequences()) {
    const std::string schema_name = split_qualified_name(sequence.name()).first;
    if (schema_name != first_name && dot != std::string::npos &&
        shows_table_schema(sequence, table_name, is_ownership_guessed)) {
      rules.mutable_details()->set_schema_name(schema_name);
    }
  }
  const std::string& schema_name =
      rules.details().schema_name().empty() ? first_name : rules.details().schema_name();
  for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
    if (!sequence.name().empty() && split_qualified_name(sequence.name()).first != schema_name) {
      sequence.set_is_owned(false);
    }
  }
}

/// Ascends with the number of used values.
std::pair<Int128, bool> get_progress(const pb::SqlRules::Sequence& sequence, int64_t next_value) {
  return {Int128{next_value} * sequence.increment(), sequence.is_exhausted()};
}

}  // namespace

Result<std::vector<std::string>> list_unrecorded_sequences(const pb::TableDefinition& table) {
  std::vector<std::string> labels;
  pb::SqlRules rules = table.sql_rules();
  if (!rules.sequences().empty()) return labels;
  ASSIGN_OR_RETURN(const Schema schema, decode_schema(table.schema()));
  add_unrecorded_sequences(schema, rules);
  for (const pb::SqlRules::Sequence& sequence : rules.sequences())
    labels.push_back(get_sequence_label(table, schema, sequence));
  return labels;
}

Result<bool> has_sequence_in_own_schema(const pb::TableDefinition& table) {
  ASSIGN_OR_RETURN(const Schema schema, decode_schema(table.schema()));
  pb::SqlRules rules = table.sql_rules();
  const bool has_no_sequences = rules.sequences().empty();
  if (has_no_sequences) add_unrecorded_sequences(schema, rules);
  return std::ranges::any_of(rules.sequences(),
                             std::bind_back(shows_table_schema, table.name(), has_no_sequences));
}

Result<pb::SqlRules> complete_sequences(const pb::TableDefinition& table,
                                        const pb::BackupManifest& manifest,
                                        const SequenceClauses& logged_clauses) {
  ASSIGN_OR_RETURN(const Schema schema, decode_schema(table.schema()));
  pb::SqlRules rules = table.sql_rules();
  const bool has_no_sequences = rules.sequences().empty();
  if (has_no_sequences) {
    add_unrecorded_sequences(schema, rules);
    for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
      const auto supplied =
          logged_clauses.supplied_options.find(get_sequence_label(table, schema, sequence));
      if (supplied != logged_clauses.supplied_options.end()) {
        const bool is_column_sequence =
            sequence.name().empty() || has_generated_name(sequence, table);
        const Result<void> result =
            apply_supplied_options(supplied->second, table.name(), is_column_sequence, sequence);
        if (!result) return add_context(result.error(), "--sequence " + supplied->first);
        continue;
      }
      const std::string& column_name = schema.find_column(ColumnId{sequence.column_id()})->name;
      RETURN_IF_ERROR(apply_logged_options(manifest, logged_clauses, table, column_name, sequence));
    }
  }
  // The first record of a sequence creates it. Before version 0.4.0, only its name shows its
  // column.
  std::ranges::stable_partition(*rules.mutable_sequences(), [&](const auto& sequence) {
    return !sequence.identity().empty() ||
           (!sequence.has_first_value() && has_generated_name(sequence, table));
  });
  if (rules.details().schema_name().empty()) {
    if (const auto schema_name = find_logged_schema_name(manifest, table))
      rules.mutable_details()->set_schema_name(*schema_name);
  }
  resolve_schema_name(table.name(), /*is_ownership_guessed=*/has_no_sequences, rules);
  return rules;
}

Result<pb::SqlRules> position_sequences(BlockingClient& client, const pb::TableDefinition& table,
                                        const TableHandle& loaded_table,
                                        const pb::BackupManifest& manifest,
                                        const SequenceClauses& logged_clauses,
                                        const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(const Schema schema, decode_schema(table.schema()));
  ASSIGN_OR_RETURN(pb::SqlRules rules, complete_sequences(table, manifest, logged_clauses));
  if (rules.sequences().empty()) return rules;
  std::random_device random;
  std::vector<pb::SqlRules::Sequence*> stored_sequences;
  for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
    sequence.set_next_value(
        std::clamp(sequence.has_first_value() ? sequence.first_value() : sequence.start_value(),
                   sequence.min_value(), sequence.max_value()));
    // ALTER SEQUENCE may have extended the range since an earlier restore.
    if (sequence.is_exhausted()) skip_used_value(sequence.next_value(), sequence);
    bool is_position_known = sequence.has_first_value();
    for (const pb::SequenceValue& reserved : manifest.sequences()) {
      if (reserved.sequence_id() != sequence.sequence_id() || !reserved.has_value()) continue;
      is_position_known = true;
      // ALTER SEQUENCE may have moved a bound past the reserved value.
      const int64_t value =
          std::clamp(reserved.value(), sequence.min_value(), sequence.max_value());
      if (sequence.cycles()) sequence.set_next_value(value);
      skip_used_value(value, sequence);
    }
    const ColumnSchema* column = schema.find_column(ColumnId{sequence.column_id()});
    // Before version 0.4.0, a backup lacks the value of a RESTART, and may lack the reservations.
    const bool has_only_column =
        !is_position_known && column != nullptr && is_integer(column->type);
    if (has_only_column || stores_sequence_values(schema, rules, sequence)) {
      if (!sequence.cycles()) stored_sequences.push_back(&sequence);
    } else if (!sequence.cycles() &&
               std::ranges::contains(manifest.unconfirmed_sequence_ids(), sequence.sequence_id())) {
      // Neither the masters nor the column tell which values are in use.
      skip_used_value(sequence.increment() > 0 ? sequence.max_value() : sequence.min_value(),
                      sequence);
      observer.report_notice(
          fmt::format("sequence {} counts as exhausted, because a recovery of the masters may have "
                      "lost its values: call setval with the last value in use",
                      sequence.name()));
    }
    sequence.set_sequence_id(std::uniform_int_distribution<uint64_t>(1)(random));
  }
  for (pb::SqlRules::Sequence* sequence : stored_sequences)
    RETURN_IF_ERROR(skip_stored_values(client, loaded_table, *sequence));
  return rules;
}

void merge_shared_sequences(std::span<pb::SqlRules* const> table_rules) {
  std::map<std::string, std::vector<pb::SqlRules::Sequence*>> uses_by_name;
  for (pb::SqlRules* rules : table_rules) {
    for (pb::SqlRules::Sequence& sequence : *rules->mutable_sequences()) {
      if (!sequence.name().empty()) uses_by_name[sequence.name()].push_back(&sequence);
    }
  }
  for (const auto& [name, uses] : uses_by_name) {
    const pb::SqlRules::Sequence* furthest = std::ranges::max(uses, {}, [](const auto* sequence) {
      return get_progress(*sequence, sequence->next_value());
    });
    for (pb::SqlRules::Sequence* sequence : uses) {
      sequence->set_sequence_id(furthest->sequence_id());
      sequence->set_next_value(furthest->next_value());
      sequence->set_is_exhausted(furthest->is_exhausted());
    }
  }
}

void reuse_restored_sequences(const pb::BackupManifest& manifest,
                              const pb::ListTablesResponse& cluster,
                              const pb::TableDefinition& definition, pb::SqlRules& rules) {
  for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
    if (!sequence.is_owned() || !sequence.identity().empty()) continue;
    const auto is_former_user = [&](const pb::BackupManifest::Table& source) {
      return uses_sequence(source.definition(), sequence.name());
    };
    const auto find_use = [&](const pb::TableDefinition& table) {
      const auto& sequences = table.sql_rules().sequences();
      const auto use = std::ranges::find(sequences, sequence.name(), &pb::SqlRules::Sequence::name);
      return use == sequences.end() ? nullptr : &*use;
    };
    bool has_owner = false;
    bool has_unrelated_owner = false;
    bool has_former_user = false;
    for (const auto& entry : cluster.tables()) {
      const pb::SqlRules::Sequence* use = find_use(entry.table());
      if (use == nullptr) continue;
      const bool was_user = std::ranges::any_of(manifest.tables(), [&](const auto& source) {
        return source.definition().name() == entry.table().name() && is_former_user(source);
      });
      has_owner |= use->is_owned();
      has_unrelated_owner |= use->is_owned() && !was_user;
      has_former_user |=
          was_user && use->increment() == sequence.increment() &&
          get_progress(*use, use->first_value()) >= get_progress(sequence, sequence.next_value());
    }
    if (!definition.sql_rules().sequences().empty() || has_generated_name(sequence, definition)) {
      sequence.set_is_owned(has_owner || !has_former_user);
    } else if (!has_unrelated_owner) {
      // Without a recorded owner, a sequence is this table's only if nothing shows otherwise.
      sequence.set_is_owned(
          std::ranges::count_if(manifest.tables(), is_former_user) == 1 &&
          !std::ranges::contains(cluster.sql_objects().relation_names(), get_full_name(sequence)));
    }
  }
}

pb::SqlRules predict_sequence_ids(const pb::ListTablesResponse& cluster, pb::SqlRules rules) {
  for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
    const auto is_user = [&](const auto& entry) {
      return uses_sequence(entry.table(), sequence.name());
    };
    sequence.set_first_value(sequence.next_value());
    sequence.set_sequence_id(
        derive_sequence_id(split_qualified_name(sequence.name()).second, sequence.sequence_id()));
    sequence.set_is_unconfirmed(
        sequence.name().empty() || std::ranges::any_of(cluster.tables(), is_user) ||
        std::ranges::contains(cluster.sql_objects().relation_names(), get_full_name(sequence)));
  }
  return rules;
}

}  // namespace nyala
