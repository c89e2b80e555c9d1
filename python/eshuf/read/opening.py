"""Opens a folder of output as the kind of epoch that its manifest names."""

import os
import pickle
import re
from contextlib import suppress
from pathlib import Path

from eshuf.errors import RefusedError
from eshuf.read.epoch import Epoch, holds_parquet, holds_tokens
from eshuf.read.folder_epoch import FolderEpoch
from eshuf.read.fsspec_store import FsspecStore
from eshuf.read.stores import DiskStore, S3Store, Store


def open_folder(
    place: str | os.PathLike[str],
    patience_seconds: float = 600,
    *,
    filesystem: object = None,
) -> Epoch:
    """The epoch that `eshuf shuffle`, `get` or `export` wrote to a folder or to `s3://...`.

    fsspec reads any other URL, and a place in a `filesystem` of its own that is given.
    A read that is throttled or broken goes on trying for `patience_seconds`.
    """
    place = os.fspath(place)
    store = _store_of(place, patience_seconds, filesystem)
    manifest = _read_manifest(store)
    if holds_tokens(manifest):
        from eshuf.read.token_folder import TokenFolderEpoch

        return TokenFolderEpoch(manifest, store, place)
    if not holds_parquet(manifest):
        return FolderEpoch(manifest, store, place)
    from eshuf.read.parquet_folder import ParquetFolderEpoch

    return ParquetFolderEpoch(manifest, store, place)


def _store_of(place: str, patience_seconds: float, filesystem: object) -> Store:
    if filesystem is None:
        if place.startswith("s3://"):
            bucket, _, prefix = place.removeprefix("s3://").partition("/")
            return S3Store(bucket, prefix and prefix.removesuffix("/") + "/", patience_seconds)
        if not re.match(r"[\w:+-]+://", place):
            return DiskStore(Path(place).absolute())
        import fsspec

        filesystem, place = fsspec.core.url_to_fs(place)
    return FsspecStore(pickle.dumps(filesystem), place, patience_seconds)


def _read_manifest(store: Store) -> bytes:
    try:
        return store.read("_manifest.json")
    except RefusedError:
        with suppress(RefusedError):
            return store.read("manifest.json")  # Its name up to 0.5.0.
        raise
