"""A node that restarts on a disk that other programs have filled."""

import pytest
from networks import FULL_METADATA_DISK, THREE_HOSTS, needs_root, run_isolated


@needs_root
def test_an_etcd_member_rejoins_on_a_full_disk_where_its_own_files_make_room(tmp_path):
    script = "restart_full; await $DECIDED log2; healthy"
    run_isolated(tmp_path, "", THREE_HOSTS + FULL_METADATA_DISK + script)


@needs_root
def test_an_etcd_member_keeps_its_data_while_deleting_makes_no_room(tmp_path):
    """Hard links stand for a snapshot, or for a writer that takes whatever comes free."""
    script = """
        cp -al n2/etcd-0/data n2/etcd-0/links
        restart_full
        await "$DECIDED\\|keeps.its.data" log2
        sleep 2  # It tries several times.
        if grep etcd_rejoining log2; then exit; fi
        kill $b; wait $b; rm -r n3/etcd-1; start 3
        rm n2/etcd-0/filler
        healthy
        eshuf team list | grep -o kept
    """
    assert run_isolated(tmp_path, "", THREE_HOSTS + FULL_METADATA_DISK + script) == b"kept\n"


@needs_root
@pytest.mark.parametrize("machine", ["named", "127.0.0.5"])
def test_a_named_machine_of_an_earlier_release_starts_on_a_full_disk(tmp_path, machine):
    script = f"""
        mkdir n5; mount -t tmpfs -o size=50m,mode=700 disk n5
        start 2; start 3; start 4; start 5 --machine {machine}
        live() {{ until eshuf workers | grep -q '127.0.0.5-worker-0 .*live'; do sleep 0.1; done; }}
        live
        kill -INT $!; wait $!
        sed -i '/machine_is_given/d; s/"version": [0-9]*/"version": 1/' n5/settings.json
        cat /dev/zero > n5/filler || true
        rm log5; start 5 --machine {machine}
        await 'node_started\\|No.space' log5
        grep -o node_started log5
        until eshuf cluster status --dir n5 --json | grep -q '"running"'; do sleep 0.1; done
        kill -INT $!; wait $!
        rm n5/filler log5; start 5 --machine {machine}
        await node_started log5
        grep -o 'machine_is_given.*true' n5/settings.json
    """
    output = run_isolated(tmp_path, "", THREE_HOSTS + script)
    assert output == b'node_started\nmachine_is_given": true\n'
