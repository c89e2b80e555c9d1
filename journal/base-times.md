# Base times

## The problem

`src/` had 349 named durations outside its tests, and 324 of them were literals. More stood bare in calls, such as `Sleep(500ms)`.
Nothing showed which of them have to change together, and several files had a `kPatience` of their own.

## What was done

`runtime/base/times.h` has fourteen bases, and five more durations that are shared between subjects. Each other wait was sorted by its role, such as a
poll, the timeout of a call, or the memory of a fault, and written as a multiple of that role's base. `scripts/check_times.py` refuses new literals.

| named durations | before | after |
|---|---|---|
| bases | 0 | 14 |
| derived | 25 | 224 |
| marked `FixedDuration`: facts of the outside world, costs of work, and promised figures | 0 | 45 |
| literals of the S3 client | 12 | 12 |
| other literals | 312 | 0 |
| all | 349 | 295 |

The aim was under 100, and that was missed. No value was to change so soon before a release, so a name could go only if it was equal to its base.
That also left odd factors, such as `7 * kHeartbeatInterval / 10`. The next step is to round those, one subject at a time and with the simulator's
benchmarks, and to delete the names that then equal a base. A factor says what a wait should follow. Nobody has run the system with other bases.

Times that are whole numbers of seconds for the API or the calendar, such as `kPassSeconds`, are as they were, and the lint does not see them.

## How we know that nothing changed

The script that made the edits evaluated each new expression, and compared it with the literal. Then 607 of 617 objects had the same
instructions and constant data as before. Of the other ten, three differ in the line number of a `CHECK`, three in how a product or quotient is
computed, and two in registers and the order of instructions. The last two are the watchdog of file calls and its thread, which now count in nanoseconds.
Seeds 1 to 12 of `simulate --replay` printed the same bytes.

A name that was only a base went wherever it was used, and once that was wrong. `silent_ticks * kFastPoll` hid that the ticks are those of `kReviewInterval`,
so that name stays, as do others on which two places must agree.

## Scaling for tests

| option | verdict |
|---|---|
| One factor on the host's clock | It keeps every relation, but it also shortens heartbeats, and a busy machine then takes live workers for dead. No black-box test could use it. |
| A struct of bases, passed in or scaled at the start | The relations would no longer be checked by the compiler, and over 200 constants would become variables. |
| A second binary with other bases | The compiler would check the scaled relations, but it needs a second build of nearly everything. |
| Scale only the time after which a load, read or export gives up | Chosen. It is one function, `OutageTolerated()`. |

`ESHUF_TEST_OUTAGE_PERCENT` sets it. The life of an upload is not scaled, since a client must give up before the cluster deletes its blocks, whatever
either has in its environment.

One test uses it: an export to a store that always throttles gives up after 30 s instead of 120 s. An early end cannot fail that test. Three other long tests stay as they are:

- `test_missing_mounts.py` and `test_firewalls.py` wait 75 s and 125 s to show that *no* timeout ends a job. With one time scaled, they would miss the others.
- `test_hanging_neighbours.py` needs about 45 s of its 120 s to see the disk hang and to pause a worker, so a shorter time would leave a busy machine little slack.
