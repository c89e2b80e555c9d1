"""What each release saved resumes exactly, or names the one number that the user must give."""

import json
from pathlib import Path

import pytest
from training import COUNT, EPOCHS, fit, loader_of, order, torch

from eshuf import Bookmark

pytestmark = pytest.mark.filterwarnings("ignore")

# Each release's own package saved these over the fixture `folders`, after it had `trained` on so
# many records, in runs with one pass over each epoch or three over the first. Never redo them.
LINES = Path(__file__).with_name("old_states.jsonl").read_text().splitlines()
SAVED = [json.loads(line) for line in LINES]


def cases(*, of_lightning):
    own = [each for each in SAVED if each["saved_by"].startswith("lightning") == of_lightning]
    names = ["{release}-{saved_by}-{passes}-{trained}".format(**each) for each in own]
    return pytest.mark.parametrize("saved", own, ids=names)


def pass_of(saved):
    """Only the runs' states from within their first pass are of that."""
    return int(saved["trained"] >= COUNT)


@cases(of_lightning=False)
def test_a_bookmark_loads_the_state_of_any_release(epochs, saved):
    shows_pass = saved["release"] == "0.5.0" or saved["saved_by"] == "bookmark"
    told = {} if shows_pass and saved["passes"] == 1 else {"saved_epoch": pass_of(saved)}
    if saved["saved_by"] == "look":
        told = {"saved_records": saved["trained"]}
    for name in told:
        with pytest.raises(ValueError, match=rf"Bookmark\({name}=\.\.\.\)"):
            Bookmark().load_state_dict(saved["state"])
    (bookmark := Bookmark(**told)).load_state_dict(saved["state"])
    seen = [
        (number, record)
        for number in range(bookmark.epoch, EPOCHS)
        for batch in bookmark.follow(loader_of(epochs[number // saved["passes"]], 20), number)
        for record in batch.tolist()
    ]
    assert seen == order(fresh=saved["passes"] == 1)[saved["trained"] :]


@cases(of_lightning=True)
def test_lightning_resumes_the_checkpoint_of_any_release(epochs, tmp_path, saved):
    fit(epochs, None, max_steps=1).trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    weights = torch.load(path)
    del weights["eshuf"]
    torch.save(weights | saved["state"], path)
    assert fit(epochs, None, path).seen == order()[saved["trained"] :]


def test_a_number_for_an_old_state_does_not_change_a_new_one(epochs):
    bookmark = Bookmark(saved_epoch=0, saved_records=0)
    bookmark.load_state_dict(loader_of(epochs[2]).batches.state(90))
    assert (bookmark.epoch, [*map(len, bookmark.follow(loader_of(epochs[2])))]) == (2, [10])


def test_a_stateful_loaders_steps_since_its_snapshot_may_end_with_a_tail(epochs):
    own = {"manifest": epochs[0].digest, "consumed": 90, "turns": [2, 30]}
    (bookmark := Bookmark(saved_epoch=0)).load_state_dict({"0": own, "_steps_since_snapshot": 1})
    assert ([*bookmark.follow(loader_of(epochs[0]))], bookmark.epoch) == ([], 1)
    bookmark.load_state_dict({"0": own, "_steps_since_snapshot": 2})
    with pytest.raises(ValueError, match="150 is no position"):
        list(bookmark.follow(loader_of(epochs[0])))


def test_a_state_of_several_datasets_or_none_is_refused(epochs):
    states = {str(each.number): loader_of(each).batches.state(0) for each in epochs}
    for state in states, {"weights": 1}, {}:
        with pytest.raises(ValueError, match="not the state of one dataset"):
            Bookmark().load_state_dict(state)
