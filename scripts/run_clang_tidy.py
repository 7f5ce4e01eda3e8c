#!/usr/bin/env python3
"""Runs clang-tidy on one source file, unless it has passed before with the same preprocessed text and checks."""

import argparse
import hashlib
import json
import shlex
import subprocess
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
CACHE_DIRECTORY = Path.home() / ".cache/wovenline/clang-tidy"


def compute_cache_key(build_directory: Path, source_path: Path) -> str | None:
    """Returns None for a file that the build does not compile, such as an example."""
    entries = json.loads((build_directory / "compile_commands.json").read_text())
    entry = next((entry for entry in entries if Path(entry["file"]) == source_path.resolve()), None)
    if entry is None:
        return None
    arguments = shlex.split(entry["command"])
    arguments[arguments.index("-o") + 1] = "-"
    # -fdirectives-only keeps macros and comments, on which checks and their suppressions depend.
    text = subprocess.check_output([*arguments, "-E", "-fdirectives-only"], cwd=entry["directory"])
    settings = subprocess.check_output(["clang-tidy", "--version"]) + (SOURCE_DIRECTORY / ".clang-tidy").read_bytes()
    inputs = settings + entry["command"].encode() + text
    return hashlib.sha256(inputs.replace(bytes(SOURCE_DIRECTORY), b"")).hexdigest()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("source_path", type=Path)
    options = parser.parse_args()
    key = compute_cache_key(options.build_directory, options.source_path)
    if key and (CACHE_DIRECTORY / key).exists():
        return 0
    status = subprocess.call(["clang-tidy", "--quiet", "-p", options.build_directory, options.source_path,
                              f"--extra-arg=-I{SOURCE_DIRECTORY}/include"])
    if key and status == 0:
        CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
        (CACHE_DIRECTORY / key).touch()
    return status


if __name__ == "__main__":
    sys.exit(main())
