#include "protocol/transaction_protocol.h"

#include "protocol/transaction_fields.h"

namespace nyala {
namespace {

// The flags above the allowed outcomes of a group.
constexpr uint64_t kCommutesFlag = 1 << 17;
constexpr uint64_t kReturnsRowFlag = 1 << 18;

}  // namespace

void visit_fields(auto& codec, MessageOf<TransactionRequest> auto& value) {
  codec.code_fields(value.timeout, value.header, value.steps, value.issued);
  visit_trailing_fields(codec, value.header);
  codec.code_fields(value.header.min_commit_time);
}
void visit_fields(auto& codec, MessageOf<TransactionResponse> auto& value) {
  codec.code_fields(value.server_clock, value.tablets, value.replies, value.errors,
                    value.is_working);
  codec.require_condition(value.tablets.size() == value.replies.size());
  for (auto& reply : value.replies) {
    codec.code_fields(reply.last_write_time, reply.last_row_growth_time, reply.is_unpurged);
  }
}
void visit_fields(auto& codec, MessageOf<Participant> auto& value) {
  codec.code_fields(value.table_id, value.tablet_id, value.replica_indexes);
  codec.require_condition(!value.replica_indexes.empty());
}
void visit_fields(auto& codec, MessageOf<ParticipantList> auto& value) {
  codec.code_fields(value.addresses, value.participants);
  codec.require_condition(!value.participants.empty());
  for (const Participant& participant : value.participants) {
    for (const uint32_t index : participant.replica_indexes) {
      codec.require_condition(index < value.addresses.size());
    }
  }
}

void append_group(std::string& output, const OperationGroup& group) {
  ByteWriter writer(output);
  writer.write_varint(group.batch_index);
  writer.write_varint((group.allowed_outcomes ? group.allowed_outcomes->get_bits() + 1 : 0) |
                      (group.commutes ? kCommutesFlag : 0) |
                      (group.returned_columns.empty() ? 0 : kReturnsRowFlag));
  if (!group.returned_columns.empty()) writer.write_string(group.returned_columns);
  writer.write_string(group.operations);
}

OperationGroup read_group(ByteReader& reader) {
  OperationGroup group{.batch_index = static_cast<uint32_t>(reader.read_varint())};
  const uint64_t flags = reader.read_varint();
  if (const uint64_t bits = flags % kCommutesFlag; bits != 0) {
    group.allowed_outcomes = OutcomeSet::from_bits(static_cast<uint32_t>(bits - 1));
  }
  group.commutes = (flags & kCommutesFlag) != 0;
  if ((flags & kReturnsRowFlag) != 0) group.returned_columns = reader.read_string();
  group.operations = reader.read_string();
  return group;
}

std::string encode_returned_columns(std::span<const ColumnId> columns) {
  std::string encoded;
  for (const ColumnId id : columns) ByteWriter(encoded).write_varint(id.value);
  return encoded;
}

Result<std::vector<ColumnId>> decode_returned_columns(const Schema& schema,
                                                      std::string_view encoded) {
  std::vector<ColumnId> columns;
  for (ByteReader reader(encoded); !reader.is_at_end();) {
    const ColumnId id{static_cast<uint32_t>(reader.read_varint())};
    if (reader.has_failed() || std::ranges::contains(columns, id)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the returned columns are malformed or not distinct: size={}",
                        encoded.size());
    }
    if (schema.find_column(id) == nullptr) {
      return make_error(ErrorCode::kSchemaMismatch,
                        "a returned column does not exist: column_id={} schema_version={}",
                        id.value, schema.version);
    }
    columns.push_back(id);
  }
  return columns;
}

Result<void> validate_stale_group(const Schema& schema, const OperationGroup& group) {
  if (group.allowed_outcomes && !group.commutes) return {};
  OperationReader reader;
  reader.reset_input(group.operations);
  while (reader.advance_run()) {
    if (!find_possible_outcomes(schema, reader).has_outcome(RowOutcome::kRowTooLarge)) continue;
    return make_error(ErrorCode::kSchemaMismatch,
                      "an unchecked row may exceed the row size limit under schema_version={}",
                      schema.version);
  }
  return {};
}

bool lists_other_participants(const SharedBytes& participants) {
  const auto list = decode_message<ParticipantList>(participants);
  return list && list->participants.size() > 1;
}

NYALA_INSTANTIATE_MESSAGE(TransactionRequest);
NYALA_INSTANTIATE_MESSAGE(TransactionResponse);
NYALA_INSTANTIATE_MESSAGE(ParticipantList);

}  // namespace nyala
