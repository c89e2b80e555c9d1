"""Clients that export Parquet to one folder."""

import hashlib
import threading

import pytest
from s3_server import KEYS, Bucket, Minio, Proxy, hold
from tables import SEED, files_of, needs_arrow, pa, write

from harness import flip_a_bit, wait_until

pytestmark = needs_arrow


def add_job(cluster, name, path, table):
    cluster.run("dataset", "add", name, write(path, table))
    return cluster.shuffle(name, "--seed", SEED, "--shards=2")


@pytest.mark.parametrize("part", [[], ["--part=0/2"]], ids=["finished", "unfinished"])
def test_the_same_rows_with_another_schema_are_another_output(cluster, name, tmp_path, part):
    tables = {unit: pa.table({"n": range(9)}, metadata={"unit": unit}) for unit in ("m", "s")}
    first, second = (
        add_job(cluster, name + unit, tmp_path / f"{unit}.parquet", table)
        for unit, table in tables.items()
    )
    assert cluster.run("manifest", first) == cluster.run("manifest", second)
    cluster.run("export", first, tmp_path / "out", *part)
    assert "not empty" in cluster.fail("export", second, tmp_path / "out")


@pytest.mark.parametrize("lost", [".huggingface.yaml", "shard-00000.parquet"])
def test_a_finished_export_of_0_2_0_is_known_by_its_shards(cluster, name, tmp_path, lost):
    tables = {unit: pa.table({"n": range(9)}, metadata={"unit": unit}) for unit in ("m", "s")}
    job, other = (
        add_job(cluster, name + unit, tmp_path / f"{unit}.parquet", table)
        for unit, table in tables.items()
    )
    out = tmp_path / "out"
    cluster.run("export", job, out)
    whole = {path.name: path.read_bytes() for path in out.iterdir()}
    old_card = 'configs:\n- config_name: default\n  data_files: "shard-*"\n'
    (out / ".huggingface.yaml").write_text(old_card)
    (out / lost).unlink()
    assert "another schema" in cluster.fail("export", other, out)
    cluster.run("export", job, out)
    assert {path.name: path.read_bytes() for path in out.iterdir()} == whole


def test_an_export_without_its_card_is_mended_though_all_shards_are_damaged(
    cluster, name, tmp_path
):
    job = add_job(cluster, name, tmp_path / "a.parquet", pa.table({"n": range(9_000)}))
    out = tmp_path / "out"
    cluster.run("export", job, out)
    whole = {path.name: path.read_bytes() for path in out.iterdir()}
    (out / ".huggingface.yaml").unlink()
    for shard in out.glob("shard-*"):
        flip_a_bit(shard, shard.stat().st_size // 2)
    cluster.run("export", job, out)
    assert {path.name: path.read_bytes() for path in out.iterdir()} == whole


@pytest.mark.parametrize("with_shard", [True, False])
def test_an_unfinished_export_of_0_2_0_can_be_finished(cluster, name, tmp_path, with_shard):
    tables = {unit: pa.table({"n": range(9)}, metadata={"unit": unit}) for unit in ("m", "s")}
    job, other = (
        add_job(cluster, name + unit, tmp_path / f"{unit}.parquet", table)
        for unit, table in tables.items()
    )
    out = tmp_path / "out"
    cluster.run("export", job, out, "--part=0/2")
    [claim] = out.glob(".eshuf-export-1/claim-*")
    digest = hashlib.sha256(cluster.run("manifest", job)).hexdigest()
    claim.rename(claim.with_name(f"claim-{digest}"))
    note = claim.with_name("0")
    note.write_bytes(note.read_bytes().removeprefix(claim.name.encode()))
    if with_shard:
        assert "not empty" in cluster.fail("export", other, out)
    else:
        (out / "shard-00000.parquet").unlink()
    cluster.run("export", job, out, "--part=1/2")
    assert "not empty" in cluster.fail("export", other, out)
    cluster.run("export", job, out, "--part=0/2")
    cluster.run("get", job, "-o", tmp_path / "got")
    assert files_of(out) == files_of(tmp_path / "got")


def test_a_damaged_shard_of_an_unfinished_export_is_written_again(cluster, name, tmp_path):
    job = add_job(cluster, name, tmp_path / "a.parquet", {"n": range(999)})
    cluster.run("export", job, tmp_path / "out", "--part=0/2")
    flip_a_bit(tmp_path / "out" / "shard-00000.parquet")
    cluster.run("export", job, tmp_path / "out")
    cluster.run("get", job, "-o", tmp_path / "got")
    assert files_of(tmp_path / "out") == files_of(tmp_path / "got")


@pytest.mark.parametrize("slow", ["list-type", ".eshuf-export-1/1"])
def test_a_part_may_be_overtaken_by_another(cluster, name, tmp_path, request, slow):
    job = add_job(cluster, name, tmp_path / "a.parquet", {"n": range(9)})
    minio = Minio(tmp_path)
    request.addfinalizer(minio.stop)
    bucket, arrived, overtaken = Bucket(minio, "data"), threading.Event(), threading.Event()
    with Proxy(minio.address) as proxy:
        request.addfinalizer(proxy.shutdown)

        def meddle(asked):
            if asked.command == "GET" and slow in asked.path and not arrived.is_set():
                arrived.set()
                hold(proxy, overtaken.is_set)

        proxy.meddle = meddle
        env = cluster.environment | KEYS | {"AWS_ENDPOINT_URL": proxy.url, "no_proxy": "*"}
        with cluster.start("export", job, bucket.url("out"), "--part=1/2", env=env) as late:
            wait_until(arrived.is_set, "the request is under way")
            cluster.run("export", job, bucket.url("out"), "--part=0/2", env=env)
            overtaken.set()
            assert (late.communicate()[1], late.returncode) == (b"", 0)
        cluster.run("verify", bucket.url("out"), env=env)
