"""No tool or node exposes a password, and a bad certificate is refused or reported."""

import os
import re
import signal
import socket
import ssl
import subprocess

import pytest

from harness import KEELKV, REPOSITORY_ROOT, Connection, run_keelkv, wait_until
from harness.certificates import CertificateAuthority
from harness.metrics import get_metrics_address, read_metrics

TLS_HANDSHAKE_RECORD = b"\x16"
EXPIRY_METRIC = "keelkv_certificate_expiry_timestamp_seconds"


@pytest.fixture
def authority(tmp_path):
    return CertificateAuthority(tmp_path / "certificates")


def make_tls_settings(section, certificate_file, key_file):
    return {
        f"security.{section}.certificate_file": certificate_file,
        f"security.{section}.key_file": key_file,
    }


@pytest.mark.parametrize("command", ["cluster status", "export unused.rdb", "bench"])
def test_client_certificate_option_selects_tls(command, authority, tmp_path):
    certificate_file, key_file = authority.issue_certificate("client")
    (tmp_path / "password").write_text("secret\n")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(30)
        arguments = [
            *("--address", f"127.0.0.1:{listener.getsockname()[1]}", "--password-file", "password"),
            *("--tls-certificate-file", certificate_file, "--tls-key-file", key_file),
        ]
        with subprocess.Popen([KEELKV, *command.split(), *arguments], cwd=tmp_path) as process:
            try:
                with listener.accept()[0] as connection:
                    assert connection.recv(1) == TLS_HANDSHAKE_RECORD
            finally:
                process.kill()


def test_client_port_beyond_loopback_needs_tls_or_permission(tmp_path):
    example = (REPOSITORY_ROOT / "deploy" / "keelkv.example.toml").read_text()
    plaintext = re.sub(r"(?m)^\[security.client_tls\]\n(.+\n)+", "", example)
    allowed = plaintext.replace("[security]\n", "[security]\nallow_plaintext_clients = true\n")
    path = tmp_path / "keelkv.toml"
    for text, is_refused in [(example, False), (plaintext, True), (allowed, False)]:
        path.write_text(text)
        # The unknown name stops the node after it has accepted the file.
        error = run_keelkv("data-node", "--config", path, "--name", "unknown", check=False).stderr
        assert ("allow_plaintext_clients" if is_refused else "its data nodes are") in error


@pytest.mark.parametrize("node_name", ["data-a1", "log-a1"])
def test_bad_certificate_is_refused_and_expiry_is_reported(node_name, start_cluster, authority):
    settings = make_tls_settings("peer_tls", *authority.issue_certificate("node"))
    settings["security.peer_tls.ca_file"] = authority.certificate_file
    cluster = start_cluster(settings=settings)
    pid = cluster.get_node(node_name)["pid"]
    log_path = next(cluster.directory.rglob(f"{node_name}.log"))
    metrics_address = get_metrics_address(cluster, node_name)
    first_expiry_s = read_metrics(metrics_address)[EXPIRY_METRIC]

    for cause, replace_certificate in {
        "has expired": lambda: authority.expire_certificate("node"),
        "mismatch": lambda: authority.issue_certificate("node", address="127.0.0.2"),
        "allow clientAuth": lambda: authority.issue_certificate("node", usage="serverAuth"),
        "allow serverAuth": lambda: authority.issue_certificate("node", usage="clientAuth"),
    }.items():
        replace_certificate()
        os.kill(pid, signal.SIGHUP)
        wait_until(lambda: cause in log_path.read_text(), f"the node logs {cause!r}")
        assert read_metrics(metrics_address)[EXPIRY_METRIC] == first_expiry_s
    cluster.run_cluster("snapshot")
    cluster.wait_until_healthy()

    authority.issue_certificate("node", day_count=3)
    os.kill(pid, signal.SIGHUP)
    wait_until(lambda: read_metrics(metrics_address)[EXPIRY_METRIC] < first_expiry_s, "it reloads")
    problem = f"{node_name}: a TLS certificate expires in"
    wait_until(lambda: problem in str(cluster.get_status()["problems"]), "a problem is reported")


def test_client_port_keeps_its_certificate_if_the_new_one_is_not_for_servers(
    start_cluster, authority
):
    files = authority.issue_certificate("port", usage="serverAuth")
    settings = make_tls_settings("client_tls", *files)
    settings |= make_tls_settings("peer_tls", *authority.issue_certificate("node"))
    settings["security.peer_tls.ca_file"] = authority.certificate_file
    cluster = start_cluster(settings=settings)
    authority.issue_certificate("port", usage="clientAuth")
    os.kill(cluster.get_node("data-a1")["pid"], signal.SIGHUP)
    log_path = next(cluster.directory.rglob("data-a1.log"))
    wait_until(lambda: "does not allow serverAuth" in log_path.read_text(), "the node refuses it")


def test_documented_certificates_and_user_work(start_cluster, tmp_path):
    manual = next(REPOSITORY_ROOT.glob("docs/**/security.md")).read_text()
    commands = re.search(r"```sh\n(openssl .*?)```", manual, re.DOTALL)[1]
    commands = commands.replace("DNS:data-a1.example.net", "IP:127.0.0.1")
    subprocess.run(["sh", "-ec", commands], cwd=tmp_path, check=True, capture_output=True)
    settings = {"security.peer_tls.ca_file": tmp_path / "ca.crt"}
    for section in ("client_tls", "peer_tls"):
        settings |= make_tls_settings(section, tmp_path / "node.crt", tmp_path / "node.key")
    cluster = start_cluster(settings=settings)
    context = ssl.create_default_context(cafile=tmp_path / "ca.crt")
    context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default from Python 3.13.
    with Connection(cluster.wait_for_primary()["address"], tls_context=context) as client:
        client.execute(*re.search(r"(?m)^ACL SETUSER game .*", manual)[0].split())
        client.execute("AUTH", "game", "PASSWORD")
        request = "IDEMPOTENT {player:7}:match-91 HINCRBY {player:7}:items gold 50"
        assert client.execute(*request.split()) == 50


@pytest.mark.parametrize("is_authority_shared", [True, False])
def test_application_certificate_has_no_peer_access(
    is_authority_shared, start_cluster, authority, tmp_path
):
    node_files = authority.issue_certificate("node")
    client_authority = (
        authority if is_authority_shared else CertificateAuthority(tmp_path / "other")
    )
    settings = make_tls_settings("peer_tls", *node_files)
    settings |= make_tls_settings("client_tls", *node_files)
    settings["security.peer_tls.ca_file"] = authority.certificate_file
    cluster = start_cluster(settings=settings)
    path = cluster.directory / "keelkv.toml"
    text = path.read_text()
    # `keelkv local up` presents no client certificate, so they become necessary only now.
    setting = f'[security.client_tls]\nca_file = "{client_authority.certificate_file}"'
    assert "[security.client_tls]" in text
    path.write_text(text.replace("[security.client_tls]", setting))
    cluster.kill_nodes("a", "b", "c")
    cluster.start_nodes("a", "b", "c")

    def has_peer_access(certificate_file, key_file):
        tool_path = tmp_path / "tool.toml"
        tool_text = text.replace(str(node_files[0]), str(certificate_file))
        tool_path.write_text(tool_text.replace(str(node_files[1]), str(key_file)))
        return_codes = {
            run_keelkv(*command.split(), "--config", tool_path, check=False).returncode
            for command in ("quarantine list --name log-a1", "cluster status")
        }
        return {(0,): True, (1,): False}.get(tuple(return_codes))

    wait_until(lambda: has_peer_access(*node_files), "the nodes accept their own certificate")
    assert has_peer_access(*client_authority.issue_certificate("game", usage="clientAuth")) is False
    other_files = authority.issue_certificate("other", address="127.0.0.2")
    assert has_peer_access(*other_files) is not is_authority_shared

    added_node = 'name = "log-a2"\nrole = "log"\nsite = "a"\nhost = "127.0.0.2"\npeer_port = 6900'
    path.write_text(f'{path.read_text()}\n[[nodes]]\n{added_node}\ndirectory = "log-a2"\n')
    wait_until(lambda: has_peer_access(*other_files), "running nodes accept an added one")


def test_tools_take_the_authority_from_the_environment_or_name_tls(
    start_cluster, authority, monkeypatch
):
    files = authority.issue_certificate("node")
    settings = make_tls_settings("client_tls", *files) | make_tls_settings("peer_tls", *files)
    settings["security.peer_tls.ca_file"] = authority.certificate_file
    address = start_cluster(settings=settings).address
    for command in ("cluster status", "export unused.rdb", "bench"):
        result = run_keelkv(*command.split(), "--address", address, check=False)
        assert "--tls-ca-file" in result.stderr, command
    monkeypatch.setenv("KEELKV_TLS_CA_FILE", str(authority.certificate_file))
    run_keelkv("cluster", "status", "--address", address)
