"""Compares the copies on the disks with those that the cluster had just said were there."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from fractions import Fraction

from checker import expected
from checker.disks import Disk, place_of_block
from checker.facts import NEVER, Dataset, History, Job, Violation
from checker.history import Event

COPIES = 2  # The default of --copies.


class _Census:
    def __init__(self, claim: Event, looks: list[Event], flipped: set[str]) -> None:
        """Nobody knows of a flipped bit until it is read, so the `flipped` files count as sound."""
        self.claim = claim
        self.begin, self.end = min(x.begin for x in looks), max(x.end for x in looks)
        self._apart_by = ["machine", "rack"] if claim.sent["after"] == "healing" else ["machine"]
        found = (item for look in looks for item in look.got["disks"].items())
        self._disks = [disk for worker, disk in found if worker not in claim.got["draining"]]
        self._holders: dict[str, dict[tuple[str, int], list[Disk]]] = defaultdict(dict)
        most: Counter[str] = Counter()
        for disk in self._disks:
            most |= Counter(disk["blobs"])
        for disk in self._disks:
            for blob, own in disk["blobs"].items():
                owner, name = blob.split("/")
                records = most[blob] if f"{disk['folder']}/blobs/{blob}" in flipped else own
                self._holders[owner].setdefault((name, records), []).append(disk)

    def blobs_with(self, copies: int, owner: str) -> list[tuple[str, int]]:
        """The name and the records of each that has so many, or one in every place."""
        owed = {by: min(copies, len({x[by] for x in self._disks})) for by in self._apart_by}
        return [
            blob
            for blob, holders in self._holders[owner].items()
            if all(len({x[by] for x in holders}) >= count for by, count in owed.items())
        ]

    def has_document(self, owner: str) -> bool:
        return any(name.startswith("d-") for name, _ in self.blobs_with(COPIES + 1, owner))

    def datasets(self, history: History) -> list[Dataset]:
        return [
            dataset
            for dataset in history.datasets.values()
            if dataset.surely_whole() < self.claim.begin and self.end < dataset.earliest_removal()
        ]

    def epochs(self, history: History) -> list[Job]:
        def is_claim(event: Event) -> bool:
            is_between = self.claim.begin < event.begin and event.end < self.begin
            return is_between and event.got.get("all_copies", False)

        kept = (job for job in history.jobs if self.end < job.earliest_removal)
        return [job for job in kept if any(map(is_claim, job.events))]


def _censuses(history: History) -> Iterator[_Census]:
    until = NEVER
    flipped = {path for flip in history.of("flip") for path in flip.sent["files"]}
    for claim in reversed([event for event in history.of("census") if event.ok]):
        if looks := [x for x in history.of("look") if claim.begin <= x.begin < until]:
            yield _Census(claim, looks, flipped)
        until = claim.begin


def _dataset_lacks(census: _Census, dataset: Dataset, add: Event) -> str:
    """A load that failed may have left further blocks, so the records are counted."""
    name, is_cache = add.sent["dataset"].partition("#")[0], add.sent["cache"]
    owner = census.claim.got["datasets"].get(f"{add.team}/{name}", "")
    blobs = census.blobs_with(1 if is_cache else COPIES + 1, owner)
    blocks: Counter[tuple[int, ...]] = Counter()
    for blob, records in blobs:
        place = place_of_block(blob)
        blocks[place] = max(blocks[place], records)
    for part, data in enumerate(dataset.data()):
        found = sum(records for place, records in blocks.items() if place[:1] == (part,))
        if found < (wanted := expected.count(data)):
            return f"{wanted - found} records of part {part}"
    return "" if is_cache or census.has_document(owner) else "its document"


def _epoch_lacks(census: _Census, job: Job) -> str:
    """Segments of several attempts may overlap, so they only have to cover all keys."""
    owner, copies = job.submit.job, COPIES if job.submit.sent.get("spare", True) else 1
    names = (name.split("-") for name, _ in census.blobs_with(copies, owner))
    spans = ([Fraction(int(cell), int(x[1])) for cell in x[2:4]] for x in names if x[0] == "s")
    covered = Fraction(0)
    for begin, end in sorted(spans):
        if begin <= covered:
            covered = max(covered, end)
    if covered < 1:
        return f"the segment at {covered} of the keys"
    return "" if census.has_document(owner) else "its document"


def violations(history: History) -> Iterator[Violation]:
    for census in _censuses(history):
        after = census.claim.sent["after"]
        promise, text = 15 if after == "healing" else 16, f"after {after}, too few disks held"
        for dataset in census.datasets(history):
            add = next(e for e in reversed(dataset.events) if e.kind == "add" and e.ok)
            if what := _dataset_lacks(census, dataset, add):
                yield Violation(promise, f"{text} {what}", add)
        for job in census.epochs(history):
            if what := _epoch_lacks(census, job):
                yield Violation(promise, f"{text} {what}", job.submit)


def counts(history: History) -> dict[str, int]:
    taken = list(_censuses(history))
    return {
        "datasets counted on the disks": sum(len(x.datasets(history)) for x in taken),
        "epochs counted on the disks": sum(len(x.epochs(history)) for x in taken),
    }
