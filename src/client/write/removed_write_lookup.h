// Finds what the tablets that a truncation or range drop has removed know of a producer's write.
#pragma once

#include "client/write/submission.h"
#include "protocol/archive_protocol.h"
#include "protocol/removed_producer.pb.h"

namespace nyala::client_internal {

struct Context;

/// Asks the masters for the removed tablets, and then the servers that hold their records, from the
/// newest tablet on. A sequence is fenced by a higher one on a removed tablet as on a current one,
/// so no tablet has a sequence above those of a later tablet with the same keys.
class RemovedWriteLookup {
 public:
  /// Nothing means that no removed tablet has applied or fenced the write, and kPurged that the
  /// records are lost. With kAlreadyFinished, the rows that no tablet has applied are kNotApplied.
  /// An error is transient.
  using Outcome = std::optional<TabletWriteResult>;

  /// `on_done` never runs inside this call, and may destroy the object, which `write` must outlive.
  RemovedWriteLookup(Context& context, const PendingWrite& write, const WriteIdentity& identity,
                     Callback<Outcome> on_done);
  ~RemovedWriteLookup() { cancel_calls(); }

 private:
  /// Returns the indexes of the rows without an outcome that `tablet` had.
  std::vector<size_t> select_rows(const pb::RemovedTablet& tablet) const;
  /// If `outcomes` are those of a tablet of `range` with more than `subbucket`, keeps only those of
  /// `rows`.
  void narrow_outcomes(const KeyRange& range, Subbucket subbucket, std::span<const size_t> rows,
                       RowOutcomes& outcomes) const;
  void ask_next_tablet();
  void handle_response(const Result<SharedBytes>& bytes);
  /// For a server that cannot tell what became of the write.
  void record_failure();
  void record_answer(const pb::FindArchivedWriteResponse& answer);
  Outcome make_outcome() const;
  void cancel_calls();
  void finish_lookup(Result<Outcome> outcome);

  Context& context_;
  const PendingWrite& write_;
  const WriteIdentity identity_;
  const std::string_view operations_;
  bool sends_operations_ = false;
  Callback<Outcome> on_done_;
  /// The encoded value of each row's range column, and its HashPosition::offset.
  std::vector<std::string> range_values_;
  std::vector<uint32_t> hash_offsets_;
  /// Its tablets that have yet to be asked, the newest last.
  pb::GetRemovedProducerResponse removed_;

  /// Zero until a tablet shows that the row has applied.
  RowOutcomes outcomes_;
  Timestamp commit_timestamp_;
  bool is_fenced_ = false;

  /// Of the tablet that is being asked.
  std::vector<std::pair<RemoteServer*, RpcCallId>> calls_;
  size_t failure_count_ = 0;
  std::optional<Error> transient_error_;
  /// A server has the tablet's records, but not the outcomes of the write.
  bool has_unknown_answer_ = false;
  Timer timer_;
  std::unique_ptr<Lifetime> call_lifetime_ = std::make_unique<Lifetime>();
};

}  // namespace nyala::client_internal
