"""Creates certificates for loopback with the openssl command."""

import ssl
import subprocess
from pathlib import Path

DAY_COUNT = 365


class CertificateAuthority:
    """A self-signed authority whose files are in `directory`."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory
        self.certificate_file, self._key_file = self._create_certificate(
            "authority", "-days", DAY_COUNT
        )

    def issue_certificate(
        self, name: str, day_count: int = DAY_COUNT, address: str = "127.0.0.1"
    ) -> tuple[Path, Path]:
        """Writes or replaces NAME.crt and NAME.key, and returns both paths."""
        return self._create_certificate(
            name,
            *("-days", day_count, "-CA", self.certificate_file, "-CAkey", self._key_file),
            *("-addext", f"subjectAltName=IP:{address}"),
            *("-addext", "basicConstraints=CA:FALSE"),
        )

    def expire_certificate(self, name: str) -> None:
        """Signs NAME.crt again, with a validity period that ended yesterday."""
        path = self._directory / f"{name}.crt"
        authority = ["-CA", self.certificate_file, "-CAkey", self._key_file]
        command = ["openssl", "x509", "-days", "-1", "-in", path, *authority]
        path.write_bytes(subprocess.check_output(command))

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
