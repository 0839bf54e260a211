"""A certificate for the client ports of a local cluster, and TLS connections to them."""

import ssl
import subprocess

from regression.scenario import Connection


def run_openssl(directory, *arguments):
    subprocess.run(
        ["openssl", *map(str, arguments)], cwd=directory, check=True, capture_output=True
    )


def create_tls_options(directory, sections=("client_tls",), subject_name="IP:127.0.0.1"):
    """Creates ca.crt, node.crt and node.key in `directory`. Returns the options of `keelkv local
    up`.
    """
    request = [
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-noenc",
        "-days",
        365,
    ]
    run_openssl(
        directory,
        *request,
        "-subj",
        "/CN=ca",
        "-keyout",
        "ca.key",
        "-out",
        "ca.crt",
        "-addext",
        "keyUsage=critical,keyCertSign,cRLSign",
    )
    run_openssl(
        directory,
        *request,
        "-subj",
        "/CN=node",
        "-CA",
        "ca.crt",
        "-CAkey",
        "ca.key",
        "-keyout",
        "node.key",
        "-out",
        "node.crt",
        "-addext",
        "basicConstraints=CA:FALSE",
        "-addext",
        f"subjectAltName={subject_name}",
    )
    files = {"certificate_file": "node.crt", "key_file": "node.key", "ca_file": "ca.crt"}
    return [
        word
        for section in sections
        for key, name in files.items()
        for word in ("--set", f"security.{section}.{key}={directory}/{name}")
    ]


def create_client_context(directory):
    context = ssl.create_default_context(cafile=f"{directory}/ca.crt")
    context.load_cert_chain(f"{directory}/node.crt", f"{directory}/node.key")
    return context


def connect_with_tls(directory, address):
    connection = Connection(address)
    connection.socket = create_client_context(directory).wrap_socket(
        connection.socket, server_hostname="127.0.0.1"
    )
    connection.stream = connection.socket.makefile("rb")
    return connection
