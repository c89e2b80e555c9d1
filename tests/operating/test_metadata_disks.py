"""A metadata host that restarts on a disk that other programs have filled."""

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
