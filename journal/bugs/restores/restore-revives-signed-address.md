# A restore brought back the administrator's signed addresses

Severity: leak. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A job was removed while the workers were off. After a restore, the address that the administrator had signed gave its records again, even for a team that was closed.

**Cause.** An address ended only with its token or job, and the administrator's token is never closed.

**Fix.** An address has the generation of the metadata in it, which a restore, a forced start and a rollback end. See [Metadata that goes back in time](../../going-back-in-time.md).

**Test.** `test_a_restore_ends_the_administrators_signed_addresses`.

**Cost.** A team's addresses no longer return with `--keep-access`. A worker now waits for a coordinator's word on the administrator's addresses too.
