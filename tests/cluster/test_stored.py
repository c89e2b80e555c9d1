"""This version opens what every earlier one stored, and refuses what a later one stores.

The readers in this file follow docs/internals/stored-formats.md, and share no code with eshuf.
"""

import hashlib
import io
import itertools
import json
import random
import struct
import subprocess
import zlib

import pytest
from released import (
    assert_same_etags,
    assert_sources_give_their_records,
    assert_whole,
)
from restoring import restore_and_confirm

import made_up
import reference
from harness import logged, wait_until, write_records
from stored_cluster import (
    FOLDER,
    FROM_SOURCES,
    LINES,
    TEXT,
    labelled,
)

PAGE = 4096
every_version = pytest.mark.parametrize(
    "stored", sorted(FOLDER.glob("*.tar.xz")), ids=lambda path: path.name, indirect=True
)


def blobs_in(folder, pattern="*"):
    return {path: path.read_bytes() for path in folder.glob(f"worker-*/blobs/*/{pattern}")}


@pytest.mark.sanitized
@every_version
def test_a_stored_cluster_opens_whole(stored, tmp_path):
    """It also stays whole when the healer removes the lists that its loads have left behind."""
    lists = blobs_in(stored.folder, "block-list-*") | blobs_in(stored.folder, "unit-*")
    lasting = {path: file for path, file in blobs_in(stored.folder).items() if path not in lists}
    stored.up()
    assert_whole(stored, tmp_path)
    assert_same_etags(stored)
    wait_until(lambda: not any(path.exists() for path in lists), "the lists are removed")
    assert {path: path.read_bytes() for path in lasting} == lasting
    identities = [path.read_bytes() for path in stored.folder.glob("worker-*/identity")]
    assert [struct.unpack("<8xI4x", identity) for identity in identities] == [(8,)] * 3
    assert len(list(stored.folder.glob("worker-*/version-8"))) == 3
    assert json.loads((stored.folder / "settings.json").read_text())["version"] == 4


@every_version
def test_a_stored_backup_restores_whole(stored, tmp_path):
    subprocess.run(["rm", "-r", *stored.folder.glob("etcd-*")], check=True)
    stored.up()
    restore_and_confirm(stored, tmp_path / "backup.json")
    stored.names.pop("closed_token", None)
    stored.names["maintenance"] = 0  # A restore ends it.
    assert_whole(stored, tmp_path)
    assert_same_etags(stored)


@pytest.mark.parametrize(
    "stored",
    [FOLDER / f"{name}.tar.xz" for name in ("0.1.0", "0.2.0", "format-4")],
    ids=lambda path: path.name,
    indirect=True,
)
def test_blocks_from_before_waves_are_shuffled_in_waves(stored, tmp_path):
    stored.up()
    large = made_up.with_sizes([4000] * 15_000)
    stored.run("dataset", "add", "large", write_records(tmp_path / "large.txt", large))
    coded = ["text"] * ("text_job" in stored.names)
    job = stored.shuffle("lines", "large", *coded, "--seed=new", "--no-spare")
    assert logged(stored.folder, "job_in_waves")
    expected = reference.shuffle(LINES + large + TEXT * len(coded), "new")
    same = stored.run("cat", job) == b"".join(expected)
    assert same


@pytest.mark.parametrize(
    "stored",
    sorted([*FOLDER.glob("format-[5-9].tar.xz"), *FOLDER.glob("0.[5-9].*.tar.xz")]),
    ids=lambda path: path.name,
    indirect=True,
)
def test_stored_caches_outlive_every_workers_blobs(stored):
    """The coordinators' documents and the sources are all that is left."""
    assert list(stored.folder.glob(f"worker-*/blobs/{stored.names['recoded']}/s-*-*-*-*"))
    for path in blobs_in(stored.folder):
        path.unlink()
    stored.up()
    caches = [name for name, flags in FROM_SOURCES.items() if "--cache" in flags]
    for seed in "stored", "new":
        assert_sources_give_their_records(stored, caches, seed)


def lose_metadata_while_workers_are_off(cluster, count):
    cluster.up()
    for worker in cluster.workers[-count:]:
        worker.pause()
    for process in cluster.coordinators + cluster.etcd:
        process.wipe()
    cluster.up()


@pytest.mark.parametrize("stored", [FOLDER / "format-4.tar.xz"], indirect=True)
def test_a_stored_backup_knows_a_machine_that_is_off(stored, tmp_path):
    lose_metadata_while_workers_are_off(stored, 1)
    stored.run("restore", tmp_path / "backup.json")
    assert [worker["live"] for worker in stored.json("workers")["workers"]] == [True, True, False]


@every_version
def test_a_stored_epochs_segments_are_made_again_byte_for_byte(stored):
    def segments_of(job):
        files = {path.name: path.read_bytes() for path in stored.folder.glob(f"*/blobs/{job}/s-*")}
        return {name: file[: struct.unpack("<Q", file[-16:-8])[0]] for name, file in files.items()}

    jobs = [job for name, job in stored.names.items() if name.endswith("_job")]
    before = [segments_of(job) for job in jobs]
    assert all(before)
    for path in blobs_in(stored.folder, "s-*"):
        path.unlink()
    stored.up()
    for job in jobs:
        assert stored.json("audit", job)["ok"]
    assert [segments_of(job) for job in jobs] == before


@pytest.mark.parametrize("stored", [FOLDER / "labels/0.2.0.tar.xz"], indirect=True)
def test_a_repeated_load_is_compared_with_the_stored_order(stored, tmp_path):
    stored.up()
    parts = [("0/2", "abba", "baab"), ("1/2", "cddc", "dccd")]
    for name in ("short", "long", "unfinished"):
        for part, right, wrong in parts[name == "unfinished" :]:
            command = ["dataset", "add", name, tmp_path / "labels.txt", "--part", part]
            write_records(tmp_path / "labels.txt", labelled(wrong, name != "short"))
            assert "different records" in stored.fail(*command)
            write_records(tmp_path / "labels.txt", labelled(right, name != "short"))
            assert stored.json(*command)["repeated"]


@every_version
def test_the_load_of_a_stored_dataset_can_be_repeated(stored, tmp_path):
    stored.up()
    loads = [("lines", "1/2", LINES[4000:])] + [("text", "0/1", TEXT)] * (
        "text_job" in stored.names
    )
    for name, part, records in loads:
        path = write_records(tmp_path / "again.txt", records)
        assert stored.json("dataset", "add", name, path, "--part", part)["repeated"]


def blob_file(contents):
    ends = range(PAGE, len(contents) + PAGE, PAGE)
    pages = b"".join(struct.pack("<I", zlib.crc32(contents[:end])) for end in ends)
    return contents + pages + struct.pack("<QI4s", len(contents), zlib.crc32(contents), b"ESB2")


def contents_of(file):
    [size] = struct.unpack("<Q", file[-16:-8])
    assert file == blob_file(file[:size])
    return file[:size]


def identity_file(worker_id, version):
    head = struct.pack("<QI", worker_id, version)
    return head + struct.pack("<I", zlib.crc32(head))


def numbered_records(segment):
    count, size, crc, size_width, number_width, version = struct.unpack("<QQ16xIBBH", segment[-40:])
    assert (version, crc) == (1, zlib.crc32(segment[:size]))
    marks = size + count * (size_width + number_width)
    assert len(segment) == marks + 8 * -(-count // 256) + 40
    offset = 0
    for index, row in enumerate(range(size, marks, size_width + number_width)):
        if index % 256 == 0:
            assert struct.unpack_from("<Q", segment, marks + 8 * (index // 256)) == (offset,)
        end = offset + int.from_bytes(segment[row : row + size_width], "little")
        number = segment[row + size_width : row + size_width + number_width]
        yield int.from_bytes(number, "little"), segment[offset:end]
        offset = end


@pytest.fixture
def written(tmp_path, start_cluster):
    """A running cluster of one worker, with LINES and one epoch of them."""
    cluster = start_cluster(workers=1)
    cluster.run("dataset", "add", "lines", write_records(tmp_path / "lines.txt", LINES))
    cluster.job = cluster.shuffle("lines", "--seed=1")
    return cluster


def test_a_worker_writes_the_documented_bytes(written):
    [worker] = written.json("workers")["workers"]
    identity = (written.folder / "worker-0/identity").read_bytes()
    assert identity == identity_file(int(worker["id"], 16), version=8)

    [block] = blobs_in(written.folder, "block-0-*").values()
    assert contents_of(block) == b"".join(LINES) + struct.pack("<6000I", *map(len, LINES))

    documents = blobs_in(written.folder, "d-*")
    assert len(documents) == 2
    for path, file in documents.items():
        assert path.name == "d-" + hashlib.sha256(contents_of(file)).hexdigest()[:32]
        assert file.startswith(b"\x08\x03" if path.parent.name == written.job else b"\x08\x04")

    keys, found = reference.keys("1", 0, len(LINES)), []
    segments = blobs_in(written.folder, "s-*")
    for path in sorted(segments, key=lambda path: int(path.name.split("-")[2])):
        cells, begin, end = map(int, path.name.split("-")[1:])
        for number, record in numbered_records(contents_of(segments[path])):
            assert begin <= int.from_bytes(keys[number][:8], "big") * cells >> 64 < end
            found.append((number, record))
    assert found == [(number, LINES[number]) for number in reference.order(len(LINES), "1")]


def read_varint(stream):
    [byte] = stream.read(1)
    return byte if byte < 128 else byte - 128 + (read_varint(stream) << 7)


def frames_of(coded):
    """The zstd frames that a coded record stands for."""
    stream = io.BytesIO(coded[4:])
    size, body = read_varint(stream), stream.read()
    if size > 32768:
        count = -(-size // 32768) + 1
        offsets = struct.unpack(f"<{count}I", coded[-4 * count :])
        return b"".join(frames_of(coded[begin:end]) for begin, end in itertools.pairwise(offsets))
    block_header = len(body) << 3 | (0b101 if len(body) < size else 0b001)
    return struct.pack("<IBI", 0xFD2FB528, 0xA0, size) + block_header.to_bytes(3, "little") + body


def field_of(message, number):
    """The last value of a protobuf message's field, if it has only varints and strings."""
    stream, fields = io.BytesIO(message), {}
    while stream.tell() < len(message):
        tag, value = read_varint(stream), read_varint(stream)
        fields[tag >> 3] = stream.read(value) if tag & 7 == 2 else value
    return fields[number]


def table_of(stored):
    """The rows of a table in a dataset's document, and its tail."""
    stream, columns = io.BytesIO(stored[:-8]), []
    rows, count = struct.unpack("<II", stored[-8:])
    for _ in range(count):
        width, least = struct.unpack("<BQ", stream.read(9))
        columns.append([least + int.from_bytes(stream.read(width), "little") for _ in range(rows)])
    return list(zip(*columns, strict=True)), stream.read()


def test_a_datasets_tables_have_the_documented_bytes(written, tmp_path):
    records = [random.Random(n).randbytes(200).replace(b"\n", b" ") + b"\n" for n in range(30_000)]
    path = write_records(tmp_path / "long.txt", records)
    written.run("dataset", "add", "long", path, "--format=lines")
    [long] = [x["id"] for x in written.json("dataset", "list")["datasets"] if x["name"] == "long"]
    [path] = written.folder.glob(f"worker-0/blobs/{long}/d-*")
    document = contents_of(path.read_bytes())
    blocks, messages = table_of(field_of(document, 230))
    assert len(blocks) > 1
    assert not messages
    found = b""
    for shape, count, size, total, *_, owner, padding, crc, part, unit, index, _ in blocks:
        blob = path.with_name(f"block-{part}-{unit}-{index}-{total:016x}{crc:08x}")
        block = contents_of(blob.read_bytes())
        assert (shape, owner, padding) == (1, int(long, 16), 0)
        assert (size + 4 * count, crc) == (len(block), zlib.crc32(block))
        found += block[:size]
    assert found == b"".join(records)
    [worker] = written.json("workers")["workers"]
    ids = struct.pack("<Q", int(worker["id"], 16))
    assert table_of(field_of(document, 231)) == ([(1, 1)] * len(blocks), ids)


def test_a_segment_of_coded_records_has_the_documented_bytes(written, tmp_path):
    written.run("dataset", "add", "text", write_records(tmp_path / "text.txt", TEXT))
    job = written.shuffle("text", "lines", "--seed=1")
    [document] = written.folder.glob(f"worker-0/blobs/{job}/d-*")
    [text] = [x["id"] for x in written.json("dataset", "list")["datasets"] if x["name"] == "text"]
    [dataset] = written.folder.glob(f"worker-0/blobs/{text}/d-*")
    dictionary = field_of(contents_of(dataset.read_bytes()), 6)
    place = field_of(contents_of(document.read_bytes()), 12)
    assert (place[0], field_of(place, 3)) == (3 << 3, len(dictionary))  # Source and index are 0.
    (tmp_path / "dictionary").write_bytes(dictionary)
    records, numbers = TEXT + LINES, []
    for path in sorted(document.parent.glob("s-*"), key=lambda path: int(path.name.split("-")[2])):
        segment = contents_of(path.read_bytes())
        size, count, stored_size, crc, s, w, version = struct.unpack("<QQQ16xIBBH", segment[-48:])
        stored, table = io.BytesIO(segment), io.BytesIO(segment[stored_size:])
        decoded, marks, frames, coded = bytearray(), b"", b"", b""
        for index in range(count):
            if index % 256 == 0:
                marks += struct.pack("<QQI", stored.tell(), len(decoded), zlib.crc32(decoded))
            row = [int.from_bytes(table.read(width), "little") for width in (s, s, w)]
            body, record = stored.read(row[0]), records[row[2]]
            if row[2] < len(TEXT):
                assert (row[1], body[:4]) == (len(record), struct.pack("<I", zlib.crc32(record)))
                frames, coded = frames + frames_of(body), coded + record
            else:
                assert (row[1], body) == (0, record)
            decoded += record
            numbers.append(row[2])
        assert (version, size, crc) == (2, len(decoded), zlib.crc32(decoded))
        assert table.read()[:-48] == marks
        command = ["zstd", "-d", "-D", tmp_path / "dictionary"]
        assert subprocess.check_output(command, input=frames) == coded
    assert numbers == reference.order(len(records), "1")


def test_a_worker_that_cannot_raise_its_folders_version_still_serves(written):
    written.down()
    identity = written.folder / "worker-0/identity"
    earlier = identity_file(struct.unpack("<Q8x", identity.read_bytes())[0], version=3)
    identity.write_bytes(earlier)
    identity.with_suffix(".new").symlink_to("/dev/full")
    written.up()
    assert written.run("cat", written.job) == b"".join(reference.shuffle(LINES, "1"))
    assert identity.read_bytes() == earlier


def test_a_later_versions_worker_folder_is_refused_and_kept(written):
    written.down()
    (written.folder / "worker-0/identity").write_bytes(identity_file(7, version=9))
    for path, file in blobs_in(written.folder).items():
        path.write_bytes(file[:-1] + b"3")
    before = blobs_in(written.folder)
    assert "needs a newer eshuf" in written.fail("cluster", "up", "--dir", written.folder)
    assert blobs_in(written.folder) == before


def test_a_later_versions_folder_is_refused_though_its_identity_is_damaged(written):
    written.down()
    (written.folder / "worker-0/identity").write_bytes(bytes(16))
    (written.folder / "worker-0/version-9").touch()
    assert "needs a newer eshuf" in written.fail("cluster", "up", "--dir", written.folder)
    assert (written.folder / "worker-0/identity").read_bytes() == bytes(16)


def test_a_later_versions_settings_are_refused(written):
    written.down()
    path = written.folder / "settings.json"
    settings = path.read_text()
    path.write_text(json.dumps(json.loads(settings) | {"version": 5}))
    assert "another version of eshuf" in written.fail("cluster", "up", "--dir", written.folder)
    path.write_text(settings)


def stop_with_changed_backup(cluster, path, change):
    """Leaves a backup in place of the metadata, with `change(key, value)` for each value."""
    cluster.run("backup", path)
    backup = json.loads(path.read_text())
    entries = [[key, change(key, bytes.fromhex(value)).hex()] for key, value in backup["entries"]]
    checksum = hashlib.sha256(json.dumps(entries, separators=(",", ":")).encode()).hexdigest()
    path.write_text(json.dumps(backup | {"entries": entries, "sha256": checksum}))
    cluster.down()
    for member in cluster.etcd:
        member.wipe()


def start_and_restore(cluster, path):
    cluster.up()
    cluster.run("restore", path)


def test_a_later_versions_document_is_refused(written, tmp_path):
    [path] = written.folder.glob(f"worker-0/blobs/{written.job}/d-*")
    contents = contents_of(path.read_bytes())
    later = b"\x08\x04" + contents[2:]
    crcs = [struct.pack("<I", zlib.crc32(document)) for document in (contents, later)]
    backup = tmp_path / "backup.json"
    stop_with_changed_backup(written, backup, lambda _, value: value.replace(*crcs))
    path.write_bytes(blob_file(later))  # A running coordinator could save the document again.
    start_and_restore(written, backup)
    assert b"needs a newer eshuf" in written.request("GET", f"/v1/jobs/{written.job}/manifest").body


def test_a_later_versions_record_is_refused(written, tmp_path):
    def later(key, value):
        return b"\x08\x02" + value[2:] if key.startswith("catalog/job/") else value

    stop_with_changed_backup(written, tmp_path / "backup.json", later)
    start_and_restore(written, tmp_path / "backup.json")
    assert b"from a later eshuf" in written.request("GET", f"/v1/jobs/{written.job}").body


def test_a_later_versions_backup_is_refused(cluster, tmp_path):
    path = tmp_path / "backup.json"
    cluster.run("backup", path)
    path.write_text(json.dumps(json.loads(path.read_text()) | {"eshuf_backup": 2}))
    assert "no backup that this eshuf can read" in cluster.fail("restore", path)
