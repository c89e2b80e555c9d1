"""Runs that fork from one epoch each keep their own last epochs."""

from harness import wait_until


def test_keep_last_leaves_the_epochs_of_another_branch(cluster, name):
    flags = "--seed=1", "--repeat=0.5", "--keep-last=1"

    def epoch(number, after):
        return cluster.shuffle(name, *flags, "--epoch", number, "--after", after)

    def exists(job):
        return cluster.request("GET", f"/v1/jobs/{job}").status != 404

    cluster.run("dataset", "add", name, "-", input=b"".join(b"%d\n" % i for i in range(1000)))
    trunk = cluster.shuffle(name, "--seed=1")
    plain = cluster.shuffle(name, *flags, "--epoch=1")
    slow, fast = epoch(1, f"{trunk}:100"), epoch(1, f"{trunk}:300")
    for number in 2, 3, 4:
        replaced, fast = fast, epoch(number, fast)
        wait_until(lambda job=replaced: not exists(job), "the branch's own epoch is removed")
    assert exists(slow)
    assert exists(plain)
    epoch(2, plain)
    wait_until(lambda: not exists(plain), "the run that goes on after it removes it")
