"""Ranks whose shares of a segment are tiny read through relays."""

import json
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from epochs import commit, fetch
from plain_epochs import client_of

import made_up
from eshuf import Batches
from eshuf.read import cluster_epoch
from eshuf.read.relays import is_worth_a_relay, relay_option, relayed_in
from eshuf.read.runs import Runs
from harness import wait_until


def listing_of(bands, band_records, segment_records=600_000, scheme="http"):
    segment = {"begin": 0, "end": segment_records, "stretch_bytes": 380_000_000}
    return {
        "path": "/records",
        "segments": [segment | {"bytes": 300 * segment_records}],
        "relay": {"url": f"{scheme}://relay", "bands": bands, "room": band_records, "end": 10**10},
    }


def positions_of(runs):
    return runs.pick(range(runs.end), 0)


@pytest.mark.parametrize("starts", [False, True])
@pytest.mark.parametrize(("size", "consumed"), [(128, 0), (150, 0), (150, 1234)])
def test_neighbours_ask_for_the_same_bands_and_any_ones_band_serves_all(size, consumed, starts):
    asked, parts = {}, {}
    for rank in range(64):
        first, end = size * rank // 64, size * (rank + 1) // 64
        runs = Runs(consumed, 9000, consumed + first, end - first, size)
        own = [*relayed_in(listing_of(4, 500), 0, runs, starts)]
        assert [x for each in own for x in positions_of(each.runs)] == positions_of(runs)
        part = int(relay_option(runs).partition("=")[2]) * 4 // 256
        for each in own:
            assert parts.setdefault(each.band.offset, part) == part
            asked.setdefault((each.band.offset, each.band.begin, each.band.end), []).append(each)
    assert sorted(parts.values()) == [0, 1, 2, 3]
    fetched = 0
    for sharers in asked.values():
        bands = sorted((each.band for each in sharers), key=len)
        assert {x for each in sharers for x in positions_of(each.runs)} <= {*positions_of(bands[0])}
        fetched += len(bands[-1])
    assert fetched < 1.1 * (9000 - consumed) + 4 * 500


@pytest.mark.parametrize(
    ("loaders", "listing", "is_worth_it"),
    [
        (16_384, listing_of(256, 20_000), True),
        (16_384, listing_of(256, 20_000, 7_000_000), True),
        (4096, listing_of(256, 20_000, scheme="https"), True),
        (1024, listing_of(256, 20_000, scheme="https"), True),
        (1024, listing_of(64, 20_000, scheme="https"), False),  # It keeps all its connections.
        (4096, listing_of(256, 20_000), False),  # Its requests are large enough.
        (16_384, listing_of(4, 20_000), False),  # So few relays would make them no larger.
        (16_384, listing_of(256, 500), False),  # A band has no room for even one step.
        (64, listing_of(256, 20_000, 100), False),  # It would have no neighbours.
        (16_384, listing_of(256, 20_000) | {"relay": None}, False),
    ],
)
def test_a_relay_is_used_only_if_it_makes_small_requests_larger(loaders, listing, is_worth_it):
    assert is_worth_a_relay(listing, Runs(0, 10**10, 0, 8, 8 * loaders)) == is_worth_it


@pytest.fixture
def stored(start_cluster, tmp_path):
    cluster = start_cluster(workers=4, memory="800MB")
    return cluster, commit(cluster, tmp_path, "data", made_up.typical(40_000))


@pytest.fixture
def relayed(monkeypatch):
    """The addresses that have answered as relays. Any that is listed is used."""

    def noting(url, *rest):
        answer = request(url, *rest)
        if "band=" in url and answer.status == 200:
            addresses.append(urllib.parse.urlsplit(url).netloc)
        return answer

    addresses, request = [], cluster_epoch.request
    monkeypatch.setattr(cluster_epoch, "request", noting)
    monkeypatch.setattr(cluster_epoch, "is_worth_a_relay", lambda listing, _: listing.get("relay"))
    return addresses


@pytest.mark.sanitized
@pytest.mark.parametrize("harm", ["kill", "pause"])
def test_ranks_get_their_batches_through_relays_and_outlast_one(stored, relayed, monkeypatch, harm):
    def begin(rank):
        own = client_of(cluster).job(epoch.job).wait()
        batches = Batches(own, 100, tail="short", rank=rank, ranks=32).read(777)
        return next(batches), batches, own

    def begin_all():
        begun = [*pool.map(begin, range(32))]
        return relayed and not any(own._avoid_until for *_, own in begun) and begun

    monkeypatch.setattr(cluster_epoch, "_LISTING_SECONDS", 3000)  # So the relay is asked again.
    cluster, epoch = stored
    workers = cluster.json("workers")["workers"]
    with ThreadPoolExecutor(32) as pool:
        begun = wait_until(begin_all, "a relay has served")
        url = f"http://{relayed[-1]}"
        [name] = [each["name"] for each in workers if each["url"] == url]
        getattr(next(each for each in cluster.workers if each.name == name), harm)()
        ranks = [*pool.map(lambda each: [each[0], *each[1]], begun)]
    same = [x for step in zip(*ranks, strict=True) for own in step for x in own] == epoch.order[
        777:
    ]
    assert same
    assert any(url in own._avoid_until for *_, own in begun)


def test_relayed_sequences_are_those_of_the_holders(start_cluster, tmp_path, relayed):
    def some_rank_is_relayed():
        for rank in range(40):
            first, end = 60 * rank // 40, 60 * (rank + 1) // 40
            batches = Batches(sequences, 60, tail="drop", rank=rank, ranks=40).read(7)
            for step, batch in zip(range(7, len(sequences) - 59, 60), batches, strict=True):
                assert np.array_equal(batch.labels, whole.labels[step + first : step + end])
                assert np.array_equal(batch.starts, whole.starts[step + first : step + end])
        return relayed

    np = pytest.importorskip("numpy")
    cluster = start_cluster(workers=2, memory="800MB")
    ids = np.random.default_rng(1).integers(0, 300, 4_000_000, "<u2")
    ids[-1] = 0
    ids.tofile(tmp_path / "a.bin")
    cluster.run("dataset", "add", "data", tmp_path / "a.bin", "--format=tokens:uint16:0")
    sequences = client_of(cluster).submit("data", seed=1).wait().sequences(501)
    whole = sequences.batch(0, len(sequences))
    wait_until(some_rank_is_relayed, "a relay has served")


def test_a_relay_refuses_bad_bands_and_a_removed_epoch(stored):
    def ask(band):
        return fetch(cluster, f"{address}?begin=0&end=8&offset=3&run=1&stride=8&band={band}")

    def listing_with_a_relay():
        listing = json.loads(fetch(cluster, f"/v1/jobs/{epoch.job}/segments?relay=0").body)
        return listing.get("relay") and listing

    cluster, epoch = stored
    listing = wait_until(listing_with_a_relay, "a worker is live")
    address = listing["relay"]["url"] + listing["path"]
    for band in "0,8,0", "0,8,0,3", "1,8,0,4", "0,7,0,4", "0,8,8,4", "0,8,0,9", "0,40009,0,4":
        assert ask(band).status == 400, band
    assert ask("0,8,0,4&numbers=1").status == 400
    assert ask(f"0,{2**60},0,4").status == 503
    answer = wait_until(lambda: (x := ask("0,8,2,2")).status != 503 and x, "a holder is in time")
    assert answer.body[4:-4] == epoch.order[3]
    cluster.run("rm", epoch.job)
    wait_until(lambda: ask("0,8,2,2").status == 404, "the address is refused")
