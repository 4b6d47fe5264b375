# A cluster version and rolling upgrades

## Problem

Up to 0.4.0 the greeting required equal protocol versions, so every upgrade was a full stop. A server of the new release also rewrote
`identity` at its start. If the masters then rejected it, the old release could not open the directory either.
[versions.md](../../docs/internals/versions.md) describes the result. The choices below come from reading the failure schedules; no
alternative was built or timed. The cost is 3 bytes per frame, and while an upgrade is not finalized, a second pass over the rows of
each write and two requests a second from each server to the masters.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| One number or several | One for messages, files and expressions | Separate protocol and directory versions: a new log entry is both |
| How the masters learn a server's release | They ask it at each finalization | A field of the registration. A tablet server can restart with only a peer's acceptance, so the record could name a program that no longer runs. The price is that a server which is down blocks finalization |
| Steps of finalization | Two | One. A leader that has learned the version could send a new entry to a follower that has not, whose directory the old program still opens |
| Where an old caller is rejected | In each request's header | Only in the greeting, which was the first plan. Connections outlive a finalization, and a relay's greeting is not its caller's |
| How servers get the minimum version | They poll while their program is newer than their directory | Taking it from any response. One wrong address in `--masters` would let another cluster finalize this one |
| How processes get the cluster version | In every frame, bounded by the stored minimum | Only in heartbeats. A client could then be half a second ahead of a server, which would reject its plan |
| Where expressions are gated | At the leader, before the log | When applying: replicas would disagree while the version spreads |

## Directories without a cluster version

The first idea was to keep the format of `identity` until the incarnation is accepted. That misses three cases. Two upgraded tablet
servers accept each other without a master. A sole master accepts itself, whatever its tablet servers run. And opening a directory
converts other files too, as 0.4.0 did with the clock upper bound of 0.3.0. A barrier that runs in place of the server covers them
all, and no later change to a format can forget it.

The first master waits for a majority of the tablet servers, and not for all, so that one dead server does not block an upgrade. It does
not merely check that no old server answers, because during a full stop none does. At first an empty list of tablet servers meant
no wait. A test showed that masters of 0.3.0 store no list, so one tablet server is always required.
