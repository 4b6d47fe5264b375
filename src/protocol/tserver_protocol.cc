#include "protocol/tserver_protocol.h"

#include "protocol/field_codec.h"

namespace nyala {

void visit_fields(auto& codec, MessageOf<TabletWrite> auto& value) {
  codec.code_fields(value.tablet_id, value.identity, value.schema_version, value.operations);
}
void visit_fields(auto& codec, MessageOf<WriteRequest> auto& value) {
  codec.code_fields(value.timeout, value.writes, value.max_delay, value.issued);
}
void visit_fields(auto& codec, MessageOf<TabletWriteResult> auto& value) {
  codec.code_fields(value.status);
  if (value.status == WriteStatus::kApplied || value.status == WriteStatus::kAlreadyFinished) {
    codec.code_fields(value.commit_timestamp, value.outcomes);
  } else if (value.status == WriteStatus::kFailed) {
    codec.code_fields(value.failure);
    codec.require_condition(value.failure.has_value());
  }
}
void visit_fields(auto& codec, MessageOf<WriteResponse> auto& value) {
  codec.code_fields(value.server_clock, value.results);
}
void visit_fields(auto& codec, MessageOf<LatestSnapshotRequest> auto& value) {
  codec.code_fields(value.timeout, value.tablets, value.is_for_query);
}
void visit_fields(auto& codec, MessageOf<LatestSnapshotResponse> auto& value) {
  codec.code_fields(value.server_clock, value.confirmed_tablets, value.errors);
}
void visit_fields(auto& codec, MessageOf<CheckVersionRequest> auto& value) {
  codec.code_fields(value.timeout, value.issued, value.schema_version, value.tablets);
}
void visit_fields(auto& codec, MessageOf<CheckVersionResponse> auto& value) {
  codec.code_fields(value.server_clock, value.covered_tablets, value.errors);
}
void visit_fields(auto& codec, MessageOf<SnapshotLeaseRequest> auto& value) {
  codec.code_fields(value.timeout, value.lease_id, value.timestamp, value.duration, value.tablets);
}
void visit_fields(auto& codec, MessageOf<SnapshotLeaseResponse> auto& value) {
  codec.code_fields(value.server_clock, value.errors, value.schema_versions);
}
void visit_fields(auto& codec, MessageOf<TabletLeader> auto& value) {
  codec.code_fields(value.tablet_id, value.address);
}
void visit_fields(auto& codec, MessageOf<ScanResponse> auto& value) {
  codec.code_fields(value.server_clock, value.snapshot, value.covered_tablets, value.errors,
                    value.partial_result, value.catalog_commit_time, value.announced_key_bits,
                    value.snapshot_wait, value.queue_wait, value.scan_time, value.other_leaders);
}
void visit_fields(auto& codec, MessageOf<ChangeSelection> auto& value) {
  codec.code_fields(value.since, value.includes_replaced_rows, value.selects_tombstones);
}
void visit_fields(auto& codec, MessageOf<ReadChunkRequest> auto& value) {
  codec.code_fields(value.scan, value.start_keys, value.target_bytes, value.changes);
  codec.require_condition(!value.changes ||
                          (value.scan.snapshot_mode == SnapshotMode::kAtTimestamp &&
                           value.changes->since <= value.scan.timestamp));
  codec.require_condition(value.start_keys.size() == value.scan.tablets.size());
}
void visit_fields(auto& codec, MessageOf<TabletChunk> auto& value) {
  codec.code_fields(value.tablet_id, value.next_key, value.batches);
}
void visit_fields(auto& codec, MessageOf<ReadChunkResponse> auto& value) {
  codec.code_fields(value.server_clock, value.snapshot, value.chunks, value.errors,
                    value.catalog_commit_time, value.announced_key_bits);
}
void visit_fields(auto& codec, MessageOf<ChecksumRequest> auto& value) {
  codec.code_fields(value.timeout, value.timestamp, value.tablets);
}
void visit_fields(auto& codec, MessageOf<TabletChecksum> auto& value) {
  codec.code_fields(value.tablet_id, value.schema_version, value.row_count, value.checksum);
}
void visit_fields(auto& codec, MessageOf<ChecksumResponse> auto& value) {
  codec.code_fields(value.server_clock, value.checksums, value.errors);
}

size_t estimate_encoded_size(const WriteRequest& request) {
  constexpr size_t kHeaderBytes = 48;
  size_t size_bytes = kHeaderBytes;
  for (const TabletWrite& write : request.writes) {
    size_bytes += kHeaderBytes + write.operations.get_size();
  }
  return size_bytes;
}

void append_origin(std::string& encoded_request, const RequestOrigin& origin) {
  FieldEncoder(encoded_request).code_fields(origin);
}

constexpr uint8_t kRestartableFlag = 1;
constexpr uint8_t kFingerprintFlag = 2;
constexpr uint8_t kBindingFlag = 4;
constexpr uint8_t kLegacyFingerprintFlag = 8;
constexpr uint8_t kReportOnlyFlag = 16;
constexpr uint8_t kCatalogTimeFlag = 32;

void write_identity(ByteWriter& writer, const WriteIdentity& identity) {
  writer.write_fixed(identity.client_id.value);
  writer.write_fixed(identity.first_attempt.value);
  writer.write_fixed(static_cast<uint8_t>(
      identity.is_restartable * kRestartableFlag | (identity.fingerprint != 0) * kFingerprintFlag |
      identity.is_binding * kBindingFlag |
      (identity.legacy_fingerprint != 0) * kLegacyFingerprintFlag |
      identity.is_report_only * kReportOnlyFlag |
      identity.applied_catalog_time.has_value() * kCatalogTimeFlag));
  if (identity.fingerprint != 0) writer.write_fixed(identity.fingerprint);
  if (identity.legacy_fingerprint != 0) writer.write_fixed(identity.legacy_fingerprint);
  if (identity.applied_catalog_time) writer.write_fixed(identity.applied_catalog_time->value);
  writer.write_varint(identity.sequence);
  writer.write_varint(identity.sequence - identity.lowest_unfinished_sequence);
  writer.write_varint(
      identity.predecessor_sequence == 0 ? 0 : identity.sequence - identity.predecessor_sequence);
}

WriteIdentity read_identity(ByteReader& reader) {
  WriteIdentity identity;
  identity.client_id.value = reader.read_fixed<uint64_t>();
  identity.first_attempt.value = reader.read_fixed<uint64_t>();
  const auto flags = reader.read_fixed<uint8_t>();
  identity.is_restartable = (flags & kRestartableFlag) != 0;
  identity.is_binding = (flags & kBindingFlag) != 0;
  if ((flags & kFingerprintFlag) != 0) identity.fingerprint = reader.read_fixed<uint64_t>();
  if ((flags & kLegacyFingerprintFlag) != 0) {
    identity.legacy_fingerprint = reader.read_fixed<uint64_t>();
  }
  identity.is_report_only = (flags & kReportOnlyFlag) != 0;
  if ((flags & kCatalogTimeFlag) != 0) {
    identity.applied_catalog_time = Timestamp{reader.read_fixed<uint64_t>()};
  }
  identity.sequence = reader.read_varint();
  const uint64_t unfinished_distance = reader.read_varint();
  const uint64_t predecessor_distance = reader.read_varint();
  if (!identity.client_id || (identity.is_binding && identity.fingerprint == 0) ||
      (identity.fingerprint != 0 && !identity.is_restartable) ||
      identity.first_attempt > kMaxTimestamp || unfinished_distance > identity.sequence ||
      predecessor_distance >= identity.sequence) {
    reader.mark_failed();
    return {};
  }
  identity.lowest_unfinished_sequence = identity.sequence - unfinished_distance;
  if (predecessor_distance != 0) {
    identity.predecessor_sequence = identity.sequence - predecessor_distance;
  }
  return identity;
}

NYALA_INSTANTIATE_MESSAGE(WriteRequest);
NYALA_INSTANTIATE_MESSAGE(WriteResponse);
NYALA_INSTANTIATE_MESSAGE(LatestSnapshotRequest);
NYALA_INSTANTIATE_MESSAGE(LatestSnapshotResponse);
NYALA_INSTANTIATE_MESSAGE(CheckVersionRequest);
NYALA_INSTANTIATE_MESSAGE(CheckVersionResponse);
NYALA_INSTANTIATE_MESSAGE(SnapshotLeaseRequest);
NYALA_INSTANTIATE_MESSAGE(SnapshotLeaseResponse);
NYALA_INSTANTIATE_MESSAGE(ScanRequest);
NYALA_INSTANTIATE_MESSAGE(ScanResponse);
NYALA_INSTANTIATE_MESSAGE(ReadChunkRequest);
NYALA_INSTANTIATE_MESSAGE(ReadChunkResponse);
NYALA_INSTANTIATE_MESSAGE(ChecksumRequest);
NYALA_INSTANTIATE_MESSAGE(ChecksumResponse);

}  // namespace nyala
