"""The PyTorch dataset under each kind of loader, and the training example."""

import copy
import itertools
import os
import pickle
import signal
import subprocess
import sys

import pytest
from plain_epochs import client_of, plain_batches, shuffled_folder

import made_up
import reference
from eshuf import Batches, open_folder
from harness import PATIENCE_S, ROOT, reserved_port, write_records

pytest.importorskip("torchdata")

from torch.multiprocessing import start_processes
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

from eshuf.torch import EpochDataset, EpochLoader

pytestmark = pytest.mark.filterwarnings("ignore:This DataLoader will create", "ignore:'set_vital'")

RECORDS = made_up.typical(103)
ORDER = reference.shuffle(RECORDS, 7)
SIZE = 12


@pytest.fixture(scope="module")
def epoch(eshuf, tmp_path_factory):
    return open_folder(shuffled_folder(eshuf, tmp_path_factory.mktemp("epoch"), RECORDS))


def stateful(dataset, **options):
    return StatefulDataLoader(dataset, batch_size=None, **options)


def loaders(kind, epoch, ranks, tail="pad", state=None, **options):
    datasets = [EpochDataset(epoch, SIZE, tail=tail, rank=r, ranks=ranks) for r in range(ranks)]
    made = [kind(dataset, **options) for dataset in datasets]
    for loader in made if state else []:
        loader.load_state_dict(state)
    return made


def steps(ranks):
    return (list(itertools.chain(*step)) for step in zip(*ranks, strict=True))


@pytest.mark.parametrize("tail", ["drop", "pad", "short"])
@pytest.mark.parametrize(("ranks", "workers"), [(1, 0), (5, 2), (1, 11)])
def test_ranks_get_equally_many_batches_for_any_loader_workers(epoch, ranks, workers, tail):
    made = loaders(DataLoader, epoch, ranks, tail, batch_size=None, num_workers=workers)
    expected = plain_batches(ORDER, SIZE, tail)
    assert list(steps(made)) == expected
    assert {len(loader) for loader in made} == {len(expected)}


@pytest.mark.parametrize(
    ("done", "numbered"), [*itertools.product([0, 4, 8], [False, True]), (9, True)]
)
def test_a_state_resumes_on_other_numbers_of_ranks_and_workers(epoch, done, numbered):
    before = loaders(EpochLoader, epoch, 2, num_workers=2)
    for loader in before * numbered:
        loader.set_epoch(0)
    got = list(itertools.islice(steps(before), done))
    state = before[0].state_dict()
    assert state == before[1].state_dict()
    assert state.items() >= {("manifest", epoch.digest), ("consumed", min(done * SIZE, len(ORDER)))}
    after = loaders(EpochLoader, epoch, 3, state=state, num_workers=1)
    for loader in after * numbered:
        loader.set_epoch(0)
    got += steps(after)
    assert got == plain_batches(ORDER, SIZE, "pad")


@pytest.mark.parametrize("tail", ["drop", "pad"])
@pytest.mark.parametrize(("workers", "persistent"), [(0, False), (3, False), (2, True)])
@pytest.mark.usefixtures("failed_loaders")
def test_stateful_data_loader_resumes_anywhere_even_after_the_end(epoch, workers, persistent, tail):
    options = {"num_workers": workers, "persistent_workers": persistent}
    expected = plain_batches(ORDER, SIZE, tail)
    [loader] = loaders(stateful, epoch, 1, tail, **options)
    states = [loader.state_dict(), *(loader.state_dict() for _ in loader)]
    after_the_loop = loader.state_dict()
    for done in (0, 4, len(expected) - 1, len(expected)):
        assert (
            list(steps(loaders(stateful, epoch, 2, tail, states[done], **options)))
            == expected[done:]
        )
    [resumed] = loaders(stateful, epoch, 1, tail, after_the_loop, **options)
    if workers:
        with pytest.raises(ValueError, match="would repeat the epoch"):
            list(resumed)
    else:
        with pytest.raises(RuntimeError, match="from after a loop's end"):
            list(resumed)


def test_stateful_data_loader_resumes_twice(epoch):
    got, state = [], None
    for count in (2, 2, None):
        [loader] = loaders(stateful, epoch, 1, state=state, num_workers=3)
        got += itertools.islice(loader, count)
        state = loader.state_dict()
    assert got == plain_batches(ORDER, SIZE, "pad")


@pytest.mark.parametrize(
    ("kind", "workers", "persistent"),
    [
        ("DataLoader", 0, False),
        *(
            (kind, *workers)
            for kind in ("EpochLoader", "StatefulDataLoader")
            for workers in [(0, False), (3, False), (2, True)]
        ),
    ],
)
def test_a_state_shortens_one_loop_and_not_the_length(epoch, kind, workers, persistent):
    options = {"num_workers": workers, "persistent_workers": persistent}
    expected = plain_batches(ORDER, SIZE, "pad")
    make = stateful if kind == "StatefulDataLoader" else EpochLoader
    [first] = loaders(make, epoch, 1, **options)
    states = [first.state_dict() for _ in first]
    for done in (4, len(expected)):
        if kind == "DataLoader":
            [loader] = loaders(DataLoader, epoch, 1, batch_size=None, **options)
            loader.dataset.load_state_dict(states[done - 1])
        else:
            [loader] = loaders(make, epoch, 1, state=states[done - 1], **options)
        assert len(loader) == len(expected)
        assert [list(loader) for _ in range(3)] == [expected[done:], expected, expected], done


@pytest.mark.parametrize(
    "launcher", ["SLURM_STEP_NUM_TASKS", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "WORLD_SIZE", "RANK"]
)
def test_one_process_of_several_that_has_no_rank_is_refused(epoch, monkeypatch, launcher):
    loader = EpochLoader(EpochDataset(epoch, SIZE, tail="drop"))
    monkeypatch.setenv(launcher, "2")
    for batches in loader, Batches(epoch, SIZE, tail="drop").read():
        with pytest.raises(RuntimeError, match=f"{launcher}=2 shows"):
            list(batches)
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    assert list(loader) == [batch[SIZE // 2 :] for batch in plain_batches(ORDER, SIZE, "drop")]


@pytest.mark.usefixtures("failed_loaders")
def test_states_that_would_resume_wrongly_are_refused(epoch):
    [loader] = loaders(stateful, epoch, 1, num_workers=2)
    next(iter(loader))
    with pytest.raises(RuntimeError, match="only their loader knows"):
        loader.dataset.state_dict()
    other = stateful(EpochDataset(epoch, SIZE + 1, tail="pad"), num_workers=2)
    other.load_state_dict(loader.state_dict())
    with pytest.raises(ValueError, match="global batch size"):
        list(other)


def test_spawned_workers_read_from_a_cluster(cluster, name, tmp_path):
    cluster.run("dataset", "add", name, write_records(tmp_path / "in.txt", RECORDS))
    epoch = client_of(cluster).submit(name, seed=7).wait()
    state = {"manifest": epoch.digest, "consumed": 5}
    options = {"num_workers": 1, "multiprocessing_context": "spawn"}
    made = loaders(EpochLoader, epoch, 1, state=state, **options)
    assert list(steps(made)) == plain_batches(ORDER, SIZE, "pad", 5)


def train(cluster, *arguments):
    """Runs the example on two ranks. Returns their exit codes, and the lines of rank 0."""
    world = {
        "MASTER_ADDR": "127.0.0.1",
        "WORLD_SIZE": "2",
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": "1",
    }
    environment = cluster.environment | world | {"PYTHONPATH": str(ROOT / "python")}
    command = [sys.executable, ROOT / "examples/train.py", "--loader-workers=0", *arguments]
    with reserved_port() as port:
        environment["MASTER_PORT"] = str(port)
        ranks = [
            subprocess.Popen(
                command, env=environment | {"RANK": rank}, stdout=subprocess.PIPE, text=True
            )
            for rank in "01"
        ]
        try:
            outputs = [rank.communicate(timeout=PATIENCE_S)[0] for rank in ranks]
        finally:
            for rank in ranks:
                rank.kill()
    return [rank.returncode for rank in ranks], outputs[0].splitlines()


def test_the_example_killed_and_resumed_ends_as_an_unbroken_run(cluster, name, tmp_path):
    lines = [b"line %d of %d\n" % (i, i * i) for i in range(2000)]
    cluster.run("dataset", "add", name, write_records(tmp_path / "in.txt", lines))
    codes, unbroken = train(cluster, name, tmp_path / "unbroken.pt")
    assert codes == [0, 0]
    assert unbroken[-1].startswith("weights after step 64:")
    assert -signal.SIGKILL in train(cluster, name, tmp_path / "run.pt", "--kill-at-step=27")[0]
    codes, resumed = train(cluster, name, tmp_path / "run.pt")
    assert (codes, resumed[0]) == ([0, 0], "rank 0 starts after step 20")
    assert resumed[-1] == unbroken[-1]


LATE_RANK = """
import subprocess, sys
import eshuf, torch.distributed as dist

program, name, store, rank = sys.argv[1:]
dist.init_process_group("gloo", init_method=f"file://{store}", rank=int(rank), world_size=2)
client = eshuf.Client()
for turn in "01":
    if turn == rank:
        one = client.submit(f"{name}-*", seed=1, consumed=[0.5], repeat=[2]).wait()
        print(len(one), len(next(client.epochs(f"{name}-*", [0], seed=2))))
        add = [program, "dataset", "add", f"{name}-{rank}", "-"]
        subprocess.run(add, input=b"late\\n", check=True, stdout=subprocess.DEVNULL)
    dist.barrier()
"""


def test_ranks_agree_on_a_pattern_that_comes_to_match_more_between_them(cluster, name, tmp_path):
    cluster.run("dataset", "add", f"{name}-first", "-", "--format=lines", input=b"".join(RECORDS))
    command = [sys.executable, "-c", LATE_RANK, cluster.binary, name, tmp_path / "store"]
    environment = cluster.environment | {"PYTHONPATH": str(ROOT / "python")}
    ranks = [subprocess.Popen([*command, r], env=environment, stdout=subprocess.PIPE) for r in "01"]
    assert [rank.communicate(timeout=PATIENCE_S)[0] for rank in ranks] == [b"206 103\n"] * 2


@pytest.mark.parametrize("copied", [copy.deepcopy, lambda x: pickle.loads(pickle.dumps(x))])
@pytest.mark.usefixtures("failed_loaders")
def test_a_copied_dataset_knows_that_loader_workers_read_it(epoch, copied):
    dataset = copied(EpochDataset(epoch, SIZE, tail="short"))
    assert [*itertools.chain(*DataLoader(dataset, batch_size=None, num_workers=2))] == ORDER
    with pytest.raises(RuntimeError, match="only their loader knows"):
        dataset.state_dict()


def resume_as_rank(rank, dataset, state, workers, folder):
    os.environ.update(RANK=str(rank), WORLD_SIZE="2")
    loader = EpochLoader(dataset, num_workers=1) if workers else DataLoader(dataset, None)
    if state:
        next(iter(loader))
        dataset.load_state_dict(state)
    (folder / str(rank)).write_text(str([sum(1 for _ in loader) for _ in range(2)]))


@pytest.mark.parametrize("loaded_by", ["rank", "launcher"])
@pytest.mark.parametrize("workers", [False, True])
def test_ranks_that_got_one_dataset_from_their_launcher_each_resume(
    epoch, tmp_path, loaded_by, workers
):
    dataset = EpochDataset(epoch, SIZE, tail="drop")
    state = {"manifest": epoch.digest, "consumed": 5 * SIZE}
    if loaded_by == "launcher":
        dataset.load_state_dict(state)
    arguments = dataset, state if loaded_by == "rank" else None, workers, tmp_path
    start_processes(resume_as_rank, arguments, nprocs=2, start_method="fork")
    assert [(tmp_path / rank).read_text() for rank in "01"] == ["[3, 8]"] * 2
