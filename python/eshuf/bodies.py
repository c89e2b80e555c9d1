"""Large answers, received into memory that is used again.

The kernel takes longer to hand out fresh pages than to receive their bytes.
"""

import contextlib
import functools
import http.client
import itertools
import mmap
import weakref
from collections import deque
from collections.abc import Iterator, Sequence

# By their size, a power of two. They last while any body of that size does.
_spares: weakref.WeakValueDictionary[int, deque[mmap.mmap]] = weakref.WeakValueDictionary()


class Body:
    """`view` has its bytes, until all that `cut` gives has been taken."""

    def __init__(self, response: http.client.HTTPResponse) -> None:
        size = response.length or 0
        capacity = 1 << size.bit_length()
        self._spares = _spares.setdefault(capacity, deque())
        try:
            self._memory = self._spares.pop()
        except IndexError:
            self._memory = _fresh_memory(capacity)
        room = memoryview(self._memory)[:size]
        if response.readinto(room) < size:
            raise http.client.HTTPException("its answer was cut short")
        self.view = room.toreadonly()

    def cut(self, start: int, groups: Sequence[Sequence[int]]) -> list[Iterator[bytes]]:
        """Copies of the pieces of those sizes, from `start` on. They must be taken in order."""

        def pieces(index: int) -> Iterator[Iterator[bytes]]:
            yield map(self._memory.read, groups[index])
            if index == len(groups) - 1:
                self._spares.append(self._memory)

        _let_malloc_keep_a_batch()
        self._memory.seek(start)
        return [itertools.chain.from_iterable(pieces(index)) for index in range(len(groups))]


def _fresh_memory(size: int) -> mmap.mmap:
    memory = mmap.mmap(-1, size, access=mmap.ACCESS_COPY)
    with contextlib.suppress(AttributeError, OSError):  # Not every system has huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory


@functools.cache
def _let_malloc_keep_a_batch() -> None:
    """glibc returns freed memory to the kernel, but for twice the largest block that it has freed.

    See mallopt(3). Only blocks under 32 MiB count, and this one is never written to.
    """
    bytes(31 << 20)
