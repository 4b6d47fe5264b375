#include "tablet/apply/write_backlog.h"

namespace nyala {
namespace {

constexpr size_t kMaxBacklogBytes = 32 << 20;
/// The dry run of added operations cannot end with a slice.
constexpr size_t kMaxOperationBytes = 256 << 10;
constexpr size_t kWriteOverheadBytes = 128;

uint64_t get_filter_bits(uint64_t hash) {
  return uint64_t{1} << (hash >> 12) % 64 | uint64_t{1} << (hash >> 18) % 64 |
         uint64_t{1} << (hash >> 24) % 64 | uint64_t{1} << (hash >> 30) % 64;
}

}  // namespace

void BacklogKeys::add_key(std::string_view key) {
  const uint64_t hash = hash_bytes(key);
  words_[hash % words_.size()] |= get_filter_bits(hash);
}

bool BacklogKeys::may_contain_key(std::string_view key) const {
  const uint64_t hash = hash_bytes(key);
  return (get_filter_bits(hash) & ~words_[hash % words_.size()]) == 0 ||
         commit_interval_.contains_key(key);
}

WriteBacklog::WriteBacklog(TabletStore& store, Timestamp commit_time, Work commit)
    : commit_time_(commit_time),
      commit_(std::move(commit)),
      keys_(std::make_shared<BacklogKeys>(commit_->body.summary->keys)),
      evaluator_(store.create_evaluator(commit_time)) {}

bool WriteBacklog::admit_operations(std::string_view operations) {
  is_awaited_ |= evaluator_ == nullptr || operations.size() > kMaxOperationBytes ||
                 size_bytes_ > kMaxBacklogBytes;
  thread_local OperationReader reader;
  for (reader.reset_input(operations); !is_awaited_ && reader.advance_run();) {
    // A dry run ignores earlier locks, and the deletions of other keys.
    is_awaited_ = reader.get_spec().checks_locks;
    while (!is_awaited_ && reader.advance_row())
      is_awaited_ = keys_->get_commit_interval().contains_key(reader.get_key());
  }
  return !is_awaited_;
}

bool WriteBacklog::admit_body(const TransactionBody& body) {
  is_awaited_ |= evaluator_ == nullptr || body.staged_chunk_count != 0;
  for (ByteReader reader(body.chunks.back().groups.get_view()); !reader.is_at_end();)
    admit_operations(read_group(reader).operations);
  return !is_awaited_;
}

std::unique_ptr<OperationEvaluator> WriteBacklog::create_evaluator(TabletStore& store,
                                                                   Timestamp timestamp) const {
  std::unique_ptr<OperationEvaluator> evaluator = store.create_evaluator(timestamp);
  evaluator->set_predecessor(evaluator_);
  return evaluator;
}

Result<bool> WriteBacklog::add_operations(Timestamp timestamp, std::string_view operations,
                                          std::vector<RowOutcome>& outcomes) {
  if (!admit_operations(operations)) return false;
  const size_t initial_size = outcomes.size();
  evaluator_->set_timestamp(timestamp);
  RETURN_IF_ERROR(evaluator_->evaluate_operations(operations, /*may_block=*/true, outcomes));
  if (evaluator_->finish_pass() != EvaluatorPass::kNone) {
    outcomes.resize(initial_size);
    evaluator_.reset();
    is_awaited_ = true;
    return false;
  }
  thread_local OperationReader reader;
  for (reader.reset_input(operations); reader.advance_run();) {
    while (reader.advance_row()) keys_->add_key(reader.get_key());
  }
  writes_.emplace_back(timestamp, SharedBytes(std::string(operations)));
  size_bytes_ += kWriteOverheadBytes + operations.size();
  return true;
}

Result<bool> WriteBacklog::apply_writes(const ExecutionContext& context) {
  std::vector<RowOutcome> outcomes;
  for (; !writes_.empty(); writes_.pop_front()) {
    const auto& [timestamp, operations] = writes_.front();
    outcomes.clear();
    ASSIGN_OR_RETURN(const bool is_done, apply_to_store(context, timestamp, operations.get_view(),
                                                        applied_row_count_, outcomes));
    applied_row_count_ = is_done ? 0 : applied_row_count_ + outcomes.size();
    if (!is_done) return false;
  }
  return true;
}

}  // namespace nyala
