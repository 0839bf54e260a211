"""Certificates and TLS connections for a local cluster."""

import ssl
import subprocess

from regression.scenario import Connection

KEY_OPTIONS = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]


def create_certificate(directory, name, day_count, *options):
    arguments = [
        "openssl",
        "req",
        "-x509",
        *KEY_OPTIONS,
        "-days",
        day_count,
        "-subj",
        f"/CN={name}",
        *options,
        "-keyout",
        f"{name}.key",
        "-out",
        f"{name}.crt",
    ]
    subprocess.run(list(map(str, arguments)), cwd=directory, check=True, capture_output=True)


def create_authority(directory, name, day_count=3650):
    create_certificate(
        directory, name, day_count, "-addext", "keyUsage=critical,keyCertSign,cRLSign"
    )


def issue_certificate(directory, name, authority, subject_name="IP:127.0.0.1"):
    create_certificate(
        directory,
        name,
        365,
        "-CA",
        f"{authority}.crt",
        "-CAkey",
        f"{authority}.key",
        "-addext",
        "basicConstraints=CA:FALSE",
        "-addext",
        f"subjectAltName={subject_name}",
    )


def create_tls_options(directory, client_authority_day_count=3650):
    """Creates one authority for peers and one for clients. Returns the options of `keelkv local
    up`.
    """
    create_authority(directory, "peer-ca")
    create_authority(directory, "client-ca", client_authority_day_count)
    issue_certificate(directory, "peer", "peer-ca")
    issue_certificate(directory, "server", "client-ca")
    issue_certificate(directory, "client", "client-ca")
    files = {
        "peer_tls.certificate_file": "peer.crt",
        "peer_tls.key_file": "peer.key",
        "peer_tls.ca_file": "peer-ca.crt",
        "client_tls.certificate_file": "server.crt",
        "client_tls.key_file": "server.key",
        "client_tls.ca_file": "client-ca.crt",
    }
    return [
        word
        for key, name in files.items()
        for word in ("--set", f"security.{key}={directory}/{name}")
    ]


def connect_with_tls(directory, address):
    context = ssl.create_default_context(cafile=f"{directory}/client-ca.crt")
    context.load_cert_chain(f"{directory}/client.crt", f"{directory}/client.key")
    connection = Connection(address)
    connection.socket = context.wrap_socket(
        connection.socket, server_hostname=address.rsplit(":", 1)[0]
    )
    connection.stream = connection.socket.makefile("rb")
    return connection
