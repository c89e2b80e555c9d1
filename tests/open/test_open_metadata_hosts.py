"""Open bugs of metadata hosts that restart."""

from networks import FULL_METADATA_DISK, THREE_HOSTS, needs_root, run_isolated
from open_bugs import open_bug, the_bug

pytestmark = needs_root


@open_bug("a member drops its data before it has the copy, and looks for room only once")
def test_an_etcd_member_keeps_its_data_if_its_disk_fills_as_it_rejoins(tmp_path):
    """In this test's own mounts, a script in etcd's place fills the disk at that moment."""
    (tmp_path / "filling-etcd").write_text(f"""#!/bin/bash
        cd {tmp_path}
        if [[ -e fills ]] && grep -qs etcd_rejoining log2; then
            cat /dev/zero >> n2/etcd-0/filler
            touch filled
        fi
        exec ./real-etcd "$@"
    """)
    (tmp_path / "filling-etcd").chmod(0o755)
    script = """
        touch real-etcd fills
        mount --bind "${program%/*}/etcd" real-etcd; mount --bind filling-etcd "${program%/*}/etcd"
        kill -9 $a; wait $a || true
        rm log2; start 2
        until [[ -e filled ]]; do sleep 0.1; done
        kill $b; wait $b
        rm -r fills n2/etcd-0/filler n3/etcd-1; start 3
        timeout 20 bash -c 'until "$0" team list 2>&-; do sleep 0.1; done' "$program" || true
    """
    teams = run_isolated(tmp_path, "", THREE_HOSTS + FULL_METADATA_DISK + script)
    with the_bug():
        assert b"kept" in teams
