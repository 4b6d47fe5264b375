// Copies a ProducerArchive between tablet servers, when the masters ask for it.
#pragma once

#include <map>

#include "protocol/archive_protocol.h"

namespace nyala {

/// Thread ownership: the event loop.
class ArchiveCopier {
 public:
  /// Registers the handler of kReadArchiveMethod. The archives are below `directory`.
  ArchiveCopier(Environment& environment, RpcServer& rpc_server, std::string directory,
                RelayFinder find_relays);

  bool is_copying(TabletId tablet_id) const { return copies_.contains(tablet_id); }
  /// Serves kCopyArchiveMethod. Requires a source, and that nothing else writes the tablet's
  /// archive.
  void start_copy(pb::CopyArchiveRequest request, RpcResponder responder);

 private:
  struct Copy {
    /// The last source is the current one.
    pb::CopyArchiveRequest request;
    RpcResponder responder;
    pb::ReadArchiveRequest position;
    /// The error of a source that may have an intact archive.
    Result<void> result;
  };

  void handle_read(const SharedBytes& bytes, RpcResponder responder);
  void request_chunk(Copy& copy);
  void store_chunk(Copy& copy, pb::ReadArchiveResponse chunk);
  void use_next_source(Copy& copy, const Error& error);
  void finish_copy(Copy& copy, const Result<void>& result);

  Environment& environment_;
  const std::string directory_;
  RpcClient rpc_client_;
  std::map<TabletId, Copy> copies_;
};

}  // namespace nyala
