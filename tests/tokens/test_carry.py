"""Where a takedown meets the carry of a run that has changed in mid-epoch."""

import numpy as np
import pytest

from eshuf import Client, RefusedError, open_folder

LENGTH, EOS, FIRST_ID, DOCUMENTS = 128, 50256, 1000, 300


@pytest.fixture
def client(cluster):
    return Client(cluster.url, cluster.token)


@pytest.fixture
def names(cluster, name):
    """Each token of the second dataset tells its document, and one in ten is long."""
    long = [[FIRST_ID + n] * (100 if n % 10 else 2000) for n in range(DOCUMENTS)]
    for each, documents in (f"{name}-short", [[1]] * 10_001), (name, long):
        tokens = np.array([x for ids in documents for x in (*ids, EOS)], "<u2").tobytes()
        cluster.run("dataset", "add", each, "-", f"--format=tokens:uint16:{EOS}", input=tokens)
    return f"{name}-short", name


@pytest.fixture
def stop(client, names):
    """The keywords of the next job, and a long carry."""
    job = client.submit(names, seed=42, repeat=[0.01, 2])
    sequences = job.wait().sequences(LENGTH)
    position, carry = next(x for x in map(sequences.stop_at, range(500)) if len(x.carry) > 1500)
    return {"seed": 42, "epoch": 1, "after": f"{job.name}:{position}"}, carry


@pytest.mark.parametrize("has_carry", [True, False])
def test_locate_needs_the_carry_and_names_the_documents_of_a_batch(
    cluster, client, name, stop, has_carry
):
    job, carry = client.submit(name, **stop[0]), stop[1] if has_carry else []
    batch = job.wait().sequences(LENGTH, carry).batch(48, 96)
    locate = "locate", job.name, "48:96", "--sequence-length", LENGTH, "--exclusions"
    assert "--carry" in cluster.fail(*locate)
    lines = cluster.run(*locate, "--carry", len(carry)).split()
    assert {FIRST_ID + int(x.split(b":")[1]) for x in lines} == {*batch.inputs.ravel()} - {EOS}


HASHED = "folder with a long list"


@pytest.mark.parametrize("kind", ["short list", "long list", "folder", "resting source", HASHED])
def test_the_carry_of_an_excluded_document_is_refused(cluster, client, names, stop, kind, tmp_path):
    (short, long), (after, carry) = names, stop

    def without(*documents):
        exclude = {long: documents, short: range(10_001 if "long list" in kind else 0)}
        job = client.submit(names, exclude=exclude, **after)
        if kind == "resting source":
            job.wait()
            job = client.submit(short, seed=42, epoch=2, after=f"{job.name}:0", repeat=[1])
        epoch = job.wait()
        if "folder" in kind:
            cluster.run("get", job.name, "-o", tmp_path / job.name)
            epoch = open_folder(tmp_path / job.name)
        return epoch.sequences(LENGTH, carry)

    carried = carry[0] - FIRST_ID
    sequences = without(carried)
    cause = "only the hash" if kind == HASHED else "carry is the rest of a document"
    if kind == HASHED:
        with pytest.raises(RefusedError, match=cause):
            without((carried + 1) % DOCUMENTS)[0]
        assert without()[0].inputs.tolist() == carry[:LENGTH]
        with pytest.raises(RefusedError, match=cause):
            _ = sequences.is_carry_excluded
        assert carry[0] not in sequences.epoch.sequences(LENGTH).batch(0, 1).inputs
    else:
        assert without((carried + 1) % DOCUMENTS)[0].inputs.tolist() == carry[:LENGTH]
        assert sequences.is_carry_excluded
    with pytest.raises(RefusedError, match=cause):
        sequences.batch(0, 1)
    # A run that has passed it can resume.
    assert carry[0] not in sequences.batch(len(carry) // LENGTH + 1, len(sequences)).inputs


@pytest.mark.parametrize("carry", [[], [7] * 200], ids=["plain", "after a carry"])
def test_a_folder_says_where_a_run_stopped(cluster, client, names, tmp_path, carry):
    (job := client.submit(names[1], seed=42, shards=3)).wait()
    cluster.run("get", job.name, "-o", tmp_path / "out")
    of_job, of_folder = (
        x.sequences(LENGTH, carry) for x in (job.wait(), open_folder(tmp_path / "out"))
    )
    counts = [0, 1, 2, *range(3, len(of_job), 41), len(of_job)]
    assert [*map(of_folder.stop_at, counts)] == [*map(of_job.stop_at, counts)]
