"""Moves data between KeelKV and the packaged Redis and Valkey, as RDB files and DUMP payloads."""

import random
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from harness import (
    KEELKV,
    ClusterClient,
    Connection,
    LocalCluster,
    PortRange,
    ValkeyCluster,
    run_keelkv,
    wait_until,
)
from harness.peers import DEBIAN_REDIS, HAS_CURRENT_PEERS, HAS_FIELD_EXPIRY, REFERENCE_SERVER
from harness.recording_proxy import RecordingProxy
from harness.resp import is_listening
from harness.values import convert_pairs, read_elements

# In 2100.
DEADLINE_MS = 4_102_444_800_000
LIBRARY = "#!lua name=game\nredis.register_function('answer', function() return 42 end)"

Dataset = dict[bytes, Any]


@contextmanager
def start_server(executable: Path, directory: Path) -> Iterator[Connection]:
    """Starts a standalone server that loads and saves `directory`/dump.rdb."""
    directory.mkdir(exist_ok=True)
    ports = PortRange()
    address = f"127.0.0.1:{ports.base_port}"
    arguments = ["--bind", "127.0.0.1", "--port", str(ports.base_port), "--save", ""]
    with subprocess.Popen([executable, *arguments], cwd=directory) as process:
        try:
            wait_until(lambda: is_listening(address), f"{executable} listens")
            with Connection(address, decode=False) as connection:
                wait_until(
                    lambda: b"\nloading:0" in connection.execute("INFO"), "the file is loaded"
                )
                yield connection
        finally:
            process.kill()
            ports.release()


def make_stream_commands(key: str, size: int) -> list[Any]:
    commands: list[Any] = [
        ("XADD", key, f"{1 + index // 3}-{index % 3 * 1000}", f"f{index % 50 // 49}", "v" * 40)
        for index in range(size)
    ]
    return commands + [
        ("XGROUP", "CREATE", key, "workers", 0),
        ("XGROUP", "CREATE", key, "idle", "$"),
        ("XREADGROUP", "GROUP", "workers", "ann", "COUNT", 2, "STREAMS", key, ">"),
        ("XREADGROUP", "GROUP", "workers", "bob", "COUNT", 1, "STREAMS", key, ">"),
        ("XDEL", key, "1-1000"),
    ]


def fill_server(server: Connection, sizes: list[int], has_field_expiry: bool) -> None:
    """Writes every type with integer and text elements, which covers the server's encodings."""
    generator = random.Random(1)
    commands: list[Any] = [("FUNCTION", "LOAD", LIBRARY), ("SET", b"\0binary\xff", "")]
    commands += [("SET", f"integer:{bits}", -(1 << bits)) for bits in (6, 14, 30, 62)]
    for size in sizes:
        numbers = [generator.getrandbits(generator.randint(1, 62)) - 5000 for _ in range(size)]
        texts = [f"{number}{'x' * (number % 40)}" for number in numbers]
        pairs = [item for pair in zip(numbers, texts) for item in pair]
        commands += [
            ("SET", f"string:{size}", "".join(texts), "PXAT", DEADLINE_MS),
            ("RPUSH", f"list:{size}", *pairs, "y" * 16_378, "z" * 5000),
            ("PEXPIREAT", f"list:{size}", DEADLINE_MS + 1),
            ("SADD", f"integers:{size}", *numbers),
            ("SADD", f"set:{size}", *texts),
            ("ZADD", f"zset:{size}", *pairs, "inf", "top", -0.1, "fraction"),
            ("HSET", f"hash:{size}", *pairs),
            *make_stream_commands(f"stream:{size}", size),
        ]
        if has_field_expiry:
            commands.append(("HSET", f"expiring:{size}", *pairs))
            commands += [
                ("HPEXPIREAT", f"expiring:{size}", DEADLINE_MS + index, "FIELDS", 1, numbers[index])
                for index in (1, 2)
            ]
    for start in range(0, len(commands), 500):
        replies = server.execute_pipeline(commands[start : start + 500])
        assert not [reply for reply in replies if isinstance(reply, Exception)]


def read_stream(server: Connection, key: bytes) -> object:
    info = convert_pairs(server.execute("XINFO", "STREAM", key, "FULL", "COUNT", 0))
    groups = [convert_pairs(group) for group in info[b"groups"]]
    group_names = (b"name", b"last-delivered-id", b"entries-read", b"pending")
    # The other fields depend on the server's version.
    return [info[name] for name in (b"entries", b"last-generated-id", b"entries-added")], [
        [(name, group[name]) for name in group_names]
        + [consumer[:4] + consumer[-2:] for consumer in group[b"consumers"]]
        for group in groups
    ]


def read_value(server: Connection, key: bytes) -> object:
    match server.execute("TYPE", key):
        case b"string":
            return server.execute("GET", key)
        case b"list" | b"set" | b"zset" as type_name:
            return read_elements(server, key, type_name)
        case b"stream":
            return read_stream(server, key)
    fields = convert_pairs(server.execute("HGETALL", key))
    if not (HAS_FIELD_EXPIRY and key.startswith(b"expiring")):
        return fields
    return fields, server.execute("HPEXPIRETIME", key, "FIELDS", len(fields), *sorted(fields))


def read_dataset(server: Connection) -> Dataset:
    keys = server.execute("KEYS", "*")
    return {key: (read_value(server, key), server.execute("PEXPIRETIME", key)) for key in keys}


def read_cluster(cluster: LocalCluster) -> Dataset:
    dataset: Dataset = {}
    for shard in cluster.get_status()["shards"]:
        with Connection(cluster.wait_for_primary(shard["id"])["address"], decode=False) as primary:
            dataset |= read_dataset(primary)
    return dataset


def assert_same_data(actual: Dataset, expected: Dataset) -> None:
    assert actual.keys() == expected.keys()
    assert [key for key in expected if actual[key] != expected[key]] == []


@pytest.mark.parametrize(
    "executable", sorted({DEBIAN_REDIS, REFERENCE_SERVER}), ids=lambda path: path.name
)
def test_file_survives_import_and_export(
    executable: Path, start_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    with start_server(executable, tmp_path / "source") as source:
        # The last size is large enough to be imported in pieces.
        fill_server(source, [5, 700, 36_000], has_field_expiry=executable != DEBIAN_REDIS)
        source.execute("SAVE")
        expected = read_dataset(source)

    cluster = start_cluster(shard_count=3)
    result = run_keelkv("import", "--address", cluster.address, tmp_path / "source/dump.rdb")
    assert f"Imported {len(expected)} keys" in result.stdout
    assert_same_data(read_cluster(cluster), expected)

    (tmp_path / "target").mkdir()
    run_keelkv("export", "--address", cluster.address, tmp_path / "target/dump.rdb")
    result = run_keelkv("import", "--check", tmp_path / "target/dump.rdb")
    assert f"Checked {len(expected)} keys and 1 function libraries" in result.stdout
    if executable == DEBIAN_REDIS:
        return  # Redis 7.0 predates RDB version 11.
    with start_server(executable, tmp_path / "target") as target:
        assert_same_data(read_dataset(target), expected)
        assert target.execute("FCALL", "answer", 0) == 42


def test_slot_ranges_load_into_a_valkey_cluster(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path
) -> None:
    cluster = start_cluster(shard_count=3)
    keys = [f"key:{index}" for index in range(200)]
    with cluster.create_client() as client:
        for key in keys:
            client.execute("SET", key, key)
    export = ("export", "--address", cluster.address, "--slots")
    for slots in ("5-4", "16384", "-3", "1-2-3", "x"):
        assert (
            "is not a slot"
            in run_keelkv(*export[:-1], f"--slots={slots}", tmp_path / "x", check=False).stderr
        )
    valkey = ValkeyCluster(tmp_path / "valkey", shard_count=2)
    with valkey:
        valkey.stop_servers()
        for index, slots in enumerate(["0-99,100,101-8191", "8192-16383"]):
            path = valkey.directory / str(valkey.base_port + index) / "dump.rdb"
            run_keelkv(*export, slots, path)
            if not HAS_CURRENT_PEERS:
                # Redis 7.0 reads up to RDB version 10, which encodes strings in the same way.
                path.write_bytes(encode_file(path.read_bytes()[9:-9], b"REDIS0010"))
        valkey.restart_servers()
        with ClusterClient(valkey.addresses) as client:
            assert [client.execute("GET", key) for key in keys] == keys
        key_count = 0
        for address in valkey.addresses:
            with Connection(address) as server:
                key_count += server.execute("DBSIZE")
        assert key_count == len(keys)


def test_payloads_work_in_both_directions(cluster: LocalCluster, tmp_path: Path) -> None:
    with (
        start_server(REFERENCE_SERVER, tmp_path / "valkey") as valkey,
        Connection(cluster.wait_for_primary()["address"], decode=False) as primary,
    ):
        valkey.execute("CONFIG", "SET", "sanitize-dump-payload", "yes")
        fill_server(valkey, [5, 700], has_field_expiry=HAS_FIELD_EXPIRY)
        expected = read_dataset(valkey)
        directions = [(valkey, primary)]
        # Redis 7.0 predates RDB version 11, so KeelKV then reads its own payloads.
        directions.append((primary, valkey if HAS_CURRENT_PEERS else primary))
        for source, target in directions:
            for key, (_, deadline) in expected.items():
                payload = source.execute("DUMP", key)
                target.execute("RESTORE", key, max(deadline, 0), payload, "REPLACE", "ABSTTL")
            assert_same_data(read_dataset(target), expected)


def encode_file(body: bytes, header: bytes = b"REDIS0011") -> bytes:
    """A checksum of 0 means that there is none."""
    return header + body + b"\xff" + bytes(8)


def encode_string_key(name: bytes) -> bytes:
    return b"\0" + bytes([len(name)]) + name + b"\1v"


def test_stream_elements_of_ambiguous_size(cluster, tmp_path):
    with start_server(REFERENCE_SERVER, tmp_path / "source") as source:
        for index, size in enumerate([16_377, 16_378, 16_379, 2_097_146], start=1):
            source.execute("XADD", "values", f"{index}-1", "field", "v" * size)
            source.execute("XADD", "names", f"{index}-1", "f" * size, "value")
        source.execute("SAVE")
        expected = read_dataset(source)
    run_keelkv("import", "--address", cluster.address, tmp_path / "source/dump.rdb")
    assert_same_data(read_cluster(cluster), expected)

    (tmp_path / "target").mkdir()
    run_keelkv("export", "--address", cluster.address, tmp_path / "target/dump.rdb")
    # Redis 7.0 predates RDB version 11.
    if HAS_CURRENT_PEERS:
        with start_server(REFERENCE_SERVER, tmp_path / "target") as target:
            assert_same_data(read_dataset(target), expected)
    run_keelkv("export", "--address", cluster.address, "--format", "redis", tmp_path / "redis.rdb")
    assert (tmp_path / "redis.rdb").read_bytes().startswith(b"REDIS0014")


def test_export_refuses_a_field_deadline_that_redis_cannot_load(cluster, tmp_path):
    with cluster.connect_to_primary() as primary:
        primary.execute("HSETEX", "buffs", "PXAT", 2**48, "FIELDS", 1, "haste", 1)
    path = tmp_path / "dump.rdb"
    result = run_keelkv("export", "--address", cluster.address, "--format=redis", path, check=False)
    assert 'key "buffs": field "haste" has the deadline' in result.stderr
    assert result.returncode == 1 and not path.exists()


def test_hash_templates_are_imported(cluster, tmp_path):
    path = tmp_path / "input.rdb"
    path.write_bytes(encode_file(b"\xf2\7\2\4gold\4rank\x20\3ada\7\xc0\x32\1A", b"REDIS0015"))
    run_keelkv("import", "--address", cluster.address, path)
    assert read_cluster(cluster) == {b"ada": ({b"gold": b"50", b"rank": b"A"}, -1)}


def test_refused_import_changes_nothing(cluster: LocalCluster, tmp_path: Path) -> None:
    path = tmp_path / "input.rdb"
    valid_key = encode_string_key(b"first")
    module_key = b"\7\4json\x81\x45\xe2\x52\x38\xdf\x91\x2c\3"
    causes = {
        b"": "not an RDB file",
        encode_file(valid_key)[:-1] + b"\1": "checksum is wrong",
        encode_file(valid_key)[:-9]: "expected 1 more bytes",
        encode_file(valid_key + module_key): 'in key "json": module type ReJSON-RL',
        encode_file(valid_key + b"\xfe\2" + encode_string_key(b"second")): "keys in database 2",
    }
    for contents, cause in causes.items():
        path.write_bytes(contents)
        result = run_keelkv("import", "--address", cluster.address, path, check=False)
        assert result.returncode == 1 and cause in result.stderr
    assert read_cluster(cluster) == {}

    run_keelkv("import", "--address", cluster.address, "--database", 2, path)
    arguments = ("import", "--address", cluster.address, "--database", 0, path)
    assert "the cluster has 1 keys" in run_keelkv(*arguments, check=False).stderr
    run_keelkv(*arguments, "--replace")
    assert read_cluster(cluster).keys() == {b"first", b"second"}
    export = run_keelkv("export", "--address", cluster.address, path, check=False)
    assert "exists already" in export.stderr


def test_import_continues_through_a_failover(cluster: LocalCluster, tmp_path: Path) -> None:
    key_count, element_count = 100_000, 2_000_000
    keys = b"".join(encode_string_key(b"%d" % number) for number in range(key_count))
    large_list = b"\1\4list\x80" + element_count.to_bytes(4, "big") + b"\1e" * element_count
    path = tmp_path / "input.rdb"
    path.write_bytes(encode_file(large_list + keys))

    old_primary = cluster.wait_for_primary()["node"]
    with subprocess.Popen([KEELKV, "import", "--address", cluster.address, path]) as process:
        with cluster.connect_to_primary() as primary:
            wait_until(lambda: primary.execute("DBSIZE") > 0, "the import has begun")
        cluster.kill_nodes(old_primary)
    assert process.returncode == 0
    with cluster.connect_to_primary() as primary:
        assert primary.execute("LLEN", "list") == element_count
        assert primary.execute("DBSIZE") == key_count + 1


class WithholdingProxy(RecordingProxy):
    """Closes the first connection that sends `command_name`, and keeps its unforwarded bytes."""

    def __init__(self, primary_address: str, command_name: bytes) -> None:
        super().__init__(primary_address)
        self.withheld_bytes = b""
        self._command_name = command_name

    def inspect_recording(self, recording: bytearray) -> None:
        position = recording.find(self._command_name)
        if position >= 0 and not self.withheld_bytes:
            self.withheld_bytes = bytes(recording[recording.rindex(b"*", 0, position) :])
            raise ConnectionError


@pytest.mark.parametrize("command_name", [b"RESTORE", b"RENAME", b"FUNCTION"])
def test_late_request_of_an_import_changes_nothing(cluster, tmp_path, command_name):
    library = b"\xf5\x40" + bytes([len(LIBRARY)]) + LIBRARY.encode()
    large_string = b"\0\5large\x80" + (2_000_000).to_bytes(4, "big") + b"x" * 2_000_000
    path = tmp_path / "input.rdb"
    path.write_bytes(encode_file(library + encode_string_key(b"small") + large_string))
    with WithholdingProxy(cluster.wait_for_primary()["address"], command_name) as proxy:
        run_keelkv("import", "--address", proxy.seed_addresses[0], path)
        with cluster.connect_to_primary() as primary:
            checks = [("DBSIZE",), ("STRLEN", "small"), ("STRLEN", "large"), ("FCALL", "answer", 0)]
            assert primary.execute_pipeline(checks) == [2, 1, 2_000_000, 42]
            primary.execute_pipeline([("SET", "small", "new"), ("SET", "large", "new")])
            primary.execute("FUNCTION", "LOAD", "REPLACE", LIBRARY.replace("42", "43"))
            with Connection(cluster.wait_for_primary()["address"]) as late_connection:
                late_connection.socket.sendall(proxy.withheld_bytes)
                assert "token was already used" in str(late_connection.read_reply())
            assert primary.execute_pipeline(checks) == [2, 3, 3, 43]


class KillingProxy(RecordingProxy):
    """Kills `process` when it sends a RENAME, and does not forward that."""

    process: "subprocess.Popen[bytes] | None" = None

    def inspect_recording(self, recording: bytearray) -> None:
        if b"RENAME" in recording[-200:]:
            wait_until(lambda: self.process, "the import has started").kill()
            raise ConnectionError


def test_repeated_import_deletes_the_temporary_key_of_a_killed_one(cluster, tmp_path):
    path = tmp_path / "input.rdb"
    path.write_bytes(encode_file(b"\0\5large\x80" + (2 << 20).to_bytes(4, "big") + bytes(2 << 20)))
    with KillingProxy(cluster.wait_for_primary()["address"]) as proxy:
        proxy.process = subprocess.Popen(
            [KEELKV, "import", "--address", proxy.seed_addresses[0], path]
        )
        assert proxy.process.wait() == -9
    with cluster.connect_to_primary() as primary:
        [temporary_name] = primary.execute("KEYS", "*keelkv-import:*")
        run_keelkv("import", "--address", cluster.address, "--replace", path)
        assert primary.execute_pipeline([("KEYS", "*"), ("STRLEN", "large")]) == [
            ["large"],
            2 << 20,
        ]
        # The first import could not have continued with a part of its value.
        token = temporary_name.split("keelkv")[0] + temporary_name.split(":")[-1]
        [refusal] = primary.execute_pipeline(
            [("IDEMPOTENT", token, "NOSTORE", "APPEND", temporary_name, "x")]
        )
        assert "token was already used" in str(refusal)


def test_repeated_import_deletes_the_temporary_key_of_an_expired_value(cluster, tmp_path):
    path = tmp_path / "input.rdb"
    record = b"\0\5large\x80" + (2 << 20).to_bytes(4, "big") + bytes(2 << 20)
    path.write_bytes(encode_file(record))
    with KillingProxy(cluster.wait_for_primary()["address"]) as proxy:
        proxy.process = subprocess.Popen(
            [KEELKV, "import", "--address", proxy.seed_addresses[0], path]
        )
        assert proxy.process.wait() == -9
    path.write_bytes(encode_file(b"\xfc" + (1000).to_bytes(8, "little") + record))
    with cluster.connect_to_primary() as primary:
        assert primary.execute("DBSIZE") == 1
        run_keelkv("import", "--address", cluster.address, "--replace", path)
        assert primary.execute("KEYS", "*") == []


def test_invalid_library_is_refused_before_the_first_write(cluster, tmp_path):
    path = tmp_path / "input.rdb"
    sources = [b"#!lua name=a\nredis.register_function('f',function() end)", b"#!lua name=b\nif"]
    path.write_bytes(encode_file(b"".join(b"\xf5%c%s" % (len(code), code) for code in sources)))
    for options in (["--check"], ["--address", cluster.address]):
        result = run_keelkv("import", *options, path, check=False)
        assert result.returncode == 1 and "name=b" in result.stderr
    with cluster.connect_to_primary() as primary:
        assert primary.execute("FUNCTION", "LIST") == []


def test_export_refuses_exactly_the_libraries_that_valkey_refuses(cluster, tmp_path):
    expressions = ["math.floor", "redis.call", "tostring(1)", "redis.LOG_NOTICE", "('x'):upper()"]
    expressions += ["function() return math.floor(1) end"]

    def is_exported(expression, path, *options):
        source = LIBRARY.replace("\n", f"\nlocal value = {expression}\n")
        with cluster.connect_to_primary() as primary:
            primary.execute("FUNCTION", "LOAD", "REPLACE", source)
        result = run_keelkv("export", "--address", cluster.address, *options, path, check=False)
        assert path.exists() == (result.returncode == 0) == ('library "game"' not in result.stderr)
        return path.exists(), source

    with start_server(REFERENCE_SERVER, tmp_path / "server") as server:
        for index, expression in enumerate(expressions):
            has_file, source = is_exported(expression, tmp_path / f"{index}.rdb")
            [reply] = server.execute_pipeline([("FUNCTION", "LOAD", "REPLACE", source)])
            assert has_file == (reply in ("game", b"game")), expression
    # Valkey 9.1 would abort.
    assert not is_exported("redis.log(redis.LOG_DEBUG, 'text')", tmp_path / "log.rdb")[0]
    assert is_exported("server.log", tmp_path / "valkey.rdb")[0]
    assert not is_exported("server.log", tmp_path / "redis.rdb", "--format", "redis")[0]
