#include "tserver/write/received_write.h"

#include "common/check.h"
#include "exec/plan/feature_checks.h"
#include "tablet/tablet_command.h"
#include "tablet/transaction/transaction_body.h"

namespace nyala {
namespace {

/// A larger payload gets its own allocation. A shared one stays in memory until the last of its
/// entries is released, and no account covers the rest of it.
constexpr size_t kMaxSharedBytes = 4 << 10;

Result<void> check_schema_version(const TabletDescriptor& descriptor, TabletId tablet_id,
                                  uint32_t schema_version) {
  const bool is_newer = schema_version > descriptor.schema->version;
  if (!is_newer && schema_version >= descriptor.min_write_version) return {};
  return make_error(is_newer ? ErrorCode::kReplicaLagging : ErrorCode::kSchemaMismatch,
                    "tablet {} has schema version {} and the write has version {}", tablet_id,
                    descriptor.schema->version, schema_version);
}

Result<void> append_write(std::string& output, const TabletDescriptor& descriptor,
                          const VersionGate& gate, const TabletWrite& write) {
  RETURN_IF_ERROR(check_schema_version(descriptor, write.tablet_id, write.schema_version));
  RETURN_IF_ERROR(validate_tablet_operations(descriptor, write.operations.get_view()));
  RETURN_IF_ERROR(check_operation_features(gate, write.operations.get_view()));
  append_command(output, WriteCommand{write.identity, descriptor.schema->version,
                                      write.operations.get_view()});
  return {};
}

Result<void> validate_returned_row(const Schema& schema, const TransactionHeader& header,
                                   const TabletStep& step, const OperationGroup& group) {
  RETURN_IF_ERROR(decode_returned_columns(schema, group.returned_columns));
  ByteReader reader(step.operations.get_view());
  read_group(reader);
  if (header.step == TransactionStep::kExecute && step.staged_chunk_count == 0 &&
      reader.is_at_end() && validate_operations(schema, group.operations).value_or(0) == 1) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "only a transaction of one row can return columns: tablet_id={}",
                    step.tablet_id);
}

Result<void> append_step(std::string& output, const TabletDescriptor& descriptor,
                         const VersionGate& gate, const TransactionHeader& header, TabletStep step,
                         size_t max_mark_bytes) {
  if (header.step != TransactionStep::kPrepare || header.is_decided_in_catalog)
    step.participants = {};
  if (header.is_one_round) RETURN_IF_ERROR(gate.check_feature(kOneRoundCommitFeature));
  RETURN_IF_ERROR(check_schema_version(descriptor, step.tablet_id, step.schema_version));
  for (ByteReader reader(step.operations.get_view()); !reader.is_at_end();) {
    const OperationGroup group = read_group(reader);
    if (reader.has_failed()) {
      return make_error(ErrorCode::kInvalidArgument, "malformed operation group: tablet_id={}",
                        step.tablet_id);
    }
    RETURN_IF_ERROR(validate_tablet_operations(descriptor, group.operations));
    RETURN_IF_ERROR(check_operation_features(gate, group.operations));
    if (!group.returned_columns.empty())
      RETURN_IF_ERROR(validate_returned_row(*descriptor.schema, header, step, group));
    if (step.schema_version != descriptor.schema->version) {
      RETURN_IF_ERROR(validate_stale_group(*descriptor.schema, group));
    }
  }
  step.schema_version = descriptor.schema->version;
  append_command(output,
                 TransactionCommand{
                     .header = header, .step = std::move(step), .max_mark_bytes = max_mark_bytes});
  return {};
}

bool has_stored_values(std::string_view operations) {
  OperationReader reader;
  for (reader.reset_input(operations); reader.advance_run();) {
    const WriteSpec& spec = reader.get_spec();
    const bool is_check = spec.kind == OperationKind::kUpdate && spec.program.empty() &&
                          std::ranges::all_of(spec.assignments, [](const Assignment& assignment) {
                            return assignment.update_action == UpdateAction::kKeep;
                          });
    if (spec.kind != OperationKind::kDelete && !is_check) return true;
    while (reader.advance_row()) {
    }
  }
  return false;
}

}  // namespace

size_t ReceivedWrite::get_command_count() const {
  const auto* writes = std::get_if<WriteRequest>(&request);
  return writes != nullptr ? writes->writes.size()
                           : std::get<TransactionRequest>(request).steps.size();
}

TabletId ReceivedWrite::get_tablet_id(size_t index) const {
  const auto* writes = std::get_if<WriteRequest>(&request);
  return writes != nullptr ? writes->writes[index].tablet_id
                           : std::get<TransactionRequest>(request).steps[index].tablet_id;
}

std::string_view ReceivedWrite::get_operations(size_t index) const {
  const auto* writes = std::get_if<WriteRequest>(&request);
  return writes != nullptr
             ? writes->writes[index].operations.get_view()
             : std::get<TransactionRequest>(request).steps[index].operations.get_view();
}

bool ReceivedWrite::is_staging() const {
  const auto* transaction = std::get_if<TransactionRequest>(&request);
  return transaction != nullptr && transaction->header.step == TransactionStep::kStage;
}

bool ReceivedWrite::is_ddl_vote() const {
  const auto* transaction = std::get_if<TransactionRequest>(&request);
  return transaction != nullptr && get_step_method(transaction->header) == kCatalogPrepareMethod &&
         std::ranges::all_of(transaction->steps, [](const TabletStep& step) {
           return step.operations.get_size() == 0 && step.staged_chunk_count == 0;
         });
}

bool ReceivedWrite::stores_values() const {
  if (const auto* writes = std::get_if<WriteRequest>(&request)) {
    return std::ranges::any_of(writes->writes, [](const TabletWrite& write) {
      return has_stored_values(write.operations.get_view());
    });
  }
  for (const TabletStep& step : std::get<TransactionRequest>(request).steps) {
    for (ByteReader reader(step.operations.get_view()); !reader.is_at_end();) {
      if (has_stored_values(read_group(reader).operations) || reader.has_failed()) return true;
    }
  }
  return false;
}

Result<void> ReceivedWrite::append_payload(std::string& output, size_t index,
                                           const TabletDescriptor& descriptor) const {
  if (const auto* writes = std::get_if<WriteRequest>(&request)) {
    return append_write(output, descriptor, *version_gate, writes->writes[index]);
  }
  const auto& transaction = std::get<TransactionRequest>(request);
  return append_step(output, descriptor, *version_gate, transaction.header,
                     transaction.steps[index], max_mark_bytes);
}

Result<SharedBytes> ReceivedWrite::make_compressed_payload(
    size_t index, const TabletDescriptor& descriptor) const {
  std::string payload;
  RETURN_IF_ERROR(append_payload(payload, index, descriptor));
  return compress_payload(payload);
}

PayloadBuilder::PayloadBuilder(ReceivedWrite& write) : write_(write) {
  size_t size_bytes = 0;
  for (size_t index = 0; index < write.get_command_count(); ++index) {
    if (is_shared(index)) size_bytes += get_max_payload_bytes(index);
  }
  shared_payloads_->reserve(size_bytes);
}

bool PayloadBuilder::is_prepared(size_t index) const {
  return !write_.payloads.empty() && write_.payloads[index];
}

size_t PayloadBuilder::get_max_payload_bytes(size_t index) const {
  const auto* transaction = std::get_if<TransactionRequest>(&write_.request);
  return write_.get_operations(index).size() +
         (transaction != nullptr
              ? get_max_step_header_bytes(transaction->header, transaction->steps[index])
              : kMaxWriteHeaderBytes);
}

bool PayloadBuilder::is_shared(size_t index) const {
  return !is_prepared(index) && get_max_payload_bytes(index) < kMaxSharedBytes;
}

Result<SharedBytes> PayloadBuilder::make_payload(size_t index, const TabletDescriptor& descriptor) {
  if (is_prepared(index)) return *std::move(write_.payloads[index]);
  const auto output = is_shared(index) ? shared_payloads_ : std::make_shared<std::string>();
  const size_t offset = output->size();
  RETURN_IF_ERROR(write_.append_payload(*output, index, descriptor));
  NYALA_CHECK(output->size() - offset <= get_max_payload_bytes(index), "size={}",
              output->size() - offset);
  return SharedBytes(output, std::string_view(*output).substr(offset));
}

}  // namespace nyala
