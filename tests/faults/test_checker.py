"""The checker passes a right history, and finds a breach of each promise in a doctored one."""

import hashlib
import json
import zlib
from dataclasses import replace
from fractions import Fraction

import pytest

import reference
from checker import expected, promises
from checker.facts import History
from checker.history import Event
from checker.sequels import Run, Source

PARTS = [("a", 5_000), ("b", 4_000)]
REQUEST = {"datasets": ["d"], "seed": "42", "epoch": 0, "shards": 2}
RECORDS = [record for data in PARTS for record in expected.records(data)]
SHARDS = reference.shards(RECORDS, "42", 0, 2)
OUTPUT = SHARDS[0] + SHARDS[1]
MANIFEST = {"order": "eshuf-order-1", "seed": "42", "epoch": 0, "format": "lines", "records": 9}
MANIFEST |= {"shards": reference.shard_entries(SHARDS)}
STORE_AWAY = "eshuf: s3://data/b.txt: cannot connect"


def event(time, kind, status=200, job="j", team="t", seconds=0.5, **fields):
    return Event(kind, team, time, time + seconds, job, status=status, ok=status == 200, **fields)


def add(time, part, data=None, **fields):
    sent = {"dataset": "d", "part": part, "parts": 2, "data": data or PARTS[part], "cache": False}
    return event(time, "add", job="", via="add", sent=sent, **fields)


def submit(time, state="running", **fields):
    return event(time, "submit", got={"state": state}, **{"sent": REQUEST} | fields)


def told(time, state, got=None, **fields):
    return event(time, "status", got={"state": state} | (got or {}), **fields)


def administered(time, kind, status=200, **got):
    return event(time, kind, status, job="", team="", sent={"target": "x"}, got=got)


def read(time, records=OUTPUT, sent=None, etag=None, **fields):
    body = b"".join(records)
    got = {"bytes": len(body), "sha256": hashlib.sha256(body).hexdigest(), "etag": etag}
    return event(time, "read", sent=sent or {"shard": None}, got=got, **fields)


def manifest(time, indent=None, job="j", **changes):
    text = json.dumps(MANIFEST | changes, indent=indent)
    return event(time, "manifest", job=job, got={"text": text})


def exported(time, state):
    return event(time, "export", got={"export": state})


def side_job(time, job, gone=None, **request):
    """Another job, which commits at once. It may be found `gone` before its removal."""
    return {
        job: submit(time, "committed", job=job, sent=REQUEST | request),
        f"{job} is gone": gone and event(gone, "status", 404, job=job),
        f"{job} ends": event(19, "remove", job=job),
    }


def mixed(reads, repeat=2.0):
    """A job that weights make take its dataset twice."""
    shards = reference.shards(RECORDS * 2, "42", 0, 2)
    mix = {"name": "eshuf-mix-1", "holdout": 0, "only_holdout": False}
    mix["sources"] = [{"records": 9, "repeat": repeat}]
    entries = reference.shard_entries(shards)
    return side_job(6, "m", weights=["3"], records=18) | {
        "m's manifest": manifest(7, job="m", records=18, shards=entries, mix=mix),
        "m's read": read(8, reads(shards[0] + shards[1]), job="m"),
    }


def sequel(records):
    """A job that takes 0.3 of the dataset, and one that takes 0.7 after it."""
    request = {"seed": "s", "shards": 1}
    return (
        side_job(6, "a", **request, repeat=["0.3"])
        | side_job(7, "b", **request, repeat=["0.7"], epoch=1, consumed=["0.3"])
        | {"b's read": read(8, records, job="b")}
    )


def rest_of_the_pass(**start):
    recipe = expected.Recipe((tuple(PARTS),), "s", 1, 1, ("0.7",), **start)
    return expected.shards(recipe)[0]


def locate(time, position, record):
    return event(time, "locate", sent={"position": position}, got={"record": record})


def ranks(kind, wrong=0, status=200):
    return event(12, f"ranks-{kind}", status, job="", via="python", got={"wrong": wrong})


def remove_dataset(time):
    return event(time, "remove-dataset", job="", sent={"dataset": "d"})


def failed_beside_a_change(error, changed=5, mended=9):
    sent = {"dataset": "d", "file": "d.txt"}
    return {
        "change": event(changed, "change-source", job="", sent=sent),
        "mend": event(mended, "mend-source", job="", sent=sent),
        "k": submit(6, job="k", sent=REQUEST | {"seed": "s"}),
        "k fails": told(7, "failed", {"error": error}, job="k"),
    }


def read_beside_a_change(error):
    gives_up = read(9, [], status=0, via="cat", error=error)
    return failed_beside_a_change("d.txt: changed") | {"gives up": gives_up}


def reuse_the_name(job):
    """Another dataset takes the name, and the same request is made."""
    sent = {"dataset": "d#2", "part": 0, "parts": 1, "data": ("c", 5_000)}
    return {
        "free": remove_dataset(13),
        "again": event(14, "add", job="", via="add", sent=sent),
        "same request": submit(15, "committed", job=job, sent=REQUEST | {"datasets": ["d#2"]}),
    }


def census(changes, after="healing", draining=(), racks="abcde"):
    """The machines a to e hold the blobs of the dataset 1 and of the job j."""
    holders = {"1/block-0-0-0-x": "abc", "1/block-0-0-1-x": "bcd", "1/block-1-0-0-x": "acd"}
    holders |= {"1/d-x": "abc", "j/s-4-0-1": "ab", "j/s-8-2-8": "cd", "j/d-x": "bcd"} | changes
    records = {"1/block-0-0-0": 3, "1/block-0-0-1": 2, "1/block-1-0-0": 4}
    disks = {}
    for machine, rack in zip("abcde", racks, strict=True):
        blobs = {x: records.get(x[:-2], 0) for x, its in holders.items() if machine in its}
        disks[machine] = {"folder": machine, "machine": machine, "rack": rack, "blobs": blobs}
    got = {"datasets": {"t/d": "1"}, "draining": draining}
    return {
        "census": event(20.6, "census", job="", team="", sent={"after": after}, got=got),
        "look": event(22, "look", job="", team="", got={"disks": disks}),
    }


def on_one_machine(changes):
    changes["look"].got["disks"]["a"]["machine"] = "b"
    return changes


def rollback(backup, loss):
    return {"backup": administered(backup, "backup"), "loss": administered(loss, "loss")}


def rerun(*states):
    """A job that is submitted at 6 and committed by 8 shows these states from 10 on."""
    shown = {f"k at {n}": told(n, state, job="k") for n, state in enumerate(states, 10)}
    begun = {"k": submit(6, job="k", sent=REQUEST | {"seed": "s"})}
    return side_job(6, "k") | begun | {"k commits": told(8, "committed", job="k")} | shown


def dataset_gone(time):
    """Another dataset, which is added at 6."""
    sent = {"dataset": "e", "part": 0, "parts": 1, "data": PARTS[0]}
    return {
        "e": event(6, "add", job="", via="add", sent=sent),
        "e is gone": event(time, "submit", 404, job="", sent=REQUEST | {"datasets": ["e"]}),
    }


RIGHT = {
    "part 0": add(0, 0),
    "part 1": add(2, 1),
    "submit": submit(4),
    "refused": read(5, [], status=409),
    "running": told(6, "running"),
    "committed": told(8, "committed"),
    "manifest": manifest(9),
    "range": read(10, [b"".join(SHARDS[1])[3:8]], {"shard": 1, "first": 3, "last": 7}, "e"),
    "cut short": read(11, OUTPUT[:2], status=0),
    "stranger": event(12, "status", 404, team="u"),
    "locate": locate(12, 3, RECORDS.index(OUTPUT[3])),
    "ranks": ranks("read"),
    "guest": read(12, grant="g"),
    "withdraw": event(13, "withdraw", job="", grant="g"),
    "guest refused": read(14, [], status=404, grant="g"),
    "address in its last seconds": read(15, via="address", grant="g"),
    "address refused": read(16, [], status=403, via="address", grant="g"),
    "calm": event(20, "calm", job=""),
    "stranger's calm": event(20, "calm", job="", team="u"),
    "last read": read(21, via="cat"),
    "all copies": told(21, "committed", {"all_copies": True}),
    "verify": event(22, "verify", via="verify"),
    "export begun": exported(17, "running"),
    "export done": exported(18, "done"),
    "exported": read(19, via="export"),
    "drain fails": administered(1, "drain", 0),
    "drain": administered(2, "drain"),
    "restore": administered(3, "restore"),
    "closed token": event(3.6, "token", 401, job="", team="", seconds=0.1),
    "confirm": administered(3.8, "confirm"),
    "kept token": event(17, "token", job="", team=""),
    "revoked token": event(17, "token", 401, job="", team="", grant="g"),
    "memory": administered(4, "memory", name="w", peak_rss_bytes=64, memory_bytes=64),
    "healing": administered(20, "healing", dataset_copies_missing=0, blobs_lost=0),
    "disk": administered(26, "disk", blobs=0),
    "remove": event(23, "remove"),
    "gone": event(25, "status", 404),
}
NEVER_COMMITTED = {name: None for name, x in RIGHT.items() if x.begin > 7 and x.got and x.job}
SERIES = {"seed": "s", "keep_last": 1}
EXPIRING = {"seed": "s", "expire_after_seconds": 5}
PUT_OFF = side_job(6, "k", **EXPIRING) | {"new": told(8, "committed", {"expires": 7200}, job="k")}

DOCTORED = {
    "records swapped": (1, {"new": read(13, [OUTPUT[1], OUTPUT[0], *OUTPUT[2:]])}),
    "record lost": (1, {"new": read(13, OUTPUT[1:])}),
    "record doubled": (1, {"new": read(13, [*OUTPUT, OUTPUT[-1]])}),
    "wrong bytes before a failure": (1, {"cut short": read(11, OUTPUT[1:2], status=0)}),
    "wrong positions": (1, {"new": read(13, OUTPUT[:2], {"positions": [0, 4, 2]})}),
    "wrong manifest": (1, {"manifest": manifest(9, shards=MANIFEST["shards"][::-1])}),
    "wrong record located": (1, {"locate": locate(12, 3, RECORDS.index(OUTPUT[4]))}),
    "wrong bytes for a guest": (1, {"guest": read(12, OUTPUT[::-1], grant="g")}),
    "a name's old records": (
        1,
        reuse_the_name("k") | {"new": read(16, job="k"), "k": event(17, "remove", job="k")},
    ),
    "mixture lacks a repeat": (1, mixed(lambda records: records[1:])),
    "mixture misdescribed": (1, mixed(list, repeat=2.000000001)),
    "sequel starts elsewhere": (1, sequel(rest_of_the_pass())),
    "plain job called a mixture": (1, {"manifest": manifest(9, mix={})}),
    "exported manifest empty": (1, {"manifest": event(9, "manifest", got={"text": ""})}),
    "wrong tokens": (1, {"ranks": ranks("read", wrong=1)}),
    "wrong carry": (1, {"ranks": ranks("stop", wrong=1)}),
    "trainer fails": (6, {"ranks": ranks("read", status=0)}),
    "ranks get two jobs": (8, {"ranks": ranks("submit", wrong=1)}),
    "changed source not named": (10, failed_beside_a_change("records are lost")),
    "source blamed before its change": (10, failed_beside_a_change("d.txt: changed", changed=8)),
    "source blamed after its mending": (10, failed_beside_a_change("d.txt: changed", 3, 4)),
    "changed source not named to a reader": (11, read_beside_a_change("records are lost")),
    "manifest changes": (2, {"new": manifest(13, indent=1)}),
    "ETag changes": (2, {"new": read(13, SHARDS[1], {"shard": 1}, "other")}),
    "read before the commit": (3, {"refused": read(5)}),
    "part read before the commit": (3, {"refused": read(5, OUTPUT[:1], status=0)}),
    "located before the commit": (3, {"new": locate(5, 0, RECORDS.index(OUTPUT[0]))}),
    "commit taken back": (4, {"new": told(8.6, "running", seconds=0.1)}),
    "committed but refused": (4, {"new": read(13, [], status=409)}),
    "cancelled by nobody": (4, NEVER_COMMITTED | {"new": told(8, "cancelled")}),
    "short success": (5, {"new": read(13, OUTPUT[:-1])}),
    "export lacks a shard": (5, {"exported": read(19, SHARDS[0], via="export")}),
    "job lost": (6, {"new": event(22.2, "status", 404)}),
    "expired early": (6, side_job(6, "k", gone=9, **EXPIRING)),
    "retired by another seed": (
        6,
        side_job(6, "k", gone=9, **SERIES) | side_job(7, "l", **SERIES | {"seed": "t"}),
    ),
    "retired by another mixture": (
        6,
        side_job(6, "k", gone=9, **SERIES) | side_job(7, "l", **SERIES, holdout="0.5"),
    ),
    "retired by an older epoch": (
        6,
        side_job(6, "k", **SERIES) | side_job(7, "l", gone=9, **SERIES, epoch=1),
    ),
    "retired without asking": (
        6,
        side_job(6, "k", gone=9, seed="s") | side_job(7, "l", **SERIES, epoch=1),
    ),
    "epoch unreadable": (6, {"last read": read(21, [], status=503)}),
    "dataset lost": (6, {"new": event(13, "submit", 404, job="", sent=REQUEST)}),
    "used before its last part": (7, {"part 1": add(5, 1)}),
    "different part accepted": (7, {"new": add(1, 0, ("c", 5_000))}),
    "used after its removal": (7, {"new": remove_dataset(3)}),
    "a name's old job": (8, reuse_the_name("j")),
    "same request, two jobs": (8, {"new": submit(7, job="k"), "k": event(8, "remove", job="k")}),
    "two requests, one job": (8, {"new": submit(7, sent=REQUEST | {"seed": "43"})}),
    "seen by another team": (9, {"stranger": read(12, team="u")}),
    "back after its removal": (9, {"gone": told(25, "committed")}),
    "address outlasts the job": (9, {"new": read(26, via="address")}),
    "back after its expiry": (
        9,
        side_job(6, "k", gone=12, **EXPIRING) | {"new": told(14, "committed", job="k")},
    ),
    "space kept": (9, {"disk": administered(26, "disk", blobs=1)}),
    "queued without a reason": (
        10,
        {"k": submit(6, "queued", job="k", sent=REQUEST | {"seed": "s"})}
        | {n: told(n, "queued", job="k") for n in (7, 40)}
        | {"k ends": event(19, "remove", 0, job="k")},
    ),
    "job hangs": (10, NEVER_COMMITTED),
    "job fails": (10, NEVER_COMMITTED | {"new": told(8, "failed")}),
    "history unfinished": (10, {"calm": None}),
    "cat gives up": (11, {"new": read(13, [], status=0, via="cat")}),
    "load gives up": (11, {"new": add(1, 1, status=0)}),
    "load gives up on its store": (11, {"new": add(1, 1, status=0, error=STORE_AWAY, seconds=30)}),
    "command crashes": (11, {"refused": read(5, [], status=0, via="cat", error="crashed")}),
    "token outlasts its end": (12, {"guest refused": read(14, grant="g")}),
    "address outlasts its token": (12, {"address refused": read(16, via="address", grant="g")}),
    "guest refused early": (12, {"guest": read(12, [], status=403, grant="g")}),
    "token back after a restore": (12, {"new": event(17, "token", job="", team="", grant="g")}),
    "token of a closed team": (
        12,
        {"closed token": event(3.6, "token", job="", team="", seconds=0.1)},
    ),
    "own token refused": (12, {"new": read(13, [], status=401)}),
    "never expires": (
        13,
        side_job(6, "k", **EXPIRING) | {"k ends": told(200, "committed", job="k")},
    ),
    "expiry put off": (13, PUT_OFF),
    "never retired": (
        13,
        side_job(6, "k", **SERIES)
        | side_job(7, "l", **SERIES, epoch=1)
        | {"k ends": told(200, "committed", job="k")},
    ),
    "export unfinished": (14, {"export done": exported(18, "failed")}),
    "spares never made": (15, {"all copies": told(21, "committed", {"all_copies": False})}),
    "copies unverified": (15, {"verify": event(22, "verify", 0)}),
    "dataset unhealed": (15, {"healing": administered(20, "healing", dataset_copies_missing=1)}),
    "block lacks a copy": (15, census({"1/block-0-0-1-x": "bc"})),
    "block on no disk": (15, census({"1/block-0-0-1-x": ""})),
    "leftover stands in": (15, census({"1/block-0-0-1-x": "bc", "1/block-0-0-0-y": "abc"})),
    "document lacks a copy": (15, census({"1/d-x": "ab", "1/d-y": "c"})),
    "segment lacks its spare": (15, census({"j/s-8-2-8": "c"})),
    "segment on no disk": (15, census({"j/s-4-0-1": ""})),
    "epoch's document lacks a copy": (15, census({"j/d-x": "bc"})),
    "copies share a rack": (15, census({}, racks="aacde")),
    "copies share a machine": (15, on_one_machine(census({}))),
    "drained too soon": (16, census({}, "drain", draining=["a"])),
    "notice leaves too few": (16, census({"1/block-1-0-0-x": "cd"}, "notice")),
    "maintenance refused": (16, {"new": administered(2, "maintain", 0)}),
    "job of the backup forgotten": (6, rollback(7, 9) | side_job(6, "k", gone=12, seed="s")),
    "job forgotten before the loss": (6, rollback(5, 13) | side_job(6, "k", gone=12, seed="s")),
    "job confirmed after the loss": (6, rollback(5, 5.8) | side_job(6, "k", gone=12, seed="s")),
    "dataset of the backup forgotten": (6, rollback(7, 9) | dataset_gone(12)),
    "orphans stay": (17, {"new": administered(4, "orphans", 0)}),
    "drain never ends": (16, {"drain": None}),
    "notice runs out": (16, {"new": administered(2, "notice", 0)}),
    "restore fails": (17, {"restore": administered(3, "restore", 0)}),
    "confirmation fails": (17, {"new": administered(27, "confirm", 0)}),
    "token lost in a restore": (17, {"new": event(17, "token", 401, job="", team="")}),
    "worker crashes": (18, {"new": administered(4, "log", crashes=["worker-0"], paths={})}),
    "memory passed": (
        18,
        {"memory": administered(4, "memory", name="w", peak_rss_bytes=65, memory_bytes=64)},
    ),
}


def broken_promises(changes):
    events = sorted(filter(None, (RIGHT | changes).values()), key=lambda event: event.begin)
    return {violation.promise for violation in promises.violations(History(events))}


def test_the_order_is_the_documented_one():
    assert expected.order(10, "42", 0) == [4, 1, 7, 3, 8, 2, 9, 6, 0, 5]
    assert expected.order(10, "tidewater", 3) == [8, 4, 2, 9, 1, 3, 7, 0, 5, 6]


def test_the_checkers_mixtures_are_the_published_ones():
    digits, letters = ((("", 10_000),),), ((("a", 4000),), (("b", 3000),))
    mixed = expected.Recipe(letters, "42", 1, 1, repeat=("0.75", "2.5"))
    assert expected.origins(mixed) == [4, 1, 6, 4, 3, 2, 6, 5, 5, 6, 4]
    held_out = expected.Recipe(digits, "42", 0, 1, ("1",), holdout="0.3", only_holdout=True)
    assert expected.origins(expected.Recipe(digits, "42", 1, 1, ("0.7",), consumed=("0.3",))) == [
        7,
        2,
        5,
        6,
        4,
        0,
    ]
    assert expected.origins(held_out) == [5]


def test_the_checkers_changed_runs_are_the_published_ones():
    run = Run("42", {"digits": Source(10)})
    run.shuffle(0, {"digits": Fraction(1)})
    run.sources["digits"].left_out = {3, 6}
    for epoch, position, repeat, output in [
        (1, 4, "1.2", [1, 8, 2, 9, 8, 5, 5, 0, 9]),
        (2, 5, "0.5", [9, 0, 5, 5]),
        (3, None, "1", [2, 7, 1, 9, 4, 5, 0, 8]),
    ]:
        run.stop(position)
        run.shuffle(epoch, {"digits": Fraction(repeat)})
        assert [appearance.record for appearance in run.output] == output


def test_a_right_history_passes():
    assert broken_promises({}) == set()


def test_right_mixtures_and_retirements_pass():
    assert broken_promises(mixed(list)) == set()
    assert broken_promises(side_job(6, "k", gone=12, **EXPIRING)) == set()
    successor = side_job(7, "l", **SERIES, epoch=1)
    assert broken_promises(side_job(6, "k", gone=9, **SERIES) | successor) == set()


def test_work_may_fail_if_it_names_a_changed_source():
    assert broken_promises(read_beside_a_change("d.txt: changed")) == set()


def test_a_load_may_fail_at_once_if_its_store_is_away():
    assert broken_promises({"new": add(1, 1, status=0, error=STORE_AWAY)}) == set()


def test_right_copies_pass_beside_leftovers():
    leftovers = {"1/block-0-0-0-y": "e", "1/d-y": "e", "j/s-8-1-4": "e"}
    assert broken_promises(census(leftovers, draining=["e"])) == set()


@pytest.mark.parametrize(("asked", "broken"), [(2, set()), (4, {12})])
def test_a_restore_ends_only_the_addresses_from_before_it(asked, broken):
    refused = read(13, [], {"shard": 0, "asked": asked}, status=403, via="address")
    assert broken_promises({"new": refused}) == broken


def test_a_restore_may_forget_what_came_after_its_backup():
    assert broken_promises(rollback(5, 9) | side_job(6, "k", gone=12, seed="s")) == set()
    assert broken_promises(rollback(5, 9) | dataset_gone(12)) == set()


@pytest.mark.parametrize(
    ("backup", "states", "broken"),
    [
        (7, ["running", "committed"], set()),
        (7, ["committed", "running"], {4}),
        (8.6, ["running", "committed"], {4}),
    ],
)
def test_only_a_job_that_committed_after_the_backup_may_run_again(backup, states, broken):
    assert broken_promises(rollback(backup, 9.5) | rerun(*states)) == broken


def test_right_sequels_pass():
    assert broken_promises(sequel(rest_of_the_pass(consumed=("0.3",)))) == set()


@pytest.mark.parametrize(
    ("time", "error_s", "broken"), [(1, 7200, set()), (1, 3600, {13}), (9, 7200, {13})]
)
def test_a_wrong_clock_may_put_an_expiry_off_by_its_error(time, error_s, broken):
    sent = {"name": "clock ahead", "clock_error_s": error_s}
    fault = event(time, "fault", job="", team="", sent=sent)
    assert broken_promises(PUT_OFF | {"fault": fault}) == broken


def test_the_load_has_records_that_compress_and_records_that_do_not():
    samples = [b"".join(expected.records((label, 500_000))) for label in "abcdefgh"]
    shrunk = [len(zlib.compress(sample)) / len(sample) for sample in samples]
    assert min(shrunk) < 0.5
    assert max(shrunk) > 0.95


def test_an_unanswered_removal_may_apply_at_any_later_time():
    unanswered = replace(RIGHT["remove"], status=0, ok=False)
    assert broken_promises({"remove": unanswered, "new": told(24, "committed")}) == set()


def test_an_unanswered_withdrawal_may_apply_or_not():
    unanswered = replace(RIGHT["withdraw"], status=0, ok=False)
    assert broken_promises({"withdraw": unanswered, "new": read(14.6, grant="g")}) == set()


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_history_breaks_its_promise_alone(name):
    promise, changes = DOCTORED[name]
    assert broken_promises(changes) == {promise}
