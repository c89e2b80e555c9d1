"""A load waits for its standard input even after it has been refused."""

import fcntl
import random
import subprocess
import termios

from open_bugs import open_bug, the_bug, within

from harness import Team, wait_until


def send_and_await_reading(pipe, data):
    pipe.write(data)
    pipe.flush()
    wait_until(lambda: not any(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4))), "the pipe is empty")


@open_bug("a read of a pipe cannot be cancelled, and the load waits for it to return")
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
        has_ended = within(10, lambda: load.poll() is not None)
        assert b"quota" in load.communicate()[1]
    with the_bug():
        assert has_ended
