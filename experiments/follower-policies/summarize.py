"""Prints one line for each policy from the files that package variant has written: summarize.py DIRECTORY."""

import collections
import glob
import json
import statistics
import sys


def find_quantile(histogram: dict[int, int], share: float) -> float:
    remaining = share * sum(histogram.values())
    for bucket, count in sorted(histogram.items()):
        if remaining <= count:
            return (bucket + remaining / count) / 4
        remaining -= count
    return 0


def merge_histograms(results: list[dict], name: str) -> dict[int, int]:
    merged: dict[int, int] = collections.Counter()
    for result in results:
        for bucket, count in (result["Histograms"] or {}).get(name, {}).items():
            merged[int(bucket)] += count
    return merged


processes = [json.load(open(path)) for path in glob.glob(sys.argv[1] + "/*/*.modes")]
generators = [modes for modes in processes if "read" in (modes[1]["Histograms"] or {})]
servers = [modes for modes in processes if "read" not in (modes[1]["Histograms"] or {})]
for mode in range(len(processes[0])):
    served, generated = [modes[mode] for modes in servers], [modes[mode] for modes in generators]
    fields = [f"{mode:2}"]
    for name in ("CPU", "MachineCPU"):
        fields.append(f"{name} {sum(result[name] / result['Seconds'] for result in served):.2f}")
    for name in ("read", "write"):
        quantiles = [[find_quantile(merge_histograms([result], name), share) for result in generated] for share in (0.5, 0.99)]
        fields.append(f"{name} {statistics.median(quantiles[0]):.1f}/{statistics.median(quantiles[1]):.1f}")
    for name, results in (("cross", generated), ("confirm", served), ("commit", served)):
        merged = merge_histograms(results, name)
        fields.append(f"{name} {find_quantile(merged, 0.5):.1f}/{find_quantile(merged, 0.99):.1f}")
    for name in ("read_hedge", "write_hedge"):
        fields.append(f"{name}s/s {sum(merge_histograms(served, name).values()) / served[0]['Seconds']:.0f}")
    print("  ".join(fields))
