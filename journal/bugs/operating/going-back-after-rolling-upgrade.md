# Going back after an upgrade of one node at a time gave no quorum

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** Each node's folder was copied when that node was upgraded. With the copies put back, 0.2.0 never got a
quorum.

**Cause.** A member that restarts rejoins under a new id, so copies of different moments list different members.

**Fix.** The program that runs then is the old one, which cannot be changed. The manual now says that the copies must be of
one moment, and otherwise to restore the backup from its first step. The tester's script confirmed that way back.

**Test.** None: it needs the program of 0.2.0.
