"""The mix: many teams submit jobs of very different sizes at once, while trainers read."""

import argparse
import math
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, nullcontext

from bench.common import report
from bench.epoch.cluster import Cluster
from bench.teams.crowd import Api, Dataset, Done, Readers, Team, team_of

SWEEPING_RANK = 8
SETTLE_SECONDS = 3  # For workers to delete what was removed.
READ_ALONE_SECONDS = 3


def span_seconds(jobs: list[Done]) -> float:
    return max(job.committed for job in jobs) - min(job.submitted for job in jobs)


def worker_figures(cluster: Cluster) -> report.Figures:
    return {"peak_rss_mb": max(worker["peak_rss_bytes"] for worker in cluster.workers()) / 1e6}


class Mix:
    """`args` may be replaced between runs, but for the options that say what the data is."""

    def __init__(self, args: argparse.Namespace, api: Api, teams: list[Team]) -> None:
        self.args, self.api, self.teams = args, api, teams
        self.has_spares = b"--all-copies" in api.cluster.call("wait", "--help")
        first_burst = self.submit_all(teams) if args.first else []
        self.check_and_remove(first_burst)
        last_epoch = teams[0].shuffle()
        api.check(last_epoch, args.check_bytes)
        self.wait_for_spares([last_epoch])
        self.readers = Readers(api, last_epoch.job["job"], args.readers)
        self.largest_bytes = last_epoch.job["bytes"]
        self.large_seconds = statistics.median(self.time_largest() for _ in range(3))
        with self.readers.reading():
            before = self.readers.bytes_read
            time.sleep(READ_ALONE_SECONDS)
            self.top_read_rate = (self.readers.bytes_read - before) / READ_ALONE_SECONDS
        if first_burst:
            report.log_run("first burst", self.figures_of(first_burst), warmup=False)

    def is_small(self, dataset: Dataset) -> bool:
        return bool(dataset.data.args.records <= self.args.small * self.args.records)

    def time_largest(self) -> float:
        done = self.teams[0].shuffle()
        self.check_and_remove([done])
        report.log_run("alone", {"seconds": done.seconds}, warmup=False)
        return done.seconds

    def check_and_remove(self, jobs: list[Done]) -> None:
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(lambda job: self.api.check(job, self.args.check_bytes), jobs))
            list(pool.map(self.api.remove, jobs))
        time.sleep(SETTLE_SECONDS if jobs else 0)

    def wait_for_spares(self, jobs: list[Done]) -> None:
        for job in jobs if self.has_spares else []:
            self.api.cluster.call("wait", job.job["job"], "--all-copies", "--json")

    def submit_all(self, teams: list[Team]) -> list[Done]:
        sweeper = teams[min(SWEEPING_RANK, len(teams)) - 1]
        turns: list[Team] = [*teams * self.args.seeds, *[sweeper] * self.args.sweep]

        def submit(turn: int) -> Done:
            time.sleep(self.args.waves * (turn // len(teams) % self.args.seeds))
            if self.is_small(turns[turn].dataset):
                time.sleep(self.args.spread * (turn * 0.618034 % 1))
            return turns[turn].shuffle()

        with ThreadPoolExecutor(len(turns)) as pool:
            return list(pool.map(submit, range(len(turns))))

    def teams_of_this_run(self, stack: ExitStack) -> list[Team]:
        if not self.args.rank and self.args.repeat == 1:
            return self.teams
        owners = [self.teams[self.args.rank - 1] if self.args.rank else t for t in self.teams]
        datasets = (Dataset.of(self.args, t.dataset.data.args.records) for t in owners)
        return [stack.enter_context(team_of(self.api, dataset)) for dataset in datasets]

    def run(self, fault: AbstractContextManager[None] | None = None) -> tuple[report.Figures, int]:
        """Also returns the bytes of all jobs. `fault` is entered for the length of the burst."""
        with ExitStack() as stack:
            teams = self.teams_of_this_run(stack)
            tallies = self.api.tallies()
            wanted_rate = max(self.args.read_share * self.top_read_rate, 1)
            with self.readers.reading(wanted_rate), fault or nullcontext():
                before = self.readers.bytes_read
                jobs = self.submit_all(teams)
                figures = self.figures_of(jobs) | {
                    "readers_top_mb_s": self.top_read_rate / 1e6,
                    "readers_kept": (self.readers.bytes_read - before)
                    / (span_seconds(jobs) * wanted_rate),
                    "readers_wait_seconds": self.readers.longest_wait,
                }
                if fault:
                    figures |= self.growth_of(tallies)
            if not fault:
                self.wait_for_spares(sorted(jobs, key=lambda job: job.committed))
                figures["spares_seconds"] = time.monotonic() - max(job.committed for job in jobs)
                figures |= self.growth_of(tallies)
            self.check_and_remove(jobs)
        return figures | worker_figures(self.api.cluster), sum(job.job["bytes"] for job in jobs)

    def growth_of(self, tallies: report.Figures) -> report.Figures:
        return {name: value - tallies[name] for name, value in self.api.tallies().items()}

    def figures_of(self, jobs: list[Done]) -> report.Figures:
        if self.args.each:
            log_each(jobs)
        total_bytes = sum(job.job["bytes"] for job in jobs)
        ideal_seconds = self.large_seconds * total_bytes / self.largest_bytes
        small = [job.seconds for job in jobs if self.is_small(job.dataset)] or [math.nan]
        return {
            "jobs": len(jobs),
            "large_alone_seconds": self.large_seconds,
            "last_commit_seconds": span_seconds(jobs),
            "commit_to_ideal": span_seconds(jobs) / ideal_seconds,
            "gb_a_second": total_bytes / span_seconds(jobs) / 1e9,
            "small_seconds": statistics.median(small),
            "small_max_seconds": max(small),
        }


def log_each(jobs: list[Done]) -> None:
    start = min(job.submitted for job in jobs)
    for job in sorted(jobs, key=lambda job: job.committed):
        figures = {
            "mb": job.job["bytes"] / 1e6,
            "submitted": round(job.submitted - start, 2),
            "committed": round(job.committed - start, 2),
            "ran_seconds": job.job["seconds"],
        }
        phases = {phase["phase"]: phase["seconds"] for phase in job.job.get("phases", [])}
        report.log_run("job", figures | phases, warmup=False)
