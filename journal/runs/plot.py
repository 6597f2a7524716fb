#!/usr/bin/env python3
"""Redraws the plots of journal/first-design-catch-up.md from runs.txt, with one bar for each run."""
from pathlib import Path

HERE = Path(__file__).parent
COLOURS = {"baseline": "#8c959f", "now": "#0969da", "dovecot": "#bf8700"}
PLOTS = {  # panels of (title, row, key, the limit that must be reached)
    "catchup": [
        ("Split: catch-up, seconds", "split", "catchup_s", 60),
        ("Wide: catch-up, seconds", "wide", "catchup_s", 60),
        ("Deep: catch-up, seconds", "deep", "catchup_s", 60),
        ("Split: live ack p99 meanwhile, ms", "split", "ack_p99_ms", 50),
        ("Split: opening a mailbox, p99, ms", "split", "open_p99_ms", 250),
        ("Deep: opening a mailbox, p99, ms", "deep", "open_p99_ms", 250),
    ],
    "smaller": [
        ("20,000 mailboxes: catch-up, seconds", "wide-20000", "catchup_s", None),
        ("Plain: catch-up, seconds", "plain", "catchup_s", None),
        ("Among unchanged mailboxes, seconds", "unchanged", "catchup_s", None),
        ("In deep folders, seconds", "depth", "catchup_s", None),
    ],
    "steady": [
        ("Flat out: replicated a second", "flat", "replicated_per_s", None),
        ("With 800 senders: replicated a second", "flat-800", "replicated_per_s", None),
        ("Flat out: CPU seconds per 1,000", "flat", "cpu_s_per_1000", None),
        ("At 500 a second: ack p99, ms", "paced", "ack_p99_ms", None),
        ("At 500 a second: lag p99, ms", "paced", "lag_p99_ms", None),
    ],
}
LEFT, WIDTH, LINE = 80, 480, 18


def draw(panels, runs):
    parts, y = [], 0
    for title, row, key, limit in panels:
        bars = [(b, r[key], r["result"]) for b in COLOURS for r in runs if (r["build"], r["row"]) == (b, row)]
        scale = WIDTH / max(float(value) for _, value, _ in bars)
        y += 28
        top = y + 6
        note = f" (dashed: must be under {limit})" if limit else ""
        parts.append(f'<text x="10" y="{y}" font-weight="bold">{title}{note}</text>')
        for build, value, result in bars:
            y += LINE
            label = value if result == "ok" else f"{value} {result}"
            length = float(value) * scale
            parts.append(f'<text x="10" y="{y}">{build}</text><text x="{LEFT + WIDTH + 10}" y="{y}">{label}</text>')
            parts.append(f'<rect x="{LEFT}" y="{y - 11}" width="{length:.1f}" height="13" fill="{COLOURS[build]}"/>')
        if limit:
            parts.append(f'<path d="M{LEFT + limit * scale:.0f} {top}V{y + 4}" stroke="#cf222e" stroke-dasharray="3"/>')
    head = f'<svg xmlns="http://www.w3.org/2000/svg" width="650" height="{y + LINE}" font-family="sans-serif" font-size="13">'
    return "\n".join([head, '<rect width="100%" height="100%" fill="white"/>', *parts, "</svg>\n"])


runs = [dict(word.split("=") for word in line.split()) for line in (HERE / "runs.txt").read_text().splitlines()]
for name, panels in PLOTS.items():
    (HERE / f"{name}.svg").write_text(draw(panels, runs))
