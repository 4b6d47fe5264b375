// The defaults of pb::CreateTable that do not depend on the cluster.
#pragma once

#include <cstdint>

namespace nyala {

inline constexpr uint64_t kDefaultHistoryWindowMs = 60'000;

}  // namespace nyala
