// The features that change the result of applying a catalog entry. Each stays as long as a stored
// log may have entries from before it.
#pragma once

#include "common/feature.h"

namespace nyala {

inline constexpr Feature kTabletAdoptionFeature{.version = 6,
                                                .name = "recoveries of unlisted tablets"};
inline constexpr Feature kLostProducerRecordsFeature{
    .version = 6, .name = "ranges whose records of producers are lost"};
inline constexpr Feature kConsumerInvalidationFeature{
    .version = 6, .name = "invalidation of consumers by the entry of a recovery"};
inline constexpr Feature kMissedTablesFeature{.version = 7,
                                              .name = "recoveries of tables without a record"};

}  // namespace nyala
