#include "client/master_call.h"
#include "protocol/checkpoint_methods.h"

#include "gateway/ddl/checkpoint/checkpointer.h"

#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/history/change_log.h"
#include "gateway/ddl/checkpoint/catalog_image.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/shared_state.h"
#include "storage/format/compression.h"

extern "C" {
#include <access/transam.h>
#include <catalog/pg_namespace_d.h>
#include <commands/seclabel.h>
#include <storage/lwlock.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// A checkpoint is due after this many statements, or one per kBytesPerStatement of the last one.
constexpr uint64_t kMinStatementCount = 500;
constexpr size_t kBytesPerStatement = 2048;
constexpr size_t kMaxImageBytes = 128 << 20;
constexpr auto kCheckInterval = 1s;
constexpr auto kRetryInterval = 10s;
/// The next DDL waits for a running checkpoint, so they take at most this share of the time.
constexpr int kTimeDivisor = 20;
constexpr auto kCheckTimeout = 300ms;
/// Below the time after which the masters evict a silent gateway.
constexpr auto kSaveTimeout = 2s;
constexpr auto kReadTimeout = 5s;

constexpr ObjectAddress kBaselineAddress = {NamespaceRelationId, PG_CATALOG_NAMESPACE, 0};
constexpr char kBaselineLabelProvider[] = "nyala baseline";

void log_message(const std::string& message) {
  pg_call([&] { ereport(LOG, errmsg("%s", message.c_str())); });
}

/// The change log identifies objects by OID, so not even those of dropped objects may be reused.
void set_next_object_id(Oid next_id) {
  pg_call([&] {
    LWLockAcquire(OidGenLock, LW_EXCLUSIVE);
    TransamVariables->nextOid = next_id;
    TransamVariables->oidCount = 0;
    LWLockRelease(OidGenLock);
    XLogPutNextOid(next_id);
  });
}

std::string encode_contents(const pb::CatalogImage& image) {
  std::string contents;
  ByteWriter writer(contents);
  // The counter and the change log are read after the image, so they cover it.
  writer.write_varint(TransamVariables->nextOid);
  storage::write_compressed(writer, image.SerializeAsString(), storage::Compression::kZstd);
  storage::write_compressed(writer, export_change_log(), storage::Compression::kZstd);
  return contents;
}

void install_contents(std::string_view contents) {
  ByteReader reader(contents);
  std::string image_buffer;
  std::string change_buffer;
  const auto next_object_id = static_cast<Oid>(reader.read_varint());
  const std::string_view image_bytes = storage::read_compressed(reader, image_buffer);
  const std::string_view change_log = storage::read_compressed(reader, change_buffer);
  pb::CatalogImage image;
  if (reader.has_failed() || !image.ParseFromString(image_bytes))
    throw SqlError{.message = "its contents are malformed"};
  set_next_object_id(next_object_id);
  install_catalog_image(image);
  import_change_log(change_log);
}

/// Runs `function` in a transaction, whose changes an error undoes.
Result<void> try_transaction(const std::function<void()>& function) {
  std::optional<SqlError> error;
  run_transaction([&] { error = catch_permanent_error(function); });
  if (error) return make_error(ErrorCode::kInternal, "{}", error->message);
  return {};
}

pb::CatalogImage read_unlocked_image(const std::function<void()>& on_progress) {
  std::optional<pb::CatalogImage> image = read_catalog_image(kMaxImageBytes, on_progress);
  if (!image) throw SqlError{.message = "a system catalog is locked"};
  return *std::move(image);
}

}  // namespace

void record_catalog_baseline() {
  pg_call([] { CommandCounterIncrement(); });
  // Another release may derive other rows from the same log.
  const uint64_t seed = hash_bytes(get_build_version().release, hash_bytes(PG_VERSION_STR));
  const std::string label =
      std::to_string(hash_bytes(read_unlocked_image([] {}).SerializeAsString(), seed));
  pg_call([&] { SetSecurityLabel(&kBaselineAddress, kBaselineLabelProvider, label.c_str()); });
}

Checkpointer::Checkpointer() {
  run_transaction([&] {
    baseline_id_ = std::stoull(
        pg_call([] { return GetSecurityLabel(&kBaselineAddress, kBaselineLabelProvider); }));
  });
}

Result<void> Checkpointer::load_checkpoint() {
  if (has_read_checkpoint_ || get_shared_state().applied_position != 0) return {};
  pb::ReadCheckpointRequest request;
  request.set_baseline_id(baseline_id_);
  ASSIGN_OR_RETURN(const pb::ReadCheckpointResponse response,
                   call_master(get_backend_client(), kReadCheckpointMethod, request, kReadTimeout));
  has_read_checkpoint_ = true;
  if (!response.has_checkpoint()) return {};
  const pb::CatalogCheckpoint& checkpoint = response.checkpoint();
  checkpoint_bytes_ = checkpoint.contents().size();
  Registration& registration = get_registration();
  // These precede the commit, after which the worker may crash. A replay would set them too.
  const bool is_repeated_attempt =
      registration.applied_request_id.exchange(checkpoint.applied_request_id()) != 0;
  for (const uint64_t timestamp : response.commit_timestamps())
    registration.applied_commits.add_commit({timestamp});
  // A checkpoint that crashes the worker must not keep the gateway from starting.
  const Result<void> installed =
      is_repeated_attempt ? make_error(ErrorCode::kInternal, "the catalog worker has restarted")
                          : try_transaction([&] { install_contents(checkpoint.contents()); });
  if (!installed) {
    has_rejected_checkpoint_ = true;
    log_message(fmt::format("rejected the catalog checkpoint at DDL log position {}: {}",
                            checkpoint.position(), installed.error().message));
    return {};
  }
  registration.record_definitions(checkpoint.position());
  get_shared_state().applied_position = checkpoint.position();
  log_message(
      fmt::format("loaded the catalog checkpoint at DDL log position {}", checkpoint.position()));
  return {};
}

void Checkpointer::save_checkpoint_if_due(const std::function<void()>& on_progress) {
  // The masters accept a checkpoint only with the ID of an entry. A recovery adds entries without.
  if (get_registration().applied_request_id == 0) return;
  const uint64_t position = get_shared_state().applied_position;
  const Clock::time_point start_time = Clock::now();
  // A statement that has failed here may succeed on another gateway.
  if (position == checked_position_ || start_time < next_check_time_ ||
      get_registration().has_failed_definition) {
    return;
  }
  next_check_time_ = start_time + kCheckInterval;
  pb::CheckDdlBacklogRequest request;
  request.set_baseline_id(baseline_id_);
  request.set_max_statement_count(
      std::max<uint64_t>(kMinStatementCount, checkpoint_bytes_ / kBytesPerStatement));
  const auto backlog =
      call_master(get_backend_client(), kCheckDdlBacklogMethod, request, kCheckTimeout);
  if (!backlog) return;
  if (backlog->is_exceeded() || has_rejected_checkpoint_) {
    const Result<void> saved = save_checkpoint(on_progress);
    next_check_time_ += kTimeDivisor * (Clock::now() - start_time);
    if (!saved) {
      next_check_time_ += kRetryInterval;
      return log_message("could not save a catalog checkpoint: " + saved.error().message);
    }
  }
  has_rejected_checkpoint_ = false;
  checked_position_ = position;
}

Result<void> Checkpointer::save_checkpoint(const std::function<void()>& on_progress) {
  pb::CatalogCheckpoint checkpoint;
  checkpoint.set_baseline_id(baseline_id_);
  RETURN_IF_ERROR(try_transaction([&] {
    // The worker passes entries that change no definition without writing a row.
    const uint64_t applied_position = get_shared_state().applied_position;
    const pb::CatalogImage image = read_unlocked_image(on_progress);
    checkpoint.set_position(std::max(applied_position, image.position()));
    checkpoint.set_contents(encode_contents(image));
  }));
  checkpoint.set_applied_request_id(get_registration().applied_request_id);
  checkpoint_bytes_ = checkpoint.contents().size();
  on_progress();
  RETURN_IF_ERROR(
      call_master(get_backend_client(), kSaveCheckpointMethod, checkpoint, kSaveTimeout));
  log_message(fmt::format("saved the catalog checkpoint at DDL log position {}: size_bytes={}",
                          checkpoint.position(), checkpoint_bytes_));
  return {};
}

}  // namespace nyala
