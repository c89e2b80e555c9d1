"""Runs the checker's load during a test's faults, and checks its history afterwards."""

import contextlib
import itertools
import json
import os
import time
from dataclasses import replace
from functools import partial

from checker import history, load, promises
from checker.administrator import Administrator
from checker.client import Client
from checker.counts import counts
from checker.facts import History
from checker.gate import Gate
from checker.patience import Patience
from checker.storage import Storage
from harness import BINARY, PATIENCE_S, wait_until

SHAPE = load.Shape(largest_bytes=12_000_000, patience_seconds=PATIENCE_S / 3, seed=1)


class Trial:
    def __init__(self, admin, teams, recorder):
        self.teams, self.recorder = teams, recorder
        patience = Patience()
        patience.allow(PATIENCE_S)
        self.administrator = Administrator(replace(admin, gate=Gate()), recorder, patience)
        self.counts = {}  # Once the load has ended.

    def _commits(self):
        return sum(job.state == "committed" for job in self.teams[0].everyones_jobs)

    def _time_under_way(self):
        for team in self.teams:
            for job in [job for job in team.jobs if job.state in ("queued", "running")]:
                asked = history.now()
                state = team.session.status(job.name).got.get("state")
                if state == "running" and job in team.jobs:
                    return asked
        return None

    def strike(self, name, clock_error_s=0):
        """Returns while a job is under way. The caller then makes the fault."""
        self.recorder.note_fault(
            name, wait_until(self._time_under_way, "a job is under way"), clock_error_s
        )

    def go_on(self, seconds=0, commits=3):
        """Returns just after a commit is reported. Jobs must commit, whatever is in force."""
        time.sleep(seconds)
        goal = self._commits() + commits
        wait_until(lambda: self._commits() >= goal, "jobs commit")

    def go_on_without_loads(self):
        """A team whose load waits submits nothing, so this gives each a job that must commit."""

        def steps(team):
            request = {"datasets": team.datasets[:1], "seed": "own", "epoch": 0, "shards": 3}
            while not (job := team.session.submit(request).job):
                yield False
            while team.session.status(job, wait_seconds=1).got.get("state") != "committed":
                yield False
            while not team.session.cat(job).ok:
                yield False
            jobs.append((team, job))

        jobs, work = [], itertools.chain.from_iterable(map(steps, self.teams))
        wait_until(lambda: next(work, True), "each team's job has committed and is read")
        for team, job in jobs:
            team.patience.until_answered(partial(team.session.remove, job))

    def count_copies(self, after):
        """All datasets must have theirs at this moment."""
        self.administrator.begin_census(after)
        self.administrator.look(self.administrator.client.nodes)


def recorded(path):
    """The events of a history that is still being written."""
    return map(json.loads, path.read_bytes().split(b"\n")[:-1])


def _has_early_read(path):
    """The load makes those by chance, so a short trial may not have had one yet."""
    return any((event["kind"], event["status"]) == ("read", 409) for event in recorded(path))


@contextlib.contextmanager
def under_load(admin, folder, shape=SHAPE):
    recorder = history.Recorder(folder / "history.jsonl")
    exports = folder / "exports"
    exports.mkdir()
    shape = replace(shape, storage=Storage(str(exports), exports.as_uri()))
    with load.running(admin, recorder, shape) as teams:
        trial = Trial(admin, teams, recorder)
        trial.go_on()
        yield trial
        wait_until(lambda: _has_early_read(recorder.path), "a read comes before its job's commit")
    seen = History(history.load([recorder.path]))
    assert promises.violations(seen) == [], f"see {recorder.path}"
    trial.counts = counts(seen)
    assert trial.counts["jobs under way at a fault"] > 0
    assert trial.counts["reads served"] > 0
    assert trial.counts["datasets counted on the disks"] > 0
    assert trial.counts["epochs counted on the disks"] > 0
    assert trial.counts["reads refused as uncommitted"] > 0


def admin_of(cluster):
    status = cluster.json("cluster", "status", "--dir", cluster.folder)
    return Client(BINARY, status["urls"], cluster.token, nodes=[cluster.folder])


def blobs(*folders):
    walks = (os.walk(folder / "blobs") for folder in folders)
    return [f"{parent}/{name}" for walk in walks for parent, _, names in walk for name in names]
