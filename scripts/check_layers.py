#!/usr/bin/env python3
"""Checks the #include lines under src/ against the layering in docs/architecture.md, and that the names of
types and constants are unique."""

import re
import sys
from pathlib import Path

PROTOCOL_BASE = {"common", "wire", "clock", "link"}
BELOW_RUNTIME = PROTOCOL_BASE | {"flow", "routing", "relay", "client", "turn", "control", "net", "sdk"}

# The other layers that each layer may include.
ALLOWED_LAYERS: dict[str, set[str]] = {
    "common": set(),
    "wire": {"common"},
    "clock": {"common", "wire"},
    "flow": {"common", "wire", "clock"},
    "link": {"common", "wire", "clock"},
    "routing": PROTOCOL_BASE,
    "relay": PROTOCOL_BASE | {"flow", "routing"},
    "client": PROTOCOL_BASE | {"flow"},
    "turn": PROTOCOL_BASE | {"flow", "routing", "relay", "client"},
    "control": PROTOCOL_BASE | {"routing"},
    "net": PROTOCOL_BASE,
    "sdk": PROTOCOL_BASE | {"client", "net"},
    "runtime": BELOW_RUNTIME,
    "lab": BELOW_RUNTIME | {"runtime"},
    "cli": BELOW_RUNTIME | {"runtime", "lab"},
}

# Protocol logic has no sockets, threads or clocks, so that the simulator can drive it.
PROTOCOL_LAYERS = {"common", "wire", "clock", "flow", "link", "routing", "relay", "client", "turn", "control"}
DRIVER_HEADER = re.compile(r"(sys|linux|netinet)/.*|boost/(asio|beast).*|(unistd|pthread|poll|netdb|fcntl|time)\.h"
                           r"|thread|future|condition_variable|ctime|fstream|filesystem")
CLOCK_CALL = re.compile(r"_clock::now\(|\b(clock_gettime|gettimeofday)\(")

# The SDK ships inside applications, so it depends on few libraries.
SDK_LAYERS = PROTOCOL_BASE | {"flow", "client", "net", "sdk"}
SDK_HEADER_DIRECTORIES = SDK_LAYERS | {"wovenline", "openssl", "isa-l", "protozero", "sys", "linux", "netinet", "arpa",
                                       "asm"}

SOURCE_SUFFIXES = {".h", ".hpp", ".c", ".cc"}

INCLUDE_LINE = re.compile(r'\s*#\s*include\s*[<"]([^>"]+)[>"]')
TYPE_DEFINITION = re.compile(r"^(?:class|struct|enum class) (\w+)(?: final)?(?: : [^{;]+)? \{", re.MULTILINE)
CONSTANT_DEFINITION = re.compile(r"^inline constexpr [^=({]* (k\w+)", re.MULTILINE)


def find_violation(layer: str, line: str) -> str | None:
    """Returns the rule that line breaks in a file of layer, or None."""
    if layer in PROTOCOL_LAYERS and CLOCK_CALL.search(line):
        return f"{layer} may not read a clock"
    match = INCLUDE_LINE.match(line)
    if match is None:
        return None
    header = match.group(1)
    included_layer = header.split("/")[0]
    if included_layer in ALLOWED_LAYERS and included_layer not in ALLOWED_LAYERS[layer] | {layer}:
        return f"{layer} may not include {included_layer}"
    if header.startswith(".") or "/../" in header:
        return f"{header} is not relative to src/"
    if layer in PROTOCOL_LAYERS and DRIVER_HEADER.fullmatch(header):
        return f"{layer} has no sockets, threads or clocks, and may not include {header}"
    if layer in SDK_LAYERS and "/" in header and included_layer not in SDK_HEADER_DIRECTORIES:
        return f"{layer} is part of the SDK, and may not include {header}"
    return None


def list_violations(source_directory: Path) -> list[str]:
    paths = sorted(path for path in source_directory.rglob("*") if path.suffix in SOURCE_SUFFIXES)
    violations = [] if paths else [f"{source_directory} holds no source file"]
    for path in paths:
        layer = path.relative_to(source_directory).parts[0]
        if layer not in ALLOWED_LAYERS:
            violations.append(f"{path}: {layer} is not a layer")
            continue
        for line_number, line in enumerate(path.read_text(encoding="utf-8").splitlines(), start=1):
            if violation := find_violation(layer, line):
                violations.append(f"{path}:{line_number}: {violation}")
    return violations


def list_name_conflicts(source_directory: Path) -> list[str]:
    """All layers share one namespace, where the linker would silently merge two definitions of the same name."""
    conflicts = []
    first_paths: dict[str, Path] = {}
    for path in sorted(source_directory.rglob("*.h")):
        text = path.read_text(encoding="utf-8")
        for name in TYPE_DEFINITION.findall(text) + CONSTANT_DEFINITION.findall(text):
            if first_paths.setdefault(name, path) != path:
                conflicts.append(f"{path}: {name} is also defined in {first_paths[name]}")
    return conflicts


if __name__ == "__main__":
    directory = Path(sys.argv[1]) if len(sys.argv) > 1 else Path(__file__).resolve().parent.parent / "src"
    sys.exit("\n".join(list_violations(directory) + list_name_conflicts(directory)) or 0)
