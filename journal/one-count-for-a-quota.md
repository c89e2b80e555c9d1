# One count for each quota

**The problem.** Two tests of quotas failed by chance, and were eased in place of the code. An independent tester (a model) showed both causes:
[renewals that swamped etcd](bugs/teams/renewals-crowd-out-parts.md), and [blocks that counted twice](bugs/teams/block-sent-twice-counts-twice.md).
Each renewal recounted the team, and renewals and seals ranked loads by different rules.

## The design

- A load's entry is its reservation. The write that records its part deletes the entry.
- A team has one count, which jobs and loads raise by compare-and-swap. It is an upper bound, so it can only allow.
  A refusal takes a recount from the catalog's records, and one pure function then divides the room (`catalog/quota_division.h`).
- A team's claims wait in one line at each coordinator, and up to 256 share a write. A renewal is such a claim, so it no longer spoils a seal.
- A refusal deletes the load's entry in that same write. No seal of that load can succeed afterwards, however late it arrives.
- A client sends no more than it has reserved, plus its share of the room that was free at its last renewal.
- Workers say which blocks a load has had stored. That is only an audit of the client's own count.

Nothing new is stored. The count has the key and the text that bursts of jobs already used.

## Options

A first build kept the count for one second only, and read each load's entry before its claim joined the line. With five such clusters and eight busy loops on four cores,
1 of 17 runs of the test of 200 parts failed: three loads got no renewal for 119 s. By reading, a recount then outlasts its own count, so every batch recounted, and repeated requests outdated the entries.

The options below were judged by reading.

| option | why not |
|---|---|
| An exact counter that every removal lowers | Removals, expiries, aborted jobs, restores and other teams' removals would all have to write it, and one missed write would refuse sound work for good. |
| A count that lasts until it refuses | A team also grows without asking, when another removes a dataset that its jobs keep. So the count lasts for a second, or ten times as long as its recount took. |
| A recount for every batch | It is simpler, but a thousand loads that renew one by one would each list a thousand entries. |
| Reserving chunks ahead | A chunk that is never sent would refuse or end another load that fits. |
| Reserving exactly each window of blocks | A thousand parts would renew in a closed loop, and every load would stop with etcd. |
| Fencing a seal by the creation of its entry | The store would need a second kind of condition. With renewals in the same line it gains nothing. |
| Listing every block's name | A worker's memory would grow with the load. All workers keep the same sample by a keyed hash, which is every block up to 4,096. |

## What it costs

- A load under a quota renews once more, before its first block. One that has used up its share waits for a coordinator.
- Loads of different datasets each get a share of the same free room, so together they can pass the quota on the disks until their next renewals. None is recorded beyond it.
- Above 4,096 blocks the audit is five standard deviations below its estimate, which is about a tenth, and more if thousands of loads share the workers' samples.
  A client that lies gains that much until its seal. In return workers no longer open every file of an upload for each count.
- A team with loads is recounted up to once a second and for at most a tenth of the time, and for each batch that has a refusal.
