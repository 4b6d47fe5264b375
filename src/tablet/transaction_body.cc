#include "tablet/transaction_body.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace nyala {
namespace {

/// Below this size, declaring the operations to an evaluator costs more than it saves.
constexpr size_t kMinDeclaredBytes = 4 << 10;

Result<SharedBytes> load_groups(const ExecutionContext& context, const StagingFile& file,
                                const TransactionBody::Chunk& chunk) {
  if (!chunk.location) return chunk.groups;
  return context.staging.read_chunk(file, *chunk.location);
}

std::string get_row_key(std::string_view operations, size_t row_index) {
  OperationReader reader;
  reader.reset_input(operations);
  while (reader.advance_run()) {
    while (reader.advance_row()) {
      if (row_index-- == 0) return std::string(reader.get_key());
    }
  }
  return {};
}

std::optional<RowRejection> find_rejection(const OperationGroup& group,
                                           std::span<const RowOutcome> outcomes) {
  if (!group.allowed_outcomes) return std::nullopt;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    if (group.allowed_outcomes->has_outcome(outcomes[index])) continue;
    return RowRejection{group.batch_index, get_row_key(group.operations, index), outcomes[index]};
  }
  return std::nullopt;
}

TransactionBody::Chunk copy_chunk(const TabletStep& step) {
  return {step.schema_version, SharedBytes(std::string(step.operations.get_view()))};
}

}  // namespace

Error make_outdated_rules_error(uint32_t schema_version) {
  return {
      ErrorCode::kSchemaMismatch,
      fmt::format("the table's SQL rules have changed since schema_version={}", schema_version)};
}

Result<bool> apply_to_store(const ExecutionContext& context, Timestamp timestamp,
                            std::string_view operations, size_t first_row_index,
                            std::vector<RowOutcome>& outcomes) {
  ASSIGN_OR_RETURN(const bool is_done,
                   context.store.apply_slice(timestamp, operations, first_row_index,
                                             context.mode == ApplyMode::kMayBlock, outcomes));
  if (std::ranges::any_of(outcomes, is_applied)) {
    context.last_write_time = std::max(context.last_write_time, timestamp);
  }
  return is_done;
}

void TransactionBody::stage_chunk(const StagingDirectory& staging, LogIndex index,
                                  const TabletStep& step) {
  // A running flush may remove the files of earlier entries that it does not list.
  if (file.size_bytes == 0) file.index = index;
  has_checked_rows |= has_checked_group(step.operations.get_view());
  ++staged_chunk_count;
  if (const auto location = staging.append_chunk(file, step.operations.get_view())) {
    chunks.push_back({.schema_version = step.schema_version, .location = *location});
  } else {
    spdlog::info("a staged chunk stays in memory: {}", location.error());
    chunks.push_back(copy_chunk(step));
  }
}

void TransactionBody::add_last_chunk(const TabletStep& step) {
  removes_tablet = step.is_removed_by_commit;
  has_checked_rows |= has_checked_group(step.operations.get_view());
  chunks.push_back(copy_chunk(step));
}

void TransactionBody::remove_last_chunk() { chunks.resize(staged_chunk_count); }

KeyFootprint TransactionBody::make_footprint() const {
  KeyFootprint footprint;
  if (staged_chunk_count != 0 || removes_tablet) {
    footprint.add_all_keys(has_checked_rows || removes_tablet);
  } else {
    footprint.add_groups(chunks.back().groups.get_view());
  }
  return footprint;
}

size_t TransactionBody::get_memory_bytes() const {
  size_t size_bytes = 0;
  for (const Chunk& chunk : chunks) size_bytes += sizeof chunk + chunk.groups.get_size();
  return size_bytes;
}

size_t TransactionBody::get_next_chunk_bytes() const {
  return chunks[next_chunk_index].get_size() - next_group_offset;
}

Result<bool> TransactionBody::verify_operations(const ExecutionContext& context,
                                                Timestamp timestamp,
                                                TransactionReply& reply) const {
  // The coordinator has checked the staged chunks against the rules of the last one.
  if (chunks.back().schema_version < context.min_logged_version) {
    reply.error = make_outdated_rules_error(chunks.back().schema_version);
    return true;
  }
  const auto is_outdated = [&](const Chunk& chunk) {
    return chunk.schema_version != context.schema.version;
  };
  if (!has_checked_rows && std::ranges::none_of(chunks, is_outdated)) return true;
  const bool may_block = context.mode == ApplyMode::kMayBlock;
  if (!may_block && staged_chunk_count != 0) return false;

  const std::unique_ptr<OperationEvaluator> evaluator = context.store.create_evaluator(timestamp);
  const bool needs_declaration =
      has_checked_rows && (chunks.size() > 1 || chunks.front().get_size() >= kMinDeclaredBytes);
  for (const Chunk& chunk : chunks) {
    if (!needs_declaration && !is_outdated(chunk)) continue;
    ASSIGN_OR_RETURN(const SharedBytes groups, load_groups(context, file, chunk));
    for (ByteReader reader(groups.get_view()); !reader.is_at_end();) {
      const OperationGroup group = read_group(reader);
      if (is_outdated(chunk)) {
        const Result<void> valid =
            validate_operations(context.schema, group.operations).and_then([&](size_t) {
              return validate_outdated_group(context.schema, group);
            });
        if (!valid) {
          reply.error = Error{ErrorCode::kSchemaMismatch, valid.error().message};
          return true;
        }
      }
      if (needs_declaration) evaluator->declare_operations(group.operations);
    }
  }
  if (!has_checked_rows) return true;
  while (needs_declaration && evaluator->finish_declaration()) {
    for (const Chunk& chunk : chunks) {
      ASSIGN_OR_RETURN(const SharedBytes groups, load_groups(context, file, chunk));
      for (ByteReader reader(groups.get_view()); !reader.is_at_end();) {
        evaluator->declare_operations(read_group(reader).operations);
      }
    }
  }

  std::vector<RowOutcome> outcomes;
  for (const Chunk& chunk : chunks) {
    ASSIGN_OR_RETURN(const SharedBytes groups, load_groups(context, file, chunk));
    for (ByteReader reader(groups.get_view()); !reader.is_at_end();) {
      const OperationGroup group = read_group(reader);
      outcomes.clear();
      ASSIGN_OR_RETURN(const bool is_done,
                       evaluator->evaluate_operations(group.operations, may_block, outcomes));
      if (!is_done) return false;
      reply.rejection = find_rejection(group, outcomes);
      if (!reply.rejection) continue;
      reply.error = evaluator->get_first_error();
      return true;
    }
  }
  return true;
}

Result<bool> TransactionBody::execute_chunk(const ExecutionContext& context, Timestamp timestamp,
                                            TransactionReply& reply) {
  Chunk& chunk = chunks[next_chunk_index];
  if (chunk.location && context.mode == ApplyMode::kMustNotBlock) return false;
  ASSIGN_OR_RETURN(const SharedBytes groups, load_groups(context, file, chunk));
  thread_local std::vector<RowOutcome> outcomes;
  for (ByteReader reader(groups.get_view().substr(next_group_offset)); !reader.is_at_end();) {
    outcomes.clear();
    ASSIGN_OR_RETURN(const bool is_done,
                     apply_to_store(context, timestamp, read_group(reader).operations,
                                    next_row_index, outcomes));
    for (const RowOutcome outcome : outcomes) {
      const auto index = static_cast<size_t>(outcome);
      if (index >= reply.outcome_counts.size()) reply.outcome_counts.resize(index + 1);
      ++reply.outcome_counts[index];
    }
    if (reports_row_outcomes) {
      reply.outcomes.insert(reply.outcomes.end(), outcomes.begin(), outcomes.end());
    }
    next_row_index = is_done ? 0 : next_row_index + outcomes.size();
    if (!is_done) return false;
    next_group_offset = groups.get_size() - reader.get_remaining().size();
  }
  ++next_chunk_index;
  next_group_offset = 0;
  return true;
}

}  // namespace nyala
