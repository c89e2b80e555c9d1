"""Submits shuffles to an eshuf cluster, and reads epochs from a cluster, a folder or S3.

PyTorch's dataset and loader are in `eshuf.torch`. docs/python.md is the manual.
"""

from eshuf.batches import Batches, Tail
from eshuf.client import Client, Job
from eshuf.epoch import Epoch
from eshuf.errors import CorruptError, EshufError, QuotaError, RefusedError, UnavailableError
from eshuf.folder_epoch import open_folder
from eshuf.place import State

__all__ = [
    "Batches",
    "Client",
    "CorruptError",
    "Epoch",
    "EshufError",
    "Job",
    "QuotaError",
    "RefusedError",
    "State",
    "Tail",
    "UnavailableError",
    "open_folder",
]
