#include "gateway/transaction/buffer/write_buffer.h"

#include <absl/cleanup/cleanup.h>
#include <malloc.h>

#include <algorithm>

#include "common/limits.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/range_coverage.h"

namespace nyala {
namespace {

constexpr size_t kMaxMemoryBytes = 64 << 20;
/// The last operation of a key whose operations were all rolled back.
constexpr OperationIndex kNoOperation = UINT64_MAX;

/// Encodes the spec as a run without rows, followed by the columns and a checksum.
std::string encode_batch(const WriteBatch& batch) {
  std::string encoded_spec;
  OperationEncoder({batch.spec, select_rows(batch.rows, {})}).append_run(encoded_spec, {});
  std::string encoded;
  encoded.reserve(encoded_spec.size() + get_size_bytes(batch.rows) + sizeof(uint64_t));
  ByteWriter writer(encoded);
  writer.write_string(encoded_spec);
  write_column_batch(writer, batch.rows);
  writer.write_fixed(hash_bytes(encoded));
  return encoded;
}

WriteBatch decode_batch(std::string_view encoded) {
  const std::string_view body = encoded.substr(0, encoded.size() - sizeof(uint64_t));
  const auto checksum = ByteReader(encoded.substr(body.size())).read_fixed<uint64_t>();
  ByteReader reader(body);
  OperationReader spec_reader;
  spec_reader.reset_input(reader.read_string());
  if (checksum != hash_bytes(body) || !spec_reader.advance_run()) {
    throw SqlError{.sqlstate = ERRCODE_DATA_CORRUPTED,
                   .message = "the temporary file for buffered writes is corrupt"};
  }
  return {spec_reader.get_spec(), get_or_throw(read_column_batch(reader))};
}

uint32_t measure_batch(const WriteBatch& batch) {
  return static_cast<uint32_t>(get_size_bytes(batch.rows) +
                               batch.rows.columns.size() * sizeof(Column));
}

[[noreturn]] void throw_size_limit_error() {
  throw SqlError{.sqlstate = ERRCODE_PROGRAM_LIMIT_EXCEEDED,
                 .message = fmt::format("transaction exceeds nyala.max_transaction_rows ({})",
                                        get_max_transaction_rows()),
                 .hint =
                     "Split it into several transactions, or give up atomicity with "
                     "SET nyala.atomic_commit = off."};
}

}  // namespace

bool WriteBuffer::has_capacity(const WriteBatch& batch) const {
  return !is_atomic_commit_enabled() || !has_transaction_size_limit() ||
         batch.spec.mark.action >= MarkAction::kMarkExistence ||
         row_count_ + batch.rows.row_count <= get_max_transaction_rows();
}

WriteChunk WriteBuffer::store_batch(Oid relation_id, WriteBatch batch) {
  if (!has_capacity(batch)) throw_size_limit_error();
  WriteChunk chunk{.kind = batch.spec.kind,
                   .is_version_check = static_cast<bool>(batch.spec.unchanged_since),
                   .checks_purged_keys = batch.spec.checks_purged_keys,
                   .relation_id = relation_id,
                   .first_operation = get_operation_count(),
                   .row_count = static_cast<uint32_t>(batch.rows.row_count),
                   .size_bytes = measure_batch(batch),
                   .subtransaction_id = GetCurrentSubTransactionId(),
                   .key_column_count = static_cast<uint8_t>(batch.rows.columns.size() -
                                                            batch.spec.get_value_count())};
  if (memory_bytes_ + chunk.size_bytes <= kMaxMemoryBytes) {
    memory_bytes_ += chunk.size_bytes;
    chunk.batch_location = next_batch_key_++;
    memory_batches_[chunk.batch_location] = std::make_shared<const WriteBatch>(std::move(batch));
  } else {
    const std::string encoded = encode_batch(batch);
    if (!spill_file_) spill_file_.emplace();
    chunk.batch_location = spill_file_->append_bytes(encoded);
    chunk.spill_size_bytes = encoded.size();
  }
  row_count_ += chunk.row_count;
  size_bytes_ += chunk.size_bytes;
  return chunk;
}

void WriteBuffer::release_chunk(const WriteChunk& chunk) {
  row_count_ -= chunk.row_count;
  size_bytes_ -= chunk.size_bytes;
  if (chunk.spill_size_bytes != 0) return;
  memory_bytes_ -= chunk.size_bytes;
  memory_batches_.erase(chunk.batch_location);
}

void WriteBuffer::append_chunk(Oid relation_id, WriteBatch batch, ChunkOptions options,
                               WriteOrigin origin) {
  // The statement's functions, which have later IDs, may have written before it.
  const CommandId command_id =
      std::max(origin.command_id, chunks_.empty() ? FirstCommandId : chunks_.back().command_id);
  WriteChunk& chunk = chunks_.emplace_back(store_batch(relation_id, std::move(batch)));
  chunk.options = options;
  chunk.command_id = command_id;
  chunk.subtransaction_id = origin.subtransaction_id;
  relation_chunks_[relation_id].push_back(chunks_.size() - 1);
}

void WriteBuffer::add_written_tablets(const WriteChunk& chunk) {
  const Table& table = *get_stored_table(chunk.relation_id);
  const std::vector<Type> key_types = table.schema.get_key_types();
  const auto ranges = view_ranges(table);
  WrittenTablets& written = written_tablets_[chunk.relation_id];
  std::vector<std::string>& keys = *written.plan.keys;
  const std::shared_ptr<const WriteBatch> batch = load_batch(chunk);
  std::string key;
  for (size_t row = 0; row < chunk.row_count; ++row) {
    key.clear();
    append_row_key(key, batch->rows, chunk.key_column_count, row);
    const auto [hash, range_value] = get_partition_key(table.partition_schema, key_types, key);
    const auto next = std::ranges::upper_bound(ranges, range_value, {}, &KeyRange::lower);
    // A gap may have a range that this version of the table lacks, with any number of tablets.
    std::string_view lower_bound;
    if (next != ranges.begin())
      lower_bound = next[-1].contains_key(range_value) ? next[-1].lower : next[-1].upper;
    const uint32_t subbucket = next != ranges.begin() && next[-1].contains_key(range_value)
                                   ? find_route(table, {hash, range_value}).partition.subbucket.node
                                   : hash.offset / (UINT32_MAX / (2 * kMaxTabletsPerTable));
    if (written.partitions.emplace(hash.bucket, subbucket, lower_bound).second) {
      const auto position = std::ranges::lower_bound(keys, key);
      if (position == keys.end() || *position != key) keys.insert(position, key);
    }
  }
}

std::vector<SnapshotTarget> WriteBuffer::list_updated_targets() {
  for (; targeted_chunk_count_ < chunks_.size(); ++targeted_chunk_count_) {
    pg_call([] { CHECK_FOR_INTERRUPTS(); });
    const WriteChunk& chunk = chunks_[targeted_chunk_count_];
    if (chunk.options.has_stored_table) add_written_tablets(chunk);
  }
  std::vector<SnapshotTarget> targets;
  targets.reserve(written_tablets_.size());
  for (const auto& [id, written] : written_tablets_)
    targets.push_back({get_stored_table(id), &written.plan});
  return targets;
}

WriteChunk& WriteBuffer::append_check(Oid relation_id, ChunkRole role, WriteBatch batch,
                                      OutcomeSet allowed_outcomes, OperationIndex operation_count) {
  WriteChunk& check = checks_.emplace_back(store_batch(relation_id, std::move(batch)));
  check.role = role;
  check.options.allowed_outcomes = allowed_outcomes;
  check.first_operation = operation_count;
  return check;
}

bool WriteBuffer::register_read_check(Oid relation_id, std::string_view description) {
  return read_checks_.insert_key(description, 0, relation_id)++ == 0;
}

const WriteChunk& WriteBuffer::find_chunk(OperationIndex operation) const {
  return *std::prev(std::ranges::upper_bound(chunks_, operation, {}, &WriteChunk::first_operation));
}

std::shared_ptr<const WriteBatch> WriteBuffer::load_batch(const WriteChunk& chunk) {
  if (chunk.spill_size_bytes == 0) return memory_batches_.at(chunk.batch_location);
  if (loaded_batch_ == nullptr || loaded_offset_ != chunk.batch_location) {
    const std::string encoded =
        spill_file_->read_bytes(chunk.batch_location, chunk.spill_size_bytes);
    loaded_batch_ = std::make_shared<const WriteBatch>(decode_batch(encoded));
    loaded_offset_ = chunk.batch_location;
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

OperationIndex WriteBuffer::count_visible_operations(Oid relation_id, CommandId command_id) {
  OperationIndex operation_count = count_operations_before(command_id);
  for (const Rewrite& rewrite : rewrites_) {
    if (rewrite.relation_id != relation_id) continue;
    if (!rewrite.copy_end || operation_count < rewrite.source_end) {
      throw_unsupported(
          fmt::format("a query that began before the rewrite of table \"{}\" cannot read it",
                      pg_call([&] { return get_rel_name(relation_id); })),
          "Run ALTER TABLE in a separate transaction.");
    }
    operation_count = std::max(operation_count, *rewrite.copy_end);
  }
  for (const auto& [limited_id, operation_limit] : operation_limits_) {
    if (limited_id == relation_id) operation_count = std::min(operation_count, operation_limit);
  }
  return operation_count;
}

void WriteBuffer::run_rewrite(Oid relation_id, absl::FunctionRef<void()> copy_rows) {
  const size_t index = rewrites_.size();
  rewrites_.push_back({relation_id, GetCurrentSubTransactionId()});
  if (has_operations(relation_id, get_operation_count())) {
    const WriteChunk& last_chunk = chunks_[relation_chunks_.at(relation_id).back()];
    rewrites_[index].source_end = last_chunk.first_operation + last_chunk.row_count;
  }
  copy_rows();
  rewrites_[index].copy_end = get_operation_count();
}

void WriteBuffer::run_with_operation_limit(Oid relation_id, OperationIndex operation_limit,
                                           absl::FunctionRef<void()> function) {
  operation_limits_.emplace_back(relation_id, operation_limit);
  const absl::Cleanup remove_limit = [&] { operation_limits_.pop_back(); };
  function();
}

bool WriteBuffer::has_writes(Oid relation_id) const {
  return has_operations(relation_id, get_operation_count()) ||
         std::ranges::any_of(checks_, [&](const WriteChunk& check) {
           return check.relation_id == relation_id && !check.discarded_by;
         });
}

bool WriteBuffer::has_operations(Oid relation_id, OperationIndex operation_limit) const {
  const auto entry = relation_chunks_.find(relation_id);
  if (entry == relation_chunks_.end()) return false;
  const auto first_live = std::ranges::partition_point(
      entry->second, [&](size_t index) { return chunks_[index].discarded_by != 0; });
  return first_live != entry->second.end() &&
         chunks_[*first_live].first_operation < operation_limit;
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
        const OperationIndex previous = std::exchange(
            last_operations_.insert_key(key, kNoOperation, chunk.relation_id), operation);
        if (previous != kNoOperation) previous_operations_[operation] = previous;
      }
    } catch (...) {
      clear_index();
      throw;
    }
    ++indexed_chunk_count_;
  }
}

// Rebuilding the index after every rollback would make a loop of subtransactions quadratic.
void WriteBuffer::remove_from_index(const WriteChunk& chunk) {
  try {
    const std::shared_ptr<const WriteBatch> batch = load_batch(chunk);
    std::string key;
    for (size_t row = chunk.row_count; row-- > 0;) {
      key.clear();
      append_row_key(key, batch->rows, chunk.key_column_count, row);
      const auto previous = previous_operations_.extract(chunk.first_operation + row);
      last_operations_.insert_key(key, kNoOperation, chunk.relation_id) =
          previous ? previous.mapped() : kNoOperation;
    }
    --indexed_chunk_count_;
  } catch (...) {
    clear_index();
  }
}

std::optional<OperationIndex> WriteBuffer::filter_operation(OperationIndex operation) const {
  if (operation == kNoOperation) return std::nullopt;
  if (last_discarded_by_ && find_chunk(operation).discarded_by) return std::nullopt;
  return operation;
}

std::optional<OperationIndex> WriteBuffer::find_last_operation(Oid relation_id,
                                                               std::string_view key,
                                                               OperationIndex operation_limit) {
  extend_index(operation_limit);
  std::optional<OperationIndex> operation =
      filter_operation(last_operations_.find_key(key, relation_id).value_or(kNoOperation));
  while (operation && *operation >= operation_limit)
    operation = find_previous_operation(*operation);
  return operation;
}

std::optional<OperationIndex> WriteBuffer::find_previous_operation(OperationIndex operation) const {
  const auto previous = previous_operations_.find(operation);
  return previous == previous_operations_.end() ? std::nullopt : filter_operation(previous->second);
}

bool WriteBuffer::is_first_operation_of_row(OperationIndex operation) {
  extend_index(operation + 1);
  return !previous_operations_.contains(operation);
}

void WriteBuffer::discard_relation(Oid relation_id) {
  const SubTransactionId subtransaction_id = GetCurrentSubTransactionId();
  last_discarded_by_ = std::max(last_discarded_by_, subtransaction_id);
  for (SpillVector<WriteChunk>* list : {&chunks_, &checks_}) {
    for (WriteChunk& chunk : *list) {
      if (chunk.relation_id == relation_id && !chunk.discarded_by) {
        chunk.discarded_by = subtransaction_id;
      }
    }
  }
}

void WriteBuffer::remove_last_chunk() {
  const WriteChunk& chunk = chunks_.back();
  if (indexed_chunk_count_ == chunks_.size()) remove_from_index(chunk);
  release_chunk(chunk);
  relation_chunks_[chunk.relation_id].pop_back();
  chunks_.pop_back();
  targeted_chunk_count_ = std::min(targeted_chunk_count_, chunks_.size());
}

void WriteBuffer::discard_subtransaction(SubTransactionId subtransaction_id) {
  const auto is_undone = [&](const WriteChunk& chunk) {
    return chunk.subtransaction_id >= subtransaction_id;
  };
  while (!chunks_.empty() && is_undone(chunks_.back())) remove_last_chunk();
  row_images_.discard_images(get_operation_count());
  std::erase_if(rewrites_, [&](const Rewrite& rewrite) {
    return rewrite.subtransaction_id >= subtransaction_id;
  });

  const auto first_undone = std::find_if_not(checks_.rbegin(), checks_.rend(), is_undone).base();
  const auto release_check = [&](const WriteChunk& check) {
    const bool is_read = check.role == ChunkRole::kReadCheck;
    if (is_read && check.first_operation <= get_operation_count()) return false;
    if (check.role == ChunkRole::kLockCheck && check.first_operation < get_operation_count())
      return false;
    release_chunk(check);
    return true;
  };
  checks_.erase(std::remove_if(first_undone, checks_.end(), release_check), checks_.end());
  read_checks_.clear_keys();

  if (last_discarded_by_ < subtransaction_id) return;
  for (SpillVector<WriteChunk>* list : {&chunks_, &checks_}) {
    for (WriteChunk& chunk : *list) {
      if (chunk.discarded_by >= subtransaction_id) chunk.discarded_by = InvalidSubTransactionId;
    }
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
  checks_.clear();
  relation_chunks_.clear();
  stored_tables_.clear();
  rewrites_.clear();
  written_tablets_.clear();
  targeted_chunk_count_ = 0;
  last_discarded_by_ = InvalidSubTransactionId;
  row_count_ = size_bytes_ = memory_bytes_ = 0;
  memory_batches_.clear();
  spill_file_.reset();
  loaded_batch_.reset();
  clear_index();
  row_images_.discard_images(0);
  read_checks_.clear_keys();
  // A pooled connection would otherwise keep the peak memory of its largest transaction.
  if (!has_spilled) return;
  chunks_.shrink_to_fit();
  checks_.shrink_to_fit();
  malloc_trim(0);
}

SpillVector<const WriteChunk*> order_chunks(const WriteBuffer& buffer) {
  SpillVector<const WriteChunk*> chunks;
  for (const std::span<const WriteChunk> list : {buffer.get_checks(), buffer.get_chunks()}) {
    for (const WriteChunk& chunk : list) {
      // The tablets that the commit removes still verify what the transaction was told of them.
      if (!chunk.discarded_by || chunk.options.has_stored_table) chunks.push_back(&chunk);
    }
  }
  // Version checks come first, because the transaction's own writes change the versions.
  std::ranges::stable_sort(chunks, {}, [](const WriteChunk* chunk) {
    return std::tuple(!chunk->is_version_check, chunk->role != ChunkRole::kLockCheck,
                      chunk->first_operation);
  });
  return chunks;
}

}  // namespace nyala
