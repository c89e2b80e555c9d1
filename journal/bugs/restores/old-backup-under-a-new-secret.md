# A backup of 0.5.0 under a new secret shut out all workers

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** The restore succeeded, but every worker stayed refused as another cluster's.

**Cause.** Metadata without an id refuses folders of another secret, and takes its id only from those that it admits.

**Fix.** Metadata that was restored from a backup without an id admits the folders that last ran under its hosts.

**Test.** `FolderCheck.ABackupWithoutAnIdAdmitsTheFoldersOfItsHostsUnderANewSecret`.
