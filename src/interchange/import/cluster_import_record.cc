#include "interchange/import/cluster_import_record.h"

#include <absl/synchronization/mutex.h>
#include <absl/synchronization/notification.h>

#include <arrow/io/interfaces.h>

#include <filesystem>
#include <map>
#include <random>
#include <thread>

#include "client/master_call.h"
#include "common/bytes.h"
#include "interchange/files/file_access.h"
#include "interchange/import/file_converter.h"
#include "interchange/import/path_partitions.h"
#include "protocol/import_record_methods.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr auto kRenewalInterval = 1s;
constexpr auto kPollInterval = 250ms;
/// An owner counts as dead unless it proves within this many polls that it is running.
constexpr int kPollCount = 20;
/// The bits of a revision's sequence number above these are its *round*. An owner starts a round
/// only after the masters have acknowledged an update of the previous one.
constexpr int kRoundShift = 32;
/// The hash of a file depends on it.
constexpr size_t kHashedBlockBytes = 1 << 20;

Result<uint64_t> hash_input(std::span<const InputFile> files, const ProgressObserver& observer) {
  std::string digest;
  std::string block(kHashedBlockBytes, '\0');
  for (const InputFile& file : files) {
    for (const auto& [name, value] : list_path_partitions(file.path))
      digest += fmt::format("{:?}={:?}/", name, value.value_or(""));
    digest += fmt::format("{:?}", std::filesystem::path(file.path).filename().string());
    ASSIGN_OR_RETURN(const auto stream, open_input_stream(file.path));
    const double size_bytes = std::max<double>(stream->GetSize().ValueOr(0), 1);
    for (size_t offset = 0, block_bytes = block.size(); block_bytes == block.size();
         offset += block_bytes) {
      RETURN_IF_ERROR(
          observer.report_progress("Hashing " + file.path, std::min(offset / size_bytes, 1.0)));
      ASSIGN_OR_RETURN(block_bytes, convert_result(stream->Read(std::ssize(block), block.data())));
      digest += fmt::format("{:016x}", hash_bytes(std::string_view(block).substr(0, block_bytes)));
    }
  }
  return hash_bytes(digest);
}

struct OwnerStates {
  /// A record without a running owner. One that may have stored rows is preferred.
  std::optional<pb::ImportRecord> abandoned_record;
  bool has_running_writer = false;
};

Result<OwnerStates> observe_owners(BlockingClient& client, const pb::ImportId& import_id) {
  struct Observation {
    int poll_index = 0;
    uint64_t round = 0;
  };
  // By owner ID.
  std::map<uint64_t, Observation> first_observations;
  for (int poll_index = 0;; ++poll_index) {
    ASSIGN_OR_RETURN(const pb::ImportRecordList list,
                     call_master(client, kListImportRecordsMethod, import_id,
                                 client.get_options().client.default_timeout));
    OwnerStates states;
    bool is_decided = true;
    for (const pb::ImportRecord& record : list.records()) {
      const uint64_t round = record.revision().sequence() >> kRoundShift;
      const Observation& first =
          first_observations.try_emplace(record.revision().owner_id(), poll_index, round)
              .first->second;
      // The next round may be a delayed update of a dead owner. The one after it follows an
      // acknowledgment that is later than the first observation.
      if (!record.is_released() && round >= first.round + 2) {
        states.has_running_writer |= record.written_table_id() != 0;
        continue;
      }
      is_decided &= record.is_released() || poll_index >= first.poll_index + kPollCount;
      if (!states.abandoned_record || record.written_table_id() != 0)
        states.abandoned_record = record;
    }
    if (is_decided) return states;
    std::this_thread::sleep_for(kPollInterval);
  }
}

class ClusterImportRecord final : public ImportRecord {
 public:
  ClusterImportRecord(BlockingClient& client, const pb::ImportId& import_id,
                      const OwnerStates& owners)
      : client_(client) {
    is_repetition_ = owners.abandoned_record.has_value();
    has_running_writer_ = owners.has_running_writer;
    pb::ImportRecord& record = *request_.mutable_record();
    contents_ = {generate_hidden_key()};
    if (const auto& former = owners.abandoned_record) {
      contents_ = {{former->first_key_high(), former->first_key_low()}, former->written_table_id()};
      *request_.mutable_replaced_revision() = former->revision();
    }
    *record.mutable_import_id() = import_id;
    record.set_first_key_high(contents_.first_key[0]);
    record.set_first_key_low(contents_.first_key[1]);
    std::random_device random;
    record.mutable_revision()->set_owner_id(std::uniform_int_distribution<uint64_t>(1)(random));
  }

  ~ClusterImportRecord() override { stop_notification_.Notify(); }

  /// Errors: kConflict if the former owner has renewed the record, or another process has taken it.
  Result<void> acquire_record() {
    RETURN_IF_ERROR(store_contents());
    renewal_thread_ =
        std::jthread([this, options = client_.get_options()] { renew_record(options); });
    return {};
  }

  Result<void> remove_record() override {
    return send_update(client_, [](pb::ImportRecord& record) { record.set_is_finished(true); });
  }

  bool is_taken_over() override {
    const Result<void> stored = store_contents();
    return !stored && stored.error().code == ErrorCode::kConflict;
  }

 private:
  Result<void> store_contents() override {
    return send_update(client_, [&](pb::ImportRecord& record) {
      record.set_written_table_id(contents_.written_table_id);
    });
  }

  /// Each request has the whole record, so a later one stands for those that it overtakes.
  Result<void> send_update(BlockingClient& client, const auto& change_record) {
    pb::UpdateImportRecordRequest request;
    {
      const absl::MutexLock lock(mutex_);
      pb::ImportRecord& record = *request_.mutable_record();
      change_record(record);
      record.mutable_revision()->set_sequence(next_sequence_++);
      request = request_;
    }
    RETURN_IF_ERROR(call_master(client, kUpdateImportRecordMethod, request,
                                client.get_options().client.default_timeout));
    const uint64_t round = request.record().revision().sequence() >> kRoundShift;
    const absl::MutexLock lock(mutex_);
    next_sequence_ = std::max(next_sequence_, (round + 1) << kRoundShift);
    return {};
  }

  /// A failure only lets a repetition take the record over early, or makes it wait.
  void renew_record(ConnectOptions options) {
    options.is_interrupted = nullptr;
    options.client.default_timeout = kRenewalInterval;
    const auto client = BlockingClient::create_client(std::move(options));
    for (bool is_stopped = !client; !is_stopped;) {
      is_stopped =
          stop_notification_.WaitForNotificationWithTimeout(absl::FromChrono(kRenewalInterval));
      if (is_finished()) return;
      std::ignore = send_update(
          **client, [&](pb::ImportRecord& record) { record.set_is_released(is_stopped); });
    }
  }

  bool is_finished() {
    const absl::MutexLock lock(mutex_);
    return request_.record().is_finished();
  }

  BlockingClient& client_;
  absl::Mutex mutex_;
  pb::UpdateImportRecordRequest request_ ABSL_GUARDED_BY(mutex_);
  uint64_t next_sequence_ ABSL_GUARDED_BY(mutex_) = 1;
  absl::Notification stop_notification_;
  /// Last, so that it is joined first.
  std::jthread renewal_thread_;
};

}  // namespace

Result<std::unique_ptr<ImportRecord>> open_cluster_record(BlockingClient& client,
                                                          TableId original_table_id,
                                                          std::span<const InputFile> files,
                                                          const ProgressObserver& observer) {
  pb::ImportId import_id;
  import_id.set_original_table_id(original_table_id.value);
  ASSIGN_OR_RETURN(const uint64_t input_hash, hash_input(files, observer));
  import_id.set_input_hash(input_hash);
  // Each conflict means that another process has made progress.
  while (true) {
    ASSIGN_OR_RETURN(const OwnerStates owners, observe_owners(client, import_id));
    auto record = std::make_unique<ClusterImportRecord>(client, import_id, owners);
    const Result<void> acquired = record->acquire_record();
    if (acquired) return record;
    if (acquired.error().code != ErrorCode::kConflict) return std::unexpected(acquired.error());
  }
}

}  // namespace nyala
