#include "tserver/write/received_write.h"

#include "protocol/interim_schema.h"
#include "tablet/tablet_command.h"
#include "tablet/transaction_body.h"

namespace nyala {
namespace {

/// A larger payload gets its own allocation. A shared one stays in memory until the last of its
/// entries is released, and no account covers the rest of it.
constexpr size_t kMaxSharedBytes = 4 << 10;

Result<void> check_schema_version(const TabletDescriptor& descriptor, TabletId tablet_id,
                                  uint32_t schema_version) {
  const bool is_newer = schema_version > descriptor.schema.version;
  if (!is_newer && schema_version >= descriptor.min_write_version) return {};
  return make_error(is_newer ? ErrorCode::kReplicaLagging : ErrorCode::kSchemaMismatch,
                    "tablet {} has schema version {} and the write has version {}", tablet_id,
                    descriptor.schema.version, schema_version);
}

Result<void> append_write(std::string& output, const TabletDescriptor& descriptor,
                          const Schema& schema, const TabletWrite& write) {
  RETURN_IF_ERROR(check_schema_version(descriptor, write.tablet_id, write.schema_version));
  RETURN_IF_ERROR(validate_tablet_operations(descriptor, write.operations.get_view(), &schema));
  append_command(
      output, WriteCommand{write.identity, descriptor.schema.version, write.operations.get_view()});
  return {};
}

Result<void> append_step(std::string& output, const TabletDescriptor& descriptor,
                         const Schema& schema, const TransactionHeader& header, TabletStep step) {
  if (header.step == TransactionStep::kPrepare && !header.is_decided_in_catalog) {
    RETURN_IF_ERROR(decode_message<ParticipantList>(step.participants));
  } else {
    step.participants = {};
  }
  RETURN_IF_ERROR(check_schema_version(descriptor, step.tablet_id, step.schema_version));
  std::optional<Schema> interim;
  if (step.scope == CommitScope::kSchemaChange) {
    ASSIGN_OR_RETURN(interim,
                     decode_interim_schema(descriptor.schema, step.interim_schema.get_view()));
  }
  for (ByteReader reader(step.operations.get_view()); !reader.is_at_end();) {
    const OperationGroup group = read_group(reader);
    if (reader.has_failed()) {
      return make_error(ErrorCode::kInvalidArgument, "malformed operation group: tablet_id={}",
                        step.tablet_id);
    }
    RETURN_IF_ERROR(
        validate_tablet_operations(descriptor, group.operations, interim ? &*interim : &schema));
    if (step.schema_version != descriptor.schema.version) {
      RETURN_IF_ERROR(validate_outdated_group(descriptor.schema, group));
    }
  }
  step.schema_version = interim ? kUnknownSchemaVersion : descriptor.schema.version;
  append_command(output, TransactionCommand{header, std::move(step)});
  return {};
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

Result<void> ReceivedWrite::append_payload(std::string& output, size_t index,
                                           const TabletDescriptor& descriptor,
                                           const Schema& schema) const {
  if (const auto* writes = std::get_if<WriteRequest>(&request)) {
    return append_write(output, descriptor, schema, writes->writes[index]);
  }
  const auto& transaction = std::get<TransactionRequest>(request);
  return append_step(output, descriptor, schema, transaction.header, transaction.steps[index]);
}

bool PayloadBuilder::is_shared(size_t index) const {
  return std::holds_alternative<WriteRequest>(write_.request) &&
         write_.get_operations(index).size() < kMaxSharedBytes;
}

std::shared_ptr<std::string> PayloadBuilder::choose_output(size_t index) {
  if (!is_shared(index)) return std::make_shared<std::string>();
  if (shared_payloads_) return shared_payloads_;
  size_t size_bytes = 0;
  for (; index < end_index_; ++index) {
    if (is_shared(index)) size_bytes += kMaxWriteHeaderBytes + write_.get_operations(index).size();
  }
  shared_payloads_ = std::make_shared<std::string>();
  shared_payloads_->reserve(size_bytes);
  return shared_payloads_;
}

Result<SharedBytes> PayloadBuilder::build_payload(size_t index,
                                                  const TabletDescriptor& descriptor) {
  const std::shared_ptr<std::string> output = choose_output(index);
  const size_t offset = output->size();
  if (schema_source_ == nullptr || schema_source_->table_id != descriptor.table_id ||
      schema_source_->schema.version != descriptor.schema.version) {
    schema_source_ = &descriptor;
  }
  RETURN_IF_ERROR(write_.append_payload(*output, index, descriptor, schema_source_->schema));
  const std::string_view payload = std::string_view(*output).substr(offset);
  if (write_.get_operations(index).size() >= min_compressed_bytes_)
    return compress_payload(payload);
  return SharedBytes(output, payload);
}

}  // namespace nyala
