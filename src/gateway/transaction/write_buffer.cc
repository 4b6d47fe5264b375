#include "gateway/transaction/write_buffer.h"

#include <malloc.h>

#include <algorithm>

#include "gateway/error_bridge.h"

namespace nyala {
namespace {

constexpr size_t kMaxMemoryBytes = 64 << 20;

}  // namespace

void WriteBuffer::append_chunk(Oid relation_id, WriteBatch batch, ChunkOptions options) {
  WriteChunk chunk{
      .relation_id = relation_id,
      .options = options,
      .first_operation = get_operation_count(),
      .row_count = batch.rows.row_count,
      .key_column_count = batch.rows.columns.size() - batch.spec.assignments.size(),
      .size_bytes = get_size_bytes(batch.rows) + batch.rows.columns.size() * sizeof(Column),
      .spec = batch.spec,
      .command_id = pg_call([] { return GetCurrentCommandId(true); }),
      .subtransaction_id = GetCurrentSubTransactionId()};
  if (memory_bytes_ + chunk.size_bytes <= kMaxMemoryBytes) {
    memory_bytes_ += chunk.size_bytes;
    chunk.batch = std::make_shared<const WriteBatch>(std::move(batch));
  } else {
    std::string encoded;
    encoded.reserve(chunk.size_bytes);
    ByteWriter writer(encoded);
    write_column_batch(writer, batch.rows);
    if (!spill_file_) spill_file_.emplace();
    chunk.spill_offset = spill_file_->append_bytes(encoded);
    chunk.spill_size_bytes = encoded.size();
  }
  chunks_.push_back(std::move(chunk));
}

const WriteChunk& WriteBuffer::find_chunk(OperationIndex operation) const {
  return *std::prev(std::ranges::upper_bound(chunks_, operation, {}, &WriteChunk::first_operation));
}

std::shared_ptr<const WriteBatch> WriteBuffer::load_batch(const WriteChunk& chunk) {
  if (chunk.batch != nullptr) return chunk.batch;
  if (loaded_batch_ == nullptr || loaded_offset_ != chunk.spill_offset) {
    const std::string encoded = spill_file_->read_bytes(chunk.spill_offset, chunk.spill_size_bytes);
    ByteReader reader(encoded);
    loaded_batch_ =
        std::make_shared<const WriteBatch>(chunk.spec, get_or_throw(read_column_batch(reader)));
    loaded_offset_ = chunk.spill_offset;
  }
  return loaded_batch_;
}

OperationIndex WriteBuffer::get_operation_count() const {
  return chunks_.empty() ? 0 : chunks_.back().first_operation + chunks_.back().row_count;
}

OperationIndex WriteBuffer::count_operations_before(CommandId command_id) const {
  const auto chunk = std::ranges::lower_bound(chunks_, command_id, {}, &WriteChunk::command_id);
  return chunk == chunks_.end() ? get_operation_count() : chunk->first_operation;
}

bool WriteBuffer::has_writes(Oid relation_id, OperationIndex operation_limit) const {
  for (const WriteChunk& chunk : chunks_) {
    if (chunk.first_operation >= operation_limit) break;
    if (chunk.relation_id == relation_id && !chunk.discarded_by) return true;
  }
  return false;
}

void WriteBuffer::extend_index(OperationIndex operation_limit) {
  std::string key;
  while (indexed_chunk_count_ < chunks_.size() &&
         chunks_[indexed_chunk_count_].first_operation < operation_limit) {
    const WriteChunk& chunk = chunks_[indexed_chunk_count_];
    try {
      const std::shared_ptr<const WriteBatch> batch = load_batch(chunk);
      for (size_t row = 0; row < chunk.row_count; ++row) {
        key.clear();
        append_row_key(key, batch->rows, chunk.key_column_count, row);
        const OperationIndex operation = chunk.first_operation + row;
        OperationIndex& last = last_operations_.insert_key(key, operation, chunk.relation_id);
        if (last != operation) previous_operations_[operation] = std::exchange(last, operation);
      }
    } catch (...) {
      clear_index();
      throw;
    }
    ++indexed_chunk_count_;
  }
}

std::vector<OperationIndex> WriteBuffer::list_operations(Oid relation_id, std::string_view key,
                                                         OperationIndex operation_limit) {
  extend_index(operation_limit);
  std::vector<OperationIndex> operations;
  for (std::optional<OperationIndex> operation = last_operations_.find_key(key, relation_id);
       operation;) {
    if (*operation < operation_limit) {
      const WriteChunk& chunk = find_chunk(*operation);
      if (chunk.discarded_by) break;
      operations.push_back(*operation);
      if (chunk.options.replaces_earlier) break;
    }
    const auto previous = previous_operations_.find(*operation);
    if (previous == previous_operations_.end()) break;
    operation = previous->second;
  }
  std::ranges::reverse(operations);
  return operations;
}

std::vector<bool> WriteBuffer::find_live_operations() {
  std::vector<bool> is_live;
  std::string key;
  for (const WriteChunk& chunk : chunks_) {
    is_live.insert(is_live.end(), chunk.row_count, !chunk.discarded_by && !chunk.options.is_local);
    if (chunk.discarded_by || !chunk.options.replaces_earlier) continue;
    const std::shared_ptr<const WriteBatch> batch = load_batch(chunk);
    for (size_t row = 0; row < chunk.row_count; ++row) {
      key.clear();
      append_row_key(key, batch->rows, chunk.key_column_count, row);
      for (const OperationIndex replaced :
           list_operations(chunk.relation_id, key, chunk.first_operation)) {
        is_live[replaced] = false;
      }
    }
  }
  return is_live;
}

void WriteBuffer::discard_relation(Oid relation_id) {
  for (WriteChunk& chunk : chunks_) {
    if (chunk.relation_id == relation_id && !chunk.discarded_by) {
      chunk.discarded_by = GetCurrentSubTransactionId();
    }
  }
}

void WriteBuffer::discard_subtransaction(SubTransactionId subtransaction_id) {
  while (!chunks_.empty() && chunks_.back().subtransaction_id >= subtransaction_id) {
    if (chunks_.back().batch != nullptr) memory_bytes_ -= chunks_.back().size_bytes;
    chunks_.pop_back();
  }
  if (indexed_chunk_count_ > chunks_.size()) clear_index();
  for (WriteChunk& chunk : chunks_) {
    if (chunk.discarded_by >= subtransaction_id) chunk.discarded_by = InvalidSubTransactionId;
  }
}

void WriteBuffer::clear_index() {
  indexed_chunk_count_ = 0;
  last_operations_.clear_keys();
  previous_operations_.clear();
}

void WriteBuffer::clear_writes() {
  const bool has_spilled = spill_file_.has_value();
  chunks_.clear();
  memory_bytes_ = 0;
  spill_file_.reset();
  loaded_batch_.reset();
  clear_index();
  // A pooled connection would otherwise keep the peak memory of its largest transaction.
  if (has_spilled) malloc_trim(0);
}

std::vector<uint32_t> list_live_rows(const WriteChunk& chunk, const std::vector<bool>& is_live) {
  std::vector<uint32_t> rows;
  rows.reserve(chunk.row_count);
  for (uint32_t row = 0; row < chunk.row_count; ++row) {
    if (is_live[chunk.first_operation + row]) rows.push_back(row);
  }
  return rows;
}

}  // namespace nyala
