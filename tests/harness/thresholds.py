"""Clusters in which small values take the code paths of large ones."""

from typing import Any

from harness.paths import KEELKV_INSTRUMENTED

# With this seed, a command with a few arguments stays on the worker, a MULTI block leaves it, and
# every container that is not packed can be shared.
FORKING_SEED = 20
# This seed forks the same requests, and logs each result in many fragments over several commits.
SLOW_GROUP_SEED = 18224


def make_threshold_options(seed: int, *enabled_points: str) -> dict[str, Any]:
    """Returns options of LocalCluster. `seed` selects the limits of src/base/threshold.h."""
    environment = {
        "KEELKV_THRESHOLD_SEED": str(seed),
        "KEELKV_ENABLE": ",".join(["store_defragment_everything", *enabled_points]),
    }
    return {"executable": KEELKV_INSTRUMENTED, "environment": environment}
