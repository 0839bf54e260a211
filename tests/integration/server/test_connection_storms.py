"""Tests TLS session resumption, abandoned handshakes, and operators at max_clients."""

import os
import shutil
import signal
import socket
import ssl
from contextlib import ExitStack, suppress

import pytest

from harness import Connection, wait_until
from harness.certificates import CertificateAuthority
from harness.resp import split_address

HOUR_S = 3600


class MutualTlsCluster:
    """Represents a cluster whose clients need a certificate, and a client with one for a day."""

    def __init__(self, start_cluster, directory, version, has_clock_shim=False):
        authority = CertificateAuthority(directory / "authority")
        certificate_file, key_file = authority.issue_certificate("node")
        self.ca_file = shutil.copy(authority.certificate_file, directory / "clients.crt")
        self.cluster = start_cluster(
            has_clock_shim=has_clock_shim,
            settings={
                "security.client_tls.certificate_file": certificate_file,
                "security.client_tls.key_file": key_file,
                "security.client_tls.ca_file": self.ca_file,
            },
        )
        self.pid = self.cluster.get_node("data-a1")["pid"]
        self.context = authority.create_client_context()
        self.context.maximum_version = version
        self.context.load_cert_chain(*authority.issue_certificate("client", day_count=1))
        self.session = None

    def connect(self):
        """Offers the last session. Returns "resumed", "verified" or "refused"."""
        with suppress(OSError), socket.create_connection(
            split_address(self.cluster.address), 30
        ) as plain_socket, self.context.wrap_socket(
            plain_socket, server_hostname="127.0.0.1", session=self.session
        ) as tls_socket:
            tls_socket.sendall(b"PING\r\n")
            if tls_socket.recv(100):
                self.session = tls_socket.session
                return "resumed" if tls_socket.session_reused else "verified"
        return "refused"


@pytest.fixture(params=[ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3], ids=["1.2", "1.3"])
def tls_version(request):
    return request.param


@pytest.fixture
def tls(start_cluster, tmp_path, tls_version):
    return MutualTlsCluster(start_cluster, tmp_path, tls_version)


def test_session_does_not_outlive_its_authority(tls, tmp_path):
    assert [tls.connect() for _ in range(3)] == ["verified", "resumed", "resumed"]
    shutil.copy(CertificateAuthority(tmp_path / "successor").certificate_file, tls.ca_file)
    os.kill(tls.pid, signal.SIGHUP)
    wait_until(lambda: tls.connect() != "resumed", "the node has reloaded its authority")
    assert tls.connect() == "refused"


def test_session_does_not_outlive_its_client_certificate(start_cluster, tmp_path, tls_version):
    tls = MutualTlsCluster(start_cluster, tmp_path, tls_version, has_clock_shim=True)
    clock = tls.cluster.get_clocks("data-a1").wall
    clock.shift_by(23 * HOUR_S)
    assert [tls.connect() for _ in range(3)] == ["verified", "resumed", "resumed"]
    clock.shift_by(2 * HOUR_S)
    assert tls.connect() != "resumed"


def test_node_skips_handshake_of_client_that_has_left(tls):
    output = ssl.MemoryBIO()
    client = tls.context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="127.0.0.1")
    with pytest.raises(ssl.SSLWantReadError):
        client.do_handshake()
    tls.cluster.pause_nodes("data-a1")
    with socket.create_connection(split_address(tls.cluster.address), 30) as plain_socket:
        plain_socket.sendall(output.read())
        plain_socket.shutdown(socket.SHUT_WR)
        tls.cluster.resume_nodes("data-a1")
        with suppress(ConnectionResetError):
            assert plain_socket.recv(1) == b""


def test_operator_connects_at_max_clients(start_cluster):
    cluster = start_cluster(settings={"server.max_clients": 8})
    with ExitStack() as cleanup:
        for _ in range(8):
            cleanup.enter_context(Connection(cluster.address))
        with Connection(cluster.address) as client:
            client.socket.sendall(b"SET key value\r\nKEELKV STATUS\r\n")
            assert "max number of clients" in client.read_reply().message
            with pytest.raises(ConnectionError):
                client.read_reply()
        assert "data-a1" in cluster.run_cluster("status", address=cluster.address).stdout
        with Connection(cluster.address) as operator:
            operator.socket.sendall(b"*2\r\n$6\r\nkee")
            assert not operator.has_input(0.05)
            operator.socket.sendall(b"lkv\r\n$4\r\nHELP\r\n")
            assert isinstance(operator.read_reply(), list)
            assert operator.execute("EXISTS", "key") == 0
