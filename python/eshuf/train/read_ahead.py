"""Notices a prefetcher behind `Bookmark.follow`. See journal/prefetchers-behind-follow.md."""

import inspect
import sys
import warnings
from collections import Counter
from collections.abc import Iterator
from types import CodeType, FrameType

_READS_WATCHED = 64  # Watching slows a wrapper down, and most prefetchers fill their queues sooner.
_BEGINS_LOOP = "__init__", "__iter__"


class ReadAhead:
    """Counts the batches that each generator or iterator around one loop reads for an item.

    One that reads as it is made, or more for its first item than for its second, is a suspect. It
    may also have dropped a batch, so it is a prefetcher only if its first item is one that it got
    before its last read. A profile function sees those two items, and is set only for them.
    """

    def __init__(self) -> None:
        self.prefetcher: str | None = None  # Its name.
        self._reads = 0
        self._running = Counter[FrameType]()  # With their reads so far.
        self._items: dict[CodeType, list[int]] = {}  # The reads for each.
        self._firsts: list[tuple[object, int]] = []  # Of the loop and each wrapper, with `_reads`.
        self._suspect: str | None = None
        self._is_behind = False  # A wrapper has given out an earlier item.
        self._has_warned = False

    def note_read(self, reader: FrameType | None, batch: object) -> None:
        self._reads += 1
        if self._reads > _READS_WATCHED:
            self.stop()
        elif sys.getprofile() in (None, self._on_event):
            wrappers = _wrappers_from(reader)
            self._running.update(x for x in wrappers if len(self._items.get(x.f_code, ())) < 2)
            self._firsts = [x for x in self._firsts if self._running and x[0] is not batch]
            if self._running and self._reads == 1:
                self._firsts.append((batch, 1))
            sys.setprofile(self._on_event if self._running else None)

    def warn_of_suspect(self, advice: str) -> None:
        """Once the wrappers have given two items, which would have shown a prefetcher."""
        has_seen_all = any(len(items) == 2 for items in self._items.values())
        if self._suspect and has_seen_all and not self._has_warned:
            self._has_warned = True
            warnings.warn(f"if {self._suspect} prefetches from `follow`, {advice}", stacklevel=3)

    def stop(self) -> None:
        self._running.clear()
        self._firsts.clear()
        if sys.getprofile() == self._on_event:
            sys.setprofile(None)

    def _on_event(self, frame: FrameType, event: str, item: object) -> None:
        if event == "return" and (reads := self._running.pop(frame, 0)):
            code = frame.f_code
            (items := self._items.setdefault(code, [])).append(reads)
            if reads < items[0] or (code.co_name in _BEGINS_LOOP and not _is_generator(frame)):
                self._suspect = getattr(code, "co_qualname", code.co_name)
            if len(items) == 1 and item is not None:
                self._is_behind |= any(x is item and at < self._reads for x, at in self._firsts)
                self._firsts.append((item, self._reads))
            self.prefetcher = self._suspect if self._is_behind else None
        if not self._running:
            sys.setprofile(None)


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
