"""Open bugs of coordinators after a restore, and beside a full etcd."""

import base64
import itertools

from nodes import etcd_request
from open_bugs import open_bug, the_bug, within
from small_jobs import add

from harness import wait_until


@open_bug("a coordinator keeps an issuer of ids that the restore has closed", strict=False)
def test_the_first_load_after_a_restore_into_used_metadata_is_answered(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=1)
    add(cluster, tmp_path, "web")
    cluster.run("backup", tmp_path / "backup")
    cluster.run("dataset", "rm", "web")
    within(5, lambda: cluster.attempt("restore", tmp_path / "backup").returncode == 0)
    load = cluster.attempt("dataset", "add", "other", tmp_path / "web.txt")
    assert load.returncode == 0, load.stderr
    with the_bug():
        assert "no answer" not in load.stderr


@open_bug("readiness asks only for the lease, which a full etcd still renews", strict=False)
def test_a_coordinator_is_not_ready_while_etcd_is_full(start_cluster):
    def fill():
        key = base64.b64encode(b"%d" % next(numbers)).decode()
        etcd_request(member.address, member.dir, "/v3/kv/put", {"key": key, "value": "A" * 600_000})
        return b"out of space" in cluster.attempt("health").stdout

    cluster = start_cluster(workers=1, coordinators=1)
    cluster.down()
    (cluster.etcd[0].dir / "quota").write_text("3MB\n")
    cluster.up()
    member, numbers = cluster.etcd[0], itertools.count()
    wait_until(fill, "etcd is full for good")
    with the_bug():
        assert within(5, lambda: cluster.request("GET", "/readyz").status != 200)
