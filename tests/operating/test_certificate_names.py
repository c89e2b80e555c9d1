"""`health` judges a certificate's name as clients do."""

import subprocess

import pytest

from harness import wait_until


def certify(path, *names):
    request = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", *names]
    subprocess.run([*request, "-out", path, "-keyout", f"{path}.key"], check=True)
    return "--tls-cert", path, "--tls-key", f"{path}.key"


@pytest.mark.parametrize("entry", ["DNS", "IP"])
def test_an_address_needs_an_entry_for_addresses(make_nodes, tmp_path, entry):
    nodes = make_nodes(named=1)
    for index, kind in enumerate(["IP", entry]):
        host = nodes.host(index)
        names = "-subj", f"/CN={host}", "-addext", f"subjectAltName={kind}:{host}"
        nodes.launch(
            index,
            "--listen",
            host,
            "--advertise",
            host,
            *certify(tmp_path / f"{index}.pem", *names),
        )
    nodes.environment["ESHUF_URL"] = f"https://{nodes.host(0)}:7400"
    nodes.environment["SSL_CERT_FILE"] = str(tmp_path / "0.pem")
    nodes.await_workers(2)
    wait_until(lambda: b"not been checked" not in nodes.attempt("health").stdout, "it is settled")
    assert (b"lacks the name" in nodes.attempt("health").stdout) == (entry == "DNS")
