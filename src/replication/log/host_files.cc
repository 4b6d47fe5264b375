#include "replication/log/host_files.h"

namespace nyala {

Result<std::unique_ptr<HostFiles>> HostFiles::open_files(Environment& environment,
                                                         const ReplicaHostOptions& options,
                                                         std::vector<RecoveredReplica>& replicas) {
  std::unique_ptr<HostFiles> files(new HostFiles(environment, options.directory));
  const auto on_durable = [&on_write = files->on_write_](Duration time) { on_write(time); };
  WalReplay replay;
  ASSIGN_OR_RETURN(
      files->wal_,
      WriteAheadLog::open_log(environment,
                              {.directory = options.directory + "/wal",
                               .max_segment_bytes = round_to_blocks(options.max_segment_bytes),
                               .on_durable = on_durable,
                               .max_batch_bytes = options.max_peer_queue_bytes,
                               .max_syncs_per_second = options.max_syncs_per_second},
                              std::bind_front(&WalReplay::replay_record, &replay)));
  RETURN_IF_ERROR(files->retired_tablets_.load_ranges());
  replay.forget_dropped_replicas(files->retired_tablets_);
  ASSIGN_OR_RETURN(replicas, replay.finish_replay());
  ASSIGN_OR_RETURN(CeilingFile ceiling_file,
                   CeilingFile::open_file(environment.get_file_system(), options.directory));
  files->clock_ = std::make_unique<ServerClock>(
      environment.get_loop(), *files->wal_, std::move(ceiling_file), replay.get_clock_ceiling());
  return files;
}

}  // namespace nyala
