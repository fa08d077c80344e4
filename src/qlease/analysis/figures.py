"""The style of every figure. Nothing here changes Matplotlib's global state or needs a display."""

import io
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from qlease.model.errors import InvalidInputError
from qlease.sampler.planning.plan import APPROXIMATION_NOTE

# The Okabe-Ito colors, which stay distinct under color blindness.
BLUE: Final = "#0072B2"
ORANGE: Final = "#E69F00"
GREEN: Final = "#009E73"
RED: Final = "#D55E00"
GRAY: Final = "#666666"
SERIES_COLORS: Final = (BLUE, RED, GREEN, ORANGE, "#CC79A7", "#56B4E9", "#000000")
SERIES_MARKERS: Final = "os^Dv<>P"
FIGURE_SUFFIXES: Final = (".png", ".pdf", ".svg")


class NotebookFigure(Figure):
    """A figure that a notebook displays without pyplot."""

    def _repr_png_(self) -> bytes:
        buffer = io.BytesIO()
        self.savefig(buffer, format="png", dpi=110)
        return buffer.getvalue()


def create_figure(width: float, height: float) -> Figure:
    """Return an empty figure of `width` by `height` inches."""
    return NotebookFigure(figsize=(width, height), dpi=200, layout="constrained")


def prepare_axes(axes: Axes | None, x_label: str, y_label: str, height: float = 3.4) -> tuple[Figure, Axes]:
    """Label and style `axes`, or the axes of a new figure, and return both."""
    axes = axes or create_figure(6.4, height).add_subplot()
    axes.set_xlabel(x_label, parse_math=False)
    axes.set_ylabel(y_label, parse_math=False)
    axes.spines[["top", "right"]].set_visible(False)
    axes.set_axisbelow(True)
    figure = axes.get_figure(root=True)
    assert figure is not None
    return figure, axes


def add_legend(axes: Axes, column_count: int = 4, title: str | None = None) -> None:
    """Put the legend above `axes`, where it covers no data."""
    axes.legend(
        loc="lower left",
        bbox_to_anchor=(0, 1),
        ncols=column_count,
        title=title,
        alignment="left",
        frameon=False,
        fontsize="small",
        title_fontsize="small",
        borderaxespad=0.1,
        handlelength=1.4,
        columnspacing=1.2,
    )


def mark_approximate_counts(axes: Axes, sampling_notes: Iterable[str | None]) -> None:
    if any(APPROXIMATION_NOTE in (note or "") for note in sampling_notes):
        axes.set_title("Approximate counts; see sampling_note", loc="right", fontsize="small")


def show_message(axes: Axes, message: str) -> None:
    """Mark `axes` as having no data."""
    axes.text(0.5, 0.5, message, ha="center", va="center", color=GRAY, transform=axes.transAxes)
    axes.set(xticks=[], yticks=[])


def check_figure_path(path: str | os.PathLike[str]) -> None:
    if Path(path).suffix.lower() not in FIGURE_SUFFIXES:
        raise InvalidInputError(f"{path} must end in one of {', '.join(FIGURE_SUFFIXES)}")
