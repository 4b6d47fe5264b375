// The part of a read's wait that transactions add to that of replication.
#pragma once

#include <functional>
#include <span>

#include "tserver/tablet_registry.h"

namespace nyala {

enum class WaitTarget : uint8_t {
  /// Every transaction with DDL that the tablet had voted for at the grant's timestamp is decided.
  /// For a grant of ReplicaHost::confirm_leadership.
  kDdlDecided,
  /// All work at or below the grant's timestamp has executed. For a grant of safe time.
  kExecuted,
  /// Also, every transaction that the tablet had voted for by then is decided. A latest read then
  /// includes their commits, with which a write that depends on it would otherwise conflict.
  kDecidedAndExecuted,
};

/// Gets the grant, and the greatest StateSummary::max_commit_time of the tablets that it covers.
using DecisionCallback = std::move_only_function<void(ReadGrant, Timestamp)>;

/// Call it inside the callback that received `grant`. `on_done` runs inside this call if no tablet
/// has to wait. Further rejections are kConflict after a second, and kNotFound for a tablet that
/// has stopped or is closed at the grant's timestamp. If the `encoded_plan` of the read lists
/// its keys, it does not wait for a WriteBacklog without them.
void wait_for_decisions(EventLoop& loop, TabletRegistry& registry,
                        std::span<const TabletId> tablet_ids, ReadGrant grant, WaitTarget target,
                        DecisionCallback on_done, const SharedBytes& encoded_plan = {});

}  // namespace nyala
