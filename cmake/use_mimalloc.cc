// Replaces operator new and delete in the executable that includes this file. The packaged
// mimalloc library does not override them by itself.
#include <mimalloc-new-delete.h>
