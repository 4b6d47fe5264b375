// How many tablets each pair of servers shares. Sans-IO.
#pragma once

#include <map>

#include "master/placement/balancer.h"

namespace nyala {

/// A light link has at most this part of its server's replicas. Emptying a heavier one would cost
/// many copies for one peer, such as those of a table that was placed with a greater width.
inline constexpr int kLightLinkDivisor = 8;

/// A *link* is a pair of servers, and its weight the number of movable tablets that they share.
/// A server's links are counted at their first use. Lives for one pass.
class LinkWeights {
 public:
  explicit LinkWeights(const MovableTabletFinder& find_movable_tablet)
      : find_movable_tablet_(find_movable_tablet) {}

  /// Returns the sum of the weights of the links between `server` and `peers`.
  int sum_weights(const ServerLoad& server, const ServerList& peers);
  /// Call it while the tablet is still movable.
  void count_move(const ServerLoad& source, const ServerLoad& target, const ServerList& staying);

 private:
  std::map<ServerId, int>& get_weights(const ServerLoad& server);

  const MovableTabletFinder& find_movable_tablet_;
  std::map<ServerId, std::map<ServerId, int>> weights_;
};

}  // namespace nyala
