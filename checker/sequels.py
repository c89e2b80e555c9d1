"""A team that pre-trains: it mixes documents of tokens, and each epoch goes on after the others."""

import random
import threading
from dataclasses import dataclass
from functools import partial
from typing import Any

from checker import expected
from checker.patience import Patience
from checker.session import Session

DATASET_BYTES = 600_000
EPOCHS = 4


@dataclass(frozen=True)
class Sequels:
    session: Session
    patience: Patience
    draw: random.Random
    pause_seconds: float

    def run(self, stop: threading.Event) -> None:
        names = [f"tokens-{self.draw.getrandbits(32):08x}" for _ in range(3)]
        for name in names:
            self.patience.until_ok(partial(self.session.add, name, 0, 1, (name, DATASET_BYTES)))
        while not stop.wait(self.pause_seconds):
            self._run_series(names)
        for name in names:
            self.patience.until_answered(partial(self.session.remove_dataset, name))

    def _run_series(self, datasets: list[str]) -> None:
        seed = str(self.draw.getrandbits(32))
        jobs: list[str] = []
        for epoch in range(EPOCHS):
            request = {"seed": seed, "epoch": epoch, "shards": 2} | self._draw_mix(datasets, jobs)
            job = self.patience.until_answered(partial(self.session.submit, request)).job
            if (
                not job
                or self.patience.until_ended(self.session, job).got.get("state") != "committed"
            ):
                break
            jobs.append(job)
            self._read(job)
        for job in jobs:
            self.patience.until_answered(partial(self.session.remove, job))

    def _draw_mix(self, datasets: list[str], earlier: list[str]) -> dict[str, Any]:
        draw = self.draw
        mix: dict[str, Any] = {"datasets": draw.sample(datasets, 2)}
        mix["repeat"] = draw.choices(["0.25", "0.333333333", "0.7", "1", "1.5"], k=2)
        if earlier:
            mix["after"] = draw.sample(earlier, draw.randint(1, len(earlier)))
        if draw.random() < 0.3:
            mix |= {"holdout": "0.1", "holdout_by": "content"}
        return mix

    def _read(self, job: str) -> None:
        first = self.draw.randrange(DATASET_BYTES // expected.TOKEN_BYTES // 2)
        self.session.manifest(job)
        self.session.pick(job, first, self.draw.choice([1, 7]), unit="token")
        self.patience.until_ok(partial(self.draw.choice([self.session.cat, self.session.get]), job))
