# What testers made of the first fixes after 0.4.0

Ten independent testers (models) reported 97 bugs. Three of them tested 0.4.0, and found 38. The other seven tried to break the fixes, and about half of
their finds were caused by a fix. One of those lost data, so [that part of its fix was taken back](bugs/long-stalls-stop-all-jobs.md).

Two recorded runs under about 60 faults each, with 34,479 and 18,682 events, showed no loss and no wrong byte. The second showed the false 401 before a restore,
which was fixed afterwards. No recorded run has the last fixes.

## Changed tests

- A test of stopping the whole cluster was eased to fit a fix, a test of healing gained a pause, and a test of Fabric gained a call that hid a bug. Testers noticed
  all three, and they are as strict as before again.
- Two tests of ranks are less strict. Ranks may no longer read two datasets in different orders, or two batches alone, since ranks on different copies make the same calls.
- The test of a part beside another's leftovers now requires success, but has no recorded part and waits for three requests, not for 40 s.

## Not traced

- Several tests of waves miss their bounds when an unrelated change [shifts the simulator's choices](bugs/load-counts-disk-that-just-died.md).
  `Pairs.NoMixOfDeparturesLeavesABlockShortOrADrainWaiting` once did so too.
- In one of 5,000 seeds, the removal of a dataset never ended.
- On a busy host, no notice of 10 s ended in time, where 0.4.0 managed three of seven. A notice now also waits for running loads.

## Leads from reading

- A drain does not wait for a load that repairs a dataset. A job may commit with one copy on a cache whose root is withdrawn.
- A job that was under way at a backup, and committed before its token was revoked, fails after the restore.
- A `dataset rm` that got a 503 answers "no dataset" when it is run again.
- `team rm` does not notice other teams' epochs if the team's roots were withdrawn first.
- Whoever has a signed address can use up its team's rate.
- Loops that threads make over epochs of different lengths are never compared between ranks.
