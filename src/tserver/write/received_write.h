// A request that carries rows, and the payloads of its log entries.
#pragma once

#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "protocol/transaction_protocol.h"
#include "tablet/tablet_descriptor.h"

namespace nyala {

/// A payload that was built before its proposal.
struct PreparedPayload {
  /// The tablet's at that time, or null if nothing was built.
  std::shared_ptr<const TabletDescriptor> descriptor;
  Result<SharedBytes> payload;
};

/// Has one command for each of its tablets. The const methods are thread-safe.
struct ReceivedWrite {
  size_t get_command_count() const;
  TabletId get_tablet_id(size_t index) const;
  std::string_view get_operations(size_t index) const;
  /// Validates a command and appends the payload of its log entry. `schema` equals the
  /// descriptor's.
  Result<void> append_payload(std::string& output, size_t index, const TabletDescriptor& descriptor,
                              const Schema& schema) const;

  std::variant<WriteRequest, TransactionRequest> request;
  RpcResponder responder;
  size_t size_bytes = 0;
  MonotonicTime arrival_time;
  MonotonicTime admission_time;
  /// Empty, or one for each command.
  std::vector<PreparedPayload> prepared_payloads;
  size_t running_task_count = 0;
};

/// Builds the payloads of a range of commands, with one allocation for all the small ones.
class PayloadBuilder {
 public:
  /// Compresses the commands whose operations have at least `min_compressed_bytes`.
  PayloadBuilder(const ReceivedWrite& write, size_t end_index,
                 size_t min_compressed_bytes = SIZE_MAX)
      : write_(write), end_index_(end_index), min_compressed_bytes_(min_compressed_bytes) {}

  /// Requires ascending indexes below `end_index`. `descriptor` must outlive the later calls.
  Result<SharedBytes> build_payload(size_t index, const TabletDescriptor& descriptor);

 private:
  bool is_shared(size_t index) const;
  std::shared_ptr<std::string> choose_output(size_t index);

  const ReceivedWrite& write_;
  const size_t end_index_;
  const size_t min_compressed_bytes_;
  /// Every tablet has a copy of its table's schema. One serves the whole request, and so stays in
  /// the CPU's cache.
  const TabletDescriptor* schema_source_ = nullptr;
  /// Never grows past its capacity, so the slices stay valid.
  std::shared_ptr<std::string> shared_payloads_;
};

}  // namespace nyala
