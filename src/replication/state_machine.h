// What a server implements to have its state replicated by ReplicaHost.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "io/event_loop.h"
#include "io/file_system.h"
#include "raft/log_entry.h"

namespace nyala {

class Replica;

struct CheckpointFile {
  /// Without a directory part.
  std::string name;
  /// The first `size_bytes` never change. The open handle keeps a removed file readable.
  std::shared_ptr<File> file;
  uint64_t size_bytes = 0;
};

/// The whole state after applying the log through `index`.
struct Checkpoint {
  LogIndex index;
  std::string metadata;
  std::vector<CheckpointFile> files;
};

/// The state of one replica. The host calls every method on the event loop, and never from inside
/// a call that the state machine makes to its Replica.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  /// The first call but for the getters. `replica` may be used until stop_replica is called.
  virtual void start_replica(Replica& replica) = 0;

  /// Delivers committed, locally durable entries of every kind, in order and without gaps, starting
  /// after get_flushed_index(). The span is valid during the call; payloads may be kept. Apply them
  /// inside the call or later, and then call Replica::report_applied. Further entries arrive
  /// without waiting for that, up to ReplicaHostOptions::max_unapplied_bytes. The payload of an
  /// entry whose kind is not kCommand must be ignored.
  virtual void apply_entries(std::span<const LogEntry> entries) = 0;

  /// Declares that a read waits for the entries through `index`, which may be undelivered.
  virtual void expedite_applies(LogIndex index) {}

  /// Returns the index through which the state is durable in its own files. Never decreases. The
  /// host polls it, and discards the log through it.
  virtual LogIndex get_flushed_index() const = 0;
  /// Returns the term of the last entry in the state that was opened, or zero if it is unknown.
  /// Called only before start_replica.
  virtual Term get_restored_term() const { return {}; }
  /// Returns about the size of the files.
  virtual uint64_t get_disk_bytes() const { return 0; }
  /// Asks for a flush of everything applied, even if only entries without data were, because the
  /// log cannot be trimmed. Repeated about once a second until get_flushed_index() is high enough.
  virtual void request_flush() = 0;

  /// Passes a checkpoint to `on_done`, on the event loop, possibly inside this call. Its index must
  /// be at least what get_flushed_index() returned at the time of the call; no flush is needed.
  virtual void create_checkpoint(std::move_only_function<void(Result<Checkpoint>)> on_done) = 0;

  /// Called with true once this replica leads and has applied every entry of earlier terms, and
  /// with false when it has stopped leading after that.
  virtual void handle_leadership_change(bool is_leader) {}

  /// The last call before the replica is deleted, rebuilt or reopened. Run `on_stopped` on the
  /// event loop, possibly inside this call, once no task writes to the directory. The host later
  /// destroys the object, and may remove or open the directory. At process teardown it is destroyed
  /// without this call.
  virtual void stop_replica(Task on_stopped) = 0;
};

/// The host gives each replica a directory of its own, and a new one for each copy. It creates the
/// directory, switches to it atomically and removes abandoned ones, so these methods need not be
/// atomic. They run on the executor, concurrently for different directories, and may block.
class StateMachineFactory {
 public:
  virtual ~StateMachineFactory() = default;

  /// Writes the state at index zero, durably. `metadata` is the argument of create_replica.
  /// On a full disk, `directory` may be absent.
  virtual Result<void> create_state(TabletId tablet_id, const std::string& directory,
                                    std::string_view metadata) = 0;
  /// `directory` durably holds a checkpoint's files under their names. Writes, durably, whatever
  /// else open_state needs to report `index` as the flushed index.
  virtual Result<void> install_checkpoint(TabletId tablet_id, const std::string& directory,
                                          LogIndex index, std::string_view metadata) = 0;
  /// An error counts as in Replica::report_failure.
  virtual Result<std::unique_ptr<StateMachine>> open_state(TabletId tablet_id,
                                                           const std::string& directory) = 0;
  /// True if the `metadata` of a creation or a checkpoint is that of a system tablet, whose
  /// directory is kept apart from those of the tables. Its checkpoints must have no files.
  virtual bool is_system_state(std::string_view /*metadata*/) const { return false; }
  /// Returns the directory whose files create_state links for `metadata`, or an empty string. The
  /// new directory is then on the same disk.
  virtual std::string get_linked_directory(std::string_view /*metadata*/) const { return {}; }
};

}  // namespace nyala
