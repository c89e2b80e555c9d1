"""Teams of uneven size that load, submit, cancel, remove and read, all at once."""

import random
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

from checker import expected
from checker.administrator import Administrator
from checker.client import Client
from checker.endings import Endings
from checker.exports import Exports
from checker.gate import Gate
from checker.history import FINAL_STATES, Event, Recorder
from checker.patience import Patience
from checker.retention import Retention
from checker.session import Session
from checker.sources import ChangingSource
from checker.storage import Storage
from checker.unheld import Unheld

DATASETS_KEPT = 3
EPOCHS_KEPT = 5
TOKEN_BYTES_MIN = 2_000_000
COMMON = "common"  # A dataset that every team loads, so that their manifests can be compared.


@dataclass(frozen=True)
class Shape:
    teams: Iterable[int] = range(3)  # Team n has datasets of up to largest_bytes / (n + 1).
    largest_bytes: int = 20_000_000
    readers: int = 1  # For each team.
    pause_seconds: float = 0.1  # Between a reader's requests.
    patience_seconds: float = 300  # For each team to finish, once faults are over.
    seed: int = 0
    storage: Storage | None = None  # For exports.
    export_bytes: int = 3_000_000
    sources: Storage | None = None  # If there is one, all datasets are caches of files there.
    ranks: int = 0  # With which each team also trains, on files in `storage`.
    unheld: bool = False  # Whether the first team also has work that the gate does not hold back.
    loads_wait: bool = False  # Whether the faults leave too few machines for any load to end.


@dataclass
class Job:
    name: str
    request: dict[str, Any]
    state: str


@dataclass
class Team:
    session: Session
    shape: Shape
    number: int
    stop: threading.Event
    patience: Patience
    everyones_jobs: list[Job]
    datasets: list[str] = field(default_factory=list)
    jobs: list[Job] = field(default_factory=list)  # Those that it has not tried to remove.
    past_jobs: list[Job] = field(default_factory=list)
    parts: dict[expected.Data, str] = field(default_factory=dict)  # Each with its dataset.

    def __post_init__(self) -> None:
        self.draw = random.Random(f"{self.shape.seed} {self.number}")
        self.size = self.shape.largest_bytes // (self.number + 1)

    def prepare(self) -> None:
        self.patience.until_ok(partial(self.session.add, COMMON, 0, 1, (COMMON, 100_000)))
        self._add_dataset(self.size)

    def write(self) -> None:
        while not self.stop.is_set():
            if self.draw.random() < 0.12:
                self._add_dataset(self.size // self.draw.choice([1, 2, 20]))
            else:
                self._run_job()
            self._trim()

    def read(self, reader: int) -> None:
        draw = self._draw_for(reader)
        lists = [self.jobs, self.jobs, self.jobs, self.past_jobs, self.everyones_jobs]
        while not self.stop.wait(self.shape.pause_seconds):
            if jobs := draw.choice(lists)[-50:]:
                self._read_somehow(draw.choice(jobs), draw)

    def end_things(self, guest: Session) -> None:
        Endings(self.session, guest, self.patience, self._draw_for("endings")).run(self.stop)

    def retain(self) -> None:
        Retention(self.session, self.patience, self._draw_for("retention")).run(self.stop)

    def export(self) -> None:
        if storage := self.shape.storage:
            draw, pause = self._draw_for("exports"), 10 * self.shape.pause_seconds
            exports = Exports(self.session, self.patience, draw, storage, pause)
            exports.run(self.stop, self.shape.export_bytes)

    def change_sources(self) -> None:
        if storage := self.shape.sources:
            draw = self._draw_for("sources")
            ChangingSource(self.session, self.patience, draw, storage).run(self.stop)

    def train(self) -> None:
        if self.shape.ranks and (storage := self.shape.storage):
            from checker.training import Training  # Only this needs NumPy and the Python package.

            draw = self._draw_for("training")
            training = Training(self.session, self.patience, draw, storage, self.shape.ranks)
            training.run(self.stop, max(self.size // 2, TOKEN_BYTES_MIN))

    def pass_the_gate(self) -> None:
        if self.shape.unheld:
            session = replace(self.session, client=replace(self.session.client, gate=Gate()))
            Unheld(session, self.patience, self._draw_for("unheld")).run(self.stop)

    def finish(self) -> None:
        """Shuffles each dataset once more, then reads and verifies every epoch."""
        self.session.note_calm()
        for dataset in self.datasets:
            self._submit({"datasets": [dataset], "seed": "last", "epoch": 0, "shards": 2})
        for job in self.jobs:
            self._follow(job)
            if job.state == "committed":
                self.patience.read_and_verify(self.session, job.name)

    def clear(self) -> None:
        for job in self.jobs[:]:
            self._remove(job)
        for dataset in [COMMON, *self.datasets]:
            self.patience.until_answered(partial(self.session.remove_dataset, dataset))
        self.session.remove_unknown_jobs()

    def _draw_for(self, task: object) -> random.Random:
        return random.Random(f"{self.shape.seed} {self.number} {task}")

    def _add_dataset(self, size: int) -> None:
        name, parts = f"data-{self.draw.getrandbits(32):08x}", self.draw.choice([1, 2, 3])
        *others, last = self.draw.sample(range(parts), parts)
        self.parts |= {(f"{name}.{part}", size // parts): name for part in range(parts)}

        def send(part: int, label: str = name) -> Event:
            return self.session.add(name, part, parts, (f"{label}.{part}", size // parts))

        for part in others:
            self.patience.until_ok(partial(send, part))
        if others:
            self.session.submit({"datasets": [name], "seed": "early", "epoch": 0, "shards": 1})
            send(others[0], self.draw.choice([name, "different"]))
        if self.patience.until_ok(partial(send, last)).ok:
            self.datasets.append(name)

    def _draw_request(self) -> dict[str, Any]:
        draw, luck = self.draw, self.draw.random()
        if luck < 0.1 or not self.datasets:
            return {"datasets": [COMMON], "seed": str(draw.randrange(3)), "epoch": 1, "shards": 3}
        if luck < 0.25 and self.past_jobs:
            return draw.choice(self.past_jobs[-10:]).request
        request: dict[str, Any] = {
            "datasets": [draw.choice(self.datasets), *[COMMON] * (luck > 0.8)],
            "seed": str(draw.getrandbits(32)),
            "epoch": draw.randrange(3),
            "shards": draw.choice([1, 3, 8]),
        }
        if draw.random() < 0.2:
            request["spare"] = False
        if draw.random() < 0.3:
            request["datasets"] += draw.choices(self.datasets, k=draw.randrange(2))
            request |= self._draw_mixture(len(request["datasets"]))
        return request

    def _draw_mixture(self, sources: int) -> dict[str, Any]:
        draw = self.draw
        repeats = draw.choices(["0.004", "0.333333333", "0.5", "1", "1.25", "2"], k=sources)
        weighted = {"weights": draw.choices(["70", "2.5", "11"], k=sources), "max_repeat": 10**6}
        amounts: list[dict[str, Any]] = [
            {"repeat": repeats},
            {"repeat": repeats, "consumed": repeats[::-1]},
            weighted | {"size": self.size // 3},
            weighted | {"records": 1 + self.size // 3000},
            weighted,
        ]
        holdout = draw.choice(["0", "0", "0.1"])
        only_holdout = holdout != "0" and draw.random() < 0.3
        by = draw.choice(["content", "position"])
        return draw.choice(amounts) | {
            "holdout": holdout,
            "holdout_by": by,
            "only_holdout": only_holdout,
        }

    def _submit(self, request: dict[str, Any]) -> Job | None:
        event = self.patience.until_answered(partial(self.session.submit, request))
        if not event.ok:
            return None
        if known := next((job for job in self.jobs if job.name == event.job), None):
            return known
        job = Job(event.job, request, event.got["state"])
        for jobs in (self.jobs, self.past_jobs, self.everyones_jobs):
            jobs.append(job)
        return job

    def _run_job(self) -> None:
        if not (job := self._submit(self._draw_request())):
            return
        luck = self.draw.random()
        if luck < 0.05:
            self._remove(job)
            return
        if luck < 0.2:
            self.patience.until_answered(partial(self.session.cancel, job.name))
        self._read_somehow(job, self.draw)
        self._follow(job)
        self.session.manifest(job.name)

    def _follow(self, job: Job) -> None:
        event = self.patience.until_ended(self.session, job.name)
        job.state = event.got.get("state", "unknown")

    def _remove(self, job: Job) -> None:
        self.jobs.remove(job)
        job.state = job.state if job.state in FINAL_STATES else "removed"
        self.patience.until_answered(partial(self.session.remove, job.name))

    def _trim(self) -> None:
        """An epoch is read whole before it goes, so that removing it hides no loss."""
        if len(self.jobs) > EPOCHS_KEPT:
            job = self.draw.choice(self.jobs[1:-1])
            if job.state != "committed" or self.session.cat(job.name).ok:
                self._remove(job)
        if len(self.datasets) > DATASETS_KEPT:
            self.patience.until_answered(partial(self.session.remove_dataset, self.datasets.pop(1)))
        in_use = set(self.datasets).union(*(job.request["datasets"] for job in self.jobs))
        for data in [data for data, dataset in self.parts.items() if dataset not in in_use]:
            self.session.delete_source(data)
            del self.parts[data]

    def _read_somehow(self, job: Job, draw: random.Random) -> None:
        session, shard = self.session, draw.randrange(job.request["shards"])
        first = draw.randrange(1 + self.size // job.request["shards"] // draw.choice([1, 20]))
        span = first, first + draw.choice([0, 5_000, 500_000])
        reads: list[Callable[[str], Event]] = [
            session.status,
            session.manifest,
            session.get,
            partial(session.cat, shard=shard),
            partial(session.fetch, shard=shard),
            partial(session.fetch, shard=shard, span=span),
            partial(session.pick, position=draw.randrange(20), stride=draw.choice([1, 7])),
        ]
        read = draw.choice(reads)(job.name)
        if read.kind == "manifest":
            session.locate(job.name, first % 5)


def _add_team(admin: Client, recorder: Recorder, shape: Shape, label: object) -> Session:
    name = f"check-{label}-{random.getrandbits(32):08x}"
    roots = [f"--root={storage.root}" for storage in {shape.storage, shape.sources} if storage]
    answer = admin.command("team", "add", name, *roots, "--json")
    if not answer.ok:
        raise RuntimeError(f"cannot add a team: {answer.error}")
    return Session(
        name, replace(admin, token=answer.json()["token"]), recorder, sources=shape.sources
    )


@contextmanager
def running(admin: Client, recorder: Recorder, shape: Shape) -> Iterator[list[Team]]:
    """Runs new teams during the block, which must leave no fault in force when it ends."""
    stop, patience = threading.Event(), Patience()
    jobs: list[Job] = []
    add_team = partial(_add_team, admin, recorder, shape)
    teams = [Team(add_team(n), shape, n, stop, patience, jobs) for n in shape.teams]
    guest = add_team("guest")
    administrator = Administrator(admin, recorder, patience)

    with ThreadPoolExecutor(2 + len(teams) * (6 + shape.readers)) as pool:
        patience.allow(shape.patience_seconds)
        list(pool.map(Team.prepare, teams))
        patience.allow(float("inf"))
        loops = [pool.submit(administrator.watch_memory, stop), pool.submit(teams[0].pass_the_gate)]
        loops += [pool.submit(x) for team in teams for x in (team.write, team.retain, team.export)]
        loops += [pool.submit(x) for team in teams for x in (team.change_sources, team.train)]
        loops += [pool.submit(team.end_things, guest) for team in teams]
        loops += [pool.submit(team.read, n) for team in teams for n in range(shape.readers)]
        try:
            yield teams
            patience.allow(shape.patience_seconds)
        except BaseException:
            patience.allow(0)
            raise
        finally:
            stop.set()
            admin.gate.open()
        wait(loops)
        if shape.loads_wait:  # They have used up the patience, and would leave the rest one try.
            patience.allow(shape.patience_seconds)
        if counts_copies := administrator.wait_for_healing() and admin.nodes:
            administrator.begin_census("healing")
        list(pool.map(Team.finish, teams))
        if counts_copies:
            administrator.wait_for_copies()
        list(pool.map(Team.clear, teams))
        for loop in loops:  # Last, so that a failure of the checker leaves a whole history.
            loop.result()
