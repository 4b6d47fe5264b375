#include "gateway/ddl/sql_execution.h"

#include "gateway/error_bridge.h"

extern "C" {
#include <executor/spi.h>
#include <utils/snapmgr.h>
}

namespace nyala {

uint64_t execute_sql(const std::string& sql) {
  return pg_call([&] {
    PushActiveSnapshot(GetTransactionSnapshot());
    SPI_connect();
    if (const int status = SPI_execute(sql.c_str(), false, 0); status < 0) {
      elog(ERROR, "SPI_execute failed: %s", SPI_result_code_string(status));
    }
    const uint64_t row_count = SPI_processed;
    SPI_finish();
    PopActiveSnapshot();
    return row_count;
  });
}

std::string quote_sql_identifier(const std::string& name) {
  return pg_call([&] { return quote_identifier(name.c_str()); });
}

std::string quote_sql_literal(const std::string& text) {
  return pg_call([&] { return quote_literal_cstr(text.c_str()); });
}

}  // namespace nyala
