"""Losing the metadata, and looking at what a restore brought back."""

import shutil


def lose_metadata(cluster):
    cluster.down()
    for member in cluster.etcd:
        shutil.rmtree(member.dir)
    cluster.up()


def lose_metadata_while_the_last_worker_is_off(cluster):
    lose_metadata_while_off(cluster, cluster.workers[-1:])


def lose_metadata_while_off(cluster, workers):
    for worker in workers:
        worker.pause()
    for coordinator in cluster.coordinators:
        if coordinator.alive():
            coordinator.kill()
    for member in cluster.etcd:
        member.kill()
    for member in cluster.etcd:
        member.wipe()
    cluster.up()


def confirm_teams(cluster):
    """Gives every closed team its access back."""
    for team in cluster.json("team", "list")["teams"]:
        if team["closed"]:
            cluster.run("team", "confirm", team["name"], "--keep-access")


def restore_and_confirm(cluster, backup):
    cluster.run("restore", backup)
    confirm_teams(cluster)


def drained(cluster):
    return [worker["name"] for worker in cluster.json("workers")["workers"] if worker["draining"]]


def save(folders, snapshot):
    for number, folder in enumerate(folders):
        shutil.copytree(folder, snapshot / str(number))


def put_back(folders, snapshot):
    for number, folder in enumerate(folders):
        shutil.rmtree(folder)
        (snapshot / str(number)).rename(folder)
