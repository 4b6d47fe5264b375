#include "protocol/tserver_protocol.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "common/limits.h"
#include "common/random.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

const TabletError kTabletError{
    TabletId{7}, {ErrorCode::kNotLeader, "not the leader"}, ServerId{UINT64_MAX}, "host:1", 20ms};
const WriteIdentity kIdentity{ClientId{9}, 300, 120, 299, Timestamp{1 << 30}, true};
const IssuedTimestamp kIssued{Timestamp{1024}, TabletId{UINT64_MAX}, 4};
const ScanRequest kScanRequest{1s,
                               SnapshotMode::kLatest,
                               Timestamp{55},
                               3,
                               SharedBytes("plan"),
                               {TabletId{2}, TabletId{900}},
                               kIssued,
                               true};

/// One message of each type, with every field set.
const auto kMessages = std::tuple(
    CheckVersionRequest{1s, kIssued, 3, {TabletId{2}, TabletId{900}}},
    CheckVersionResponse{Timestamp{8}, {TabletId{2}}, {kTabletError}},
    WriteRequest{2s, {{TabletId{2}, kIdentity, 4, SharedBytes("operations")}}, 3s, kIssued},
    WriteResponse{
        Timestamp{8},
        {{WriteStatus::kApplied, Timestamp{7}, {RowOutcome::kInserted, RowOutcome::kSkipped}},
         {WriteStatus::kFenced},
         {.status = WriteStatus::kFailed, .failure = kTabletError}}},
    LatestSnapshotRequest{1s, {TabletId{2}}},
    LatestSnapshotResponse{Timestamp{8}, {TabletId{2}}, {kTabletError}},
    SnapshotLeaseRequest{1s, 77, Timestamp{5}, 30s, {TabletId{2}}},
    SnapshotLeaseResponse{Timestamp{8}, {kTabletError}}, kScanRequest,
    ScanResponse{Timestamp{8},
                 Timestamp{6},
                 {TabletId{2}},
                 {kTabletError},
                 SharedBytes("partial"),
                 Timestamp{5},
                 0b101,
                 1ms,
                 2ms,
                 3ms,
                 {{TabletId{2}, "host:1"}}},
    ReadChunkRequest{kScanRequest, {"", "key"}, 1 << 20},
    ReadChunkResponse{Timestamp{8},
                      Timestamp{6},
                      {{TabletId{2}, "next", {SharedBytes("rows")}}, {TabletId{3}}},
                      {kTabletError}},
    ChecksumRequest{1s, Timestamp{6}, {TabletId{2}}},
    ChecksumResponse{Timestamp{8}, {{TabletId{2}, 3, 1000, UINT64_MAX}}, {kTabletError}});

void visit_messages(const auto& visit_message) {
  std::apply([&](const auto&... messages) { (visit_message(messages), ...); }, kMessages);
}

template <class Message>
Result<Message> reencode_message(const Message& message) {
  return decode_message<Message>(SharedBytes(encode_message(message)));
}

TEST(TabletProtocol, decoding_inverts_encoding) {
  visit_messages([](const auto& message) {
    EXPECT_EQ(encode_message(check_ok(reencode_message(message))), encode_message(message));
  });
  const WriteRequest request = check_ok(reencode_message(std::get<WriteRequest>(kMessages)));
  EXPECT_EQ(request.timeout, 2s);
  EXPECT_EQ(request.writes.at(0).identity, kIdentity);
  EXPECT_EQ(request.writes.at(0).operations.get_view(), "operations");
}

TEST(TabletProtocol, rejects_every_truncation) {
  visit_messages([]<class Message>(const Message& message) {
    const std::string encoded = encode_message(message);
    for (size_t size = 0; size < encoded.size(); ++size) {
      EXPECT_FALSE(decode_message<Message>(SharedBytes(encoded.substr(0, size)))) << size;
    }
  });
}

TEST(TabletProtocol, accepts_a_mutation_only_if_it_is_a_valid_message) {
  Random random(1);
  visit_messages([&]<class Message>(const Message& message) {
    for (int iteration = 0; iteration < 5000; ++iteration) {
      std::string encoded = encode_message(message);
      for (uint64_t count = 1 + random.draw_below(3); count > 0; --count) {
        encoded[random.draw_below(encoded.size())] = static_cast<char>(random.draw_uint64());
      }
      if (const auto decoded = decode_message<Message>(SharedBytes(encoded))) {
        EXPECT_TRUE(reencode_message(*decoded));
      }
    }
  });
}

TEST(TabletProtocol, rejects_a_newer_format_version) {
  std::string encoded = encode_message(kScanRequest);
  ++encoded[0];
  EXPECT_EQ(decode_message<ScanRequest>(SharedBytes(encoded)).error().code,
            ErrorCode::kUnsupported);
}

TEST(TabletProtocol, rejects_inconsistent_sequence_numbers) {
  for (const WriteIdentity& identity :
       {WriteIdentity{ClientId{}, 1, 1}, WriteIdentity{ClientId{1}, 0, 0},
        WriteIdentity{ClientId{1}, 5, 6}, WriteIdentity{ClientId{1}, 5, 5, 6}}) {
    EXPECT_FALSE(reencode_message(WriteRequest{.writes = {{.identity = identity}}}));
  }
}

TEST(TabletProtocol, rejects_more_tablets_than_a_cluster_can_have) {
  std::vector<TabletId> tablet_ids(kMaxTabletsPerCluster, TabletId{1});
  EXPECT_TRUE(reencode_message(LatestSnapshotRequest{1s, tablet_ids}));
  tablet_ids.emplace_back(1);
  EXPECT_FALSE(reencode_message(LatestSnapshotRequest{1s, tablet_ids}));
}

TEST(TabletProtocol, requires_one_start_key_per_tablet) {
  EXPECT_FALSE(reencode_message(ReadChunkRequest{kScanRequest, {"key"}}));
}

}  // namespace
}  // namespace nyala
