// The check of a transaction's operations, which can stop and continue.
#pragma once

#include "tablet/transaction/row_marks.h"
#include "tablet/transaction/sorted_chunk.h"
#include "tablet/transaction/transaction_body.h"

namespace nyala {

/// Its result depends neither on where it stops nor on the number of passes that its memory
/// requires. It is not saved: a replica that restarts begins again.
class DryRun {
 public:
  DryRun(TransactionId id, Timestamp timestamp) : id_(id), timestamp_(timestamp) {}

  TransactionId get_transaction_id() const { return id_; }
  void set_transaction_id(TransactionId id) { id_ = id; }
  /// The part of verify_operations that depends only on the rows of `body` and on the schema.
  Result<bool> verify_outcomes(const ExecutionContext& context, const TransactionBody& body);
  bool has_verified_outcomes() const { return mark_chunk_index_.has_value(); }
  /// Returns false at the end of the store's slice. Then call it again with the same `body` and
  /// unchanged rows. With kMustNotBlock, discard the object after false. Otherwise sets the
  /// rejection or the error of `reply`, unless every row's outcome would be allowed and no write
  /// precedes one of `marks`.
  Result<bool> verify_operations(const ExecutionContext& context, const TransactionBody& body,
                                 const RowMarks& marks, TransactionReply& reply);

 private:
  Result<bool> run_passes(const ExecutionContext& context, const TransactionBody& body,
                          TransactionReply& reply);
  /// Each of these two handles the chunk at chunk_index_.
  Result<void> declare_chunk(const ExecutionContext& context, const TransactionBody& body,
                             TransactionReply& reply);
  Result<bool> evaluate_chunk(const ExecutionContext& context, const TransactionBody& body);

  struct RejectedRow {
    /// The index of its chunk, and its index in there.
    std::pair<size_t, uint32_t> position;
    RowRejection rejection;
    std::optional<Error> error;
  };

  TransactionId id_;
  Timestamp timestamp_;
  std::unique_ptr<OperationEvaluator> evaluator_;
  EvaluatorPass pass_ = EvaluatorPass::kDeclaration;
  bool is_first_pass_ = true;
  size_t chunk_index_ = 0;
  std::optional<SortedChunk> chunk_;
  size_t next_row_ = 0;
  /// The next chunk to check against the marks. Set once the outcomes are verified.
  std::optional<size_t> mark_chunk_index_;
  /// The first in the transaction's order, of those that have been evaluated.
  std::optional<RejectedRow> rejected_row_;
  /// Has the rejection or the error of verify_outcomes.
  TransactionReply vote_;
};

/// The dry run of staged chunks whose keys are reserved. It runs between log entries, and the
/// prepare continues it. Not saved.
struct EarlyDryRun {
  void observe_write(std::string_view operations) {
    if (dry_run != nullptr && body.summary->keys.contains_any_key(operations)) dry_run.reset();
  }

  /// Of the attempt that has reserved the keys.
  TransactionId id;
  /// As it will be in the prepare.
  TransactionBody body;
  /// Null once its rows or their schema may have changed.
  std::unique_ptr<DryRun> dry_run;
};

}  // namespace nyala
