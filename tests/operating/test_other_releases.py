"""`health` and the metrics count a process that is refused for its release."""

import pytest
from older_release import older_release_at
from open_bugs import open_bug, the_bug, within

UNHEARD = open_bug("such a worker hangs up unnamed, and no address of it is stored to ask at")


@pytest.mark.parametrize("kind", ["coordinator", pytest.param("worker", marks=UNHEARD)])
def test_a_process_of_another_release_is_counted(start_cluster, kind):
    def is_counted():
        return b'eshuf_processes{version="another"} 1' in one.request("GET", "/metrics").body

    one = start_cluster(workers=2, coordinators=3 if kind == "coordinator" else 1)
    process = one.coordinators[-1] if kind == "coordinator" else one.workers[-1]
    host, port = process.address.rsplit(":", 1)
    address = (host, int(port) + (kind == "coordinator"))
    with older_release_at(address, process.kill), the_bug():
        assert within(10 if kind == "worker" else 60, is_counted)
