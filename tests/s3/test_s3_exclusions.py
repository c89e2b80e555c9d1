"""Exclusions beside inputs in S3."""


def test_a_list_under_the_inputs_prefix_is_refused(eshuf, proxy, bucket, tmp_path):
    source = bucket.url("in")
    bucket.put("in/web.txt", b"a\nb\nc\n")
    for key in "in/gone.txt", "gone.txt":
        bucket.put(key, f"{source}:1\n".encode())
        error = eshuf.fail("shuffle", source, "--exclude", bucket.url(key), "-o", tmp_path / "out")
        assert "in/gone.txt is among the inputs" in error


def test_an_object_of_a_prefix_that_is_written_again_keeps_its_takedown(
    s3_cluster, bucket, tmp_path
):
    bucket.put("in/part-a.txt", b"a\nb\nc\n")
    s3_cluster.run("dataset", "add", "web", bucket.url("in/"))
    (tmp_path / "list").write_text("web:1\n")
    job = s3_cluster.shuffle("web", "--seed=1", "--exclude", tmp_path / "list")
    bucket.put("in/part-b.txt", b"z\na\nb\nc\n")
    shuffle = "shuffle", bucket.url("in/part-b.txt"), "--seed=1", "--epoch=1", "--after", job, "-o"
    bucket.server.call("DELETE", f"/{bucket.name}/in/part-a.txt")
    assert "that no input equals" in s3_cluster.fail(*shuffle, tmp_path / "out")
