"""The lease by which `shuffle --cluster` owns its datasets and its job."""

import json
from concurrent.futures import ThreadPoolExecutor


def test_a_lease_that_has_just_been_taken_never_looks_free(start_cluster):
    def take(number):
        body = {"holder": f"run {number}", "sign": 0}
        path = f"/v1/leases/shuffle-{number // 8:016x}"
        while (answer := cluster.request("POST", path, body)).status == 503:
            pass  # Another was first, and a client asks again.
        assert answer.status == 200, answer.body
        return json.loads(answer.body)["holder"]

    cluster = start_cluster(workers=1)
    with ThreadPoolExecutor(8) as pool:
        holders = list(pool.map(take, range(800)))
    assert "" not in holders
    assert len(set(holders)) == 100
