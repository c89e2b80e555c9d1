"""Follows docs/kubernetes.md on a real kubelet. It needs root, micromamba and 3 GB of disk."""

import base64
import contextlib
import hashlib
import itertools
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from one_node import CHART, IMAGE, build_images, install_tools, one_node

import made_up
import reference
from harness import BINARY, PATIENCE_S, ROOT, new_name, wait_until, write_records

pytestmark = pytest.mark.large

SMALL = {"resources": {"requests": {"cpu": "10m", "memory": "10Mi"}}}
VALUES = {
    "image": IMAGE,
    "oneForEachNode": False,
    "env": [{"name": "AWS_EC2_METADATA_DISABLED", "value": "true"}],
    "meta": SMALL,
    "workers": SMALL | {"memory": "64MB"},
    "spot": SMALL | {"memory": "64MB"},
}
RECORDS = made_up.typical(200_000)
READ_IN_PYTHON = """
import eshuf, sys
sys.stdout.buffer.writelines(eshuf.Client().job(sys.argv[1]).wait())
"""


class Release:
    def __init__(self, node):
        self.node = node
        self.seeds = itertools.count()
        self.dataset = None
        self.jobs = {}  # Their seeds, by their names.

    def helm(self, *settings):
        values = self.node.folder / "values.json"
        values.write_text(json.dumps(VALUES))
        install = ["upgrade", "--install", "eshuf", CHART, "--reuse-values", "-f", values]
        self.node.run("helm", *install, *(f"--set={each}" for each in settings))
        self.await_pods()

    def await_pods(self):
        def is_done(pool):
            counts = ("replicas", "readyReplicas", "updatedReplicas")
            return pool["status"].get("observedGeneration") == pool["metadata"]["generation"] and {
                pool["status"].get(count, 0) for count in counts
            } == {pool["spec"]["replicas"]}

        wait_until(lambda: all(map(is_done, self.node.get("sts")["items"])), "all pods are ready")

    def admin(self, *words):
        return self.node.run("kubectl", "exec", "eshuf-meta-0", "--", "/chart/admin", *words)

    def await_health(self):
        def is_healthy():
            with contextlib.suppress(AssertionError):
                copies = json.loads(self.admin("health", "--json"))["healing"]
                return not any(copies[n] for n in ("copies_missing", "copies_away"))

        wait_until(is_healthy, "all copies exist")

    def add_team(self):
        authority = self.node.folder / "ca.crt"
        authority.write_bytes(
            base64.b64decode(self.node.get("secret", "eshuf-tls")["data"]["ca.crt"])
        )
        self.node.environment |= self.node.get("configmap", "eshuf")["data"] | {
            "ESHUF_TOKEN": self.admin("team", "add", "vision").strip(),
            "SSL_CERT_FILE": str(authority),
            "PYTHONPATH": str(ROOT / "python"),
        }

    def load(self):
        """Later jobs use this dataset, which lies on the workers that there are now."""
        self.dataset = new_name()
        path = write_records(self.node.folder / "web.txt", RECORDS)
        self.node.run(BINARY, "dataset", "add", self.dataset, path)
        path.unlink()

    def shuffle(self):
        seed = next(self.seeds)
        job = self.node.run(BINARY, "submit", self.dataset, "--seed", seed, "--wait").strip()
        self.jobs[job] = seed
        return job

    def assert_reads(self, job):
        wanted = hashlib.sha256(b"".join(reference.shuffle(RECORDS, self.jobs[job]))).hexdigest()
        for reader in (BINARY, "cat"), ("python", "-c", READ_IN_PYTHON):
            piped = ["bash", "-o", "pipefail", "-c", '"$@" | sha256sum', "-"]
            assert self.node.run(*piped, *reader, job).split()[0] == wanted

    def shuffle_and_remove(self):
        self.assert_reads(job := self.shuffle())
        self.node.run(BINARY, "rm", job)
        del self.jobs[job]

    def assert_has_lost_nothing(self):
        self.await_health()
        self.assert_reads(next(iter(self.jobs)))
        self.shuffle_and_remove()

    @contextlib.contextmanager
    def under_load(self, *, with_jobs=True):
        """No reader and no job may fail meanwhile."""
        ended, first = threading.Event(), next(iter(self.jobs))

        def repeat(step):
            rounds = 0
            while not ended.wait(1):
                step()
                rounds += 1
            return rounds

        with ThreadPoolExecutor() as pool:
            steps = [lambda: self.assert_reads(first)] + [self.shuffle_and_remove] * with_jobs
            loads = [pool.submit(repeat, step) for step in steps]
            try:
                yield
            finally:
                ended.set()
            assert all(load.result() for load in loads)
        self.assert_has_lost_nothing()

    def roll(self):
        before = self.pods()
        release = "app.kubernetes.io/instance=eshuf"
        self.node.run("kubectl", "rollout", "restart", "statefulset", "-l", release)
        self.await_pods()
        assert not before & self.pods()

    def pods(self):
        return {pod["metadata"]["uid"] for pod in self.node.get("pods")["items"]}

    def blobs(self):
        return set(self.node.folder.glob("volumes/*/eshuf/worker-0/blobs/*/*"))

    def replace_disk(self, pod):
        self.node.run("kubectl", "delete", "pvc", f"data-{pod}", "--wait=false")
        self.node.run("kubectl", "delete", "pod", pod)
        ready = ["--for=create", "--for=condition=Ready", f"--timeout={PATIENCE_S}s"]
        self.node.run("kubectl", "wait", *ready, f"pod/{pod}")
        self.await_pods()


@pytest.fixture(scope="module")
def release(tmp_path_factory):
    """Each test leaves it as it was."""
    folder = tmp_path_factory.mktemp("kubernetes")
    install_tools()
    build_images(folder / "images")
    with one_node(folder) as node:
        shutil.rmtree(folder / "images")
        restricted = "pod-security.kubernetes.io/enforce=restricted"
        node.run("kubectl", "label", "namespace", "default", restricted)
        node.add_volumes(40)
        release = Release(node)
        release.helm()
        release.add_team()
        release.load()
        release.shuffle()
        release.assert_has_lost_nothing()
        yield release


def test_a_rolling_restart_moves_no_data_and_fails_no_reader(release):
    release.await_health()
    blobs = release.blobs()
    with release.under_load(with_jobs=False):
        release.roll()
        kept = release.blobs()
    assert blobs
    assert kept <= blobs


def test_jobs_go_on_through_a_rolling_restart(release):
    with release.under_load():
        release.roll()


def test_workers_that_are_scaled_away_take_nothing_with_them(release):
    """The four hold all copies of some blocks, and are still in maintenance from their restart."""
    release.helm("workers.replicas=8")
    release.load()
    with release.under_load():
        release.roll()
        release.helm("workers.replicas=4")
    with release.under_load():
        release.helm("workers.replicas=5")  # This one finds its drained volume.
        release.helm("workers.replicas=4")


def test_spot_workers_drain_when_they_all_get_notice(release):
    release.helm("spot.replicas=4")
    release.load()
    spot = ["pods", "-l", "app.kubernetes.io/component=spot"]
    volume = release.node.get("pvc", "eshuf-spot-0-data")["spec"]["volumeName"]
    assert [*release.node.folder.glob(f"volumes/{volume}/eshuf/worker-0/blobs/*/*")]
    with release.under_load():
        release.node.run("kubectl", "delete", *spot)
        release.await_pods()
        release.helm("spot.replicas=0")


def test_upgrades_keep_the_size_that_an_autoscaler_gave_a_pool(release):
    def size():
        return release.node.get("statefulset", "eshuf-spot")["spec"]["replicas"]

    release.helm("spot.replicas=2")
    release.helm("spot.replicas=auto")
    assert size() == 2
    for replicas in 3, 0:
        release.node.run("kubectl", "scale", "statefulset", "eshuf-spot", "--replicas", replicas)
        release.helm()
        assert size() == replicas
    release.helm("spot.replicas=0")
    release.await_health()


def test_every_disk_can_be_replaced(release):
    with release.under_load():
        for pod in release.node.get("pods")["items"]:
            release.replace_disk(pod["metadata"]["name"])


def test_a_release_that_is_installed_again_has_its_data_and_tokens(release):
    release.node.run("helm", "uninstall", "eshuf")
    wait_until(lambda: not release.pods(), "all pods have stopped")
    release.helm()
    release.assert_has_lost_nothing()


def test_a_trainers_pod_connects_as_the_manual_says(release):
    node, token = release.node, release.node.environment["ESHUF_TOKEN"]
    node.run(
        "kubectl", "create", "secret", "generic", "vision", f"--from-literal=ESHUF_TOKEN={token}"
    )
    manual = (ROOT / "docs/kubernetes.md").read_text()
    spec = pytest.importorskip("yaml").safe_load(manual.split("```yaml")[1].split("```")[0])
    own = node.get("pod", "eshuf-meta-0")["spec"]
    spec["securityContext"] = own["securityContext"]
    spec["containers"][0] |= {
        "image": IMAGE,
        "command": ["sleep", "inf"],
        "securityContext": own["containers"][0]["securityContext"],
    }
    node.apply({"apiVersion": "v1", "kind": "Pod", "metadata": {"name": "trainer"}, "spec": spec})
    node.run("kubectl", "wait", "--for=condition=Ready", f"--timeout={PATIENCE_S}s", "pod/trainer")
    job = next(iter(release.jobs))
    read = node.run("kubectl", "exec", "trainer", "--", "sh", "-c", f"eshuf cat {job} | wc -c")
    assert int(read) == sum(map(len, RECORDS))
    node.run("kubectl", "delete", "pod", "trainer", "--grace-period=1")


def test_the_image_shuffles_parquet(release):
    pyarrow, parquet = map(pytest.importorskip, ("pyarrow", "pyarrow.parquet"))
    parquet.write_table(pyarrow.table({"n": range(10)}), path := release.node.folder / "a.parquet")
    release.node.run("kubectl", "cp", path, "eshuf-meta-0:/tmp/a.parquet")
    shuffled = release.admin("shuffle", "/tmp/a.parquet", "-o", "/tmp/out", "--seed=1", "--json")
    assert json.loads(shuffled)["records"] == 10
