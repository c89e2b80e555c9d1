"""The .deb, the tarball and the wheels work away from the checkout."""

import gzip
import itertools
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import made_up
import reference
from harness import BINARY, ROOT, assert_output, wait_until, write_records

# RHEL 9 has these, and Ubuntu 22.04 the same or later ones.
NEWEST_SYMBOLS = {"GLIBC": "2.34", "GLIBCXX": "3.4.29", "CXXABI": "1.3.13", "OPENSSL": "3.0.0"}
SYSTEMS_LIBRARIES = {"libc", "libcrypto", "libgcc_s", "libm", "libssl", "libstdc++"}


def output_of(*command, **options):
    return subprocess.run(command, check=True, capture_output=True, text=True, **options).stdout


def pack(generator, folder):
    output_of("cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-G", generator, cwd=folder)
    [package] = folder.glob("eshuf*")
    return package


def assert_runs_a_job(prefix, start_cluster, folder):
    cluster = start_cluster(binary=prefix / "bin/eshuf")
    for process in cluster.etcd + cluster.workers:
        assert output_of("readlink", f"/proc/{process.pid}/exe").startswith(str(prefix))
    records = made_up.typical(1000)
    cluster.run("dataset", "add", "data", write_records(folder / "data.txt", records))
    cluster.run("get", cluster.shuffle("data", "--seed", 1), "-o", folder / "epoch")
    assert_output(folder / "epoch", records, seed=1)
    return cluster


def assert_needs_only_old_libraries(folder):
    def numbers(version):
        return [*map(int, version.split("."))]

    libraries = re.findall(r"(\S+)\.so\S* => (.*) \(", output_of("ldd", folder / "eshuf"))
    assert {name for name, path in libraries if not path.startswith(str(folder))} == (
        SYSTEMS_LIBRARIES
    )
    symbols = output_of("objdump", "-T", *folder.glob("e*"), *folder.glob("lib*"))
    needed = re.findall(rf"\*UND\*.*\(({'|'.join(NEWEST_SYMBOLS)})_([\d.]+)\) +(\S+)", symbols)
    assert {library for library, _, _ in needed} == set(NEWEST_SYMBOLS)
    assert [each for each in needed if numbers(each[1]) > numbers(NEWEST_SYMBOLS[each[0]])] == []


def test_the_deb_runs_a_job_and_depends_on_its_libraries(tmp_path, start_cluster):
    package = pack("DEB", tmp_path)
    output_of("dpkg", "-x", package, tmp_path / "root")
    assert not list(tmp_path.glob("root/**/*.so*"))
    depends = output_of("dpkg-deb", "--field", package, "Depends")
    for library in ("libc6", "libfmt9", "libisal2", "libprotobuf-lite32", "libssl3", "libzstd1"):
        assert library in depends
    assert_runs_a_job(tmp_path / "root/usr", start_cluster, tmp_path)


def test_the_tarball_runs_a_job_with_the_libraries_that_it_brings(tmp_path, start_cluster):
    prefix = tmp_path / "any folder"
    prefix.mkdir()
    output_of("tar", "-xf", pack("TGZ", tmp_path), "-C", prefix, "--strip-components=1")
    assert_needs_only_old_libraries(prefix / "lib/eshuf")
    assert_runs_a_job(prefix, start_cluster, tmp_path)
    manual = prefix / "share/doc/eshuf"
    for page in [*manual.glob("*.md"), *manual.glob("docs/**/*.md")]:
        for link in re.findall(r"\]\(([^)#:]+)[)#]", page.read_text()):
            assert (page.parent / link).exists(), f"{page.name} links to {link}"


def test_the_wheel_is_whole_and_has_the_programs_version(eshuf, tmp_path):
    output_of(ROOT / "scripts/wheel", tmp_path)
    [wheel] = tmp_path.glob("*.whl")
    assert wheel.name.split("-")[:2] == eshuf.run("--version").decode().split()
    script = "import eshuf; print(eshuf.__file__)"
    imported = output_of(sys.executable, "-c", script, env={"PYTHONPATH": wheel}, cwd=tmp_path)
    assert imported.startswith(str(wheel))


@pytest.fixture(scope="module")
def from_pip(tmp_path_factory):
    """A new environment of the oldest Python, in which pip has chosen between the two wheels."""
    python = BINARY.parent / "oldest-python/bin/python"
    if not python.exists():
        pytest.skip("scripts/test had no micromamba")
    folder = tmp_path_factory.mktemp("pip")
    output_of(ROOT / "scripts/wheel", folder / "wheels", BINARY.parent)
    prefix = folder / "any environment"
    output_of(python, "-m", "venv", "--system-site-packages", prefix)
    output_of(prefix / "bin/pip", "install", "--no-index", "-f", folder / "wheels", "eshuf")
    yield prefix
    shutil.rmtree(folder)


def test_pip_installs_a_program_that_runs_a_job_and_a_package_that_reads_it(
    from_pip, tmp_path, start_cluster
):
    assert_needs_only_old_libraries(from_pip / "lib/python3.10/site-packages/eshuf_program")
    cluster = assert_runs_a_job(from_pip, start_cluster, tmp_path)
    script = """if True:
        import eshuf, sys
        job = eshuf.Client().submit(["data"], seed=2)
        for epoch in job.wait(), eshuf.open_folder("epoch"):
            sys.stdout.buffer.writelines(epoch)
    """
    read = subprocess.check_output(
        [from_pip / "bin/python", "-I", "-c", script], env=cluster.environment, cwd=tmp_path
    )
    records = made_up.typical(1000)
    assert read == b"".join(reference.shuffle(records, 2) + reference.shuffle(records, 1))


def test_the_program_from_pip_takes_arrow_from_a_pyarrow_of_its_version(from_pip, tmp_path):
    pyarrow, parquet = map(pytest.importorskip, ("pyarrow", "pyarrow.parquet"))
    parquet.write_table(pyarrow.table({"n": range(10)}), tmp_path / "a.parquet")

    def shuffle(site):
        command = [from_pip / "bin/eshuf", "shuffle", "a.parquet", "-o", "out", "--seed", "42"]
        options = {"env": os.environ | {"PYTHONPATH": site}, "cwd": tmp_path, "text": True}
        return subprocess.run(command, capture_output=True, **options)

    other = tmp_path / "other/pyarrow"
    for name in "__init__.py", "libparquet.so.1900":
        write_records(other / name, [])
    for site in "", other.parent:
        assert f"pip install pyarrow=={pyarrow.__version__}" in shuffle(site).stderr
    shutil.rmtree(other)

    # PyPI's package has the libraries inside it, and conda's in the environment's `lib`.
    write_records(other / "__init__.py", [])
    for library in (BINARY.parent / "arrow/lib").glob("*.so*"):
        (other / library.name).symlink_to(library)
    for site in other.parent, Path(pyarrow.__file__).parents[1]:
        result = shuffle(site)
        assert result.returncode == 0, result.stderr
        assert parquet.read_table(tmp_path / "out")["n"].to_pylist() == reference.shuffle(
            [*range(10)], 42
        )
        shutil.rmtree(tmp_path / "out")


def help_texts(eshuf, path=()):
    """The words and the --help of each command that has no subcommands."""
    text = eshuf.run(*path, "--help").decode()
    children = re.findall(r"^  (\w+)", text.partition("Subcommands:")[2], re.MULTILINE)
    if not children:
        yield path, text
    for child in children:
        yield from help_texts(eshuf, (*path, child))


def test_the_man_page_has_every_command_and_flag(eshuf):
    source = gzip.decompress((BINARY.parent / "packaging/eshuf.1.gz").read_bytes()).decode()
    command = ["groff", "-man", "-Tascii", "-ww", "-P-cbou", "-rLL=500n"]
    page = subprocess.run(command, input=source, capture_output=True, text=True, check=True)
    assert page.stderr == ""
    sections = re.split(r"^   eshuf ", page.stdout, flags=re.MULTILINE)
    for path, text in help_texts(eshuf):
        [section] = [s for s in sections if tuple(s.split()[: len(path)]) == path]
        for flag in set(re.findall(r"--[a-z-]+", text)) - {"--help"}:
            assert flag in section


@pytest.mark.parametrize(
    ("typed", "offered"),
    [
        ("eshuf sh", ["shuffle", "show", "share"]),
        ("eshuf dataset ", ["add", "list", "rm", "keep"]),
        ("eshuf dataset add web files --in", ["--in-place"]),
        ("eshuf cluster status --d", ["--dir"]),
        ("eshuf shuffle status --sc", ["--scratch"]),
        ("eshuf shuffle ", []),
    ],
)
def test_bash_completes_commands_and_their_flags(typed, offered):
    script = 'source "$0"; COMP_WORDS=("$@") COMP_CWORD=$(($# - 1)); _eshuf; echo "${COMPREPLY[@]}"'
    completion = BINARY.parent / "packaging/eshuf.bash"
    assert output_of("bash", "-c", script, completion, *typed.split(" ")).split() == offered


def test_the_slurm_script_gives_a_requeued_job_a_new_folder_and_flags_their_defaults(tmp_path):
    for name, text in {"scontrol": "echo a", "srun": 'printf "%s\\n" "$@"'}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)

    def node(*flags, **more):
        job = {"SLURM_JOB_ID": "42", "SLURM_JOB_NODELIST": "a", "SLURM_CPUS_ON_NODE": "1"}
        words = subprocess.check_output(
            ["bash", ROOT / "packaging/eshuf.sbatch", "secret", "local", "--plain-http", *flags],
            env={"PATH": f"{tmp_path}:/usr/bin:/bin"} | job | more,
            text=True,
        ).splitlines()
        return dict(itertools.pairwise(words))

    assert node()["--dir"] != node(SLURM_RESTART_COUNT="1")["--dir"]
    assert (node()["--drain-on-term"], node()["--forget-after"]) == ("840", "5m")
    assert node("--forget-after", "2h")["--forget-after"] == "2h"  # The last one counts.
    assert "export ESHUF_URL=http://a:7400" in node()
    for flags in ["--port", "8400"], ["--port=8400"]:
        assert "export ESHUF_URL=http://a:8400" in node(*flags, "--workers=2")


@pytest.mark.parametrize("warned", [False, True])
def test_the_slurm_script_announces_the_stop_before_it_ends_the_nodes(tmp_path, warned):
    log = tmp_path / "log"
    programs = {
        "scontrol": "echo a",
        "srun": f"trap 'echo ended >>{log}; exit 7' TERM; echo began >>{log}\n"
        "while sleep 0.05; do :; done",
        "eshuf": f'[ $1 = token ] && echo T || echo "$* $ESHUF_URL $ESHUF_TOKEN" >>{log}',
    }
    for name, text in programs.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{text}\n")
        (tmp_path / name).chmod(0o755)
    job = {"SLURM_JOB_ID": "42", "SLURM_JOB_NODELIST": "a", "SLURM_CPUS_ON_NODE": "1"}
    command = ["bash", ROOT / "packaging/eshuf.sbatch", "secret", "local", "--plain-http"]
    with subprocess.Popen(command, env={"PATH": f"{tmp_path}:/usr/bin:/bin"} | job) as script:
        wait_until(log.exists, "the nodes run")
        if warned:
            script.send_signal(signal.SIGUSR1)
            wait_until(lambda: "stop" in log.read_text(), "the stop is announced")
        script.terminate()
    stops = ["cluster stop http://a:7400 T"] * (1 + warned)
    assert (log.read_text().splitlines(), script.returncode) == (["began", *stops, "ended"], 7)
