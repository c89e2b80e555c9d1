"""A load whose standard input is idle."""

import fcntl
import random
import subprocess
import termios

from harness import Team, wait_until


def send_and_await_reading(pipe, data):
    pipe.write(data)
    pipe.flush()
    wait_until(lambda: not any(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4))), "the pipe is empty")


def test_a_refused_load_ends_while_its_pipe_is_idle(start_cluster):
    cluster = start_cluster(workers=1, coordinators=1)
    team = Team(cluster, "a", cluster.json("team", "add", "a", "--max-stored=1GB")["token"])

    def stored_bytes():
        return team.json("team", "list")["teams"][0]["stored_bytes"]

    with team.start("dataset", "add", "data", "-", "--format=lines", stdin=subprocess.PIPE) as load:
        lines = (random.randbytes(5000).hex().encode() + b"\n" for _ in range(3000))
        send_and_await_reading(load.stdin, b"".join(lines))
        wait_until(lambda: stored_bytes() > 20e6, "the load counts")
        # Once it has taken a part of a line, the load is sure to be in a read.
        send_and_await_reading(load.stdin, b"x")
        cluster.run("team", "set", "a", "--max-stored=10MB")
        # It is renewed every 2 s, and the first renewal is refused.
        wait_until(lambda: load.poll() is not None, "the load ends")
        assert b"quota" in load.communicate()[1]
