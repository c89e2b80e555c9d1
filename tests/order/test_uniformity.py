"""The suite of docs/internals/uniformity.md passes eshuf's order and rejects the biased ones."""

import collections
import itertools
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import mix_reference
import pytest

import made_up
import reference
from harness import BINARY, write_records

PAIRWISE = {"joint positions", "distance"}
SEES_ALL_CONTROLS = {"all orders", "surviving neighbours", "block by shard"} | PAIRWISE

Finding = collections.namedtuple("Finding", "records test observed expected p_value verdict")


def uniformity(*arguments, input=None):
    command = [BINARY.with_name("uniformity"), *map(str, arguments)]
    return subprocess.run(
        command, input=input, stdout=subprocess.PIPE, text=True, check=True
    ).stdout


def findings(*arguments, input=None):
    return [Finding(*line.split("\t")) for line in uniformity(*arguments, input=input).splitlines()]


def rejecting(findings):
    return {finding.test.split(":")[0] for finding in findings if finding.verdict != "ok"}


@pytest.mark.parametrize("scheme", ["seeds", "epochs", "epoch-steps", "independent-destinations"])
def test_two_million_uniform_orders_pass(scheme):
    found = findings("run", scheme)
    assert len(found) == 58
    assert not rejecting(found)


@pytest.mark.parametrize("scheme", ["mixed-seeds", "mixed-epochs", "after-a-stop"])
def test_the_orders_of_mixtures_pass(scheme):
    found = findings("run", scheme, "--runs", 400_000)
    assert len(found) == 58
    assert not rejecting(found)


def dependence(outputs):
    """The chi-square of which of 4 records are chosen by their order, and its degrees of freedom.

    Each set of chosen records should come in each of its orders equally often.
    """
    seen = collections.Counter(map(tuple, outputs))
    chi_square, freedom = 0, 0
    for size in (2, 3, 4):
        for chosen in itertools.combinations(range(4), size):
            counts = [seen[order] for order in itertools.permutations(chosen)]
            mean = sum(counts) / len(counts)
            assert mean > 5
            chi_square += sum((count - mean) ** 2 / mean for count in counts)
            freedom += len(counts) - 1
    return chi_square, freedom


def test_the_choice_of_records_says_nothing_of_their_order(eshuf, tmp_path):
    seeds = range(50_000)
    path = write_records(tmp_path / "four.txt", [b"%d\n" % n for n in range(4)])

    def output_of(seed):
        out = tmp_path / str(seed)
        eshuf.run("shuffle", path, "-o", out, "--seed", seed, "--repeat", "0.6", "--threads", 1)
        return [int(line) for line in (out / "shard-00000.txt").read_bytes().split()]

    def mixed(seed):
        return mix_reference.mix([range(4)], seed, repeats=["0.6"])

    def chosen_by_key(seed):
        """The mistake of choosing by the order's own keys, with a threshold for each record."""
        keys = reference.keys(seed, 0, 4)
        return [n for n in reference.order(4, seed) if keys[n][0] < 140 + 12 * n]

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(output_of, seeds[:300])) == list(map(mixed, seeds[:300]))
    # With 49 degrees of freedom, chance passes 95 once in 10,000 times.
    chi_square, freedom = dependence(map(mixed, seeds))
    assert freedom == 49
    assert chi_square < 95
    assert dependence(map(chosen_by_key, seeds))[0] > 95


@pytest.mark.parametrize(
    ("scheme", "also_seen_by"),
    [
        ("equal-packets", {"record by position", "relative order"}),
        ("capped-buckets", {"record by position"}),
        ("redraw-on-bytes", {"record by position"}),
        ("one-local-seed", set()),
        ("shuffle-buffer", {"record by position", "relative order"}),
    ],
)
def test_biased_schemes_are_rejected(scheme, also_seen_by):
    assert rejecting(findings("run", scheme)) == SEES_ALL_CONTROLS | also_seen_by


@pytest.mark.parametrize("scheme", ["equal-packets", "shuffle-buffer"])
def test_the_audit_rejects_a_single_biased_order(scheme):
    order = uniformity("draw", scheme, "--records", 100_000, "--runs", 1)
    assert rejecting(findings("judge-each", input=order))


def test_the_audits_p_values_mean_what_they_say():
    orders = uniformity("draw", "seeds", "--records", 1237, "--runs", 4000)
    found = findings("judge-each", input=orders)
    small = collections.Counter(finding.test for finding in found if float(finding.p_value) < 0.05)
    assert 40 < small.pop("surviving neighbours") < 200  # A count: its next step is at 0.019.
    assert len(small) == 4
    assert all(140 < count < 260 for count in small.values()), small


# Only with few records are the seeds enough for the tests of joint positions and of all orders.
@pytest.mark.parametrize(("count", "seeds", "tests"), [(64, 2000, 7), (4, 240, 10)])
def test_orders_through_a_cluster_pass(start_cluster, tmp_path, count, seeds, tests):
    records = made_up.with_sizes([4_000_000 // (1 + number) ** 3 for number in range(count)])
    cluster = start_cluster(workers=3, memory="32MB")
    cluster.run("dataset", "add", "uneven", write_records(tmp_path / "uneven.txt", records))
    numbers = {record: number for number, record in enumerate(records)}

    def order_of(seed):
        job = cluster.shuffle("uneven", "--seed", seed, "--shards", 4)
        output = reference.lines(cluster.run("cat", job))
        cluster.run("rm", job)
        return [numbers[record] for record in output]

    with ThreadPoolExecutor(8) as pool:
        orders = list(pool.map(order_of, range(seeds)))
    assert orders == [reference.order(len(records), seed) for seed in range(seeds)]
    found = findings("judge", input="".join(" ".join(map(str, order)) + "\n" for order in orders))
    assert len(found) == tests
    assert not rejecting(found)

    # Senders write every record to a run once. What is spilled beyond that overflowed a receiver.
    workers = json.loads(cluster.request("GET", "/v1/workers").body)["workers"]
    spilled = sum(worker["bytes_spilled"] for worker in workers) / seeds / sum(map(len, records))
    print(*found, f"spilled {spilled:.2f} times the data", sep="\n")
    assert spilled > 1.25
    assert all(worker["bytes_sent"] > 0 for worker in workers)
