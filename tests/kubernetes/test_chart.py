"""The Helm chart, as far as it can be checked without Kubernetes."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from one_node import CHART

HELM = shutil.which("helm", path=Path(sys.executable).parent)
pytestmark = pytest.mark.skipif(not HELM, reason="scripts/test had no micromamba")
yaml = pytest.importorskip("yaml")
YEAR_S = 365 * 86400


def helm(verb, *settings):
    command = [HELM, *verb.split(), CHART, *(f"--set={each}" for each in settings)]
    return subprocess.run(command, capture_output=True, text=True)


def render(*settings):
    assert (linted := helm("lint --strict", "image=i", *settings)).returncode == 0, linted.stdout
    documents = yaml.safe_load_all(helm("template my", "image=i", *settings).stdout)
    return {(each["kind"], each["metadata"]["name"]): each for each in documents if each}


def pod_of(objects, pool):
    return objects["StatefulSet", f"my-{pool}"]["spec"]["template"]["spec"]


def test_the_chart_has_the_programs_version_and_only_its_flags(eshuf):
    chart = yaml.safe_load((CHART / "Chart.yaml").read_text())
    assert chart["version"] == chart["appVersion"] == eshuf.run("--version").decode().split()[1]
    known = eshuf.run("node", "--help").decode().split()
    for objects in render(), render("tls.enabled=false"):
        for pool in "meta", "workers", "spot":
            verb, *flags = pod_of(objects, pool)["containers"][0]["args"]
            assert verb == "node"
            assert {flag.split("=")[0] for flag in flags} <= set(known)


def test_by_default_it_has_tls_budgets_and_one_pod_of_a_kind_on_a_node():
    objects = render()
    for pool in "meta", "workers":
        assert objects["PodDisruptionBudget", f"my-{pool}"]["spec"]["maxUnavailable"] == 1
    for pool in "meta", "workers", "spot":
        assert "podAntiAffinity" in pod_of(objects, pool)["affinity"]
        assert "--tls-key=/tls/tls.key" in pod_of(objects, pool)["containers"][0]["args"]
    assert objects["Secret", "my"]["data"] != render()["Secret", "my"]["data"]


def test_a_spot_worker_hears_every_notice_and_does_not_fill_its_node():
    objects = render("spot.replicas=2", "spot.storage=7Gi")
    assert ("PodDisruptionBudget", "my-spot") not in objects
    [data] = [each for each in pod_of(objects, "spot")["volumes"] if each["name"] == "data"]
    claim = data["ephemeral"]["volumeClaimTemplate"]["spec"]
    assert claim["resources"]["requests"]["storage"] == "7Gi"


@pytest.mark.parametrize("replicas", ["auto", "null"])
def test_it_takes_the_users_secrets_and_leaves_a_pools_size_to_an_autoscaler(replicas):
    objects = render("existingSecret=a", "tls.existingSecret=b", f"spot.replicas={replicas}")
    assert "Secret" not in {kind for kind, _ in objects}
    volumes = pod_of(objects, "spot")["volumes"]
    assert {each["secret"]["secretName"] for each in volumes if "secret" in each} == {"a", "b"}
    assert "replicas" not in objects["StatefulSet", "my-spot"]["spec"]


@pytest.mark.parametrize(
    ("settings", "path", "scheme"),
    [([], "/readyz", "HTTPS"), (["copies=1", "tls.enabled=false"], "/healthz", "HTTP")],
)
def test_a_workers_probe_can_pass(settings, path, scheme):
    probe = pod_of(render(*settings), "workers")["containers"][0]["readinessProbe"]["httpGet"]
    assert (probe["path"], probe["scheme"]) == (path, scheme)


@pytest.mark.parametrize(
    ("setting", "named"),
    [
        ("image=", "set `image`"),
        ("meta.replicas=2", "meta/replicas"),
        ("workers.memory=8Gi", "workers/memory"),
        ("workers.replica=8", "replica"),
        ("worker.replicas=8", "worker"),
        ("workers.replicas=1", "at least 3 workers"),
    ],
)
def test_bad_values_are_refused(setting, named):
    result = helm("template my", "image=i", setting)
    assert (result.returncode, named in result.stderr) == (1, True), result.stderr


def test_only_the_end_of_its_machine_cuts_a_spot_workers_drain_short(eshuf):
    pod = pod_of(render("spot.drainSeconds=10"), "spot")
    [flag] = [each for each in pod["containers"][0]["args"] if "--drain-on-term=" in each]
    assert pod["terminationGracePeriodSeconds"] >= int(flag.split("=")[1]) >= YEAR_S
    assert "is required" in eshuf.fail("node", flag)


def test_an_uninstall_begins_with_the_spot_pool():
    objects = render()
    job = objects["Job", "my-uninstall"]
    assert job["metadata"]["annotations"]["helm.sh/hook"] == "pre-delete"
    pod = job["spec"]["template"]["spec"]
    assert pod["containers"][0]["command"] == ["/chart/before-uninstall", "my-spot"]
    assert ("RoleBinding", pod["serviceAccountName"]) in objects


@pytest.mark.parametrize(("pool", "probe"), [("meta", "meta-ready"), ("workers", "worker-ready")])
def test_a_pod_may_hold_a_rollout_up_for_as_long_as_its_probe_fails(pool, probe):
    """Kubernetes rolls a pool whose pods start together past its unready ones."""
    objects = render()
    pod = pod_of(objects, pool)
    command = pod["containers"][0]["lifecycle"]["preStop"]["exec"]["command"]
    assert command[:2] == ["/chart/before-stop", probe]
    assert probe in objects["ConfigMap", "my-scripts"]["data"]
    assert pod["terminationGracePeriodSeconds"] >= YEAR_S
    assert f"my-{pool}" in objects["Role", "my"]["rules"][0]["resourceNames"]
