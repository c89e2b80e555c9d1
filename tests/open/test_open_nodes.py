"""Open bugs of upgrading."""

import base64

from open_bugs import open_bug, the_bug
from test_launch import RECORDS, etcd_call

from harness import Team, write_records


def encoded(value):
    return base64.b64encode(value).decode()


def team_of_0_2_0(name, root):
    """The TeamRecord that 0.2.0 stored, with the root as it was typed."""

    def text(field, value):
        size = len(value)
        return bytes([field << 3 | 2, size & 127 | 128, size >> 7]) + value

    return b"\x08\x01" + text(2, name.encode()) + text(3, bytes(root))


@open_bug("roots are compared as text with paths whose links are resolved")
def test_a_root_of_0_2_0_with_a_link_in_it_still_admits_its_files(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    write_records(tmp_path / "disk/vision/a.txt", RECORDS)
    (tmp_path / "scratch").symlink_to(tmp_path / "disk")
    results = {}
    for name in ("disk", "scratch"):
        team, root = (
            Team(cluster, name, cluster.json("team", "add", name)["token"]),
            tmp_path / name,
        )
        key, record = f"catalog/team/{name}".encode(), team_of_0_2_0(name, root / "vision")
        etcd_call(cluster.etcd[0], "kv/put", key=encoded(key), value=encoded(record))
        cluster.down()
        cluster.up()
        results[name] = team.attempt("dataset", "add", name, root / "vision/a.txt", "--in-place")
    assert results["disk"].returncode == 0, results["disk"].stderr
    with the_bug():
        assert results["scratch"].returncode == 0, results["scratch"].stderr
