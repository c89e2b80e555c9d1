"""Lightning's checkpoints from before the callback resume at the first untrained record."""

import json
from pathlib import Path

import pytest

from eshuf.train.lightning_checkpoint import place_without_callback, start_of_resume

# What 0.3.0 saved in each hook of two runs on epochs of 100 records, after the number of records
# that the weights showed. One accumulated gradients and was stopped, and one optimized by hand.
SAVED = Path(__file__).with_name("lightning_0_3_0.jsonl").read_text().splitlines()
STAGES = "ready", "completed", "started", "processed"


def place_in(automatic, step, epochs, batches, total, is_last, states):
    loop = {
        "epoch_progress": {"current": dict(zip(STAGES, epochs, strict=True))},
        "epoch_loop.batch_progress": {
            "current": dict(zip(STAGES, batches, strict=True)),
            "total": {"processed": total},
            "is_last_batch": is_last,
        },
        "state_dict": {"combined_loader": states},
    }
    return start_of_resume(place_without_callback(loop, step, automatic=automatic), loop)


@pytest.mark.parametrize("line", range(len(SAVED)))
def test_a_checkpoint_of_0_3_0_resumes_after_what_its_weights_have(line):
    trained, *saved = json.loads(SAVED[line])
    place = place_in(*saved)
    assert (place.epoch, place.states[0]["consumed"]) == divmod(trained, 100)
    assert (place.batch, place.total) == (trained % 100 // 20, trained // 20)


def test_a_checkpoint_of_0_2_0_from_within_a_step_does_not_say_where_its_batch_began():
    place = place_in(True, 2, [1, 0, 1, 0], [3, 2, 3, 2], 2, False, [{"consumed": 60, "loop": 0}])
    assert (place.within, place.states) == (True, [])
