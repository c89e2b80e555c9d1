"""A certificate that begins later."""

import datetime

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from nodes import make_certificate
from s3_server import Proxy

from harness import wait_until


def valid_from_tomorrow(certificate, key):
    old = x509.load_pem_x509_certificate(certificate.read_bytes())
    begin = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
    new = x509.CertificateBuilder(
        old.issuer,
        old.subject,
        old.public_key(),
        old.serial_number,
        begin.replace(tzinfo=None),
        begin.replace(tzinfo=None) + datetime.timedelta(days=30),
        list(old.extensions),
    ).sign(serialization.load_pem_private_key(key.read_bytes(), None), None)
    certificate.write_bytes(new.public_bytes(serialization.Encoding.PEM))


def test_health_names_a_certificate_that_is_not_yet_valid(make_nodes, tmp_path):
    nodes = make_nodes(named=1)
    certificate, key = make_certificate(tmp_path, nodes.host(0))
    nodes.launch(0, "--tls-cert", certificate, "--tls-key", key)
    url = f"https://{nodes.host(0)}:7400"
    nodes.environment |= {"ESHUF_URL": url, "SSL_CERT_FILE": str(certificate)}
    (tmp_path / "early").mkdir()
    early, early_key = make_certificate(tmp_path / "early", nodes.host(1))
    valid_from_tomorrow(early, early_key)
    place = ["--listen", nodes.host(1), "--advertise", nodes.host(1)]
    nodes.launch(1, *place, "--tls-cert", early, "--tls-key", early_key)
    nodes.await_workers(2)
    wait_until(lambda: b"not yet valid" in nodes.attempt("health").stdout, "health says so")
    assert nodes.attempt("health").returncode != 0


def test_a_command_outlasts_an_outage_beside_a_certificate_that_it_does_not_trust(
    make_nodes, tmp_path
):
    nodes = make_nodes(named=1)
    certificate, key = make_certificate(tmp_path, nodes.host(0))
    nodes.launch(0, "--tls-cert", certificate, "--tls-key", key)
    url = f"https://{nodes.host(0)}:7400"
    nodes.environment |= {"ESHUF_URL": url, "SSL_CERT_FILE": str(certificate)}
    nodes.await_workers(1)
    (tmp_path / "other").mkdir()
    with Proxy(upstream=None) as untrusted:
        untrusted.use_tls(tmp_path / "other")
        callers = []
        untrusted.verify_request = lambda _, address: callers.append(address) or True
        alone = nodes.environment | {"ESHUF_URL": untrusted.url}
        assert "not trusted" in nodes.fail("jobs", env=alone)

        (coordinator,) = nodes.processes(0, "coordinators")
        coordinator.pause()
        callers.clear()
        both = nodes.environment | {"ESHUF_URL": f"{untrusted.url},{url}"}
        with nodes.start("jobs", env=both) as command:
            wait_until(lambda: len(callers) > 1, "it was greeted, and then asked")
            coordinator.resume()
            assert command.wait() == 0, command.stderr.read()
        untrusted.shutdown()
