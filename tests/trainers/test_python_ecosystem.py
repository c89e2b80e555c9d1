"""Other libraries read eshuf's output."""

import http.server
import io
import json
import re
import tarfile
import threading

import pytest
from sample_inputs import json_input, webdataset_input

import reference
from harness import ROOT, write_records

MANUAL = ROOT / "docs/python.md"


def signed(cluster, name, tmp_path, made):
    """The addresses of a shuffle's shards, and its values in order."""
    file_name, content, values, _ = made
    cluster.run("dataset", "add", name, write_records(tmp_path / file_name, [content]))
    job = cluster.shuffle(name, "--seed", 7, "--shards", 3)
    return cluster.run("urls", job).decode().split(), reference.shuffle(values, 7)


def test_webdataset_reads_signed_addresses(cluster, name, tmp_path):
    webdataset = pytest.importorskip("webdataset")
    urls, samples = signed(cluster, name, tmp_path, webdataset_input(tarfile.PAX_FORMAT))
    pattern = urls[0].replace("00000", "{00000..00002}")
    read = webdataset.WebDataset(pattern, shardshuffle=False)
    assert [{part: sample[part] for part in samples[0]} for sample in read] == samples


def test_webdataset_shares_the_shards_out_among_ranks(cluster, name, tmp_path, monkeypatch):
    webdataset = pytest.importorskip("webdataset")
    urls, samples = signed(cluster, name, tmp_path, webdataset_input(tarfile.PAX_FORMAT))
    monkeypatch.setenv("WORLD_SIZE", "2")
    keys = []
    for rank in "01":
        monkeypatch.setenv("RANK", rank)
        read = webdataset.WebDataset(
            urls, shardshuffle=False, nodesplitter=webdataset.split_by_node
        )
        keys += [sample["__key__"] for sample in read]
    assert sorted(keys) == sorted(sample["__key__"] for sample in samples)


@pytest.mark.parametrize("cut", [None, 1024, 1100, 1537])
def test_the_manuals_recipe_for_webdataset_never_ends_short(monkeypatch, cut):
    webdataset = pytest.importorskip("webdataset")
    shard = io.BytesIO()
    with tarfile.open(fileobj=shard, mode="w", format=tarfile.USTAR_FORMAT) as archive:
        for key in "abc":
            member = tarfile.TarInfo(f"{key}.txt")
            member.size = 4
            archive.addfile(member, io.BytesIO(b"text"))

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", len(shard.getvalue()))
            self.end_headers()
            self.wfile.write(shard.getvalue()[:cut])

    [recipe] = re.findall(r"```python\n(import urllib3.*?)```", MANUAL.read_text(), re.DOTALL)
    for scheme in "http", "https":
        monkeypatch.setitem(webdataset.gopen_schemes, scheme, None)
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        names = {"urls": [f"http://127.0.0.1:{server.server_port}/shard.tar"]}
        exec(recipe, names)
        if cut:
            with pytest.raises(Exception, match="IncompleteRead"):
                list(names["dataset"])
        else:
            assert [sample["__key__"] for sample in names["dataset"]] == [*"abc"]


def test_fsspec_reads_signed_addresses(cluster, name, tmp_path):
    pytest.importorskip("aiohttp")
    fsspec = pytest.importorskip("fsspec")
    urls, values = signed(cluster, name, tmp_path, json_input())
    shards = [fsspec.filesystem("http").cat(url) for url in urls]
    assert list(map(json.loads, b"".join(shards).splitlines())) == values
    with fsspec.open(urls[1], block_size=1000) as file:
        file.seek(50_000)
        assert (file.size, file.read(4000)) == (len(shards[1]), shards[1][50_000:54_000])


def test_hugging_face_datasets_reads_signed_addresses(cluster, name, tmp_path, monkeypatch):
    for variable in ("HF_HUB_OFFLINE", "HF_DATASETS_OFFLINE", "HF_HUB_DISABLE_TELEMETRY"):
        monkeypatch.setenv(variable, "1")
    monkeypatch.setenv("HF_UPDATE_DOWNLOAD_COUNTS", "0")
    monkeypatch.setenv("HF_HOME", str(tmp_path / "cache"))
    datasets = pytest.importorskip("datasets")
    values = [{"day": f"2024-01-{day:02}", "text": "a\u2028\r\nb"} for day in range(1, 29)]
    lines = "".join(json.dumps(each, ensure_ascii=False) + "\n" for each in values).encode()
    urls, values = signed(cluster, name, tmp_path, ("a.jsonl", lines, values, []))
    recipe = re.search(
        r"```python\n(def records.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL
    )
    names = {
        "datasets": datasets,
        "fsspec": pytest.importorskip("fsspec"),
        "json": json,
        "urls": urls,
    }
    exec(recipe[1], names)
    assert list(names["dataset"]) == values
