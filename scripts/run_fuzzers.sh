#!/usr/bin/env bash
# Usage: run_fuzzers.sh BUILD_DIRECTORY SECONDS [TARGET...]
# Builds the libFuzzer program with ASan and UBSan, and runs the given targets, or all, in parallel for SECONDS.
# Corpora, logs and failing inputs stay in BUILD_DIRECTORY/runs/TARGET.
set -euo pipefail

build_directory=$1
seconds=$2
shift 2
cmake -S "$(dirname "$0")/.." -B "$build_directory" -G Ninja --log-level=WARNING -DWOVENLINE_FUZZER=ON \
  -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ -DCMAKE_BUILD_TYPE=Fuzz \
  -DWOVENLINE_SANITIZERS=address,undefined -DCMAKE_CXX_FLAGS='-O1 -g1 -D_GLIBCXX_ASSERTIONS -fsanitize=fuzzer-no-link'
cmake --build "$build_directory" --target fuzzer
fuzzer=$build_directory/tests/fuzz/driver/fuzzer

targets=("$@")
((${#targets[@]} > 0)) || mapfile -t targets < <("$fuzzer")
declare -A process_ids
for target in "${targets[@]}"; do
  directory=$build_directory/runs/$target
  mkdir -p "$directory/corpus"
  WOVENLINE_FUZZ_TARGET=$target WOVENLINE_FUZZ_CORPUS=$directory/corpus "$fuzzer" -max_total_time="$seconds" \
    -timeout=60 -artifact_prefix="$directory/" "$directory/corpus" >"$directory/log" 2>&1 &
  process_ids[$target]=$!
done

exit_status=0
for target in "${targets[@]}"; do
  log_file=$build_directory/runs/$target/log
  if wait "${process_ids[$target]}"; then
    echo "$target: $(grep DONE "$log_file")"
  else
    grep -v '^#[0-9]' "$log_file" | tail -n 60
    echo "$target FAILED; repeat it with: WOVENLINE_FUZZ_TARGET=$target $fuzzer FAILING_INPUT"
    exit_status=1
  fi
done
exit "$exit_status"
