// The messages between the replicas of one group, and their encoding.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "raft/log_entry.h"

namespace nyala {

/// The values are part of the wire format. Each comment names the fields that the kind uses.
enum class MessageKind : uint8_t {
  kPreVoteRequest = 1,  ///< `term` is the term that the sender would start; `id` its last entry.
  kPreVoteGrant,        ///< `term` is that of the request.
  kVoteRequest,         ///< `id` is the sender's last entry.
  kVoteGrant,           ///< `id` is the sender's last entry, or zero from release 0.6.0.
  kTermNotice,          ///< Tells the sender of a stale message the current term.
  kAppend,              ///< `entries` follow `id`; `index` is the commit index.
  kAppendAck,           ///< The sender's durable log matches through `index`.
  kAppendReject,        ///< Nothing matched at `index`; `id` is the last entry that might.
  /// `index` is the commit index. A nonzero `round` asks for kHeartbeatAck, with a promise of
  /// `timestamp`.
  kHeartbeat,
  /// `round`. The sender's clock will be at or above `timestamp` in every later term.
  kHeartbeatAck,
  kCopyNeeded,   ///< The sender has no data.
  kCopyOffer,    ///< The leader's log starts after `id`; `configuration` is its latest.
  kRetainLog,    ///< A member is being copied, and will need the entries after `index`.
  kStepDown,     ///< The sender no longer leads in `term`.
  kCampaignNow,  ///< Completes a leadership transfer; `index` is the commit index.
  /// The sender is ready to take over. From a leader, it invites this message from the voters that
  /// have applied the entry at `index`. With a `round`, the sender only offers to relieve a
  /// server that leads too many groups, and would then have that many thousandths of its capacity.
  kTransferQuery,
  kCloseRequest,    ///< Asks the leader to close `timestamp`.
  kCloseGrant,      ///< No entry after `index` will commit at or below `timestamp`.
  kCloseRejection,  ///< `timestamp`.
  kStateRequest,    ///< The sender is unverified. `round` is a nonce.
  /// `round` is that of the request. `term`, `id` (the last entry), `min_candidate_entry_id` and
  /// `configuration` (empty without a log) are durable on the sender. `previous_configuration` is
  /// empty if `configuration` is known to be committed. Also uses the two flags.
  kStateResponse,
  kVerified,  ///< The sender has ignored all earlier messages, and now takes part.
  /// A client has found the leader of `term` silent. `id` is the last entry that a candidate must
  /// have for the sender's vote, and `round` is 1 if the sender would lead. With an `index` of 1,
  /// the target starts an attempt too. RaftGroup gets neither this kind nor the next.
  kTakeoverQuery,
  kTakeoverReply,  ///< The same fields. From the leader, it only shows that the leader runs.
};

inline constexpr MessageKind kLastMessageKind = MessageKind::kTakeoverReply;

/// A view: it does not own `entries` or the configurations.
struct RaftMessage {
  MessageKind kind = MessageKind::kTermNotice;
  Term term;
  EntryId id;
  LogIndex index;
  uint64_t round = 0;
  Timestamp timestamp;
  std::span<const LogEntry> entries;
  std::string_view configuration;
  std::string_view previous_configuration;
  EntryId min_candidate_entry_id;
  /// See HardState.
  bool has_lost_writes = false;
  /// The sender leads, and has committed its last configuration and an entry of its term.
  bool is_established_leader = false;
};

std::string_view get_kind_name(MessageKind kind);

/// Bytes that belong before the byte at `offset` of an encoder's output.
struct OmittedPayload {
  size_t offset = 0;
  SharedBytes bytes;
};

/// Appends `message` to `output`. Payloads above 1 MiB go to `omitted_payloads`, unless it is null.
void encode_message(const RaftMessage& message, std::string& output,
                    std::vector<OmittedPayload>* omitted_payloads = nullptr);

/// Reads one message, or marks `reader` as failed. `reader` must read from `buffer`, which the
/// payloads then share. The message's entries are stored in `entry_storage`.
RaftMessage decode_message(ByteReader& reader, const SharedBytes& buffer,
                           std::vector<LogEntry>& entry_storage);

}  // namespace nyala
