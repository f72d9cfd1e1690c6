import json
from collections.abc import Callable
from pathlib import Path
from typing import Any
from uuid import UUID

import pytest

from tidemark import InvalidArgumentError, tuples

VECTORS = json.loads((Path(__file__).parents[3] / "tuple/testdata/vectors.json").read_text(encoding="utf-8"))


def parse_elements(elements: list[dict[str, Any]]) -> tuple[tuples.Element, ...]:
    parsers: dict[str, Callable[[str], tuples.Element]] = {
        "null": lambda _: None,
        "bytes": bytes.fromhex,
        "string": str,
        "int64": int,
        "uint64": int,
        "float32": lambda text: tuples.Float32(float(text)),
        "float64": float,
        "bool": lambda text: text == "true",
        "uuid": UUID,
    }
    return tuple(
        parse_elements(item["elements"]) if item["type"] == "tuple" else parsers[item["type"]](item.get("text", "")) for item in elements
    )


@pytest.mark.parametrize("vector", VECTORS["valid"], ids=lambda vector: vector["key"])
def test_valid_vector_round_trips(vector: dict[str, Any]) -> None:
    elements, key = parse_elements(vector["elements"]), bytes.fromhex(vector["key"])
    assert tuples.pack(elements) == key
    # repr distinguishes 1 from True, and 0.0 from -0.0.
    assert repr(tuples.unpack(key)) == repr(elements)


@pytest.mark.parametrize("vector", VECTORS["invalid"], ids=lambda vector: vector["key"][:20])
def test_invalid_vector_is_refused(vector: dict[str, Any]) -> None:
    with pytest.raises(InvalidArgumentError, match=vector["error"]):
        tuples.unpack(bytes.fromhex(vector["key"]))


@pytest.mark.parametrize("elements", ["text", [1], ([1],), (2**64,), (-(2**63) - 1,), ("\ud800",)], ids=ascii)
def test_unsupported_elements_are_refused(elements: Any) -> None:
    with pytest.raises(InvalidArgumentError):
        tuples.pack(elements)
