"""The loader for PyTorch, and the training example."""

import copy
import gc
import itertools
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import weakref

import pytest
from plain_epochs import client_of, plain_batches, shuffled_folder

import made_up
import reference
from eshuf import Batches, Bookmark, UnavailableError, open_folder
from eshuf.read.folder_epoch import FolderEpoch
from harness import PATIENCE_S, ROOT, reserved_port, write_records

torch = pytest.importorskip("torch")

from eshuf.torch import EpochDataset, EpochLoader  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore:This DataLoader will create", "ignore:'set_vital'")

RECORDS = made_up.typical(103)
ORDER = reference.shuffle(RECORDS, 7)
SIZE = 12
EXPECTED = plain_batches(ORDER, SIZE, "drop")


@pytest.fixture(scope="module")
def epoch(eshuf, tmp_path_factory):
    return open_folder(shuffled_folder(eshuf, tmp_path_factory.mktemp("epoch"), RECORDS))


def loader_of(epoch, *collate, **options):
    return EpochLoader(EpochDataset(epoch, SIZE, tail="drop"), *collate, **options)


def resumed(loader, consumed):
    (bookmark := Bookmark()).load_state_dict(loader.batches.state(consumed))
    return bookmark.follow(loader)


def steps(ranks):
    return (list(itertools.chain(*step)) for step in zip(*ranks, strict=True))


@pytest.mark.parametrize("tail", ["drop", "pad", "short"])
@pytest.mark.parametrize(("ranks", "workers"), [(1, 0), (5, 2), (1, 11)])
def test_ranks_get_equally_many_batches_for_any_loader_workers(epoch, ranks, workers, tail):
    datasets = [EpochDataset(epoch, SIZE, tail=tail, rank=r, ranks=ranks) for r in range(ranks)]
    made = [EpochLoader(dataset, num_workers=workers) for dataset in datasets]
    expected = plain_batches(ORDER, SIZE, tail)
    assert list(steps(made)) == expected
    assert {len(loader) for loader in made} == {len(expected)}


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


def test_spawned_workers_read_from_a_cluster(cluster, name, tmp_path):
    cluster.run("dataset", "add", name, write_records(tmp_path / "in.txt", RECORDS))
    epoch = client_of(cluster).submit(name, seed=7).wait()
    loader = loader_of(epoch, num_workers=1, multiprocessing_context="spawn")
    assert list(resumed(loader, 5)) == plain_batches(ORDER, SIZE, "drop", 5)


@pytest.mark.parametrize("workers", [0, 2])
@pytest.mark.parametrize("follows", [False, True])
@pytest.mark.usefixtures("failed_loaders")
def test_a_failed_read_is_tried_again_and_never_ends_a_loop(epoch, monkeypatch, workers, follows):
    def fail(*_):
        raise UnavailableError("for now")

    loader = loader_of(epoch, num_workers=workers)
    loop = iter(Bookmark().follow(loader) if follows else loader)
    with monkeypatch.context() as broken:
        broken.setattr(FolderEpoch, "read", fail)
        for _ in range(2):
            with pytest.raises(UnavailableError):
                next(loop)
    assert list(loop) == EXPECTED


@pytest.mark.parametrize("follows", [False, True])
def test_a_loop_goes_on_after_an_error_in_collate(epoch, follows):
    loader = loader_of(epoch, lambda batch: batch if batch != EXPECTED[0] else 1 / 0)
    loop = iter(Bookmark().follow(loader) if follows else loader)
    with pytest.raises(ZeroDivisionError):
        next(loop)
    assert list(loop) == EXPECTED[1:]


def test_a_stop_iteration_in_collate_does_not_end_a_loop(epoch):
    with pytest.raises(RuntimeError, match="StopIteration"):
        list(loader_of(epoch, lambda _: next(iter([]))))


@pytest.mark.parametrize("workers", [0, 1])
def test_a_resume_leaves_the_random_numbers_alone(epoch, workers):
    loader = loader_of(epoch, num_workers=workers)
    trace = [(torch.rand(1), torch.get_rng_state()) for _ in loader]
    torch.set_rng_state(trace[2][1])
    assert [torch.rand(1) for _ in resumed(loader, 3 * SIZE)] == [step[0] for step in trace[3:]]


def test_workers_of_the_next_epoch_draw_other_numbers_than_those_of_a_resumed_loop(epochs):
    def draws(epoch, consumed):
        return {*resumed(loader_of(epoch, lambda _: torch.rand(1).item(), num_workers=1), consumed)}

    torch.manual_seed(0)
    assert not draws(epochs[0], SIZE) & draws(epochs[1], 0)


def test_persistent_workers_end_with_their_loader(epoch, request):
    gc.disable()
    request.addfinalizer(gc.enable)
    loader = loader_of(epoch, lambda _: os.getpid(), num_workers=2, persistent_workers=True)
    workers = {*loader, *Bookmark().follow(loader)}
    assert len(workers) == 2
    del loader
    assert not workers & {child.pid for child in multiprocessing.active_children()}


def test_persistent_workers_follow_a_new_rank(epoch, monkeypatch):
    loader = loader_of(epoch, num_workers=1, persistent_workers=True)
    next(iter(loader))
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    assert list(loader) == [batch[SIZE // 2 :] for batch in EXPECTED]


@pytest.mark.parametrize("copied", [copy.deepcopy, lambda x: pickle.loads(pickle.dumps(x))])
def test_a_loader_can_be_copied_within_a_loop(epoch, copied):
    next(_loop := iter(loader := loader_of(epoch)))
    assert list(copied(loader)) == EXPECTED


def test_batches_out_of_order_are_refused(epoch):
    with pytest.raises(ValueError, match="in_order=False"):
        loader_of(epoch, num_workers=2, in_order=False)


def test_a_dataset_whose_iter_would_be_bypassed_is_refused(epoch):
    class Filtered(EpochDataset):
        def __iter__(self):
            return iter(())

    with pytest.raises(TypeError, match=r"Filtered\.__iter__"):
        EpochLoader(Filtered(epoch, SIZE, tail="short"))


def check_epoch_of_worker(_):
    assert len(torch.utils.data.get_worker_info().dataset.batches.epoch) == len(ORDER)


def test_a_loader_that_was_made_during_a_validation_works_after_it(epoch):
    with torch.inference_mode():
        loader = loader_of(epoch)
    assert list(loader) == EXPECTED


def test_a_read_that_has_ended_keeps_nothing_of_its_caller(epoch, request):
    def read():
        next(other := iter(loader_of(epoch)))
        list(loader_of(epoch).batches.read())
        return weakref.ref(other)

    request.addfinalizer(gc.enable)
    gc.disable()
    assert read()() is None


def test_a_loader_worker_finds_its_epoch(epoch):
    assert list(loader_of(epoch, num_workers=1, worker_init_fn=check_epoch_of_worker)) == EXPECTED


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
