// The master's methods with the messages of console.proto.
#pragma once

#include "protocol/console.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::ReportGatewayRequest, pb::ReportGatewayResponse>
    kReportGatewayMethod{{240}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::DescribeTableRequest, pb::DescribeTableResponse>
    kDescribeTableMethod{{241}, PeerRole::kReadOnly};
inline constexpr ProtobufMethod<pb::ListStatementsRequest, pb::ListStatementsResponse>
    kListStatementsMethod{{242}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::CancelStatementRequest, pb::CancelStatementResponse>
    kCancelStatementMethod{{243}, PeerRole::kAdmin};

}  // namespace nyala
