"""The chart's hooks, beside stand-ins for the API server, the probes and the eshuf command."""

import json
import os
import shutil
import subprocess

import pytest
from one_node import CHART

from harness import PATIENCE_S

pytestmark = pytest.mark.skipif(not shutil.which("jq"), reason="jq is not installed")

# Each read of the pool takes the next answer, and the last one stays.
KUBERNETES = """
if [ $# != 1 ]; then echo "patch $1 $5" >>log; exit; fi
head -n 1 answers
[ "$(wc -l <answers)" = 1 ] || sed -i 1d answers
"""
PROBE = '[ "$(grep -c unready log)" -ge "$FAILURES" ] || { echo unready >>log; exit 1; }'
STAND_INS = {"kubernetes": KUBERNETES, "probe": PROBE, "admin": 'echo "$*" >>log'}
MAINTAINED, DRAINS = "maintain host-worker-0 --for 10m", "maintain host-worker-0 --for 0s"


def pool(replicas=3, *, pods=3, revision="old", observed=2):
    status = {"replicas": pods, "updateRevision": revision, "observedGeneration": observed}
    spec = {"replicas": replicas}
    return {"kind": "StatefulSet", "metadata": {"generation": 2}, "spec": spec, "status": status}


def refusal(reason):
    return {"kind": "Status", "status": "Failure", "reason": reason}


ROLLOUT, SILENCE = pool(revision="new"), None


@pytest.fixture
def hook(tmp_path):
    """Runs a script in the third pod of a pool, and returns what it has done."""

    def run(script, *arguments, answers, failures=0):
        shutil.copy(CHART / "scripts" / script, tmp_path)
        for name, text in STAND_INS.items():
            (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
            (tmp_path / name).chmod(0o755)
        lines = (json.dumps(each) if each else "" for each in answers)
        (tmp_path / "answers").write_text("".join(f"{line}\n" for line in lines))
        (tmp_path / "log").touch()
        harmless = 'kill() { echo "kill $*" >>log; }; sleep() { :; }; . "$0"'
        pod = {"POD_NAME": "my-pool-2", "POD_HOST": "host", "POD_REVISION": "old"}
        subprocess.run(
            ["sh", "-c", harmless, tmp_path / script, *arguments],
            env=pod | {"PATH": os.environ["PATH"], "FAILURES": str(failures)},
            cwd=tmp_path,
            timeout=PATIENCE_S,
            check=True,
        )
        return (tmp_path / "log").read_text().splitlines()

    return run


@pytest.mark.parametrize(
    "answers",
    [[ROLLOUT], [pool(observed=1)], [ROLLOUT, pool()], [ROLLOUT, SILENCE, ROLLOUT]],
    ids=["plain", "not in the status yet", "undone", "silent API server"],
)
@pytest.mark.parametrize(("time", "then"), [([], []), (["10m"], [MAINTAINED])])
def test_a_rollout_waits_for_a_lost_host(hook, answers, time, then):
    done = hook("before-stop", "probe", *time, answers=answers, failures=3)
    assert done == ["unready"] * 3 + then


@pytest.mark.parametrize(
    ("answer", "done"),
    [
        (pool(), MAINTAINED),
        (pool(2, revision="new"), DRAINS),
        (pool(0), "kill -INT 1"),
        (refusal("NotFound"), "kill -INT 1"),
        (refusal("Unauthorized"), "kill -INT 1"),
    ],
)
def test_no_other_stop_waits_for_it(hook, answer, done):
    assert hook("before-stop", "probe", "10m", answers=[answer], failures=3) == [done]


def test_a_pod_that_waits_stops_with_its_release(hook):
    answers = [ROLLOUT, refusal("Forbidden")]
    assert hook("before-stop", "probe", answers=answers, failures=3) == ["unready"]


@pytest.mark.parametrize("answer", [SILENCE, refusal("InternalError")])
def test_a_worker_whose_fate_is_unknown_waits_and_drains(hook, answer):
    assert hook("before-stop", "probe", "10m", answers=[answer], failures=1) == ["unready", DRAINS]


@pytest.mark.parametrize("end", [pool(0, pods=0), refusal("NotFound")])
def test_an_uninstall_waits_until_the_spot_pool_is_empty(hook, end):
    early = [pool(pods=0), pool(0, pods=0, observed=1), pool(0), SILENCE, refusal("Forbidden")]
    done = hook("before-uninstall", "my-spot", answers=[*early, end])
    assert done == ['patch my-spot/scale {"spec": {"replicas": 0}}'] * len(early)
