# The gateway's dispatchers and contexts

**Problem.** Nineteen files installed 45 hooks and callbacks. Their order followed from nested install functions, and three
headers each said "call it last". About 90 global variables were restored in five ways: `PG_FINALLY`, scope classes,
`absl::Cleanup`, a transaction callback, or a comparison of transaction IDs. One was not restored at all: after an error in
the planner, the session costed later joins as if they could read ahead.

## Dispatchers

| Option | Result |
|---|---|
| Modules register steps with priorities | Not built. The order would still be spread over the modules |
| Each dispatcher nests lambdas by hand | Not built. The utility hook would be eleven levels deep |
| **A template over a list of functions** | The list is the order, and the next step is a plain function pointer |

## Contexts

The first plan was one object per statement, from its planning to its end. PostgreSQL has no such lifetime: a plan is cached
beyond its statement, a cursor's executor state outlives the statement that opened it, and a retried `DO` block outlives its
transactions. So there is a stack of `StatementContext` for hook calls, and a `QueryContext` that ends with its `EState`.

A context that began empty would need a search of its ancestors for nearly every field, because most variables were meant to
apply to nested statements. Each context is therefore a copy of its parent.

The context of `ExecutorRun` begins inside the retry step. Outside it, the commit and the prediction of a conflict would
count as reads of the query, and a second attempt would see what the first had set.

Moving every struct into one header would have made all modules depend on each other's types. `ModuleState` holds a
struct that is only declared there, at the cost of one allocation on first use.
