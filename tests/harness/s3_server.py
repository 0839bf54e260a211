"""Runs a SeaweedFS S3 server on loopback."""

import http.client
import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.certificates import CertificateAuthority
from harness.paths import find_tool
from harness.ports import PortRange
from harness.resp import is_listening
from harness.waiting import wait_until

S3_CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret"}
COMPONENTS = ("s3", "master", "volume", "filer")


def try_create_bucket(filer_port: int) -> bool:
    """A bucket is a directory of the filer. Storing a file in it shows that the server is ready."""
    connection = http.client.HTTPConnection("127.0.0.1", filer_port, timeout=30)
    try:
        connection.request("PUT", "/buckets/backups/probe", body=b"probe")
        return connection.getresponse().status == http.client.CREATED
    except OSError:
        return False
    finally:
        connection.close()


@contextmanager
def start_s3_server(directory: Path) -> Iterator[list[object]]:
    """Yields the options of `keelkv` that reach it, over TLS. It has the bucket "backups"."""
    authority = CertificateAuthority(directory)
    certificate_file, key_file = authority.issue_certificate("s3")
    key_id, secret = S3_CREDENTIALS.values()
    credentials = [{"accessKey": key_id, "secretKey": secret}]
    identities = [{"name": "test", "credentials": credentials, "actions": ["Admin"]}]
    (directory / "s3.json").write_text(json.dumps({"identities": identities}))
    arguments = [
        *("-ip=127.0.0.1", "-dir=.", "-master.telemetry=false", "-master.volumeSizeLimitMB=64"),
        *("-volume.max=100", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock"),
        *("-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock"),
        *(f"-s3.cert.file={certificate_file}", f"-s3.key.file={key_file}"),
    ]
    with PortRange() as ports, (directory / "weed.log").open("w") as output:
        for index, component in enumerate(COMPONENTS):
            port = ports.base_port + 2 * index
            arguments += [f"-{component}.port={port}", f"-{component}.port.grpc={port + 1}"]
        command = [str(find_tool("weed")), "-logtostderr", "server", *arguments]
        with subprocess.Popen(command, cwd=directory, stdout=output, stderr=output) as process:
            try:
                address = f"127.0.0.1:{ports.base_port}"
                wait_until(lambda: is_listening(address), "SeaweedFS listens", timeout_s=120)
                filer_port = ports.base_port + 2 * COMPONENTS.index("filer")
                wait_until(lambda: try_create_bucket(filer_port), "the bucket exists", 120)
                endpoint = f"https://{address}"
                yield ["--s3-endpoint", endpoint, "--s3-ca-file", authority.certificate_file]
            finally:
                process.kill()
