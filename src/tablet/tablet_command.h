// The payloads of a tablet's log entries. docs/internals/formats/tablet-protocol.md has the bytes.
#pragma once

#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "protocol/transaction_protocol.h"
#include "raft/configuration.h"
#include "tablet/load/load_files.h"
#include "tablet/tablet_descriptor.h"

namespace nyala {

struct WriteCommand {
  WriteIdentity identity;
  /// The version under which the leader validated `operations`.
  uint32_t schema_version = 0;
  std::string_view operations;
};

/// Has no effect unless its schema version is above the tablet's.
struct AlterCommand {
  TabletDescriptor descriptor;
};

/// Takes, renews or, with a zero duration, releases a snapshot lease.
struct LeaseCommand {
  uint64_t lease_id = 0;
  Timestamp timestamp;
  Duration duration{};
};

/// Only raises the log time, so that history, leases and retry records expire on an idle tablet.
struct AdvanceTimeCommand {};

struct TransactionCommand {
  TransactionHeader header;
  /// When decoded, its bytes refer to the payload without owning it.
  TabletStep step;
  /// For kPrepare: the work stays prepared until the decision even if its dry run votes no, so that
  /// no other entry depends on that vote. False only in the logs of versions before 0.5.0.
  bool holds_rejected_work = true;
  /// If not 0, the capacity of the tablet's row marks from this entry on.
  uint64_t max_mark_bytes = 0;
};

/// Precedes the deletion of the tablet, which waits until its transactions have resolved.
struct CloseCommand {};

/// Closes the tablet as soon as no prepared transaction is undecided, and fixes the state that its
/// two successors inherit. A change of the configuration, a staged chunk or a closure that comes
/// first cancels it. See docs/internals/splits.md.
struct SplitCommand {
  /// Of the lower half. The upper half has the next ID. 0 after a restart in kParentRecoveryEpoch.
  TabletId first_successor_id;
  /// The tablet's own at this entry, and the initial one of both successors.
  Configuration configuration;
};

/// Evicts the oldest row marks until the others fit `max_bytes`. It precedes a split, whose
/// successors each get all of them.
struct EvictMarksCommand {
  uint64_t max_bytes = 0;
};

struct AttachedWrite {
  WriteIdentity identity;
  uint32_t row_count = 0;
};

/// Applies all of `writes`, whose rows are in a file that every member has, or none of them. It
/// applies them if each would apply and would insert each of its rows. A repetition gets the result
/// of the first entry that has attached or rejected the file. See docs/internals/loads.md.
struct AttachCommand {
  LoadFileId file_id;
  /// Of this command, as in WriteIdentity.
  Timestamp first_attempt;
  uint32_t schema_version = 0;
  /// Those of one client are in order and without a gap. None is a producer's.
  std::vector<AttachedWrite> writes;
};

/// The first byte of a payload is the index of the alternative: append only.
using TabletCommand =
    std::variant<WriteCommand, AlterCommand, LeaseCommand, AdvanceTimeCommand, TransactionCommand,
                 CloseCommand, SplitCommand, EvictMarksCommand, AttachCommand>;

/// At most this many bytes precede the operations of an encoded WriteCommand.
inline constexpr size_t kMaxWriteHeaderBytes = 72;

/// Returns the most bytes that an encoded TransactionCommand has besides its operations.
inline size_t get_max_step_header_bytes(const TransactionHeader& header, const TabletStep& step) {
  constexpr size_t kMaxFixedBytes = 144;
  return kMaxFixedBytes + 16 * header.min_write_versions.size() + step.participants.get_size();
}

/// An entry from this size on is part of a load.
inline constexpr size_t kMinBulkEntryBytes = 32 << 10;

void append_command(std::string& output, const TabletCommand& command);
SharedBytes encode_command(const TabletCommand& command);
/// Returns a payload that decodes as `payload` does, and is smaller if compression helps.
SharedBytes compress_payload(std::string_view payload);
/// Returns the size of `payload` before compression.
size_t get_uncompressed_size(std::string_view payload);
/// True for a write or a transaction step that is far below kMinBulkEntryBytes.
bool is_small_write(std::string_view payload);
/// The result refers to `payload` or to `scratch`. Errors: kCorruption, kUnsupported.
Result<TabletCommand> decode_command(std::string_view payload, std::string& scratch);
/// Returns the header if `payload` is a transaction step without operations. Decompresses nothing.
std::optional<TransactionHeader> decode_control_step(std::string_view payload);
/// Requires the result of encode_command for a WriteCommand, to which the result refers.
WriteCommand decode_blocked_write(const SharedBytes& payload);

}  // namespace nyala
