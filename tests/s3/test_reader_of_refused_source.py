"""A reader that gives up says what the cluster waits for."""

from last_copies import empty
from open_bugs import open_bug, the_bug

from harness import logged, wait_until


@open_bug("a coordinator tells readers only of a rebuild's final failures")
def test_a_reader_names_the_object_that_is_refused(s3_cluster, proxy, bucket):
    bucket.put("a.txt", b"a\n")
    s3_cluster.run("dataset", "add", "data", bucket.url("a.txt"), "--cache")
    job = s3_cluster.shuffle("data", "--seed=1")
    proxy.meddle = lambda request: "deny"
    empty(s3_cluster, s3_cluster.workers)
    wait_until(lambda: logged(s3_cluster.folder, "repair_failed"), "the source is refused")
    said = s3_cluster.fail("cat", job, "--patience=5")
    with the_bug():
        assert bucket.url("a.txt") in said
