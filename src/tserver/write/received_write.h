// A request that carries rows, and the payloads of its log entries.
#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "io/transfer_window.h"
#include "protocol/transaction_protocol.h"
#include "tablet/tablet_descriptor.h"

namespace nyala {

/// Has one command for each of its tablets. The const methods are thread-safe.
struct ReceivedWrite {
  size_t get_command_count() const;
  TabletId get_tablet_id(size_t index) const;
  std::string_view get_operations(size_t index) const;
  /// True for TransactionStep::kStage, which shows and changes no row.
  bool is_staging() const;
  /// True for the prepare of a transaction with DDL that has no row for these tablets.
  bool is_ddl_vote() const;
  /// False if every operation is a deletion or only checks its row.
  bool stores_values() const;
  /// Validates a command and appends the payload of its log entry.
  Result<void> append_payload(std::string& output, size_t index,
                              const TabletDescriptor& descriptor) const;
  Result<SharedBytes> make_compressed_payload(size_t index,
                                              const TabletDescriptor& descriptor) const;

  std::variant<WriteRequest, TransactionRequest> request;
  /// Not zero for kDeferredIssueWriteMethod.
  Timestamp min_commit_timestamp;
  const VersionGate* version_gate = nullptr;
  /// See TransactionCommand.
  size_t max_mark_bytes = 0;
  RpcResponder responder;
  size_t size_bytes = 0;
  MonotonicTime arrival_time;
  MonotonicTime admission_time;
  /// Empty, or for each command the result of make_compressed_payload if it has been made.
  std::vector<std::optional<Result<SharedBytes>>> payloads;
  size_t pending_payload_count = 0;
  /// That of TimestampSource::admit_write, once it has one.
  std::optional<Result<void>> fetch_result;
  /// Null, or the room of a bulk write in the send window. Keep it until the response.
  std::shared_ptr<TransferStream> transfer;
};

/// Makes the payloads of one request, with one allocation for all the small ones.
class PayloadBuilder {
 public:
  explicit PayloadBuilder(ReceivedWrite& write);

  /// Call it at most once for each index.
  Result<SharedBytes> make_payload(size_t index, const TabletDescriptor& descriptor);

 private:
  bool is_prepared(size_t index) const;
  size_t get_max_payload_bytes(size_t index) const;
  bool is_shared(size_t index) const;

  ReceivedWrite& write_;
  /// Never grows past its capacity, so the slices stay valid.
  const std::shared_ptr<std::string> shared_payloads_ = std::make_shared<std::string>();
};

}  // namespace nyala
