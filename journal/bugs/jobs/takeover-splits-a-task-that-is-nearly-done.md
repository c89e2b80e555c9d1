# After a takeover, a task that is nearly done is split

Severity: minor. Fixed in 0.6.0.

**Found by** `Lateness.AKilledCoordinatorCostsUnderASecondAndNoWorkIsDoneTwice`, once another change had shifted the simulator's random numbers. It failed at 2 of 30 seeds.

**How it showed.** The new driver took a sound worker for half as quick as the others, and gave its cells away 65 ms before it ended. The job sent 3% more.

**Cause.** A task of one wave shows no progress while it sorts and writes. The new driver saw all of that time, but only the end of the pulls, so the last task's speed fell much faster than under the first driver.

**Fix.** An adopted task's earlier work and time count towards its worker's speed. Then 0 of 90 seeds failed.

**Test.** `SpeedsTest.ATakeoverMakesNoTaskSeemSlowerInThePartThatDoesNotShow`.
