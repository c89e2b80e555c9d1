# A restart forgot the room for rebuilds

Severity: failure. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** A full cluster was stopped and started. All waiting jobs began, and `health` passed. After two losses, 43 of 52 epochs could not be read.

**Cause.** The room travelled from the healer's memory through the workers' heartbeats to admission, and was 0 until a new healer had looked at the epochs.

**Fix.** The healer stores [the account of room](../../room-for-rebuilds.md) in etcd. No job starts before a coordinator has read it and the jobs that it does not cover. Where one machine or rack alone may survive,
the account also has each worker's room, since the smallest may be the last to come back.

**Test.** `RebuildRoom.OutlastsARestart` and `RebuildRoom.IsNotGivenOutByEachCoordinator`.

**Cost.** Each coordinator reads the account every 5 s, and several times a second while room is scarce.
