"""The room that is kept for rebuilds, on disks of the size that the manual advises."""

import itertools

from open_bugs import state_of, within
from small_disks import cluster_on_small_disks  # noqa: F401

from harness import wait_until


def commits(cluster, *flags):
    """Submits an epoch, and removes it if it has to wait for room."""
    job = cluster.json("submit", "data", *flags)["job"]
    wait_until(
        lambda: state_of(cluster, job) == "committed" or cluster.waits_for_space(job),
        "the job commits or waits for room",
    )
    # The room of the last job's runs may not have been heard of yet.
    if within(5, lambda: state_of(cluster, job) == "committed"):
        return True
    cluster.run("rm", job)
    return False


def assert_rebuilt_after_the_worst_two_losses(cluster):
    segments = cluster.segments_on(*cluster.workers)
    choices = itertools.combinations(cluster.workers, len(cluster.workers) - 2)
    left = min(choices, key=lambda workers: len(cluster.segments_on(*workers)))
    for worker in set(cluster.workers) - set(left):
        worker.kill()
    assert within(60, lambda: segments <= cluster.segments_on(*left))


def test_a_full_cluster_rebuilds_epochs_that_have_lost_their_spares_too(cluster):
    cluster.add_workers(4, megabytes=320, memory_megabytes=32)
    cluster.load("data", 20)
    for seed in itertools.count():
        if not commits(cluster, "--seed", seed):
            break
    assert_rebuilt_after_the_worst_two_losses(cluster)


def test_the_largest_epoch_without_spares_that_is_admitted_can_be_rebuilt(cluster):
    def is_admitted(repeat):
        flags = "--seed=1", "--no-spare", f"--repeat={repeat}"
        answer = cluster.attempt("submit", "data", *flags)
        assert answer.returncode == 0 or "can never fit" in answer.stderr
        return answer.returncode == 0 and commits(cluster, *flags)

    cluster.add_workers(3, megabytes=320, memory_megabytes=32)
    cluster.load("data", 20)
    assert any(map(is_admitted, range(14, 7, -1)))
    assert_rebuilt_after_the_worst_two_losses(cluster)
