#include "tablet/apply/dry_run.h"

#include <algorithm>

#include "tablet/apply/write_backlog.h"

namespace nyala {
namespace {

/// Below this size, declaring the operations to an evaluator costs more than it saves.
constexpr size_t kMinDeclaredBytes = 4 << 10;

/// So many bytes take about as long to declare as one row to evaluate.
constexpr size_t kDeclaredBytesPerRow = 64;

bool needs_declaration(const TransactionBody& body) {
  return body.has_checked_rows &&
         (body.chunks.size() > 1 || body.chunks.front().get_size() >= kMinDeclaredBytes);
}

}  // namespace

Result<bool> DryRun::verify_operations(const ExecutionContext& context, const TransactionBody& body,
                                       const RowMarks& marks, TransactionReply& reply) {
  ASSIGN_OR_RETURN(const bool is_done, verify_outcomes(context, body));
  if (!is_done) return false;
  reply.error = vote_.error;
  reply.rejection = vote_.rejection;
  if (reply.error || reply.rejection || marks.is_empty()) return true;
  if (body.summary != nullptr &&
      !(body.summary->first_check && marks.has_later_mark(*body.summary->first_check))) {
    // The first check that no mark follows is final.
    if (!body.summary->first_check)
      reply.rejection = marks.check_writes(body.chunks.back().groups.get_view()).rejection;
    return true;
  }
  if (body.staged_chunk_count != 0 && !context.may_read_staged_chunks) return false;
  do {
    ASSIGN_OR_RETURN(const SharedBytes groups,
                     body.load_groups(context.staging, *mark_chunk_index_));
    RowMarks::CheckResult result = marks.check_writes(groups.get_view());
    reply.rejection = std::move(result.rejection);
    if (result.is_final || ++*mark_chunk_index_ == body.chunks.size()) return true;
    context.store.observe_slice_time();
  } while (!context.store.has_slice_ended());
  return false;
}

Result<bool> DryRun::verify_outcomes(const ExecutionContext& context, const TransactionBody& body) {
  if (has_verified_outcomes()) return true;
  ASSIGN_OR_RETURN(const bool is_done, run_passes(context, body, vote_));
  if (!is_done) return false;
  evaluator_.reset();
  mark_chunk_index_ = 0;
  return true;
}

Result<bool> DryRun::run_passes(const ExecutionContext& context, const TransactionBody& body,
                                TransactionReply& reply) {
  if (evaluator_ == nullptr) {
    // The coordinator has checked the staged chunks against the rules of the last one.
    if (body.chunks.back().schema_version < context.min_logged_version) {
      reply.error = make_stale_rules_error(body.chunks.back().schema_version);
      return true;
    }
    const auto is_current = [&](const TransactionBody::Chunk& chunk) {
      return chunk.schema_version == context.schema.version;
    };
    if (!body.has_checked_rows && std::ranges::all_of(body.chunks, is_current)) return true;
    if (body.staged_chunk_count != 0 && !context.may_read_staged_chunks) return false;
    evaluator_ = context.backlog != nullptr
                     ? context.backlog->create_evaluator(context.store, timestamp_)
                     : context.store.create_evaluator(timestamp_);
  }
  do {
    if (pass_ == EvaluatorPass::kDeclaration) {
      RETURN_IF_ERROR(declare_chunk(context, body, reply));
      if (reply.error) return true;
      context.consume_rows(body.chunks[chunk_index_].get_size() / kDeclaredBytesPerRow);
    } else {
      ASSIGN_OR_RETURN(const bool is_done, evaluate_chunk(context, body));
      if (!is_done) return false;
    }
    context.store.observe_slice_time();
    ++chunk_index_;
    if (chunk_index_ <= (rejected_row_ ? rejected_row_->position.first : body.chunks.size() - 1)) {
      continue;
    }
    if (!body.has_checked_rows) return true;
    chunk_index_ = 0;
    const bool has_only_validated =
        std::exchange(is_first_pass_, false) && !needs_declaration(body);
    pass_ = has_only_validated ? EvaluatorPass::kEvaluation : evaluator_->finish_pass();
  } while (pass_ != EvaluatorPass::kNone && !context.has_task_ended());
  if (pass_ != EvaluatorPass::kNone) return false;
  if (rejected_row_) {
    reply.rejection = std::move(rejected_row_->rejection);
    reply.error = std::move(rejected_row_->error);
  }
  return true;
}

Result<void> DryRun::declare_chunk(const ExecutionContext& context, const TransactionBody& body,
                                   TransactionReply& reply) {
  const bool needs_validation =
      is_first_pass_ && body.chunks[chunk_index_].schema_version != context.schema.version;
  if (!needs_validation && !needs_declaration(body)) return {};
  ASSIGN_OR_RETURN(const SharedBytes groups, body.load_groups(context.staging, chunk_index_));
  for (ByteReader reader(groups.get_view()); !reader.is_at_end();) {
    const OperationGroup group = read_group(reader);
    if (needs_validation) {
      const Result<void> valid =
          validate_operations(context.schema, group.operations).and_then([&](size_t) {
            return validate_stale_group(context.schema, group);
          });
      if (!valid) {
        reply.error = Error{ErrorCode::kSchemaMismatch, valid.error().message};
        return {};
      }
    }
    if (needs_declaration(body)) evaluator_->declare_operations(group.operations);
  }
  return {};
}

Result<bool> DryRun::evaluate_chunk(const ExecutionContext& context, const TransactionBody& body) {
  if (!chunk_) {
    ASSIGN_OR_RETURN(SharedBytes groups, body.load_groups(context.staging, chunk_index_));
    chunk_.emplace(std::move(groups),
                   [this](std::string_view key) { return evaluator_->is_key_evaluated(key); });
    next_row_ = 0;
  }
  thread_local std::vector<RowOutcome> outcomes;
  while (next_row_ < chunk_->get_row_count()) {
    if (context.has_task_ended()) return false;
    outcomes.clear();
    ASSIGN_OR_RETURN(const bool is_done, evaluator_->evaluate_slice(
                                             chunk_->encode_rows(next_row_),
                                             context.mode != ApplyMode::kMustNotBlock, outcomes));
    if (!is_done) return false;
    context.store.observe_slice_time();
    context.consume_rows(outcomes.size());
    for (size_t index = 0; index < outcomes.size(); ++index, ++next_row_) {
      const std::pair position(chunk_index_, chunk_->get_original_index(next_row_));
      if (outcomes[index] == RowOutcome::kUnknown ||
          (rejected_row_ && rejected_row_->position <= position)) {
        continue;
      }
      std::optional<RowRejection> rejection = chunk_->find_rejection(next_row_, outcomes[index]);
      if (rejection)
        rejected_row_ = {position, *std::move(rejection), evaluator_->find_error(index)};
    }
  }
  chunk_.reset();
  return true;
}

}  // namespace nyala
