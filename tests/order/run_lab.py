"""Makes each epoch of a run both on a cluster and on one machine."""

import eshuf
from harness import Team, new_name, write_records

SEED = "42"


def lines(words):
    return [f"{word}\n".encode() for word in words]


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def save(cluster, job, folder):
    """Leaves the job's recipe in the folder, removes the job, and returns its files."""
    (folder / "recipe.json").write_bytes(cluster.run("recipe", job))
    cluster.run("get", job, "-o", folder / "first")
    cluster.run("rm", job)
    return files_in(folder / "first")


class Lab:
    """A team whose datasets are named like their files, so that one list serves both commands."""

    def __init__(self, cluster, folder):
        name = new_name()
        self.team = Team(cluster, name, cluster.json("team", "add", name)["token"])
        self.client = eshuf.Client(cluster.url, self.team.token)
        self.folder = folder

    def run(self, *arguments, **options):
        return self.team.run(*arguments, cwd=self.folder, **options)

    def add(self, *flags, **sources):
        for name, records in sources.items():
            write_records(self.folder / name, records)
            self.run("dataset", "add", name, name, *flags)

    def listing(self, excluded):
        return write_records(self.folder / new_name(), lines(f"{of}:{i}" for of, i in excluded))

    def make(self, names, *flags, alone=(), audit=()):
        """The job and its bytes, once one machine has made the same files and audits pass."""
        job = self.run("submit", *names, "--seed", SEED, *flags, "--wait").decode().strip()
        got, self.out = self.folder / new_name(), self.folder / new_name()
        self.run("get", job, "-o", got)
        self.run(
            "shuffle", *names, "-o", self.out, "--seed", SEED, "--several-sets", *flags, *alone
        )
        same = files_in(got) == files_in(self.out)
        assert same, "the cluster and one machine differ"
        self.run("verify", job)
        self.run("audit", job)
        self.run("audit", self.out, *audit, "--input", *names)
        return job, self.run("cat", job)

    def expect(self, records, names, *flags, **options):
        job, output = self.make(names, *flags, **options)
        same = output == b"".join(records)
        assert same, "the output differs from the reference"
        return job

    def refusals(self, *arguments):
        for command in ["submit"], ["shuffle", "-o", "refused"]:
            yield self.team.fail(*command, *arguments, cwd=self.folder)
        assert not (self.folder / "refused").exists()
