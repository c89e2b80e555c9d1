"""The blocks of an upload are reclaimed only while none of its parts is loading."""

import random
import subprocess

from open_bugs import open_bug, the_bug, within

from harness import Team, wait_until


@open_bug("the healer passes over an upload that any load still writes")
def test_a_refused_parts_blocks_go_while_another_part_loads(start_cluster):
    def has_blocks(part):
        return any(cluster.workers[0].dir.glob(f"blobs/*/block-{part}-*"))

    def lines(count):
        return b"".join(random.randbytes(5000).hex().encode() + b"\n" for _ in range(count))

    cluster = start_cluster(workers=1, coordinators=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored=60MB")["token"])
    add = "dataset", "add", "data", "-", "--format=lines"
    with team.start(*add, "--part=0/2", stdin=subprocess.PIPE) as first:
        try:
            first.stdin.write(lines(3000))
            wait_until(lambda: has_blocks(0), "the first part has blocks")
            pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
            with team.start(*add, "--part=1/2", **pipes) as second:
                second.stdin.write(lines(2000))
                wait_until(lambda: has_blocks(1), "the second part has blocks")
                assert b"quota" in second.communicate(lines(6000))[1]
            with the_bug():
                assert within(10, lambda: not has_blocks(1))
        finally:
            first.kill()
