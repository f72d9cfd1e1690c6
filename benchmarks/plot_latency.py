"""Draws p99 latency against load as SVG. docs/performance.md has the command.

Each input line is an offered rate in rows per second, followed by the result line of one run of measure.
"""

import math
import re
import statistics
import sys
from collections import defaultdict

RESULT_PATTERN = re.compile(r"^(\d+) .* write p50 \S+ p99 (\S+) ms, read p50 \S+ p99 (\S+) ms", re.MULTILINE)
LEFT, RIGHT, TOP, BOTTOM = 60, 570, 20, 240


def draw_plot(results: str) -> str:
    """Returns the medians of each rate as lines, and their ranges as bars."""
    writes: dict[int, list[float]] = defaultdict(list)
    reads: dict[int, list[float]] = defaultdict(list)
    for rate, write_p99, read_p99 in RESULT_PATTERN.findall(results):
        writes[int(rate)].append(float(write_p99))
        reads[int(rate)].append(float(read_p99))
    if not writes:
        sys.exit(f"no input line matches {RESULT_PATTERN.pattern}")
    rates = sorted(writes)
    latencies = [latency for series in (writes, reads) for runs in series.values() for latency in runs]
    lowest, highest = min(latencies) / 1.3, max(latencies) * 1.3

    def get_x(rate: int) -> float:
        return round(LEFT + (RIGHT - LEFT) * rate / rates[-1], 1)

    def get_y(latency: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * math.log(latency / lowest, highest / lowest), 1)

    elements = [
        '<svg xmlns="http://www.w3.org/2000/svg" width="640" height="290" font-family="sans-serif" font-size="13">',
        '<rect width="640" height="290" fill="white"/>',
        '<text x="320" y="282" text-anchor="middle">Offered rows per second</text>',
        '<text transform="translate(16 130) rotate(-90)" text-anchor="middle">p99, ms (log scale)</text>',
    ]
    for tick in (1, 2, 5, 10, 25, 50, 100, 250, 500, 1000):
        if lowest <= tick <= highest:
            elements.append(f'<path d="M{LEFT} {get_y(tick)}H{RIGHT}" stroke="#ddd"/>')
            elements.append(f'<text x="{LEFT - 8}" y="{get_y(tick)}" dy="4" text-anchor="end">{tick}</text>')
    elements += [f'<text x="{get_x(rate)}" y="260" text-anchor="middle">{rate:,}</text>' for rate in rates]
    for name, color, series in (("Write", "#b45309", writes), ("Read", "#1d4ed8", reads)):
        medians = [get_y(statistics.median(series[rate])) for rate in rates]
        points = " ".join(f"{get_x(rate)},{y}" for rate, y in zip(rates, medians, strict=True))
        bars = "".join(f"M{get_x(rate)} {get_y(min(series[rate]))}V{get_y(max(series[rate]))}" for rate in rates)
        elements.append(f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"/>')
        elements.append(f'<path d="{bars}" stroke="{color}" stroke-width="5" stroke-linecap="round" opacity="0.5"/>')
        elements.append(f'<text x="{RIGHT + 10}" y="{medians[-1]}" dy="4" fill="{color}">{name}</text>')
    return "\n".join([*elements, "</svg>"])


if __name__ == "__main__":
    print(draw_plot(sys.stdin.read()))
