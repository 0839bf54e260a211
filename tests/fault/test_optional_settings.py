"""A cluster works with each setting that is off by default.

The read modes are tested with the faults in test_crashes.py and test_partitions.py, and
allow_unauthenticated in test_host_names.py.
"""

import pytest

from harness import Connection, run_keelkv
from harness.certificates import CertificateAuthority


@pytest.mark.parametrize(
    "name, value", [("log.min_append_interval", "300us"), ("server.busy_poll", "500us")]
)
def test_failover_loses_nothing(start_cluster, start_load, name, value):
    cluster = start_cluster(shard_count=2, worker_count=1, settings={name: value})
    load = start_load(cluster, has_site_clients=True)
    node = cluster.wait_for_primary()["node"]
    cluster.kill_nodes(node)
    load.wait_for_progress()
    cluster.start_nodes(node)
    load.finish()


def test_plaintext_clients_still_need_the_password(start_cluster, tmp_path):
    authority = CertificateAuthority(tmp_path / "certificates")
    certificate_file, key_file = authority.issue_certificate("node")
    (tmp_path / "password").write_text("secret\n")
    cluster = start_cluster(
        settings={
            # The configuration takes this for a host name, but it resolves to 127.0.0.1.
            "data_nodes.bind_host": '"127.1"',
            "security.allow_plaintext_clients": "true",
            "security.password_file": tmp_path / "password",
            "security.peer_tls.ca_file": authority.certificate_file,
            "security.peer_tls.certificate_file": certificate_file,
            "security.peer_tls.key_file": key_file,
        }
    )
    with Connection(cluster.wait_for_primary()["address"]) as client:
        commands = [("GET", "key"), ("AUTH", "secret"), ("SET", "key", "value"), ("GET", "key")]
        refusal, *replies = client.execute_pipeline(commands)
    assert (refusal.code, replies) == ("NOAUTH", ["OK", "OK", "value"])

    path = tmp_path / "refused.toml"
    text = (cluster.directory / "keelkv.toml").read_text()
    path.write_text(text.replace("allow_plaintext_clients = true", ""))
    error = run_keelkv("data-node", "--config", path, "--name", "data-a1", check=False).stderr
    assert "allow_plaintext_clients" in error
