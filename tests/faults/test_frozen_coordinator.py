"""The Python package beside a coordinator that takes connections and answers nothing."""

import socket

from eshuf import Client
from eshuf.net import api


def test_opening_a_committed_epoch_gives_a_frozen_coordinator_no_long_poll(
    cluster, name, monkeypatch
):
    def noting(url, timeout_seconds, *arguments):
        if url.startswith(frozen_url):
            timeouts.append(timeout_seconds)
        return request(url, timeout_seconds, *arguments)

    cluster.run("dataset", "add", name, "-", input=b"a\n")
    job = cluster.shuffle(name, "--seed=1")
    request, timeouts = api.request, []
    monkeypatch.setattr(api, "request", noting)
    monkeypatch.setattr(api.random.SystemRandom, "shuffle", lambda *_: None)
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        frozen_url = f"http://127.0.0.1:{frozen.getsockname()[1]}"
        client = Client(f"{frozen_url},{cluster.url}", cluster.environment["ESHUF_TOKEN"])
        assert list(client.job(job).wait()) == [b"a\n"]
    assert timeouts == [5]
