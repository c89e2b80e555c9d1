"""A checkpoint in mid-epoch fits only the exclusions that its epoch had."""

import itertools

from open_bugs import open_bug, the_bug
from small_jobs import RECORDS, add

import eshuf


@open_bug("a bookmark knows only the epoch's digest, which the takedown changes")
def test_a_run_resumes_in_mid_epoch_after_its_takedown_list_has_grown(cluster, name, tmp_path):
    def train(bookmark):
        options = {"seed": 42, "run": name, "exclude": takedown, "match": bookmark.match}
        for epoch in client.epochs(name, range(bookmark.epoch, 1), **options):
            for batch in bookmark.follow(eshuf.Batches(epoch, 100, tail="short")):
                yield [int(record.split()[1]) for record in batch]

    add(cluster, tmp_path, name)
    client, takedown = eshuf.Client(cluster.url, cluster.token), tmp_path / "takedown.txt"
    takedown.write_text(f"{name}:0\n")
    first, second = eshuf.Bookmark(), eshuf.Bookmark()
    seen = {0}.union(*itertools.islice(train(first), 5))
    second.load_state_dict(first.state_dict())
    gone, *rest = sorted(set(range(len(RECORDS))) - seen)
    takedown.write_text(f"{name}:0\n{name}:{gone}\n")
    with the_bug():
        try:
            resumed = sorted(itertools.chain(*train(second)))
        except ValueError as refusal:
            raise AssertionError(refusal) from refusal
        assert resumed == rest
