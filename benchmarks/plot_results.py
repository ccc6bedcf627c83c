#!/usr/bin/env python3
"""Plots CSV files as SVG files of the same name. Requires matplotlib.

The first column is the x axis, and each other column is a series. An empty cell is a gap. Leading lines of the form
`# key: value` set `title`, `y_label`, and `x_scale` or `y_scale` (`linear` or `log`).
"""

import argparse
import csv
import math
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter

MAX_MARKER_COUNT = 30


def plot_file(csv_path: Path) -> None:
    lines = csv_path.read_text().splitlines()
    pairs = (line.removeprefix("#").partition(":") for line in lines if line.startswith("#"))
    options = {key.strip(): value.strip() for key, _, value in pairs}
    header, *rows = csv.reader(line for line in lines if line and not line.startswith("#"))
    x_values, *series = zip(*([float(cell) if cell else math.nan for cell in row] for row in rows), strict=True)

    figure = Figure(figsize=(7.5, 4), layout="constrained")
    axes = figure.subplots()
    for label, y_values in zip(header[1:], series, strict=True):
        axes.plot(x_values, y_values, label=label, marker="o" if len(rows) <= MAX_MARKER_COUNT else "", markersize=4)
    axes.set(title=options.get("title", ""), xlabel=header[0], ylabel=options.get("y_label", ""))
    axes.set(xscale=options.get("x_scale", "linear"), yscale=options.get("y_scale", "linear"))
    if axes.get_yscale() == "linear":
        axes.set_ylim(bottom=0)
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:,.10g}"))
    axes.grid(alpha=0.3)
    axes.legend()
    # A fixed salt and no date make the output depend on the data alone.
    with matplotlib.rc_context({"svg.hashsalt": "latchdb", "svg.fonttype": "none"}):
        figure.savefig(csv_path.with_suffix(".svg"), metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, metavar="FILE", help="default: journal/data/*.csv")
    default_paths = sorted((Path(__file__).resolve().parent.parent / "journal/data").glob("*.csv"))
    for path in parser.parse_args().files or default_paths:
        try:
            plot_file(path)
        except (OSError, ValueError) as error:
            parser.error(f"cannot plot {path}: {error}")


if __name__ == "__main__":
    main()
