#include "tablet/transaction/transaction_body.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"
#include "tablet/apply/dry_run.h"
#include "tablet/apply/write_backlog.h"
#include "tablet/transaction/row_marks.h"

namespace nyala {
namespace {

TransactionBody::Chunk copy_chunk(const TabletStep& step) {
  return {step.schema_version, copy_bytes(step.operations)};
}

TransactionBody::Chunk make_discarded_chunk(uint32_t schema_version, size_t size_bytes) {
  return {.schema_version = schema_version, .location = ChunkLocation{.size_bytes = size_bytes}};
}

}  // namespace

SharedBytes copy_bytes(const SharedBytes& bytes) {
  if (bytes.get_size() == 0) return {};
  auto owner = std::make_shared_for_overwrite<char[]>(bytes.get_size());
  const std::string_view view(owner.get(), bytes.get_view().copy(owner.get(), bytes.get_size()));
  return {std::move(owner), view};
}

Error make_stale_rules_error(uint32_t schema_version) {
  return {
      ErrorCode::kSchemaMismatch,
      fmt::format("the table's SQL rules have changed since schema_version={}", schema_version)};
}

Result<bool> apply_to_store(const ExecutionContext& context, Timestamp timestamp,
                            std::string_view operations, size_t first_row_index,
                            std::vector<RowOutcome>& outcomes) {
  if (context.discards_writes) return true;
  if (context.backlog != nullptr) {
    NYALA_CHECK(first_row_index == 0, "first_row_index={}", first_row_index);
    if (context.mode == ApplyMode::kMustNotBlock) return false;
    return context.backlog->add_operations(timestamp, operations, outcomes);
  }
  if (context.early_dry_run != nullptr) context.early_dry_run->observe_write(operations);
  ASSIGN_OR_RETURN(const bool is_done,
                   context.store.apply_slice(timestamp, operations, first_row_index,
                                             context.mode == ApplyMode::kMayBlock, outcomes));
  if (std::ranges::any_of(outcomes, is_applied)) {
    context.last_write_time = std::max(context.last_write_time, timestamp);
  }
  return is_done;
}

bool TransactionBody::stage_chunk(const ExecutionContext& context, LogIndex index,
                                  const TabletStep& step) {
  const bool was_discarded = is_discarded();
  // A running flush may remove the files of earlier entries that it does not list.
  if (file.size_bytes == 0 && !was_discarded) file.index = index;
  if (was_discarded) {
    chunks.push_back(make_discarded_chunk(step.schema_version, step.operations.get_size()));
  } else if (const auto location = context.staging.append_chunk(file, step.operations.get_view())) {
    chunks.push_back({.schema_version = step.schema_version, .location = *location});
  } else if (context.may_hold_unwritten_chunks) {
    spdlog::info("a staged chunk stays in memory: {}", location.error());
    chunks.push_back(copy_chunk(step));
  } else if (context.discards_writes) {
    discard_chunks();
    chunks.push_back(make_discarded_chunk(step.schema_version, step.operations.get_size()));
  } else {
    return false;
  }
  has_checked_rows |= has_checked_group(step.operations.get_view());
  if (staged_chunk_count++ == 0) summary = std::make_shared<StagedSummary>();
  if (summary != nullptr) summary->add_groups(step.operations.get_view());
  return true;
}

void TransactionBody::add_last_chunk(const TabletStep& step) {
  removes_tablet = step.is_removed_by_commit;
  has_checked_rows |= has_checked_group(step.operations.get_view());
  chunks.push_back(copy_chunk(step));
}

void TransactionBody::remove_last_chunk() { chunks.resize(staged_chunk_count); }

void TransactionBody::discard_chunks() {
  for (Chunk& chunk : std::span(chunks).first(staged_chunk_count)) {
    chunk = make_discarded_chunk(chunk.schema_version, chunk.get_size());
  }
  file = {};
}

ReadWriteSet TransactionBody::make_read_write_set() const {
  ReadWriteSet read_write_set;
  if (staged_chunk_count != 0 || removes_tablet) {
    read_write_set.add_all_keys(has_checked_rows || removes_tablet);
  } else {
    read_write_set.add_groups(chunks.back().groups.get_view());
  }
  return read_write_set;
}

size_t TransactionBody::get_memory_bytes() const {
  size_t size_bytes = 0;
  for (const Chunk& chunk : chunks) size_bytes += sizeof chunk + chunk.groups.get_size();
  return size_bytes;
}

size_t TransactionBody::get_next_chunk_bytes() const {
  return chunks[next_chunk_index].get_size() - next_group_offset;
}

uint64_t TransactionBody::get_size_bytes() const {
  uint64_t size_bytes = 0;
  for (const Chunk& chunk : chunks) size_bytes += chunk.get_size();
  return size_bytes;
}

Result<SharedBytes> TransactionBody::load_groups(const StagingDirectory& staging,
                                                 size_t chunk_index) const {
  const Chunk& chunk = chunks[chunk_index];
  if (is_discarded()) {
    return make_error(ErrorCode::kCorruption, "the staging file is missing: chunk_index={}",
                      chunk_index);
  }
  if (!chunk.location) return chunk.groups;
  return staging.read_chunk(file, *chunk.location);
}

Result<bool> TransactionBody::execute_chunk(const ExecutionContext& context, Timestamp timestamp,
                                            TransactionReply& reply) {
  if (staged_chunk_count != 0 && !context.may_read_staged_chunks) return false;
  if (sorted_chunk == nullptr) {
    ASSIGN_OR_RETURN(SharedBytes groups, load_groups(context.staging, next_chunk_index));
    if (next_group_offset != 0) {
      groups = SharedBytes(std::string(groups.get_view().substr(next_group_offset)));
    }
    if (!reports_row_outcomes && has_only_mark_groups(groups.get_view())) groups = {};
    sorted_chunk =
        std::make_shared<SortedChunk>(std::move(groups), [](std::string_view) { return true; });
  }
  const size_t row_count = sorted_chunk->get_row_count();
  thread_local std::vector<RowOutcome> outcomes;
  while (next_row_index < row_count) {
    if (context.remaining_row_count == 0) return false;
    outcomes.clear();
    ASSIGN_OR_RETURN(
        const bool is_done,
        apply_to_store(context, timestamp, sorted_chunk->encode_rows(next_row_index), 0, outcomes));
    for (const RowOutcome outcome : outcomes) {
      const auto index = static_cast<size_t>(outcome);
      if (index >= reply.outcome_counts.size()) reply.outcome_counts.resize(index + 1);
      ++reply.outcome_counts[index];
      if (reports_row_outcomes) {
        if (next_row_index == 0) reply.outcomes.resize(reply.outcomes.size() + row_count, outcome);
        reply.outcomes[reply.outcomes.size() - row_count +
                       sorted_chunk->get_original_index(next_row_index)] = outcome;
      }
      ++next_row_index;
    }
    if (!is_done) return false;
    context.consume_rows(outcomes.size());
  }
  ++next_chunk_index;
  next_group_offset = next_row_index = 0;
  sorted_chunk.reset();
  return true;
}

}  // namespace nyala
