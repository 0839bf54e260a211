"""Creates certificates for loopback with the openssl command."""

import ssl
import subprocess
from pathlib import Path

DAY_COUNT = 365


class CertificateAuthority:
    """Represents a self-signed authority whose files are in `directory`."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self.certificate_file, self._key_file = self._create_certificate(
            "authority", "-days", DAY_COUNT
        )

    def issue_certificate(
        self,
        name: str,
        day_count: int = DAY_COUNT,
        address: str = "127.0.0.1",
        usage: str | None = None,
    ) -> tuple[Path, Path]:
        """Writes or replaces NAME.crt and NAME.key, and returns both paths."""
        return self._create_certificate(
            name,
            *("-days", day_count, "-CA", self.certificate_file, "-CAkey", self._key_file),
            *("-addext", f"subjectAltName=IP:{address}"),
            *("-addext", "basicConstraints=CA:FALSE"),
            *(("-addext", f"extendedKeyUsage={usage}") if usage else ()),
        )

    def expire_certificate(self, name: str) -> None:
        """Replaces NAME.crt with a certificate whose validity period ended yesterday."""
        command = [
            *("openssl", "x509", "-new", "-days", "-1", "-subj", f"/CN={name}"),
            *("-CA", self.certificate_file, "-CAkey", self._key_file, "-extfile", "/dev/stdin"),
            *("-force_pubkey", f"{name}.pub", "-out", f"{name}.crt"),
        ]
        public_key_command = [
            "openssl",
            "pkey",
            "-pubout",
            "-in",
            f"{name}.key",
            "-out",
            f"{name}.pub",
        ]
        subprocess.run(public_key_command, cwd=self._directory, check=True)
        subprocess.run(
            command, input=b"subjectAltName=IP:127.0.0.1", cwd=self._directory, check=True
        )

    def create_client_context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self.certificate_file)

    def _create_certificate(self, name: str, *options: object) -> tuple[Path, Path]:
        certificate_file = self._directory / f"{name}.crt"
        key_file = self._directory / f"{name}.key"
        arguments = [
            *("openssl", "req", "-x509", "-nodes", "-subj", f"/CN={name}"),
            *("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"),
            *("-out", certificate_file, "-keyout", key_file, *options),
        ]
        subprocess.run([str(argument) for argument in arguments], check=True, capture_output=True)
        return certificate_file, key_file
