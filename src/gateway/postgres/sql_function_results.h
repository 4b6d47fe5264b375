// Avoids a crash of PostgreSQL 18.6. To convert the whole row of a subquery to a table's row type,
// it needs the parser's state, which it does not have when it converts the result of a SQL
// function. With these hooks, that conversion fails with SQLSTATE 42846.
#pragma once

namespace nyala {

void install_sql_function_hooks();

}  // namespace nyala
