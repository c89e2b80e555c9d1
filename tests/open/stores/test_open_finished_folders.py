"""A finished folder takes any job with its seed for the one that wrote it."""

import pytest
from cluster_shuffles import RECORDS, command, held_request, holdings, put_input
from open_bugs import open_bug, the_bug

from harness import wait_until


@pytest.mark.parametrize(
    "is_killed",
    [
        pytest.param(
            True, marks=open_bug("JobOfFolder compares only seeds once the folder has a manifest")
        ),
        False,
    ],
)
def test_a_killed_run_of_other_inputs_does_not_lock_out_a_finished_folders_own(
    s3_cluster, proxy, bucket, is_killed
):
    def has_committed():
        return s3_cluster.json("jobs", "--state=committed")["jobs"]

    put_input(bucket)
    s3_cluster.run(*command(bucket, "--seed=1"))
    bucket.put("other/a.txt", b"".join(RECORDS[::-1]))
    wrong = ["shuffle", bucket.url("other/"), *command(bucket, "--seed=1")[2:]]
    with s3_cluster.start(*wrong) as run:
        with held_request(proxy, lambda each: "/out/" in each.path and has_committed()) as arrived:
            wait_until(arrived.is_set, "its export looks at the folder")
            if is_killed:
                run.kill()
        assert run.wait() != 0
    with the_bug():
        s3_cluster.run(*command(bucket, "--seed=1"))
    assert not holdings(s3_cluster)
