# CHECK constraints and defaults in native writes

**Problem.** Only PostgreSQL knew a table's `CHECK` constraints and computed defaults. `nyala import`, Python and C++
stored rows that violated a constraint, and NULL or an outdated constant in a column with `DEFAULT now()` or an altered
default, without an error. The manual said so, but the wrong rows were the default behavior. A restore of one table
lost the same definitions.

| Option | Result |
|---|---|
| Send native writes through a gateway | Needs a gateway and a SQL password, which native credentials do not include. Not tried |
| Translate constraints to scan expressions, and evaluate them in the client | Covers common constraints only, so refusal is still needed, and it turns the wire format of expressions into a stored format. Not tried |
| **The masters keep the rules' text and columns; the client refuses the writes that need one** | No cost per row. The same text recreates the rules in a restore |

A producer that validates its own rows turns on `ignores_sql_rules`, as the gateway does.

**Wrong guess.** I expected the new schema version to stop a client that had opened the table before `ADD CHECK`. The
test for that stored 98 invalid rows: tablets accept writes of any older version, so that adding a column interrupts
nobody. The tablet descriptor gained `min_write_version`, which only a change of the rules raises.

A client resends a refused write under the newest version that it knows. If that version's rules refuse the write, it
keeps the old version instead, so the tablet's refusal ends the write on the existing path.

**Old tables.** Version 0.1.0 recorded no rules. A gateway compares every table's rules with the masters' copy when it
starts and after a restore, and corrects it. Doing so after every DDL statement would also catch `DROP FUNCTION ...
CASCADE`, but two gateways that disagreed would then correct each other forever.

**Indirect changes.** The copy also went stale through `ALTER SEQUENCE`, `setval`, a renamed function or schema and a cascaded
drop, so a table that was restored alone got old options or lost a rule. These statements now follow `pg_depend` from each
object that they alter, and commit the new rules of those tables with themselves. Comparing all tables before and after would
lock every table. The cost is that `setval` gives its table a new schema version.

## Objects that only gateways know

**Problem.** The DDL log's statements are opaque to the masters. A native table with a view's name stayed hidden from SQL, and a
restored table lost each rule that called a missing function. Only `gateway.log` said so.

| Option | Result |
|---|---|
| Gateways report a failed definition, and the client undoes its change | Exact, but not atomic, and silent while no gateway runs. Not tried |
| The rules carry the definitions of their functions | PL/pgSQL bodies have no recorded dependencies. Not tried |
| **Each SQL change sends the names of all views, sequences and functions** | The masters refuse the name in the change itself, and a restore checks its rules before it loads a row |

The list replaces the previous one and stays out of the DDL log, which would otherwise grow quadratically. The restore reads the
qualified names from the text of the rules, so the check covers backups of 0.2.0. It does not compare argument types. The names of
primary key indexes are not listed, because native changes create them without a gateway's request.

## Types that the servers do not know

**Problem.** `jsonb`, `time` and six other types are stored as text. Native writes to them were refused, so Nyala could not
import its own export. With `ignores_sql_rules` they were stored unchecked, and one invalid value made every SQL read of the
column fail. So did a date outside PostgreSQL's range, and `timestamp(0)` kept its fractions.

| Option | Result |
|---|---|
| Refuse these columns even with the option | Safe, and exports stay unreadable. Not tried |
| Validate on the tablet servers | Costs the gateway's writes a second parse, and a backup with an old invalid value could not be restored. Not tried |
| **The client converts each value to PostgreSQL's output form** | Tables without such columns pay one pass over their dates and timestamps |

The client accepts every form that PostgreSQL prints and the common input forms, and refuses rarer ones. A test compares it
with PostgreSQL on mutated values of each type. `trusts_sql_values` skips the work for the gateway, for a restore, and for
import and Python, which have done it already so that their errors name the input's row.
