#!/usr/bin/env bash
# Usage: run.sh BUILD_DIRECTORY [FLAGS of admission_bench]
set -euo pipefail
build_directory=$1
shift
mkdir -p "$build_directory/bench"
# As in packaging/systemd/wovenline-control.service.
export GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864
exec "$build_directory/bench/admission/admission_bench" --output "$build_directory/bench/admission.json" "$@"
