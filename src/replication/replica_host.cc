#include "replication/replica_host.h"
