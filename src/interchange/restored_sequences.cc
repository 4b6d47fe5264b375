#include "interchange/restored_sequences.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <arrow/api.h>

#include <map>
#include <random>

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

/// Moves next_value beyond `used_value`, unless that would leave the range of the sequence.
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
}

}  // namespace

Result<pb::SqlRules> complete_sequences(const pb::TableDefinition& table) {
  ASSIGN_OR_RETURN(const Schema schema, decode_schema(table.schema()));
  pb::SqlRules rules = table.sql_rules();
  if (rules.sequences().empty()) add_unrecorded_sequences(schema, rules);
  return rules;
}

Result<pb::SqlRules> position_sequences(const pb::TableDefinition& table, const InputFile& file,
                                        const pb::BackupManifest& manifest,
                                        const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(const Schema schema, decode_schema(table.schema()));
  ASSIGN_OR_RETURN(pb::SqlRules rules, complete_sequences(table));
  if (rules.sequences().empty()) return rules;
  std::random_device random;
  for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
    sequence.set_next_value(
        std::clamp(sequence.has_first_value() ? sequence.first_value() : sequence.start_value(),
                   sequence.min_value(), sequence.max_value()));
    for (const pb::SequenceValue& reserved : manifest.sequences()) {
      if (reserved.sequence_id() == sequence.sequence_id() && reserved.has_value())
        skip_used_value(reserved.value(), sequence);
    }
    sequence.set_sequence_id(std::uniform_int_distribution<uint64_t>(1)(random));
  }
  const auto skip_stored_values = [&](const InputBatch& batch) -> Result<void> {
    for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
      const ColumnSchema* column = schema.find_column(ColumnId{sequence.column_id()});
      if (column == nullptr || !is_integer(column->type) || sequence.cycles()) continue;
      const auto values =
          convert_from_arrow(batch.rows->GetColumnByName(column->name), column->type);
      if (!values) return std::unexpected(values.error().error);
      for (size_t row = 0; row < values->get_row_count(); ++row) {
        if (!values->is_null(row)) skip_used_value(values->get_int64(row), sequence);
      }
    }
    return {};
  };
  RETURN_IF_ERROR(process_file(
      file, "Reading " + file.path, observer,
      [](const InputBatch& batch) -> Result<InputBatch> { return batch; }, skip_stored_values));
  return rules;
}

void merge_shared_sequences(std::span<pb::SqlRules* const> table_rules) {
  std::map<std::string, std::vector<pb::SqlRules::Sequence*>> uses_by_name;
  for (pb::SqlRules* rules : table_rules) {
    for (pb::SqlRules::Sequence& sequence : *rules->mutable_sequences()) {
      if (!sequence.name().empty()) uses_by_name[sequence.name()].push_back(&sequence);
    }
  }
  const auto get_progress = [](const pb::SqlRules::Sequence* sequence) {
    return Int128{sequence->next_value()} * sequence->increment();
  };
  for (const auto& [name, uses] : uses_by_name) {
    const int64_t next_value = std::ranges::max(uses, {}, get_progress)->next_value();
    for (pb::SqlRules::Sequence* sequence : uses) sequence->set_next_value(next_value);
  }
}

void reuse_restored_sequences(const pb::BackupManifest& manifest,
                              const pb::ListTablesResponse& cluster, pb::SqlRules& rules) {
  for (pb::SqlRules::Sequence& sequence : *rules.mutable_sequences()) {
    if (!sequence.is_owned() || !sequence.identity().empty()) continue;
    const auto find_use = [&](const pb::TableDefinition& table) {
      const auto& sequences = table.sql_rules().sequences();
      const auto use = std::ranges::find(sequences, sequence.name(), &pb::SqlRules::Sequence::name);
      return use == sequences.end() ? nullptr : &*use;
    };
    bool has_owner = false;
    bool has_former_user = false;
    for (const auto& entry : cluster.tables()) {
      const pb::SqlRules::Sequence* use = find_use(entry.table());
      if (use == nullptr) continue;
      has_owner |= use->is_owned();
      const Int128 lead = Int128{use->first_value()} - sequence.next_value();
      if (use->increment() != sequence.increment() || lead * sequence.increment() < 0) continue;
      has_former_user |= std::ranges::any_of(manifest.tables(), [&](const auto& source) {
        return source.definition().name() == entry.table().name() && find_use(source.definition());
      });
    }
    sequence.set_is_owned(has_owner || !has_former_user);
  }
}

}  // namespace nyala
