# A replaced host took its place back while its replacement was down

Severity: failure. Fixed in 0.5.0.

**Found by** a developer (a model), as what [an earlier fix](replaced-host-with-own-hosts-line.md) left.

**How it showed.** An old metadata host with its own name in `/etc/hosts` booted while its replacement was stopped. It ran, and removed the
replacement from etcd. One that thawed could do the same to a running replacement, in the 3 s before its node looked at the name.

**Cause.** If the other hosts reach no process by the name, a node believes its resolver. A rejoining member removed whichever member had its name.

**Fix.** etcd already remembers the replacement: it lists the name under another member id than the old host's log has. A node that hears
that from a quorum runs only once another host reaches it by the name. A member needs the same word before it removes any id but its
own. A host whose disk is merely old or empty gets that word at once.

**What the fix broke.** An independent tester (a model) showed that a host with an empty disk then never joined beside hosts of 0.4.0, which refuse the question.
While a host of another release answers and no other can tell, a node believes its resolver as before.

**Way not taken.** "The others answer, and reach nobody by the name" would be simpler. But a firewall or their DNS can cause that too, and
the node would then stop a sound voter.

**Tests.** Those of `tests/operating/test_replaced_hosts.py`.

**Cost.** A member with an old or empty disk rejoins only while its own coordinator and one other answer.

**Limits.** An old host whose etcd folder was emptied has no id to compare, so it runs its other processes until the replacement is back. It evicts nobody.
