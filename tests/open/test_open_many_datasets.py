"""Open bugs of clusters with thousands of datasets."""

import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from open_bugs import open_bug, the_bug, within

from harness import add_team, new_name, write_records

pytestmark = pytest.mark.large


def add_datasets(client, names):
    def add(name):
        lines = "".join(f"{name} {number}\n" for number in range(100))
        client.run("dataset", "add", name, "-", "--format=lines", input=lines.encode())

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add, names))


@open_bug("each listing reads all teams' datasets from etcd, and may take all turns", strict=False)
def test_one_teams_listings_hold_up_no_other_teams_job(start_cluster):
    def seconds_of_a_job():
        """At most 20."""
        began = time.monotonic()
        with calm.start("submit", "own", "--seed", new_name(), "--wait") as submit:
            within(20, lambda: submit.poll() == 0)
            submit.kill()
        return time.monotonic() - began

    def usual_seconds_beside(path):
        def ask():
            while not ended.wait(0.1):
                busy.request("GET", path)

        ended = threading.Event()
        with ThreadPoolExecutor(100) as pool:
            for _ in range(100):
                pool.submit(ask)
            try:
                return statistics.median(seconds_of_a_job() for _ in range(3))
            finally:
                ended.set()

    cluster = start_cluster(workers=1, coordinators=1)
    busy, calm = add_team(cluster, "busy"), add_team(cluster, "calm")
    add_datasets(busy, [f"web-{number}" for number in range(2000)])
    add_datasets(calm, ["own"])
    beside_cheap_requests = usual_seconds_beside("/v1/datasets/web-0")
    beside_listings = usual_seconds_beside("/v1/datasets")
    with the_bug():
        assert beside_listings < min(20, 1 + 10 * beside_cheap_requests)


@open_bug("a recipe goes whole in one request, of which a coordinator takes 1 MiB")
def test_the_recipe_of_thousands_of_datasets_can_be_submitted(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    names = [f"{'web-' * 14}{number:04}" for number in range(3000)]
    add_datasets(cluster, names)
    lines = [f"{name}:{record}\n".encode() for name in names for record in range(4)]
    takedown = "--exclude", write_records(tmp_path / "takedown.txt", lines)
    job = cluster.shuffle("web-*", "--seed=1", "--repeat=0.5", *takedown)
    recipe = write_records(tmp_path / "recipe.json", [cluster.run("recipe", job)])
    with the_bug():
        assert cluster.shuffle("--recipe", recipe, *takedown) == job
