"""A relay's memory while calls keep starting and ending."""

import statistics
import time

from cluster_runner import ClusterRunner
from scenario_text import format_calls, format_chain

CALL_COUNT = 100
MEAN_CALL_DURATION_S = 5
SAMPLE_COUNT = 30


def measure_churn(runner: ClusterRunner) -> dict[str, object]:
    """Uses `up`, because `run` keeps a record of every packet."""
    scenario = (format_chain("ab") + format_calls(CALL_COUNT, "a", "b", has_video=False)
                + f"mean_duration_s = {MEAN_CALL_DURATION_S}\n")
    with runner.start_cluster("churn", scenario) as (_, relays):
        samples = []
        for _ in range(SAMPLE_COUNT):
            time.sleep(runner.seconds / SAMPLE_COUNT)
            samples.append(relays[0].take_sample())
    second_half = samples[SAMPLE_COUNT // 2:]
    slope, _ = statistics.linear_regression([sample.time_s for sample in second_half],
                                            [sample.resident_mib for sample in second_half])
    return {"seconds": runner.seconds,
            "planned_calls": CALL_COUNT * runner.seconds // MEAN_CALL_DURATION_S,
            "min_attached_callers": min(sample.status["primary_callers"] for sample in second_half),
            "resident_mib": [round(sample.resident_mib, 2) for sample in samples],
            "second_half_growth_mib_per_hour": 3600 * slope}
