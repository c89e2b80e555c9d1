"""A team that trains on token documents, and changes its run again and again."""

import gzip
import random
import threading
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from fractions import Fraction
from functools import partial
from typing import Any

import numpy as np

import eshuf
from checker.client import Answer
from checker.expected import BILLION, draws
from checker.history import Event, now
from checker.patience import Patience
from checker.ranks import TOKEN, Leg, Stream
from checker.sequels import Run, Source
from checker.session import Session
from checker.storage import Storage

EOS = 50256
FILES_EACH = 6
EPOCHS_OF_A_RUN = 8
HOLDOUT = "0.05"


class _BrokenError(Exception):
    """The run cannot go on. The history has the cause."""


def _documents(seed: int, size: int) -> list[bytes]:
    draw = np.random.default_rng(seed)
    lengths = draw.lognormal(5.5, 1.2, size // 1000).astype(int).clip(0, 50_000)
    return [np.append(draw.integers(1, EOS, n), EOS).astype(TOKEN).tobytes() for n in lengths]


@dataclass(frozen=True)
class Training:
    session: Session
    patience: Patience
    draw: random.Random
    storage: Storage
    ranks: int
    datasets: dict[str, list[bytes]] = field(default_factory=dict)

    def run(self, stop: threading.Event, size: int) -> None:
        for share in (2, 4, 8):
            # The first is never a cache, and must outlast the same losses by its source.
            self._add(size // share, is_cache=share > 2 and bool(self.session.sources))
        while not stop.is_set():
            try:
                self._train(stop, size)
            except _BrokenError:
                stop.wait(1)
        for name in self.datasets:
            self._delete(f"/v1/datasets/{name}")

    def _add(self, size: int, is_cache: bool) -> None:
        seed = self.draw.getrandbits(32)
        name, documents = f"tokens-{seed:08x}", _documents(seed, size)
        self.datasets[name] = []
        words = [name, f"--format=tokens:uint16:{EOS}", *["--cache"] * is_cache]
        for number in range(FILES_EACH):
            its, file = documents[number::FILES_EACH], f"{name}-{number}.bin{'.gz' * (number % 2)}"
            self.storage.write(
                file, gzip.compress(b"".join(its), 1) if number % 2 else b"".join(its)
            )
            self.datasets[name] += its
            words.append(f"{self.storage.root}/{file}")
        self.patience.until_ok(
            partial(self._chore, self.session.client.command, "dataset", "add", *words)
        )

    def _delete(self, path: str) -> None:
        self.patience.until_answered(partial(self._chore, self.session.client.http, "DELETE", path))

    def _chore(self, request: Callable[..., Answer], *words: str) -> Event:
        return self.session.record("chore", now(), request(*words), sent={"words": words})

    def _train(self, stop: threading.Event, size: int) -> None:
        run = Run(str(self.draw.getrandbits(32)), {x: self._source(x) for x in self.datasets})
        request: dict[str, Any] = {"holdout": HOLDOUT, "holdout_by": "content"}
        carry: list[int] = []
        job = ""
        for epoch in range(EPOCHS_OF_A_RUN):
            request |= self._change(run, epoch, size, may_finish=":" in request.get("after", ""))
            earlier, job = job, self._submit(request)
            if earlier:
                self._delete(f"/v1/jobs/{earlier}")
            documents = [self.datasets[x.source][x.record] for x in run.output]
            stream = Stream(carry, documents, [run.names.index(x.source) for x in run.output])
            position, carry = self._read(job, stream)
            run.stop(position)
            request = {"after": job if position is None else f"{job}:{position}"}
            request["new_sources"] = True  # The datasets are no copies of each other.
            if stop.is_set():
                break
        self._delete(f"/v1/jobs/{job}")

    def _source(self, name: str) -> Source:
        contents = [len(x) * 2**32 + zlib.crc32(x) for x in self.datasets[name]]
        drawn, bound = draws("eshuf-holdout-2", contents), int(Fraction(HOLDOUT) * BILLION)
        return Source(len(drawn), {record for record, x in enumerate(drawn) if x < bound})

    def _change(self, run: Run, epoch: int, size: int, may_finish: bool) -> dict[str, Any]:
        """Draws the next epoch, has `run` work it out, and returns its request."""
        draw = self.draw
        is_rest = may_finish and draw.random() < 0.3
        names = run.names if is_rest else draw.sample(list(self.datasets), draw.randint(1, 3))
        exclude = {x: draw.sample(range(run.sources[x].count), draw.randint(1, 20)) for x in names}
        if epoch == 0:  # A first epoch may exclude only a tenth of a weighted source.
            exclude = {x: exclude[x][: run.sources[x].count // 10] for x in names}
        request: dict[str, Any] = {"datasets": names, "seed": run.seed, "epoch": epoch}
        request |= {"exclude": exclude, "spare": draw.random() < 0.5}
        repeats: dict[str, Fraction | None] = dict.fromkeys(names)
        if not is_rest:
            weights, thousands = (
                [draw.randint(1, 9) for _ in names],
                size // draw.randint(2000, 9000),
            )
            request |= {"weights": weights, "size": f"{thousands}K-tokens", "max_repeat": 100}
            unit = Fraction(thousands * 1000 * TOKEN.itemsize, sum(weights))
            for name, weight in zip(names, weights, strict=True):
                repeats[name] = weight * unit / sum(map(len, self.datasets[name]))
        for name in names:
            run.sources[name].left_out.update(exclude[name])
        run.shuffle(epoch, repeats)
        return request

    def _client(self) -> eshuf.Client:
        urls = self.session.client.urls
        return eshuf.Client(",".join(random.sample(urls, len(urls))), self.session.client.token)

    def _submit(self, request: dict[str, Any]) -> str:
        names: set[str] = set()

        def submit(_: int) -> int:
            names.add(self._client().submit(**request).name)
            return len(names) - 1

        self._on_ranks("ranks-submit", request, self.ranks, submit)
        return names.pop()

    def _read(self, job: str, stream: Stream) -> tuple[int | None, list[int]]:
        """Resumes with other ranks until the run stops. Returns where, and with which carry."""
        draw, length = self.draw, self.draw.choice([127, 1024, 2048])
        done, total = 0, (len(stream.tokens) - 1) // length

        def read(leg: Leg, rank: int) -> int:
            return leg.count_wrong_batches(self._client().job(job), stream, rank)

        def stop(_: int) -> int:
            sequences = self._client().job(job).wait().sequences(length, stream.carry)
            return int(sequences.stop_at(done) != stream.stop_at(done * length))

        while done < total:
            ranks = draw.randint(1, self.ranks)
            size = draw.randint(ranks, 16 * ranks)
            end = min(total, done + size * draw.randint(1, 1 + total // size))
            leg, done = Leg(length, done, end, size, ranks), end
            self._on_ranks("ranks-read", {"job": job} | asdict(leg), ranks, partial(read, leg))
            if draw.random() < 0.4:
                self._on_ranks("ranks-stop", {"job": job, "length": length, "at": done}, 1, stop)
                return stream.stop_at(done * length)
        return None, []

    def _on_ranks(
        self, kind: str, sent: dict[str, Any], ranks: int, count_wrong: Callable[[int], int]
    ) -> None:
        with self.session.client.gate.request(), ThreadPoolExecutor(ranks) as pool:
            begin, answer, wrong = now(), Answer(200, whole=True), 0
            try:
                wrong = sum(pool.map(count_wrong, range(ranks)))
            except Exception as error:
                answer = Answer(error=repr(error))
        self.session.record(kind, begin, answer, via="python", sent=sent, got={"wrong": wrong})
        if wrong or not answer.ok:
            raise _BrokenError
