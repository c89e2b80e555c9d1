"""An open bug of a run that goes back to an earlier checkpoint, with a takedown."""

import itertools

from open_bugs import open_bug, the_bug

from eshuf import Client


@open_bug("they look like those of a run that goes on, and from which this one was forked")
def test_a_run_removes_its_epochs_from_after_the_checkpoint(cluster, name):
    cluster.run("dataset", "add", name, "-", input=b"a\nb\n")
    client, run = Client(cluster.url, cluster.token), {"seed": name, "keep_last": 2}
    first, *_ = itertools.islice(client.epochs(name, range(6), **run), 3)
    old = client.submit(name, epoch=3, **run).name
    list(client.epochs(name, range(6), exclude={name: [0]}, match=first.match, **run))
    with the_bug():
        assert cluster.request("GET", f"/v1/jobs/{old}").status == 404
