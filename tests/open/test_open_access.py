"""An open bug of retention."""

from open_bugs import open_bug, the_bug, within


@open_bug("no job that is still listed shows that the earlier epoch is of the same branch")
def test_keep_last_removes_an_epoch_with_after_once_its_run_goes_on_without(cluster, name):
    def epoch(number, *after):
        flags = "--seed=1", "--repeat=0.5", "--keep-last=1"
        return cluster.shuffle(name, *flags, "--epoch", number, *after)

    cluster.run("dataset", "add", name, "-", input=b"".join(b"%d\n" % i for i in range(1000)))
    resumed = epoch(1, "--after", epoch(0))
    epoch(2)
    with the_bug():
        assert within(3, lambda: cluster.request("GET", f"/v1/jobs/{resumed}").status == 404)
