"""Loads while a worker is away in maintenance."""

import made_up
import reference


def test_parts_are_joined_while_a_holder_is_away(start_cluster):
    cluster, records = start_cluster(workers=4, coordinators=1), made_up.typical(2000)
    cluster.run("dataset", "add", "data", "-", "--part=0/2", input=b"".join(records[:1000]))
    holder = next(one for one in cluster.workers if any(one.dir.glob("blobs/*/block-0*")))
    cluster.run("maintain", holder.name, "--for=1d")
    holder.kill()
    cluster.run("dataset", "add", "data", "-", "--part=1/2", input=b"".join(records[1000:]))
    job = cluster.shuffle("data", "--seed=1")
    assert cluster.run("cat", job) == b"".join(reference.shuffle(records, 1))
