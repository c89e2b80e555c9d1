"""In-place files beside workers that differ."""

import reference
from harness import wait_until, write_records


def test_a_job_on_a_missing_file_fails_beside_a_larger_worker(make_nodes, tmp_path):
    def failed():
        status = nodes.json("status", job)
        assert status["attempts"] < 5, "it starts again and again"
        return status["state"] == "failed" and status

    nodes = make_nodes(named=1)
    for index, memory in enumerate(["64MB", "64MB", "128MB"]):
        nodes.memory = memory
        nodes.launch(index)
    nodes.await_workers(3)
    path = write_records(tmp_path / "a.txt", [b"%d\n" % number for number in range(1000)])
    nodes.run("dataset", "add", "data", path, "--in-place")
    path.unlink()
    job = nodes.json("submit", "data", "--seed=1")["job"]
    assert "a.txt" in wait_until(failed, "the job has failed")["error"]


def test_larger_workers_read_the_in_place_records_that_a_small_one_cannot(make_nodes, tmp_path):
    records = [letter * 14_000_000 + b"\n" for letter in (b"a", b"b", b"c", b"d")]
    nodes = make_nodes(named=1)
    nodes.memory = "128MB"
    nodes.launch(0)
    nodes.await_workers(1)
    nodes.run("dataset", "add", "data", write_records(tmp_path / "a.txt", records), "--in-place")
    nodes.memory = "32MB"
    for index in (1, 2):
        nodes.launch(index)
    nodes.await_workers(3)
    job = nodes.shuffle("data", "--seed=1")
    same = nodes.run("cat", job) == b"".join(reference.shuffle(records, 1))
    assert same
