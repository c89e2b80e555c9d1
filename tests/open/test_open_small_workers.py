"""A worker of the least memory passes it when it does many kinds of work at once."""

import itertools
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import open_bug, the_bug, within

import made_up
from harness import new_name, write_records


def mixed_work(cluster, folder):
    """Adds 30 datasets with an epoch each, and returns a step for each of 24 clients."""

    def shuffle():
        cluster.attempt("rm", cluster.shuffle(random.choice(names), "--seed", new_name()))

    def load():
        kind = random.choice([[], ["--cache"], ["--in-place"]])
        cluster.attempt("dataset", "add", name := new_name(), random.choice(paths[1:]), *kind)
        cluster.attempt("dataset", "rm", name)

    def export():
        out = folder / new_name()
        cluster.attempt("export", random.choice(jobs[1:]), out, "--compress=zstd")
        shutil.rmtree(out, ignore_errors=True)

    def read():
        cluster.attempt(random.choice(["cat", "verify", "audit"]), random.choice(jobs[1:]))

    contents = [made_up.prose(250_000), made_up.heavy_tailed(20_000_000, 3_000_000)]
    contents += [made_up.prose(12_000, seed) for seed in range(28)]
    names = [f"d{number}" for number in range(len(contents))]
    paths = [*map(write_records, (folder / f"{name}.txt" for name in names), contents)]
    for name, path, kind in zip(names, paths, itertools.cycle([[], ["--cache"]])):
        cluster.run("dataset", "add", name, path, *kind)
    jobs = [cluster.shuffle(name, "--seed=1", "--shards=7", "--no-spare") for name in names]
    return [shuffle, shuffle, shuffle, load, export, read, read, read] * 3


@pytest.mark.large
@open_bug("the program's code and the worker's own memory together pass the budget", strict=False)
def test_the_smallest_workers_keep_to_their_memory_in_mixed_work(start_cluster, tmp_path):
    """On crowded cores the bug does not show, and this test is untried on idle ones."""

    def repeat(step):
        while not ended.is_set():
            step()

    def peak():
        return max(worker.peak_rss_bytes() for worker in cluster.workers)

    cluster, ended = start_cluster(workers=4, memory="32MB"), threading.Event()
    steps = mixed_work(cluster, tmp_path)
    with ThreadPoolExecutor(len(steps)) as pool:
        clients = [pool.submit(repeat, step) for step in steps]
        try:
            for worker in range(12):
                if has_passed := within(15, lambda: peak() > 32e6):
                    break
                cluster.workers[worker % 4].wipe()
                cluster.up()
        finally:
            ended.set()
    for client in clients:
        client.result()
    with the_bug():
        assert not has_passed
