"""With Lightning's own checkpoints and launchers, each loop trains every record once."""

import itertools
import json

import pytest
from plain_epochs import plain_batches

from training import COUNT, launch  # isort: skip
import frameworks

import reference

pytestmark = pytest.mark.filterwarnings("ignore")


def batches_of(*epochs):
    orders = (reference.shuffle(list(range(COUNT)), 7, epoch) for epoch in epochs)
    return [batch for order in orders for batch in plain_batches(order, frameworks.SIZE, "drop")]


def noted(log):
    ranks = (
        map(json.loads, x.read_text().splitlines())
        for x in sorted(log.parent.glob(f"{log.name}.*"))
    )
    return [list(itertools.chain(*step)) for step in zip(*ranks, strict=True)]


@pytest.mark.parametrize("fresh_epochs", [False, True])
@pytest.mark.parametrize(
    ("limit", "save", "steps"),
    [
        ({"max_epochs": 3}, {}, [10, 20]),
        ({"max_epochs": 3}, {"every_n_train_steps": 2}, [4, 10, 14, 20]),
        ({"max_steps": 30}, {"every_n_train_steps": 2}, [4, 10, 14, 20]),
    ],
)
def test_lightning_resumes_where_it_was(folders, tmp_path, limit, fresh_epochs, save, steps):
    expected = batches_of(0, 1, 2) if fresh_epochs else batches_of(0, 0, 0)
    folders = folders if fresh_epochs else folders[:1]
    frameworks.fit(folders, tmp_path / "whole", tmp_path, save, **limit)
    assert noted(tmp_path / "whole") == expected
    for step in steps:
        log = tmp_path / f"after-{step}"
        frameworks.fit(folders, log, tmp_path / "more", save, tmp_path / f"{step}.ckpt", **limit)
        assert noted(log) == expected[step:], step


@pytest.mark.parametrize(
    ("strategy", "loader"),
    [
        ("ddp", {"num_workers": 1, "multiprocessing_context": "spawn", "persistent_workers": True}),
        ("ddp_fork", {"num_workers": 2}),
    ],
)
def test_lightning_on_two_devices_trains_each_record_once(folders, tmp_path, strategy, loader):
    save = {"every_n_train_steps": 4}
    frameworks.fit(folders[:1], tmp_path / "alone", tmp_path, save, max_steps=4)
    code, errors = launch(
        "fit",
        folders=folders[:1],
        log=tmp_path / "log",
        checkpoints=tmp_path / "more",
        save=save,
        resume=tmp_path / "4.ckpt",
        loader=loader,
        max_epochs=2,
        devices=2,
        strategy=strategy,
    )
    assert code == 0, errors
    assert noted(tmp_path / "log") == batches_of(0, 0)[4:]
