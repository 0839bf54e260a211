"""Clusters in which small values take the code paths of large ones."""

from typing import Any

from harness.paths import KEELKV_INSTRUMENTED


def make_threshold_options(seed: int, *enabled_points: str) -> dict[str, Any]:
    """Returns options of LocalCluster. `seed` selects the limits of src/base/threshold.h."""
    environment = {
        "KEELKV_THRESHOLD_SEED": str(seed),
        "KEELKV_ENABLE": ",".join(["store_defragment_everything", *enabled_points]),
    }
    return {"executable": KEELKV_INSTRUMENTED, "environment": environment}
