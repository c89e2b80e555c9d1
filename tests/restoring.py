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


def drained(cluster):
    return [worker["name"] for worker in cluster.json("workers")["workers"] if worker["draining"]]
