# A server on loopback without credentials served every local user

**Found by.** A reading of the manual, which admitted it.

**Symptom.** Any user of the machine could read and drop the tables of a cluster that was started by hand, and open its console.

**Cause.** Without credentials, every peer had the server role.

**Fix.** The server asks the kernel who owns the other end of each connection, and serves its own user, root, and the user ID of
gateways that root starts. `--insecure` serves everyone, as before. Requiring that flag would have broken every such cluster, not only
shared ones. Without a password the console has the same rule. `/health` and `/metrics` stay open, for monitoring agents.

The same entry of the manual named three more limits, which are properties of the design: native credentials have a role for the
whole cluster, certificates do not expire, so that no wall clock can cut a server off, and a revocation needs a restart.

**Cost.** One netlink call for each connection without credentials.

**Test.** `tests/process/cluster/test_access_without_credentials.py`.
