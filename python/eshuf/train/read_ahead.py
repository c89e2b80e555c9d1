"""Notices a prefetcher behind `Bookmark.follow`. See journal/prefetchers-behind-follow.md."""

import inspect
import sys
from collections import Counter
from collections.abc import Iterator
from types import CodeType, FrameType

_READS_WATCHED = 64  # Watching slows a wrapper down, and most prefetchers fill their queues sooner.
_BEGINS_LOOP = "__init__", "__iter__"


class ReadAhead:
    """Counts the batches that each generator or iterator around one loop reads for an item.

    One that reads as it is made, or more for its first item than for its second, is a suspect. Only
    the user knows whether it holds the others back. A profile function sees those two items, and is
    set only for them.
    """

    def __init__(self, reads: Counter[str]) -> None:
        """`reads` counts those of each wrapper, over all loops. Only its first are watched, so that
        a filter is not refused in a late epoch."""
        self.suspect: str | None = None  # Its name.
        self._reads = reads
        self._running = Counter[FrameType]()  # With their reads so far.
        self._items: dict[CodeType, list[int]] = {}  # The reads for each.

    def note_read(self, reader: FrameType | None) -> None:
        wrappers = {frame: _source_of(frame.f_code) for frame in _wrappers_from(reader)}
        self._reads.update({*wrappers.values()})
        if sys.getprofile() not in (None, self._on_event):
            return
        was_watching = bool(self._running)
        for frame, source in wrappers.items():
            if self._reads[source] > _READS_WATCHED:
                self._running.pop(frame, None)
            elif len(self._items.get(frame.f_code, ())) < 2:
                self._running[frame] += 1
        if self._running or was_watching:
            sys.setprofile(self._on_event if self._running else None)

    def stop(self) -> None:
        self._running.clear()
        if sys.getprofile() == self._on_event:
            sys.setprofile(None)

    def _on_event(self, frame: FrameType, event: str, _item: object) -> None:
        if event == "return" and (reads := self._running.pop(frame, 0)):
            code = frame.f_code
            (items := self._items.setdefault(code, [])).append(reads)
            if reads < items[0] or (code.co_name in _BEGINS_LOOP and not _is_generator(frame)):
                self.suspect = getattr(code, "co_qualname", code.co_name)
        if not self._running:
            sys.setprofile(None)


def _source_of(code: CodeType) -> str:
    """A bookmark may be pickled, and code cannot."""
    return f"{code.co_filename}:{code.co_firstlineno} {code.co_name}"


def _is_generator(frame: FrameType) -> bool:
    return bool(frame.f_code.co_flags & inspect.CO_GENERATOR)


def _wrappers_from(frame: FrameType | None) -> Iterator[FrameType]:
    """Up to the trainer's own code. A wrapper may read through one plain function."""
    plain = 0
    while frame and plain < 2:
        if _is_generator(frame) or frame.f_code.co_name in (*_BEGINS_LOOP, "__next__"):
            plain = 0
            yield frame
        else:
            plain += 1
        frame = frame.f_back
