#!/usr/bin/env bash
# Usage: unshare --user --map-root-user --net run_on_namespaces.sh WOVENLINE SCENARIO MACHINES [LOST_INDEX]
# Plays SCENARIO with one network namespace for each machine, at 10.0.0.1 and up, into machine0, machine1, and so on.
# RUN_OPTION in the environment is passed to each `wovenline run`.
# Their monotonic clocks differ by hours. The machine LOST_INDEX is killed when the measured time is under way.
set -euo pipefail
wovenline=$1 scenario=$2 machines=$3 lost_index=${4:-}
check_late_run=$(dirname "$0")/../support/check_late_run.sh
IFS=, read -ra entries <<<"$machines"

ip link add bridge0 up type bridge
pids=()
for index in "${!entries[@]}"; do
  # shellcheck disable=SC2016  # The inner shell expands these.
  unshare --net --time --monotonic $((index * 3600)) --fork --kill-child setpriv --pdeathsig KILL bash -ec '
    until ip link set "machine$0" up 2>/dev/null; do sleep 0.05; done
    ip link set lo up
    ip address add "10.0.0.$(($0 + 1))/24" dev "machine$0"
    exec "$@"' "$index" \
    "$wovenline" run "$scenario" --out "machine$index" --machines "$machines" --machine-index "$index" \
    ${RUN_OPTION:+"$RUN_OPTION"} \
    >"machine$index.log" 2>&1 &
  pids+=($!)
  while [[ $(readlink "/proc/$!/ns/net") == $(readlink /proc/self/ns/net) ]]; do sleep 0.01; done
  ip link add "port$index" up master bridge0 type veth peer name "machine$index" netns $!
done
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true' EXIT

if [[ -n $lost_index ]]; then
  until grep -qE '^[1-9][0-9]* of ' machine0.log; do
    kill -0 "${pids[0]}"
    sleep 0.1
  done
  ip link set "port$lost_index" down
  kill -KILL "${pids[lost_index]}"
fi
status=0
for index in "${!pids[@]}"; do
  wait "${pids[index]}" || "$check_late_run" $? machine0/report.json || [[ $index == "$lost_index" ]] || status=1
done
tail -n 20 machine*.log
exit "$status"
