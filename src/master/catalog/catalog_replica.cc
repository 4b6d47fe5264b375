#include "master/catalog/catalog_replica.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "common/version_gate.h"
#include "io/file/memory_file.h"

namespace nyala {
namespace {

constexpr uint32_t kCatalogFormatVersion = 6;
/// Bounds the replay at a restart.
constexpr uint64_t kMaxUnflushedEntryCount = 5000;
constexpr Duration kVersionRetryDelay = std::chrono::milliseconds(100);

/// A checkpoint has the state in this file, because it can exceed the size of a message.
constexpr char kCheckpointFileName[] = "catalog-copy";

std::string get_catalog_path(const std::string& directory) { return directory + "/catalog"; }

/// A tablet server or gateway that restarts on a full disk has to register before it serves reads,
/// reads need the timestamp tablet, a recovered master has to record its recovery, and a converted
/// one its cluster version.
ProposalClass choose_proposal_class(const pb::CatalogEntry& entry) {
  if (entry.has_raise_cluster_versions() || entry.has_register_server() ||
      entry.has_record_recovery() || entry.has_skip_to_version() || entry.has_update_fence() ||
      entry.update_cluster().has_preceding_timestamp_tablet_id() ||
      entry.update_cluster().has_timestamp_placement()) {
    return ProposalClass::kReserved;
  }
  return entry.has_update_gateways() ? ProposalClass::kSchemaChange : ProposalClass::kNormal;
}

}  // namespace

class CatalogReplica::Machine final : public StateMachine {
 public:
  Machine(CatalogReplica& owner, std::string directory, const pb::CatalogState& state)
      : owner_(owner),
        directory_(std::move(directory)),
        catalog_(state),
        applied_index_{state.applied_index()},
        flushed_index_(applied_index_) {}

  const Catalog& get_catalog() const { return catalog_; }
  Replica& get_replica() { return *replica_; }

  void propose_entry(const pb::CatalogEntry& entry, CompletionCallback on_done) {
    auto proposal = std::make_shared<Proposal>(std::move(on_done));
    const Result<LogPosition> position = replica_->propose_entry(
        SharedBytes(entry.SerializeAsString()),
        [proposal](Result<void> committed) {
          proposal->on_done(committed ? std::move(proposal->result) : std::move(committed));
        },
        choose_proposal_class(entry));
    if (!position) return proposal->on_done(std::unexpected(position.error()));
    proposals_[position->index] = proposal;
  }

  void start_replica(Replica& replica) override {
    replica_ = &replica;
    owner_.machine_ = this;
  }

  void apply_entries(std::span<const LogEntry> entries) override {
    for (const LogEntry& entry : entries) {
      Result<void> result;
      if (entry.kind == EntryKind::kCommand) {
        const auto message = parse_message<pb::CatalogEntry>(entry.payload.get_view());
        if (!message || message->entry_case() == pb::CatalogEntry::ENTRY_NOT_SET) {
          return owner_.environment_.abort_process(
              {ErrorCode::kUnsupported,
               fmt::format("catalog entry {} needs a newer version of nyala-master", entry.index)});
        }
        result = catalog_.apply_entry(*message);
      }
      applied_index_ = entry.index;
      if (auto proposal = proposals_.extract(entry.index)) proposal.mapped()->result = result;
    }
    replica_->report_applied(applied_index_);
    owner_.callbacks_.on_apply(catalog_);
    if (applied_index_ - flushed_index_ > kMaxUnflushedEntryCount) request_flush();
  }

  LogIndex get_flushed_index() const override { return flushed_index_; }

  void request_flush() override {
    if (is_flushing_ || applied_index_ == flushed_index_) return;
    is_flushing_ = true;
    Environment& environment = owner_.environment_;
    environment.get_executor().submit_task(
        TaskPriority::kMaintenance,
        [this, &environment, index = applied_index_, contents = encode_state()] {
          Result<void> written =
              write_metadata_file(environment.get_file_system(), get_catalog_path(directory_),
                                  kCatalogFormatVersion, contents);
          environment.get_loop().post_task(
              [this, index, written = std::move(written)] { finish_flush(index, written); });
        });
  }

  void create_checkpoint(std::move_only_function<void(Result<Checkpoint>)> on_done) override {
    std::string state = encode_state();
    CheckpointFile file{.name = kCheckpointFileName, .size_bytes = state.size()};
    file.file = make_memory_file(std::move(state));
    on_done(Checkpoint{.index = applied_index_, .files = {std::move(file)}});
  }

  void handle_leadership_change(bool is_leader) override {
    ++leadership_change_count_;
    is_leader ? start_leadership() : owner_.set_leadership(false);
  }

  void stop_replica(Task on_stopped) override {
    ++leadership_change_count_;
    if (owner_.machine_ == this) {
      owner_.set_leadership(false);
      owner_.machine_ = nullptr;
    }
    if (!is_flushing_) return on_stopped();
    on_stopped_ = std::move(on_stopped);
  }

 private:
  struct Proposal {
    CompletionCallback on_done;
    Result<void> result;
  };

  /// After an UpgradeBarrier, the catalog is below the oldest supported version, whose features
  /// have no gates. So the owner leads only once an entry has raised it.
  void start_leadership() {
    const ClusterVersion version =
        owner_.environment_.get_version_gate().get_program().supported_versions.oldest;
    if (catalog_.get_cluster_versions().cluster_version() >= version)
      return owner_.set_leadership(true);
    pb::CatalogEntry entry;
    entry.mutable_raise_cluster_versions()->set_cluster_version(version);
    const auto retry = [this, is_alive = std::weak_ptr(lifetime_),
                        change_count = leadership_change_count_] {
      if (!is_alive.expired() && change_count == leadership_change_count_) start_leadership();
    };
    propose_entry(entry,
                  [&loop = owner_.environment_.get_loop(), retry](const Result<void>& applied) {
                    loop.start_timer(applied ? Duration{} : kVersionRetryDelay, retry);
                  });
  }

  std::string encode_state() const {
    pb::CatalogState state = catalog_.make_state();
    state.set_applied_index(applied_index_.value);
    return state.SerializeAsString();
  }

  void finish_flush(LogIndex index, const Result<void>& written) {
    is_flushing_ = false;
    if (written) {
      flushed_index_ = index;
    } else {
      spdlog::warn("cannot write the catalog checkpoint: {}", written.error());
    }
    if (on_stopped_) std::exchange(on_stopped_, nullptr)();
  }

  CatalogReplica& owner_;
  const std::string directory_;
  Catalog catalog_;
  Replica* replica_ = nullptr;
  LogIndex applied_index_;
  LogIndex flushed_index_;
  bool is_flushing_ = false;
  Task on_stopped_;
  uint64_t leadership_change_count_ = 0;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  /// The result of another leader's entry at the same index is stored too, but never used.
  std::map<LogIndex, std::shared_ptr<Proposal>> proposals_;
};

const Catalog* CatalogReplica::find_catalog() const {
  return machine_ == nullptr ? nullptr : &machine_->get_catalog();
}

const Catalog& CatalogReplica::get_catalog() const {
  NYALA_CHECK(is_leader_);
  return machine_->get_catalog();
}

Replica& CatalogReplica::get_replica() {
  NYALA_CHECK(is_leader_);
  return machine_->get_replica();
}

void CatalogReplica::propose_entry(const pb::CatalogEntry& entry, CompletionCallback on_done) {
  NYALA_CHECK(is_leader_);
  machine_->propose_entry(entry, std::move(on_done));
}

void CatalogReplica::set_leadership(bool is_leader) {
  if (std::exchange(is_leader_, is_leader) != is_leader) callbacks_.on_leadership_change(is_leader);
}

Result<void> CatalogReplica::create_state(TabletId tablet_id, const std::string& directory,
                                          std::string_view metadata) {
  return write_metadata_file(environment_.get_file_system(), get_catalog_path(directory),
                             kCatalogFormatVersion, metadata);
}

Result<void> CatalogReplica::install_checkpoint(TabletId tablet_id, const std::string& directory,
                                                LogIndex index, std::string_view metadata) {
  FileSystem& file_system = environment_.get_file_system();
  const std::string path = fmt::format("{}/{}", directory, kCheckpointFileName);
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
  std::string state(size_bytes, '\0');
  RETURN_IF_ERROR(file->read_bytes(0, state));
  RETURN_IF_ERROR(create_state(tablet_id, directory, state));
  return file_system.remove_path(path);
}

Result<std::unique_ptr<StateMachine>> CatalogReplica::open_state(TabletId tablet_id,
                                                                 const std::string& directory) {
  ASSIGN_OR_RETURN(const pb::CatalogState state,
                   read_metadata_file(environment_.get_file_system(), get_catalog_path(directory),
                                      kCatalogFormatVersion)
                       .and_then(parse_message<pb::CatalogState>));
  return std::make_unique<Machine>(*this, directory, state);
}

}  // namespace nyala
