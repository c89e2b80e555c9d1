"""The planted bugs take long to run, so this tells early if a change has left one behind."""

import subprocess

from harness import ROOT


def test_every_planted_bug_still_applies():
    def applies(patch):
        command = ["patch", "--dry-run", "--force", "--quiet", "--strip=1", f"--input={patch}"]
        return subprocess.run(command, cwd=ROOT).returncode == 0

    patches = sorted(ROOT.glob("sim/planted/*.patch"))
    assert patches
    assert [patch.name for patch in patches if not applies(patch)] == []
