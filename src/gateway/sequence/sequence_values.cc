#include "client/master_call.h"

#include "gateway/sequence/sequence_values.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <optional>
#include <sstream>
#include <vector>

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_cache.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/sequence/sequence_lock.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/commit.h"
#include "protocol/ddl_payload.h"
#include "protocol/sequence_methods.h"

extern "C" {
#include <catalog/pg_authid_d.h>
#include <commands/seclabel.h>
#include <commands/sequence.h>
#include <storage/bufmgr.h>
#include <storage/lmgr.h>
#include <utils/fmgrprotos.h>
#include <utils/inval.h>
}

namespace nyala {
namespace {

/// Makes the masters' round trip about a microsecond per value. CACHE can raise it.
constexpr int64_t kMinBlockSize = 1000;
/// A gateway that stops loses its block, so a block has at most this share of the remaining values.
constexpr int64_t kRemainderDivisor = 32;
constexpr int64_t kMaxBlockSize = UINT32_MAX;

/// The same on every gateway.
struct SequenceLabel {
  uint64_t cluster_sequence_id = 0;
  int64_t first_value = 0;
  /// The sequence had another ID before.
  bool is_restarted = false;
  /// The position of the DDL log before the entry that assigned the ID.
  uint64_t preceding_position = 0;
  bool is_first_value_used = false;
  /// See pb::DdlEntry::precedes_recovery.
  bool is_unconfirmed = false;
};

struct ValueBlock {
  int64_t first_value = 0;
  int64_t value_count = 0;
};

}  // namespace

/// The labels that nextval has read.
struct CachedSequenceLabels : RelationCache<SequenceLabel> {};

/// By the sequences' IDs. See record_committed_direction.
struct UncommittedSequences {
  absl::flat_hash_map<uint64_t, SubTransactionId> assigning_subtransactions;
  absl::flat_hash_map<uint64_t, std::vector<FormData_pg_sequence>> restorable_parameters;

  /// True if every rollback that is possible now also discards the counter of `id`.
  bool is_discarded_by_rollback(uint64_t id) const {
    const auto entry = assigning_subtransactions.find(id);
    return entry != assigning_subtransactions.end() &&
           entry->second >= GetCurrentSubTransactionId();
  }
};

namespace {

CachedSequenceLabels& get_label_cache() {
  return get_process_context().sequence_labels.get_state();
}

UncommittedSequences& get_uncommitted_changes() {
  return get_transaction_context().sequences.get_state();
}

/// A block is valid only under the epoch in which its reservation began. It is not logged, so after
/// a backend's crash it may be older than the values that were returned. The reader ID changes
/// then.
int64_t get_block_epoch(const SequenceLabel& label) {
  SharedState& shared_state = get_shared_state();
  const std::array<uint64_t, 2> fields = {
      label.cluster_sequence_id, shared_state.get_sequence_lock_count(label.cluster_sequence_id)};
  const uint64_t hash = hash_bytes({reinterpret_cast<const char*>(fields.data()), sizeof fields},
                                   shared_state.reader_id);
  return static_cast<int64_t>(hash | uint64_t{1} << 62);
}

/// Locks the one row of a sequence's local relation. Its last_value is the value that this gateway
/// returned last, and its log_cnt holds the size of the rest of the block, XOR the block's epoch.
class LocalSequenceRow {
 public:
  explicit LocalSequenceRow(Relation sequence)
      : buffer_(pg_call([&] {
          const Buffer buffer = ReadBuffer(sequence, 0);
          LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
          return buffer;
        })) {
    const ::Page page = BufferGetPage(buffer_);
    const HeapTupleData tuple{.t_data = reinterpret_cast<HeapTupleHeader>(
                                  PageGetItem(page, PageGetItemId(page, FirstOffsetNumber)))};
    row_ = static_cast<Form_pg_sequence_data>(GETSTRUCT(&tuple));
  }
  ~LocalSequenceRow() { UnlockReleaseBuffer(buffer_); }
  LocalSequenceRow(const LocalSequenceRow&) = delete;
  LocalSequenceRow& operator=(const LocalSequenceRow&) = delete;

  int64_t get_last_value() const { return row_->last_value; }
  SequenceState get_state() const { return {row_->last_value, row_->is_called}; }
  /// True also if the block is used up.
  bool has_block(int64_t epoch) const {
    const int64_t remaining_count = row_->log_cnt ^ epoch;
    return remaining_count >= 0 && remaining_count <= kMaxBlockSize;
  }

  /// Requires has_block.
  int64_t get_remaining_count(int64_t epoch) const { return row_->log_cnt ^ epoch; }

  std::optional<int64_t> take_value(int64_t increment, int64_t epoch) {
    const int64_t remaining_count = row_->log_cnt ^ epoch;
    if (!has_block(epoch) || remaining_count == 0) return std::nullopt;
    store_position(row_->last_value + increment, remaining_count - 1, epoch);
    return row_->last_value;
  }

  void store_position(int64_t last_value, int64_t remaining_count, int64_t epoch) {
    *row_ = {.last_value = last_value, .log_cnt = remaining_count ^ epoch, .is_called = true};
    MarkBufferDirty(buffer_);
  }

 private:
  const Buffer buffer_;
  Form_pg_sequence_data row_ = nullptr;
};

SequenceLabel read_label(Relation sequence) {
  const ObjectAddress address{RelationRelationId, RelationGetRelid(sequence), 0};
  const char* text = pg_call([&] { return GetSecurityLabel(&address, kAccessMethodName); });
  SequenceLabel label;
  if (text == nullptr || !(std::istringstream(text) >> label.cluster_sequence_id >>
                           label.first_value >> label.is_restarted >> label.preceding_position >>
                           label.is_first_value_used >> label.is_unconfirmed)) {
    throw SqlError{.message =
                       fmt::format("sequence \"{}\" has no ID", RelationGetRelationName(sequence))};
  }
  return label;
}

void write_label(Oid sequence_id, const SequenceLabel& label) {
  const ObjectAddress address{RelationRelationId, sequence_id, 0};
  const std::string text = fmt::format(
      "{} {} {:d} {} {:d} {:d}", label.cluster_sequence_id, label.first_value, label.is_restarted,
      label.preceding_position, label.is_first_value_used, label.is_unconfirmed);
  pg_call([&] {
    // No session reserves a block under the new ID before all have been sent the invalidation.
    LockDatabaseObject(SequenceRelationId, sequence_id, 0, ExclusiveLock);
    SetSecurityLabel(&address, kAccessMethodName, text.c_str());
    CacheInvalidateRelcacheByRelid(sequence_id);
    CommandCounterIncrement();
  });
}

SequenceState make_state(const SequenceLabel& label, const pb::SequenceValue& reserved) {
  if (reserved.has_value()) return {reserved.value(), !reserved.is_unused()};
  return {label.first_value, label.is_first_value_used};
}

/// No lock keeps the replay of a setval from changing the label.
SequenceLabel read_latest_label(Relation sequence) {
  pg_call([] { AcceptInvalidationMessages(); });
  CachedSequenceLabels& cache = get_label_cache();
  if (const auto entry = cache.values.find(sequence->rd_id); entry != cache.values.end()) {
    return entry->second;
  }
  const uint64_t initial_invalidation_count = cache.invalidation_count;
  const SequenceLabel label = read_label(sequence);
  if (cache.invalidation_count == initial_invalidation_count) cache.values[sequence->rd_id] = label;
  return label;
}

/// Returns the block that starts at `next_value`, or nothing if the sequence has ended before it.
std::optional<ValueBlock> choose_block(const FormData_pg_sequence& parameters, Int128 next_value) {
  const bool is_ascending = parameters.seqincrement > 0;
  const int64_t limit = is_ascending ? parameters.seqmax : parameters.seqmin;
  if (is_ascending ? next_value > limit : next_value < limit) {
    if (!parameters.seqcycle) return std::nullopt;
    next_value = is_ascending ? parameters.seqmin : parameters.seqmax;
  }
  // ALTER SEQUENCE may have moved the other bound past the last value.
  next_value = std::clamp<Int128>(next_value, parameters.seqmin, parameters.seqmax);
  const Int128 remaining_count = (limit - next_value) / parameters.seqincrement + 1;
  const Int128 value_count =
      std::clamp<Int128>(remaining_count / kRemainderDivisor, 1,
                         std::clamp<int64_t>(parameters.seqcache, kMinBlockSize, kMaxBlockSize));
  return ValueBlock{static_cast<int64_t>(next_value), static_cast<int64_t>(value_count)};
}

std::optional<ValueBlock> choose_next_block(const FormData_pg_sequence& parameters,
                                            const SequenceState& state) {
  return choose_block(parameters,
                      Int128{state.last_value} + (state.is_called ? parameters.seqincrement : 0));
}

[[noreturn]] void throw_exhausted(Relation sequence, const FormData_pg_sequence& parameters) {
  const bool is_ascending = parameters.seqincrement > 0;
  throw SqlError{.sqlstate = ERRCODE_SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                 .message = fmt::format("nextval: reached {} value of sequence \"{}\" ({})",
                                        is_ascending ? "maximum" : "minimum",
                                        RelationGetRelationName(sequence),
                                        is_ascending ? parameters.seqmax : parameters.seqmin)};
}

bool is_unconfirmed(const SequenceLabel& label, const pb::ReadSequencesResponse& reservation) {
  return label.is_unconfirmed || label.preceding_position < reservation.recovery_position();
}

/// True after an ALTER SEQUENCE of this transaction.
bool is_altered(Relation sequence) {
  return sequence->rd_firstRelfilelocatorSubid != InvalidSubTransactionId;
}

/// Returns the parameters that a rollback could combine with the current counter.
std::vector<FormData_pg_sequence> list_restorable_parameters(Relation sequence,
                                                             const SequenceLabel& label) {
  const UncommittedSequences& changes = get_uncommitted_changes();
  const auto entry = changes.restorable_parameters.find(label.cluster_sequence_id);
  if (!is_altered(sequence) || entry == changes.restorable_parameters.end() ||
      changes.is_discarded_by_rollback(label.cluster_sequence_id)) {
    return {};
  }
  return entry->second;
}

[[noreturn]] void throw_off_series(Relation sequence) {
  throw_unsupported(fmt::format("nextval cannot move sequence \"{}\" backward or off its former "
                                "series before its ALTER SEQUENCE has committed",
                                RelationGetRelationName(sequence)),
                    "Commit first, or add RESTART.");
}

/// Shortens `block` to the bounds of `former`, unless those have no value left. Throws if it starts
/// beyond them.
ValueBlock restrict_block(Relation sequence, FormData_pg_sequence parameters,
                          FormData_pg_sequence former, const SequenceState& state,
                          ValueBlock block) {
  parameters.seqcycle = former.seqcycle = false;
  if (!choose_next_block(former, state)) return block;
  if (parameters.seqincrement > 0) {
    parameters.seqmax = std::min(parameters.seqmax, former.seqmax);
  } else {
    parameters.seqmin = std::max(parameters.seqmin, former.seqmin);
  }
  const std::optional<ValueBlock> bounded = choose_block(parameters, block.first_value);
  if (!bounded) throw_off_series(sequence);
  return {block.first_value, std::min(block.value_count, bounded->value_count)};
}

template <class Request, class Response>
Response call_master_for_sequence(ProtobufMethod<Request, Response> method, const Request& request,
                                  Relation sequence) {
  Result<Response> response =
      call_master(get_backend_client(), method, request, get_commit_timeout());
  if (response) return *std::move(response);
  throw_error(add_context(response.error(), fmt::format("sequence \"{}\" needs the masters",
                                                        RelationGetRelationName(sequence)))
                  .error());
}

/// The response has exactly one sequence, which may have no value.
pb::ReadSequencesResponse fetch_reservation(Relation sequence, const SequenceLabel& label) {
  pb::ReadSequencesRequest request;
  request.set_applied_request_id(get_registration().applied_request_id);
  request.set_sequence_id(label.cluster_sequence_id);
  pb::ReadSequencesResponse response =
      call_master_for_sequence(kReadSequencesMethod, request, sequence);
  if (response.sequences().empty())
    response.add_sequences()->set_sequence_id(label.cluster_sequence_id);
  return response;
}

/// Returns nothing if the sequence has a pb::SequenceLock.
std::optional<ValueBlock> reserve_block(Relation sequence, const SequenceLabel& label,
                                        const FormData_pg_sequence& parameters) {
  while (true) {
    const pb::ReadSequencesResponse reservation = fetch_reservation(sequence, label);
    if (reservation.lock_position() != 0) return std::nullopt;
    if (is_unconfirmed(label, reservation))
      pg_call([&] { report_unconfirmed_sequence(ERROR, sequence->rd_id); });
    pb::UpdateSequenceRequest request;
    request.set_request_id(generate_request_id());
    const pb::SequenceValue& reserved = *request.mutable_expected() = reservation.sequences(0);
    const SequenceState state = make_state(label, reserved);
    std::optional<ValueBlock> block = choose_next_block(parameters, state);
    if (!block) throw_exhausted(sequence, parameters);
    const auto restorable_parameters = list_restorable_parameters(sequence, label);
    for (const FormData_pg_sequence& former : restorable_parameters)
      block = restrict_block(sequence, parameters, former, state, *block);
    request.set_new_value(block->first_value + (block->value_count - 1) * parameters.seqincrement);
    const Int128 distance = Int128{request.new_value()} - state.last_value;
    for (const FormData_pg_sequence& former : restorable_parameters) {
      if (distance % former.seqincrement != 0 || distance / former.seqincrement < 0)
        throw_off_series(sequence);
    }
    if (call_master_for_sequence(kUpdateSequenceMethod, request, sequence).is_updated())
      return *block;
  }
}

/// Returns nothing if the sequence has a pb::SequenceLock, or `label` has become stale.
std::optional<int64_t> try_next_value(Relation sequence, const SequenceLabel& label) {
  const FormData_pg_sequence parameters = read_sequence_parameters(sequence);
  const int64_t epoch = get_block_epoch(label);
  const auto take_local_value = [&] {
    return LocalSequenceRow(sequence).take_value(parameters.seqincrement, epoch);
  };
  if (const std::optional<int64_t> value = take_local_value()) return *value;
  const auto take_reserved_value = [&]() -> std::optional<int64_t> {
    if (get_block_epoch(read_latest_label(sequence)) != epoch) return std::nullopt;
    if (const std::optional<int64_t> value = take_local_value()) return *value;
    // After a restart, other gateways use the previous counter until they have applied it.
    if (label.is_restarted && !LocalSequenceRow(sequence).has_block(epoch)) {
      get_or_throw(wait_for_applied_ddl());
    }
    return reserve_block(sequence, label, parameters).transform([&](const ValueBlock& block) {
      LocalSequenceRow(sequence).store_position(block.first_value, block.value_count - 1, epoch);
      return block.first_value;
    });
  };
  // One session reserves the next block while the others wait. An error releases the lock.
  pg_call([&] { LockDatabaseObject(SequenceRelationId, sequence->rd_id, 0, ExclusiveLock); });
  const std::optional<int64_t> value = take_reserved_value();
  pg_call([&] { UnlockDatabaseObject(SequenceRelationId, sequence->rd_id, 0, ExclusiveLock); });
  return value;
}

}  // namespace

void assign_sequence_id(Oid sequence_id, uint64_t statement_id,
                        std::optional<int64_t> first_value) {
  const OpenRelation sequence(sequence_id, NoLock);
  const ObjectAddress address{RelationRelationId, sequence_id, 0};
  const bool is_restarted =
      pg_call([&] { return GetSecurityLabel(&address, kAccessMethodName); }) != nullptr;
  if (!first_value) first_value = LocalSequenceRow(sequence.get_relation()).get_last_value();
  const uint64_t id =
      derive_sequence_id(RelationGetRelationName(sequence.get_relation()), statement_id);
  write_label(sequence_id, {id, *first_value, is_restarted, read_applied_position(), false,
                            get_statement_context().ddl.precedes_recovery});
  get_uncommitted_changes().assigning_subtransactions.try_emplace(id, GetCurrentSubTransactionId());
}

void mark_first_value_used(Relation sequence) {
  SequenceLabel label = read_label(sequence);
  label.is_first_value_used = true;
  write_label(RelationGetRelid(sequence), label);
}

bool is_first_value_used(Relation sequence) { return read_label(sequence).is_first_value_used; }

int64_t get_first_value(Relation sequence) { return read_label(sequence).first_value; }

uint64_t get_preceding_position(Relation sequence) {
  return read_label(sequence).preceding_position;
}

bool is_marked_unconfirmed(Relation sequence) { return read_label(sequence).is_unconfirmed; }

FormData_pg_sequence read_sequence_parameters(Relation sequence) {
  return pg_call([&] {
    const HeapTuple tuple = SearchSysCache1(SEQRELID, ObjectIdGetDatum(RelationGetRelid(sequence)));
    if (tuple == nullptr) elog(ERROR, "cache lookup failed for sequence %u", sequence->rd_id);
    const FormData_pg_sequence parameters = *static_cast<Form_pg_sequence>(GETSTRUCT(tuple));
    ReleaseSysCache(tuple);
    return parameters;
  });
}

std::optional<LocalBlock> read_local_block(Relation sequence) {
  const int64_t epoch = get_block_epoch(read_latest_label(sequence));
  const Int128 increment = read_sequence_parameters(sequence).seqincrement;
  const LocalSequenceRow row(sequence);
  if (!row.has_block(epoch)) return std::nullopt;
  return LocalBlock{
      row.get_last_value(),
      static_cast<int64_t>(row.get_last_value() + increment * row.get_remaining_count(epoch))};
}

uint64_t get_cluster_sequence_id(Relation sequence) {
  return read_label(sequence).cluster_sequence_id;
}

int64_t take_next_value(Oid sequence_id) {
  while (true) {
    SequenceLabel label;
    const std::optional<int64_t> value = [&] {
      const OpenRelation sequence(sequence_id, RowExclusiveLock);
      label = read_latest_label(sequence.get_relation());
      return try_next_value(sequence.get_relation(), label);
    }();
    if (value) return *value;
    // The replay of the restart may need the relation.
    pg_call([&] { UnlockRelationOid(sequence_id, RowExclusiveLock); });
    wait_for_sequence_lock(label.cluster_sequence_id);
  }
}

std::optional<SequenceState> fetch_sequence_state(Relation sequence) {
  const SequenceLabel label = read_latest_label(sequence);
  const pb::ReadSequencesResponse reservation = fetch_reservation(sequence, label);
  if (is_unconfirmed(label, reservation)) return std::nullopt;
  return make_state(label, reservation.sequences(0));
}

void report_unconfirmed_sequence(int level, Oid sequence_id) {
  ereport(level, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
          errmsg("the recovery of the masters may have lost values of sequence \"%s\": call setval "
                 "with the last value in use",
                 get_rel_name(sequence_id)));
}

void skip_first_value(Relation sequence) {
  const SequenceLabel label = read_label(sequence);
  pb::UpdateSequenceRequest request;
  request.mutable_expected()->set_sequence_id(label.cluster_sequence_id);
  request.set_new_value(label.first_value);
  // No other session knows the ID, so only a retry of this request can fail the comparison.
  call_master_for_sequence(kUpdateSequenceMethod, request, sequence);
}

void record_committed_direction(Relation sequence) {
  UncommittedSequences& changes = get_uncommitted_changes();
  const uint64_t id = get_cluster_sequence_id(sequence);
  if (!changes.is_discarded_by_rollback(id))
    changes.restorable_parameters[id].push_back(read_sequence_parameters(sequence));
}

TemporarySequenceState read_temporary_sequence(Oid sequence_id) {
  const OpenRelation sequence(sequence_id, RowExclusiveLock);
  return {LocalSequenceRow(sequence.get_relation()).get_state(),
          sequence.get_relation()->rd_locator.relNumber};
}

void restore_temporary_sequence(Oid sequence_id, const TemporarySequenceState& saved) {
  if (pg_call([&] { return get_rel_relkind(sequence_id); }) != RELKIND_SEQUENCE) return;
  const OpenRelation sequence(sequence_id, RowExclusiveLock);
  if (sequence.get_relation()->rd_locator.relNumber != saved.file_number) return;
  pg_call([&] {
    // The setval may have run in a SECURITY DEFINER function.
    Oid user_id = InvalidOid;
    int security_context = 0;
    GetUserIdAndSecContext(&user_id, &security_context);
    SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security_context | SECURITY_LOCAL_USERID_CHANGE);
    DirectFunctionCall3(setval3_oid, ObjectIdGetDatum(sequence_id),
                        Int64GetDatum(saved.state.last_value), BoolGetDatum(saved.state.is_called));
    SetUserIdAndSecContext(user_id, security_context);
  });
}

void invalidate_sequence_label(Oid relation_id) {
  get_label_cache().invalidate_relation(relation_id);
}

}  // namespace nyala
