"""From 14 days before a certificate or its authority expires, the status shows a problem.

1. Peers and clients have separate authorities, as security.md advises. client_tls.ca_file names the
   clients'.
2. The clients' authority, which also signed the client_tls certificate, expires in 5 days. In the
   control it has 10 years.
3. Within 10 s, the status must show a problem about a certificate, and in the control none.
"""

import tempfile

from regression.scenario import IS_CONTROL, Cluster, poll_until, run_main
from regression.support.tls_support import create_tls_options


def main():
    with tempfile.TemporaryDirectory() as directory, Cluster(
        1, "--workers", 1, *create_tls_options(directory, 3650 if IS_CONTROL else 5)
    ) as cluster:
        problems = poll_until(
            lambda: [
                problem["message"]
                for problem in cluster.get_status()["problems"]
                if "expire" in problem["message"]
            ],
            10,
        )
        return (
            bool(problems) != IS_CONTROL,
            f"expected {'no' if IS_CONTROL else 'a'} problem about expiry; got {problems}",
        )


run_main(main)
