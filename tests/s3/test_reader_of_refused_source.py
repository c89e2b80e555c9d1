"""A reader that gives up says what the cluster waits for."""

from last_copies import empty

from harness import logged, wait_until


def test_a_reader_names_the_object_that_is_refused(s3_cluster, proxy, bucket, tmp_path):
    bucket.put("a.txt", b"a\n")
    s3_cluster.run("dataset", "add", "data", bucket.url("a.txt"), "--cache")
    job = s3_cluster.shuffle("data", "--seed=1")
    proxy.meddle = lambda request: "deny"
    empty(s3_cluster, s3_cluster.workers)
    wait_until(lambda: logged(s3_cluster.folder, "repair_failed"), "the source is refused")
    for command in (["cat", job], ["get", job, "--output", tmp_path / "out"]):
        said = s3_cluster.fail(*command, "--patience=5")
        assert bucket.url("a.txt") in said
        assert "AccessDenied" in said
