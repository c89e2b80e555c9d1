"""Open bugs in what eshuf tells its users, or fails to."""

import json
import time

from open_bugs import open_bug, the_bug
from small_jobs import LARGE

from harness import wait_until, write_records


@open_bug("all time since the job's start is divided by the fraction done", strict=False)
def test_the_time_left_does_not_count_a_wait_that_is_over(start_cluster, flag, tmp_path):
    def has_committed():
        status = json.loads(cluster.request("GET", f"/v1/jobs/{job}").body)
        if not flag.exists():
            estimates.append((time.monotonic(), status.get("seconds_left", 0)))
        return status["state"] == "committed"

    cluster, estimates = start_cluster(workers=1, coordinators=1, memory="32MB"), []
    path = write_records(tmp_path / "mount/a.txt", LARGE * 10)
    cluster.run("dataset", "add", "a", path, "--in-place")
    flag.touch()
    job = cluster.json("submit", "a", "--seed=1")["job"]
    time.sleep(10)
    flag.unlink()
    wait_until(has_committed, "the job has committed")
    end = time.monotonic()
    with the_bug():
        assert all(left < 5 * (end - at) + 5 for at, left in estimates)
