"""What a run has shown of its passes, beyond what any one of its loaders knows."""

import weakref
from dataclasses import dataclass, field

from eshuf.train.place import Place

LACKS_EPOCH = (
    "eshuf 0.4.0 saved this Bookmark with the number of its pass in the place of its epoch's: for "
    "this resume, begin the range of epochs by hand at the one that the run was in"
)

# Bookmarks that have given such a number, and have not been given that epoch's loader since.
lacking_epoch = weakref.WeakSet[object]()


@dataclass
class Habits:
    """Of all epochs of one call of `Client.epochs`. The two do not go together."""

    repeats: bool = False  # An epoch's only loader has made a second pass without a number.
    resumed_after_loop: bool = False  # A resume has taken an epoch to have just one pass.


@dataclass
class Passes:
    """Over one epoch, by all of its loaders."""

    habits: Habits = field(default_factory=Habits)
    readers: set[object] = field(default_factory=set)  # Loaders that went past a first batch.
    first: int | None = None  # The lowest number of a pass.
    is_done: bool = False  # Its only pass has been saved as ended.
    owed: Place | None = None  # Loaded, and no loop has begun there or later.
    has_skipped: bool = False  # A pass was left empty, since its number is below that place's.
    given_away: int | None = None  # The pass whose place went to a loop that may not be its own.

    def check_nothing_is_owed(self) -> None:
        """Call it when the run leaves the epoch."""
        if self.has_skipped and self.owed:
            raise RuntimeError(
                f"the loaded state is of pass {self.owed.pass_number}, which this run has not come "
                "to, and the passes before it were empty: give set_epoch the same numbers in "
                "every run"
            )
