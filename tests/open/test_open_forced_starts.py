"""Open bugs of `resume-anyway`."""

import shutil

from open_bugs import open_bug, the_bug, within

from harness import add_team, logged, wait_until


@open_bug("only the coordinators that were told of a forced start distrust etcd", strict=False)
def test_a_coordinator_that_missed_a_forced_start_accepts_no_revoked_token(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    team = add_team(cluster, "a")
    cluster.down()
    for member in cluster.etcd[:2]:
        shutil.copytree(member.dir, tmp_path / member.dir.name)
    cluster.up()
    cluster.run("team", "revoke", "a", team.token)
    *told, absent = cluster.coordinators
    for process in cluster.workers[0], cluster.etcd[2], absent:
        process.pause()
    for member in cluster.etcd[:2]:
        member.kill()
        shutil.rmtree(member.dir)
        (tmp_path / member.dir.name).rename(member.dir)
        (member.dir / "resume-anyway").touch()

    def status():
        return team.request("GET", f"http://{absent.address}/v1/jobs").status

    resumed = logged(cluster.folder, "etcd_resuming")
    with cluster.start("cluster", "up", "--dir", cluster.folder) as starting:
        wait_until(lambda: logged(cluster.folder, "etcd_resuming") == resumed + 2, "both start")
        for coordinator in told:
            coordinator.pause()
        absent.resume()
        accepted = within(15, lambda: status() == 200)
        starting.kill()
    with the_bug():
        assert not accepted
