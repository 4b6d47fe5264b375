// Tells the servers that lead none of a feed's tablets which columns its rounds read.
#pragma once

#include "client/view/change_feed.h"

namespace nyala::client_internal {

/// Sends each such server an empty round for one of its replicas, and ignores the response. Its
/// CacheWarmer then treats its followers as that of any other server does.
void warm_servers_without_leaders(Context& context, const ChangeFeed& feed, const FeedStep& step);

}  // namespace nyala::client_internal
