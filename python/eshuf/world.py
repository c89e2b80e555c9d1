"""Finds this process's rank among the processes of a training run."""

import contextlib
import multiprocessing
import os
import sys
from pathlib import Path
from typing import Any, NamedTuple

from eshuf.jax_group import JaxGroup, jax_group

# With one of these above its value here, a launcher has started this process as one of several.
_VALUES_WHEN_ALONE = {
    "WORLD_SIZE": 1,
    "LOCAL_WORLD_SIZE": 1,
    "RANK": 0,
    "LOCAL_RANK": 0,
    "SLURM_STEP_NUM_TASKS": 1,
    "SLURM_PROCID": 0,
    "OMPI_COMM_WORLD_SIZE": 1,
    "PMI_SIZE": 1,
    "PMIX_RANK": 0,
    "MV2_COMM_WORLD_SIZE": 1,
    "HOROVOD_SIZE": 1,
    "TPU_WORKER_ID": 0,
}

_THREADS_OF_GROUPS = "pt_gloo", "pt_nccl"  # As PyTorch's names begin.


class Rank(NamedTuple):
    rank: int
    ranks: int


def process_group() -> Any:  # noqa: ANN401
    """That of all ranks, or None unless torch.distributed or jax.distributed runs. It imports
    neither."""
    groups = getattr(sys.modules.get("torch.distributed"), "group", None)
    of_torch, of_jax = groups and groups.WORLD, jax_group()
    return of_jax if of_jax and (of_torch is None or of_torch.size() < of_jax.size()) else of_torch


def place_in_process_group() -> Rank | None:
    group = process_group()
    return None if group is None else Rank(group.rank(), group.size())


def store_of_ranks() -> Any:  # noqa: ANN401
    """The key-value store of the running process group."""
    if isinstance(group := process_group(), JaxGroup):
        return group
    return sys.modules["torch.distributed"].distributed_c10d._get_default_store()


def lacks_store() -> bool:
    """Whether a process group runs whose ranks cannot compare."""
    is_torchs = not isinstance(process_group(), JaxGroup | None)
    return is_torchs and sys.modules["torch.distributed"].get_backend() == "mpi"


def members_of(group: object) -> list[int]:
    """Their ranks among all."""
    return list(sys.modules["torch.distributed"].get_process_group_ranks(group))


def loader_workers() -> int:
    """Of the loader whose worker this process is, or 0. It does not import PyTorch."""
    data = sys.modules.get("torch.utils.data")
    return int(worker.num_workers) if data and (worker := data.get_worker_info()) else 0


def parent_has_process_group() -> bool:
    """For a loader worker. A plain loader runs no code of eshuf in its own process, so only that
    process's threads show a group that began after the worker."""
    parent = multiprocessing.parent_process()
    for name in Path(f"/proc/{parent.pid}/task").glob("*/comm") if parent else ():
        with contextlib.suppress(OSError):  # The thread has ended.
            if name.read_text().startswith(_THREADS_OF_GROUPS):
                return True
    return False


def place_in_environment() -> Rank:
    """Raises RuntimeError if there are other processes, and RANK and WORLD_SIZE do not count them.

    A launcher's own numbers are not used, since its tasks need not be the data-parallel ranks.
    """
    if "RANK" in os.environ and "WORLD_SIZE" in os.environ:
        return Rank(int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"]))
    for name, alone in _VALUES_WHEN_ALONE.items():
        value = os.environ.get(name, "")
        if value.isdecimal() and int(value) > alone:
            raise RuntimeError(
                f"{name}={value} shows that this process is one of several, and its rank is not "
                "known: initialize torch.distributed or jax.distributed before the loop, or give "
                "rank and ranks"
            )
    return Rank(0, 1)
