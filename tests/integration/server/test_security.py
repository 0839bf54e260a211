"""Tests authentication, ACL users and TLS."""

import os
import signal
import ssl

import pytest

from harness import Connection, ReplyError, wait_until
from harness.certificates import CertificateAuthority


def try_authenticate(connection, *credentials):
    return connection.execute_pipeline([("AUTH", *credentials)]) == ["OK"]


def test_user_is_limited_to_its_commands_keys_and_channels(connect, client, tag):
    rules = ["on", ">secret", f"~{tag}own*", f"%R~{tag}shared", "&chat", "+@all", "-@dangerous"]
    client.execute("ACL", "SETUSER", "player", *rules)
    player = connect()
    player.execute("AUTH", "player", "secret")
    allowed = [("SET", f"{tag}own", 1), ("GET", f"{tag}shared"), ("PUBLISH", "chat", "x")]
    assert player.execute_pipeline(allowed) == ["OK", None, 0]
    denied = [
        ("SET", f"{tag}shared", 1),
        ("GET", f"{tag}other"),
        ("SORT", f"{tag}own", "GET", f"{tag}*"),
        ("IDEMPOTENT", f"{tag}own-token", "DEL", f"{tag}shared"),
        ("SUBSCRIBE", "other"),
        ("FLUSHALL",),
        ("KEELKV", "STATUS"),
        ("ACL", "SETUSER", "player", "allkeys"),
    ]
    assert {reply.code for reply in player.execute_pipeline(denied)} == {"NOPERM"}
    with pytest.raises(ReplyError, match="ACL failure in script"):
        player.execute("EVAL", "return redis.call('GET', ARGV[1])", 0, f"{tag}other")
    assert client.execute("ACL", "LOG", 1)[0][5] == f"{tag}other"


def test_user_exists_on_every_node_until_it_is_deleted(shared_cluster, connect, client):
    client.execute("ACL", "SETUSER", "temporary", "on", ">secret", "+ping")
    assert "secret" not in " ".join(client.execute("ACL", "LIST"))
    remote = connect(shared_cluster.wait_for_primary(1)["address"])
    wait_until(lambda: try_authenticate(remote, "temporary", "secret"), "the user propagates")
    assert not try_authenticate(remote, "temporary", "wrong")
    assert client.execute("ACL", "DELUSER", "temporary", "absent") == 1
    with pytest.raises(ConnectionError):
        remote.read_reply()


def test_concurrent_changes_of_one_user_are_all_kept(shared_cluster, connect, client):
    connections = [connect(address) for address in shared_cluster.seed_addresses]
    for index, connection in enumerate(connections):
        connection.send_command("ACL", "SETUSER", "contended", f"~key{index}")
    assert [connection.read_reply() for connection in connections] == ["OK"] * 3
    wait_until(
        lambda: len(client.execute("ACL", "GETUSER", "contended")[7].split()) == 3,
        "the user has three key patterns",
    )


def test_password_is_required_and_users_survive_a_restart(start_cluster, tmp_path):
    password_file = tmp_path / "password"
    password_file.write_text("root-secret\n")
    cluster = start_cluster(settings={"security.password_file": password_file})
    with cluster.connect_to_primary() as client:
        commands = [("GET", "key"), ("KEELKV", "STATUS"), ("HELLO", 3), ("CLUSTER", "NODES")]
        assert {reply.code for reply in client.execute_pipeline(commands)} == {"NOAUTH"}
        replies = client.execute_pipeline([("AUTH", "root-secret"), ("SET", "key", "x" * 100_000)])
        assert replies == ["OK", "OK"]
        client.execute("ACL", "SETUSER", "game", "on", ">game-secret", "allkeys", "+@read")
    cluster.stop_cluster()
    cluster.start_cluster()
    with cluster.connect_to_primary() as client:
        client.execute("HELLO", 3, "AUTH", "game", "game-secret")
        assert client.execute("STRLEN", "key") == 100_000


def test_tls_serves_clients_and_reloads_its_certificate(start_cluster, tmp_path):
    authority = CertificateAuthority(tmp_path / "certificates")
    certificate_file, key_file = authority.issue_certificate("node")
    settings = {"security.peer_tls.ca_file": authority.certificate_file}
    for section in ("security.client_tls", "security.peer_tls"):
        settings[f"{section}.certificate_file"] = certificate_file
        settings[f"{section}.key_file"] = key_file
    cluster = start_cluster(settings=settings)
    primary = cluster.wait_for_primary()
    context = authority.create_client_context()

    def read_serial_number():
        with Connection(primary["address"], tls_context=context) as connection:
            return connection.socket.getpeercert()["serialNumber"]

    with Connection(primary["address"]) as plain_client, pytest.raises((OSError, ValueError)):
        plain_client.execute("PING")
    with pytest.raises(ssl.SSLCertVerificationError):
        Connection(primary["address"], tls_context=ssl.create_default_context())
    with Connection(primary["address"], tls_context=context) as client:
        first_serial_number = read_serial_number()
        authority.issue_certificate("node")
        os.kill(cluster.get_node(primary["node"])["pid"], signal.SIGHUP)
        wait_until(lambda: read_serial_number() != first_serial_number, "the node reloads")
        assert client.execute("SET", "key", "x" * 100_000) == "OK"


def connect_with_flag(connect, client, flag):
    client.execute("ACL", "SETUSER", flag, "on", ">secret", "allkeys", "+@all", flag)
    assert flag in client.execute("ACL", "GETUSER", flag)[1]
    connection = connect()
    connection.execute("AUTH", flag, "secret")
    return connection


def test_requiretoken_refuses_writes_without_a_token(connect, client, tag):
    player = connect_with_flag(connect, client, "requiretoken")
    key = f"{tag}gold"
    script = ("EVAL", "return redis.call('INCR', KEYS[1])", 1, key)
    assert {reply.code for reply in player.execute_pipeline([("INCR", key), script])} == {"NOPERM"}
    assert player.execute_pipeline([("MULTI",), ("INCR", key), ("EXEC",)])[-1].code == "EXECABORT"
    assert player.execute_pipeline([("MULTI",), ("GET", key), ("EXEC",)])[-1] == [None]
    assert player.execute("IDEMPOTENT", f"{tag}first", *script) == 1
    block = [("MULTI",), ("IDEMPOTENT", f"{tag}second"), ("INCR", key), ("EXEC",)]
    assert player.execute_pipeline(block)[-1] == ["OK", 2]
    client.execute("ACL", "SETUSER", "requiretoken", "optionaltoken")
    assert player.execute("INCR", key) == 3


def test_requirewatch_aborts_a_writing_transaction_without_a_watch(connect, client, tag):
    player = connect_with_flag(connect, client, "requirewatch")
    key = f"{tag}gold"
    block = [("MULTI",), ("INCR", key), ("EXEC",)]
    assert player.execute_pipeline(block)[-1].code == "EXECABORT"
    assert player.execute_pipeline([("MULTI",), ("GET", key), ("EXEC",)])[-1] == [None]
    assert player.execute_pipeline([("WATCH", key), *block])[-1] == [1]
    assert player.execute("INCR", key) == 2
    client.execute("ACL", "SETUSER", "requirewatch", "optionalwatch")
    assert player.execute_pipeline(block)[-1] == [3]
