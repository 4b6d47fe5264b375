#include "ingest/kafka/message_decoder.h"

#include <nlohmann/json.hpp>

#include "common/data/hidden_key.h"
#include "ingest/kafka/kafka_consumer.h"
#include "interchange/import/file_converter.h"

namespace nyala {
namespace {

constexpr std::string_view kDeletionMember = "__deleted";
constexpr size_t kMaxCachedNameCount = 4 * kMaxColumnCount;
constexpr size_t kMaxCachedNameBytes = 256;
constexpr size_t kMaxCachedSchemaCount = 64;

/// For a number, a date or a timestamp in any of Debezium's encodings.
bool is_zero_value(std::string_view text) {
  return text.find_first_not_of("0.") == std::string_view::npos || text == "AA==" ||
         text == "1970-01-01Z" || text.starts_with("1970-01-01T00:00:00");
}

/// True for what Debezium writes in place of an unknown value of a column without a default.
bool is_filler_value(const JsonValue& value) {
  static constexpr auto kEmptyTexts = std::to_array<std::string_view>(
      {"false", "{}", "[]", "00000000-0000-0000-0000-000000000000"});
  return value.kind == JsonKind::kNull || is_zero_value(value.text) ||
         std::ranges::contains(kEmptyTexts, value.text);
}

}  // namespace

MessageDecoder::MessageDecoder(const DecoderTarget& target, const DecoderOptions& options)
    : target_(target),
      options_(options),
      row_(target.table, target.ignores_sql_rules),
      write_kind_(has_hidden_key(target.table->schema) ? OperationKind::kInsert
                                                       : OperationKind::kUpsert),
      converted_texts_(row_.get_schema().columns.size()) {
  const Schema& schema = row_.get_schema();
  const auto& rules = get_table()->sql_rules.column_types;
  for (size_t index = 0; index < schema.columns.size(); ++index) {
    const ColumnSchema& column = schema.columns[index];
    column_indexes_[column.name] = index;
    if (std::ranges::contains(get_primary_key(get_table()->schema), column.id))
      key_indexes_.push_back(index);
    const auto rule = std::ranges::find(rules, column.id, &SqlRules::ColumnType::column);
    sql_types_.emplace_back();
    if (rule != rules.end()) sql_types_.back() = parse_sql_type(rule->type_name);
  }
}

Result<void> MessageDecoder::decode_message(const KafkaMessage& message, uint32_t source_index,
                                            ProducerTraits& traits, ChangeBuffer& changes,
                                            const MessageCorrection& correction) {
  correction_ = correction;
  traits_ = &traits;
  has_uncertain_version_ = false;
  const bool is_debezium = options_.format == MessageFormat::kDebezium;
  if (const auto value = message.get_value()) {
    RETURN_IF_ERROR(is_debezium ? decode_envelope(*value) : decode_json(*value));
  } else if (is_debezium && row_.get_schema().version_column && !message.is_after_gap()) {
    // The tombstone repeats the deletion at the previous offset, but lacks the version by which
    // that may be outdated. A compaction of the topic leaves only the tombstone.
    return {};
  } else {
    row_.start_row(OperationKind::kDelete);
    // Without the feature, the partition's writes will replace every tombstone of their version. So
    // only Debezium's keys count, which are objects.
    const bool may_be_debezium = is_debezium || message.get_key().value_or("").starts_with('{');
    if (may_be_debezium || target_.has_provisional_tombstones) allow_restoration();
  }
  if (const Result<void> decoded = decode_key(message.get_key()); !decoded)
    return add_context(decoded.error(), "the value lacks a key column, and in the message's key");
  return changes.add_row(row_, source_index);
}

std::set<std::string> MessageDecoder::list_defaulted_columns() {
  std::set<std::string> names;
  for (const auto& [schema, encodings] : envelope_readers_.encodings) {
    for (const auto& [name, encoding] : encodings) {
      if (encoding.may_replace_null && find_column_index(name)) names.insert(name);
    }
  }
  return names;
}

Result<MessageDecoder::Payload> MessageDecoder::read_payload(std::string_view text,
                                                             PayloadReaders& readers) const {
  ASSIGN_OR_RETURN(const Members members, readers.outer.read_object(text));
  const JsonValue inner = find_member(members, "payload");
  if (inner.kind != JsonKind::kObject) return Payload{members};
  const JsonValue schema = find_member(members, "schema");
  const bool is_wrapper = members.size() == 2 && schema.kind == JsonKind::kObject &&
                          row_.get_schema().find_column("schema") == nullptr;
  if (!is_wrapper && options_.format != MessageFormat::kDebezium) return Payload{members};
  Payload payload;
  ASSIGN_OR_RETURN(payload.members, readers.inner.read_object(inner.text));
  if (schema.kind == JsonKind::kNull) return payload;
  auto entry = readers.encodings.find(schema.text);
  if (entry == readers.encodings.end()) {
    ASSIGN_OR_RETURN(FieldEncodings encodings, parse_connect_schema(schema.text));
    if (readers.encodings.size() == kMaxCachedSchemaCount) readers.encodings.clear();
    entry = readers.encodings.emplace(schema.text, std::move(encodings)).first;
  }
  payload.encodings = &entry->second;
  return payload;
}

Result<void> MessageDecoder::decode_json(std::string_view value) {
  ASSIGN_OR_RETURN(const Payload payload, read_payload(value, envelope_readers_));
  const JsonValue flag = find_member(payload.members, kDeletionMember);
  if (flag.kind != JsonKind::kNull && flag.text != "true" && flag.text != "false") {
    return make_error(ErrorCode::kInvalidArgument, "{} must be true or false, not {}",
                      kDeletionMember, quote_excerpt(flag.text));
  }
  // Debezium's ExtractNewRecordState writes the flag as a string.
  return decode_row(flag.text == "true" ? OperationKind::kDelete : write_kind_, payload,
                    /*has_fillers=*/flag.kind == JsonKind::kString);
}

Result<void> MessageDecoder::decode_envelope(std::string_view value) {
  ASSIGN_OR_RETURN(const Payload envelope, read_payload(value, envelope_readers_));
  const std::string_view operation = find_member(envelope.members, "op").text;
  const bool is_deletion = operation == "d";
  if (!is_deletion && operation != "c" && operation != "r" && operation != "u") {
    return make_error(ErrorCode::kInvalidArgument, "expected \"op\" to be c, r, u or d, not {}{}",
                      quote_excerpt(operation),
                      operation == "t" ? ": a truncation is not applied" : "");
  }
  const std::string_view image_name = is_deletion ? "before" : "after";
  const JsonValue image = find_member(envelope.members, image_name);
  const Result<Members> members = is_deletion && image.kind == JsonKind::kNull
                                      ? Members()
                                      : row_reader_.read_object(image.text);
  if (!members) return add_context(members.error(), image_name);
  OperationKind kind = is_deletion ? OperationKind::kDelete : write_kind_;
  if (operation == "u") {
    kind = OperationKind::kUpsert;
    RETURN_IF_ERROR(check_unchanged_key(find_member(envelope.members, "before"), *members));
  }
  return decode_row(kind, {*members, envelope.encodings}, /*has_fillers=*/true);
}

Result<void> MessageDecoder::check_unchanged_key(const JsonValue& before, Members after) {
  if (before.kind == JsonKind::kNull) return {};
  ASSIGN_OR_RETURN(const Members members, key_readers_.outer.read_object(before.text));
  for (const auto& [name, old_value] : members) {
    if (old_value.kind == JsonKind::kNull || !is_key(find_column_index(name))) continue;
    const JsonValue new_value = find_member(after, name);
    if (new_value.kind == JsonKind::kNull || new_value.text == old_value.text) continue;
    return make_error(ErrorCode::kUnsupported, "the update changes key column {:?} from {} to {}",
                      name, quote_excerpt(old_value.text), quote_excerpt(new_value.text));
  }
  return {};
}

Result<void> MessageDecoder::decode_row(OperationKind kind, const Payload& payload,
                                        bool has_fillers) {
  row_.start_row(kind);
  const bool is_deletion = kind == OperationKind::kDelete;
  update_key_encodings(payload);
  if (!is_deletion) restore_deleted_row();
  std::optional<std::string_view> unknown_name;
  bool has_known_member = false;
  for (const JsonMember& member : payload.members) {
    if (member.name == kDeletionMember) continue;
    const std::optional<size_t> index = find_column_index(member.name);
    if (!index) {
      unknown_name = unknown_name.value_or(member.name);
      continue;
    }
    has_known_member = true;
    if (is_deletion &&
        (member.value.kind == JsonKind::kNull || is_unavailable_value(member.value))) {
      continue;
    }
    RETURN_IF_ERROR(is_deletion && has_fillers && !is_key(index)
                        ? set_deletion_version(*index, member, payload)
                        : set_cell(*index, member, payload.encodings));
  }
  if (const Schema& schema = row_.get_schema();
      is_deletion && (has_fillers || target_.has_provisional_tombstones) && schema.version_column &&
      !row_.has_value(schema.find_column(schema.version_column) - schema.columns.data())) {
    allow_restoration();
  }
  if (!unknown_name || is_deletion || (has_known_member && options_.ignores_unknown_columns))
    return {};
  return make_error(ErrorCode::kInvalidArgument, "the table has no column {}{}",
                    quote_excerpt(*unknown_name),
                    has_known_member ? "; add it, or pass --ignore-unknown-columns"
                                     : ", and none for any other member");
}

void MessageDecoder::allow_restoration() {
  if (!row_.get_schema().version_column || !options_.may_repeat_deletions) return;
  traits_->omits_deletion_versions = true;
  if (target_.has_provisional_tombstones) row_.use_provisional_tombstones();
}

void MessageDecoder::restore_deleted_row() {
  if (!traits_->omits_deletion_versions || !options_.may_repeat_deletions ||
      correction_.is_late_copy.value_or(false)) {
    return;
  }
  if (target_.has_provisional_tombstones) row_.use_provisional_tombstones();
  // Debezium repeats its events only in their order.
  if (correction_.is_late_copy.has_value() || options_.format == MessageFormat::kDebezium ||
      !target_.has_provisional_tombstones) {
    row_.replace_equal_tombstone();
  }
}

Result<void> MessageDecoder::set_deletion_version(size_t index, const JsonMember& member,
                                                  const Payload& payload) {
  if (!row_.is_used(index) || is_zero_value(member.value.text)) return {};
  const FieldEncodings* const encodings = payload.encodings;
  const bool has_schema = encodings != nullptr && encodings->contains(member.name);
  if (has_schema ? encodings->at(member.name).default_text == member.value.text
                 : has_only_fillers(payload.members, index)) {
    return {};
  }
  RETURN_IF_ERROR(set_cell(index, member, encodings));
  if (has_schema) return {};
  row_.omit_value(index, view_value(target_.default_version));
  has_uncertain_version_ = row_.has_value(index);
  return {};
}

bool MessageDecoder::has_only_fillers(Members members, size_t version_index) {
  bool has_other_column = false;
  for (const auto& [name, value] : members) {
    const std::optional<size_t> index = find_column_index(name);
    // ExtractNewRecordState adds members with that prefix.
    if (index == version_index || is_key(index) || name.starts_with("__")) continue;
    if (!is_filler_value(value)) return false;
    has_other_column = true;
  }
  return has_other_column;
}

void MessageDecoder::update_key_encodings(const Payload& payload) {
  FieldEncodings& key_encodings = traits_->key_encodings;
  key_encodings.clear();
  if (payload.encodings == nullptr) return;
  for (const auto& [name, encoding] : *payload.encodings) {
    if (!(encoding.time_unit || encoding.scale) || !is_key(find_column_index(name))) continue;
    FieldEncoding& key_encoding = key_encodings[name] = encoding;
    key_encoding.default_text.reset();
    key_encoding.may_replace_null = false;
  }
}

Result<void> MessageDecoder::decode_key(std::optional<std::string_view> key) {
  if (!key ||
      std::ranges::all_of(key_indexes_, [&](size_t index) { return row_.has_value(index); }))
    return {};
  const FieldEncodings* const value_encodings =
      traits_->key_encodings.empty() ? nullptr : &traits_->key_encodings;
  if (key_indexes_.size() == 1 && !key->starts_with('{')) {
    if (!key->starts_with('"')) return row_.set_text(key_indexes_[0], *key);
    ASSIGN_OR_RETURN(const Members elements,
                     key_readers_.outer.read_array(fmt::format("[{}]", *key)));
    const std::string& name = row_.get_schema().columns[key_indexes_[0]].name;
    for (const JsonMember& element : elements)
      RETURN_IF_ERROR(set_cell(key_indexes_[0], {name, element.value}, value_encodings));
    return {};
  }
  ASSIGN_OR_RETURN(const Payload payload, read_payload(*key, key_readers_));
  for (const JsonMember& member : payload.members) {
    const std::optional<size_t> index = find_column_index(member.name);
    if (!is_key(index) || row_.has_value(*index)) continue;
    RETURN_IF_ERROR(set_cell(*index, member,
                             payload.encodings != nullptr ? payload.encodings : value_encodings));
  }
  return {};
}

std::optional<size_t> MessageDecoder::find_column_index(std::string_view name) {
  if (const auto entry = column_indexes_.find(name); entry != column_indexes_.end())
    return entry->second;
  std::optional<size_t> index;
  if (const ColumnSchema* column = match_column(row_.get_schema(), std::string(name)))
    index = column - row_.get_schema().columns.data();
  if (column_indexes_.size() < kMaxCachedNameCount && name.size() <= kMaxCachedNameBytes)
    column_indexes_.emplace(name, index);
  return index;
}

Result<void> MessageDecoder::set_cell(size_t index, const JsonMember& member,
                                      const FieldEncodings* encodings) {
  const JsonValue& value = member.value;
  if (!row_.is_used(index)) return {};
  if (value.kind == JsonKind::kNull) return row_.set_null(index);
  if (is_unavailable_value(value)) {
    // The message's key may have a key column.
    if (is_key(index)) return {};
    if (const ColumnValues* values = correction_.earlier_values;
        values != nullptr && values->contains(index)) {
      row_.set_stored_value(index, view_value(values->at(index)));
    } else {
      row_.require_existing_row();
    }
    return {};
  }
  const ColumnSchema& column = row_.get_schema().columns[index];
  const std::optional<SqlType>& sql_type = sql_types_[index];
  Result<std::optional<std::string>> converted;
  if (options_.format == MessageFormat::kDebezium || encodings != nullptr) {
    const bool has_schema = encodings != nullptr && encodings->contains(member.name);
    converted =
        decode_debezium_value(value, column.type, sql_type,
                              has_schema ? encodings->at(member.name) : options_.default_encoding);
  } else if (value.kind == JsonKind::kString && sql_type && !sql_type->is_array &&
             sql_type->name.starts_with("json")) {
    converted = nlohmann::json(value.text).dump();
  }
  if (converted && !*converted && value.kind >= JsonKind::kArray)
    converted = minify_json(value.text);
  if (!converted) {
    return add_context(converted.error(), fmt::format("column {:?}, value {}", column.name,
                                                      quote_excerpt(value.text)));
  }
  if (!*converted) return row_.set_text(index, value.text);
  converted_texts_[index] = **std::move(converted);
  return row_.set_text(index, converted_texts_[index]);
}

}  // namespace nyala
