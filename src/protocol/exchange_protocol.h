// The messages of distributed plans. docs/internals/exchange.md describes the protocol. All methods
// require PeerRole::kReadOnly.
#pragma once

#include <optional>
#include <vector>

#include "protocol/tserver_protocol.h"

namespace nyala {

inline constexpr RpcMethod kStageMethod{130};
inline constexpr RpcMethod kFetchMethod{131};
inline constexpr RpcMethod kRetentionMethod{132};

/// A server removes an output this long after its stage or its last renewal.
inline constexpr Duration kOutputLifetime = std::chrono::seconds(15);

/// Random. It names the outputs of one execution of a stage, on all servers.
using ExchangeId = TaggedInteger<struct ExchangeIdTag>;
/// Random. It names the output of one StageRequest, which never changes.
using OutputId = TaggedInteger<struct OutputIdTag>;

struct OutputLocation {
  Address address;
  OutputId output_id;
};

/// Each row of the earlier stage is in exactly one of `outputs`.
struct ExchangeLocation {
  ExchangeId exchange_id;
  std::vector<OutputLocation> outputs;
};

struct StageRequest {
  /// Its plan only selects keys and blocks. Without tablets, the stage has a PartitionSource.
  ScanRequest scan;
  /// An encoded StagePlan.
  SharedBytes stage;
  /// StagePlan::get_input_count elements.
  std::vector<ExchangeLocation> inputs;
  /// Ascending: the partitions of the source, or the buckets of the tablets.
  std::vector<uint32_t> partitions;
  /// Zero without StagePlan::output.
  ExchangeId exchange_id;
  /// Earlier stages have shown that the query is long, so the stage starts as a long scan.
  bool is_long = false;
};

/// The first six fields are those of a ScanResponse. kLimitExceeded, as the RPC's error, means that
/// the inputs, the state or the output do not fit in the server's memory.
struct StageResponse {
  Timestamp server_clock;
  Timestamp snapshot;
  std::vector<TabletId> covered_tablets;
  std::vector<TabletError> errors;
  /// With StagePlan::output, it is empty or a StateOverflow.
  SharedBytes partial_result;
  Timestamp catalog_commit_time;
  /// If set, an input could not be fetched, and the stage has not run.
  std::optional<Error> input_error;
  OutputId output_id;
  uint64_t output_bytes = 0;
  /// The size of the inputs that one request to this server should not exceed.
  uint64_t max_input_bytes = 0;
};

/// Reads a page of some partitions of an output.
struct FetchRequest {
  ExchangeId exchange_id;
  OutputId output_id;
  std::vector<uint32_t> partitions;
  /// 0, or the next_position of the previous page.
  uint64_t position = 0;

  /// The first page is small, so that a server can ask many others at once.
  size_t get_page_bytes() const { return position == 0 ? 16 << 10 : 256 << 10; }
};

/// See PartitionedRun.
struct FetchedPart {
  uint32_t partition = 0;
  bool is_aggregated = false;
  SharedBytes bytes;
};

/// An output that the server does not have is the RPC error kNotFound.
struct FetchResponse {
  std::vector<FetchedPart> parts;
  /// Nothing after the last page.
  std::optional<uint64_t> next_position;
};

/// Renews or removes the outputs of an exchange. The response is empty.
struct RetentionRequest {
  ExchangeId exchange_id;
  bool is_released = false;
};

}  // namespace nyala
