"""Prints what the benchmarks measured."""

import json
import statistics
import sys
from collections.abc import Callable, Iterable

Figures = dict[str, float]


def one_line(figures: Figures, digits: int = 5) -> str:
    return ", ".join(f"{figure} {value:.{digits}g}" for figure, value in figures.items())


def log_run(name: str, figures: Figures, warmup: bool) -> None:
    print(f"{name}{' (warm-up)' * warmup}: {one_line(figures)}", file=sys.stderr, flush=True)


def repeat(
    warmups: int, rounds: int, measure_round: Callable[[], Iterable[tuple[str, Figures]]]
) -> dict[str, list[Figures]]:
    """Logs every run of every round, and returns those after the warm-ups by name."""
    runs: dict[str, list[Figures]] = {}
    for round_number in range(-warmups, rounds):
        for name, figures in measure_round():
            log_run(name, figures, warmup=round_number < 0)
            if round_number >= 0:
                runs.setdefault(name, []).append(figures)
    return runs


def summarise(runs: dict[str, list[Figures]], data_bytes: int, as_json: bool) -> None:
    if as_json:
        print(json.dumps({"bytes": data_bytes, "runs": runs}))
        return
    print(f"{data_bytes / 1e9:.5g} GB, every output checked; median (lowest to highest)")
    for name, repeats in runs.items():
        print(name)
        for figure in repeats[0]:
            values = [run[figure] for run in repeats]
            spread = f" ({min(values):.5g} to {max(values):.5g})" if len(values) > 1 else ""
            print(f"  {figure:<23}{statistics.median(values):.5g}{spread}")
