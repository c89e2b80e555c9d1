"""Jobs on a cache commit the right epoch while one machine after another is replaced."""

import shutil
import time

import pytest

import reference

WORKERS = 6
GAP_SECONDS = 3  # The workload: about as long as it takes to notice a loss.
RECORDS = [b"%d %s\n" % (number, b"x" * (number % 400)) for number in range(300_000)]


@pytest.mark.parametrize("notice", [0, 2])
def test_jobs_commit_while_machines_are_replaced(make_nodes, tmp_path, notice):
    nodes = make_nodes(named=1)
    nodes.memory = "32MB"

    def launch(index):
        flags = f"--workers={int(index > 0)}", f"--machine=m{index}"
        nodes.launch(index, "--listen", nodes.host(index), *flags, f"--drain-on-term={notice}")

    def replace(index):
        node = nodes.running.pop(index)
        if notice:
            node.terminate()
        else:
            node.kill()
        launch(index + WORKERS)
        began = time.monotonic()
        node.wait()
        shutil.rmtree(nodes.folder / f"n{index}", ignore_errors=True)
        time.sleep(max(0, began + GAP_SECONDS - time.monotonic()))

    for index in range(1 + WORKERS):
        launch(index)
    nodes.await_workers(WORKERS)
    for part in range(12):
        (tmp_path / "in").mkdir(exist_ok=True)
        records = RECORDS[part * 25_000 : (part + 1) * 25_000]
        (tmp_path / "in" / f"{part:02}.txt").write_bytes(b"".join(records))
    nodes.run("dataset", "add", "data", tmp_path / "in", "--cache")

    jobs = []
    for index in range(1, 60):
        if len(jobs) < 3:
            jobs.append(nodes.json("submit", "data", f"--seed={index}", "--no-spare")["job"])
        elif all(nodes.json("status", job)["state"] == "committed" for job in jobs):
            break
        replace(index)
    else:
        pytest.fail("the jobs did not commit while machines were being replaced")
    for seed, job in enumerate(jobs, 1):
        assert nodes.run("cat", job) == b"".join(reference.shuffle(RECORDS, str(seed)))
