"""A list of exclusions among the objects of an input is no data."""


def test_a_list_under_the_inputs_prefix_is_refused(eshuf, proxy, bucket, tmp_path):
    source = bucket.url("in")
    bucket.put("in/web.txt", b"a\nb\nc\n")
    for key in "in/gone.txt", "gone.txt":
        bucket.put(key, f"{source}:1\n".encode())
        error = eshuf.fail("shuffle", source, "--exclude", bucket.url(key), "-o", tmp_path / "out")
        assert "in/gone.txt is among the inputs" in error
