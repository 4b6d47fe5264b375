// conda-forge's PostgreSQL headers include <xlocale.h>, which glibc 2.26 merged into <locale.h>.
#pragma once

#include <locale.h>
