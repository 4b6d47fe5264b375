#include "server/server_program.h"
