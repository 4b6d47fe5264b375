#include "replication/testing/list_state_machine.h"

#include <gtest/gtest.h>

namespace nyala {
namespace {

constexpr std::string_view kCheckpointMetadata = "list";

std::string get_list_path(const std::string& directory) { return directory + "/list"; }

Result<void> write_list(FileSystem& file_system, const std::string& directory,
                        std::span<const AppliedEntry> entries) {
  std::string bytes;
  ByteWriter(bytes).write_array(entries);
  return write_metadata_file(file_system, get_list_path(directory), 1, bytes);
}

Result<std::vector<AppliedEntry>> read_list(FileSystem& file_system, const std::string& directory) {
  ASSIGN_OR_RETURN(const std::string bytes,
                   read_metadata_file(file_system, get_list_path(directory), 1));
  std::vector<AppliedEntry> entries;
  for (ByteReader reader(bytes); !reader.is_at_end();) {
    entries.push_back(reader.read_fixed<AppliedEntry>());
  }
  return entries;
}

}  // namespace

void GroupHistory::record_entry(LogIndex index, const AppliedEntry& entry) {
  ASSERT_LE(index.value, entries_.size() + 1);
  if (index.value <= entries_.size()) {
    EXPECT_EQ(entries_[index.value - 1], entry) << "replicas disagree at index=" << index.value;
    return;
  }
  if (!entries_.empty()) {
    EXPECT_GT(entry.timestamp.value, entries_.back().timestamp.value) << "index=" << index.value;
  }
  EXPECT_GT(entry.timestamp.value, closed_timestamp_.value) << "index=" << index.value;
  entries_.push_back(entry);
}

void GroupHistory::record_closure(Timestamp timestamp, LogIndex index) {
  if (index.value < entries_.size()) {
    EXPECT_GT(entries_[index.value].timestamp.value, timestamp.value) << "index=" << index.value;
  }
  closed_timestamp_ = std::max(closed_timestamp_, timestamp);
}

void GroupHistory::record_acknowledgement(const LogPosition& position, uint64_t value) {
  ASSERT_LE(position.index.value, entries_.size());
  EXPECT_EQ(entries_[position.index.value - 1],
            (AppliedEntry{position.term, position.timestamp, value}));
  acknowledged_timestamp_ = std::max(acknowledged_timestamp_, position.timestamp);
}

ListStateMachine::ListStateMachine(Environment& environment, GroupHistory& history,
                                   std::string directory, std::vector<AppliedEntry> entries,
                                   const bool& is_flush_blocked)
    : environment_(environment),
      history_(history),
      directory_(std::move(directory)),
      is_flush_blocked_(is_flush_blocked),
      entries_(std::move(entries)),
      flushed_index_{entries_.size()} {}

void ListStateMachine::start_replica(Replica& replica) {
  replica_ = &replica;
  for (size_t index = 0; index < entries_.size(); ++index) {
    history_.record_entry({index + 1}, entries_[index]);
  }
}

void ListStateMachine::run_later(Task task) {
  ++pending_task_count_;
  environment_.get_executor().submit_task(
      TaskPriority::kWrite, [this, task = std::move(task)]() mutable {
        environment_.get_loop().post_task([this, task = std::move(task)]() mutable {
          task();
          if (--pending_task_count_ == 0 && on_stopped_) std::exchange(on_stopped_, nullptr)();
        });
      });
}

void ListStateMachine::apply_entries(std::span<const LogEntry> entries) {
  ASSERT_NE(replica_, nullptr);
  queued_entries_.insert(queued_entries_.end(), entries.begin(), entries.end());
  if (environment_.get_random().draw_bool(0.7)) return apply_queued_entries();
  run_later([this] { apply_queued_entries(); });
}

void ListStateMachine::apply_queued_entries() {
  if (replica_ == nullptr) return;
  for (const LogEntry& entry : std::exchange(queued_entries_, {})) {
    ASSERT_EQ(entry.index.value, entries_.size() + 1);
    const uint64_t value = entry.kind == EntryKind::kCommand
                               ? ByteReader(entry.payload.get_view()).read_fixed<uint64_t>()
                               : 0;
    history_.record_entry(entry.index, entries_.emplace_back(entry.term, entry.timestamp, value));
  }
  replica_->report_applied({entries_.size()});
}

void ListStateMachine::request_flush() {
  if (is_flush_blocked_) return;
  run_later([this] {
    if (write_list(environment_.get_file_system(), directory_, entries_)) {
      flushed_index_ = {entries_.size()};
    }
  });
}

void ListStateMachine::create_checkpoint(
    std::move_only_function<void(Result<Checkpoint>)> on_done) {
  const auto open_checkpoint = [&]() -> Result<Checkpoint> {
    ASSIGN_OR_RETURN(auto file, environment_.get_file_system().open_file(get_list_path(directory_),
                                                                         OpenMode::kRead));
    // A flush that failed may still have replaced the file.
    ASSIGN_OR_RETURN(const auto entries, read_list(environment_.get_file_system(), directory_));
    ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
    return Checkpoint{{entries.size()},
                      std::string(kCheckpointMetadata),
                      {{"empty", file, 0}, {"list", file, size_bytes}}};
  };
  run_later([checkpoint = open_checkpoint(), on_done = std::move(on_done)]() mutable {
    on_done(std::move(checkpoint));
  });
}

void ListStateMachine::handle_leadership_change(bool is_leader) {
  EXPECT_NE(std::exchange(is_leader_, is_leader), is_leader);
  if (is_leader) {
    EXPECT_EQ(entries_.back().term.value, replica_->get_term().value);
  }
}

void ListStateMachine::stop_replica(Task on_stopped) {
  replica_ = nullptr;
  if (pending_task_count_ == 0) return on_stopped();
  on_stopped_ = std::move(on_stopped);
}

Result<void> ListStateMachineFactory::create_state(TabletId, const std::string& directory,
                                                   std::string_view) {
  return write_list(environment_.get_file_system(), directory, {});
}

Result<void> ListStateMachineFactory::install_checkpoint(TabletId, const std::string& directory,
                                                         LogIndex index,
                                                         std::string_view metadata) {
  ASSIGN_OR_RETURN(const auto entries, read_list(environment_.get_file_system(), directory));
  EXPECT_EQ(entries.size(), index.value);
  EXPECT_EQ(metadata, kCheckpointMetadata);
  ++installed_checkpoint_count;
  return {};
}

Result<std::unique_ptr<StateMachine>> ListStateMachineFactory::open_state(
    TabletId tablet_id, const std::string& directory) {
  ASSIGN_OR_RETURN(auto entries, read_list(environment_.get_file_system(), directory));
  return std::make_unique<ListStateMachine>(environment_, history_[tablet_id], directory,
                                            std::move(entries), is_flush_blocked);
}

}  // namespace nyala
