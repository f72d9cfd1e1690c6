"""Keys in FoundationDB's tuple format, which sort as their elements do.

An element is None, bytes, str, a tuple, an integer in [-2**63, 2**64), Float32, float, bool or UUID.
Elements of different types sort in that order, so 1, 1.0 and True are three different keys.
"""

import re
import struct
from dataclasses import dataclass
from typing import TypeAlias
from uuid import UUID

from tidemark._errors import InvalidArgumentError

MAX_DEPTH = 64

_NONE, _BYTES, _STRING, _NESTED, _FLOAT32, _FLOAT64, _FALSE, _TRUE, _UUID = 0x00, 0x01, 0x02, 0x05, 0x20, 0x21, 0x26, 0x27, 0x30
# An integer of n bytes has the type code _ZERO + n, or _ZERO - n if it is negative.
_ZERO = 0x14
_ESCAPED_ZERO = b"\x00\xff"
_TERMINATOR = re.compile(b"\x00(?!\xff)")


@dataclass(frozen=True)
class Float32:
    """An element that is encoded in single precision."""

    value: float


Element: TypeAlias = "bytes | str | int | float | Float32 | UUID | tuple[Element, ...] | None"


def pack(elements: tuple[Element, ...]) -> bytes:
    """Encode elements as a key."""
    if not isinstance(elements, tuple):
        raise InvalidArgumentError(f"elements has the type {type(elements).__name__}, expected tuple")
    return _encode_elements(elements, 0)


def unpack(key: bytes) -> tuple[Element, ...]:
    """Decode a key."""
    if not isinstance(key, bytes | bytearray | memoryview):
        raise InvalidArgumentError(f"key has the type {type(key).__name__}, expected bytes")
    decoder = _Decoder(key)
    try:
        return decoder.read_elements(0)
    except ValueError as error:
        raise InvalidArgumentError(f"decode tuple at offset {decoder.offset}: {error}") from None


def _check_depth(depth: int) -> None:
    if depth > MAX_DEPTH:
        raise InvalidArgumentError(f"tuple nesting depth {depth} exceeds the limit of {MAX_DEPTH}")


def _encode_elements(elements: tuple[Element, ...], depth: int) -> bytes:
    _check_depth(depth)
    return b"".join(_encode_element(element, depth) for element in elements)


def _encode_element(element: Element, depth: int) -> bytes:
    match element:
        case None:
            return _ESCAPED_ZERO if depth else bytes([_NONE])
        case bool():
            return bytes([_TRUE if element else _FALSE])
        case int():
            if not -(2**63) <= element < 2**64:
                raise InvalidArgumentError(f"tuple element is an integer of {element.bit_length()} bits, expected one in [-2**63, 2**64)")
            length = (element.bit_length() + 7) // 8
            if element < 0:
                return bytes([_ZERO - length]) + (element + (1 << 8 * length) - 1).to_bytes(length)
            return bytes([_ZERO + length]) + element.to_bytes(length)
        case bytes():
            return _encode_escaped(_BYTES, element)
        case str():
            try:
                return _encode_escaped(_STRING, element.encode())
            except UnicodeEncodeError as error:
                raise InvalidArgumentError(f"tuple element is not Unicode text: {error}") from None
        case tuple():
            return bytes([_NESTED]) + _encode_elements(element, depth + 1) + b"\x00"
        case Float32():
            try:
                return _encode_float(_FLOAT32, struct.pack(">f", element.value))
            except (OverflowError, struct.error) as error:
                raise InvalidArgumentError(f"tuple element {element!r:.100} is not a single-precision number: {error}") from None
        case float():
            return _encode_float(_FLOAT64, struct.pack(">d", element))
        case UUID():
            return bytes([_UUID]) + element.bytes
    raise InvalidArgumentError(f"tuple element has the unsupported type {type(element).__name__}")


def _encode_escaped(code: int, content: bytes) -> bytes:
    return bytes([code]) + content.replace(b"\x00", _ESCAPED_ZERO) + b"\x00"


def _encode_float(code: int, content: bytes) -> bytes:
    return bytes([code]) + _flip_bits(content, is_negative=content[0] >= 0x80)


def _flip_bits(content: bytes, *, is_negative: bool) -> bytes:
    """Convert between IEEE 754 bits and bytes with the same order as the number."""
    return bytes(byte ^ 0xFF for byte in content) if is_negative else bytes([content[0] ^ 0x80]) + content[1:]


@dataclass
class _Decoder:
    key: bytes
    offset: int = 0

    def read_elements(self, depth: int) -> tuple[Element, ...]:
        _check_depth(depth)
        elements: list[Element] = []
        while self.offset < len(self.key):
            code = self.read_fixed(1)[0]
            if code == _NONE and depth:
                if not self.key.startswith(_ESCAPED_ZERO, self.offset - 1):
                    return tuple(elements)
                self.offset += 1
            elements.append(self.read_element(code, depth))
        if depth:
            raise ValueError("element has no terminator")
        return tuple(elements)

    def read_element(self, code: int, depth: int) -> Element:
        if code == _NONE:
            return None
        if code == _BYTES:
            return self.read_escaped()
        if code == _STRING:
            return self.read_escaped().decode()
        if code == _NESTED:
            return self.read_elements(depth + 1)
        if code == _FLOAT32:
            return Float32(self.read_float(">f"))
        if code == _FLOAT64:
            return self.read_float(">d")
        if code in (_FALSE, _TRUE):
            return code == _TRUE
        if code == _UUID:
            return UUID(bytes=self.read_fixed(16))
        if abs(code - _ZERO) <= 8:
            return self.read_integer(abs(code - _ZERO), is_negative=code < _ZERO)
        raise ValueError(f"unsupported type code {code:#04x}")

    def read_fixed(self, length: int) -> bytes:
        content = self.key[self.offset : self.offset + length]
        if len(content) < length:
            raise ValueError(f"element needs {length} bytes, but {len(content)} remain")
        self.offset += length
        return content

    def read_escaped(self) -> bytes:
        terminator = _TERMINATOR.search(self.key, self.offset)
        if terminator is None:
            raise ValueError("element has no terminator")
        return self.read_fixed(terminator.end() - self.offset)[:-1].replace(_ESCAPED_ZERO, b"\x00")

    def read_float(self, struct_format: str) -> float:
        content = self.read_fixed(struct.calcsize(struct_format))
        return float(struct.unpack(struct_format, _flip_bits(content, is_negative=content[0] < 0x80))[0])

    def read_integer(self, length: int, *, is_negative: bool) -> int:
        magnitude = int.from_bytes(self.read_fixed(length))
        if is_negative:
            magnitude ^= (1 << 8 * length) - 1
        if (magnitude.bit_length() + 7) // 8 != length:
            raise ValueError(f"integer of magnitude {magnitude} is not in its shortest form")
        if is_negative and magnitude > 2**63:
            raise ValueError(f"integer -{magnitude} does not fit in 64 bits")
        return -magnitude if is_negative else magnitude
