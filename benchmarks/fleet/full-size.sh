#!/usr/bin/env bash
# Usage: full-size.sh [PHASE [STEP...]]
# Runs this machine's part of the measurement of 120 servers. docs/internals/measuring.md has the variables, phases and steps.
set -uo pipefail
read -ra hosts <<<"$HOSTS"
base_port=${BASE_PORT:-7420} host=${hosts[MACHINE_INDEX]} store_index=$((${#hosts[@]} - 1))
s3_port=$((base_port + 100)) template_port=$((base_port + 3))
listen_host=0.0.0.0
[[ $host == 127.* ]] && listen_host=$host
export AWS_ACCESS_KEY_ID=fleet AWS_SECRET_ACCESS_KEY=fleet TMPDIR=$DATA_DIRECTORY TIDEMARK_CERTS_DIR=$DATA_DIRECTORY/certs
mkdir -p "$DATA_DIRECTORY" "$OUTPUT_DIRECTORY"
cd "$BUILD_DIRECTORY" || exit

rate="--rate-per-node=3917" peak="--rate-per-node=8333"
# A ramp's calls end soon, so that an overload does not reach into the next step.
ramp="--time-table --warm-up=5s --duration=12s -- --timeout=8s"
declare -A step_flags=(
  [backup]="$rate --time-table --backup-url=s3://backups/fleet?endpoint=http://${hosts[store_index]}:$s3_port"
  [rate]="$rate --time-table"
  [peak]="$peak --time-table"
  [burst]="$rate --time-table --warm-up=10s --duration=60s -- --burst-factor=5 --burst-duration=60s --burst-period=70s"
  [faults]="$peak --warm-up=4s --faults=pauses,machine,zone,reboot"
  [outages]="$peak --warm-up=4s --faults=zone,reboot"
  [partition]="$peak --warm-up=4s --duration=40s"
  [upgrade]="$rate --warm-up=4s --faults=upgrade --report-timeout=20s --upgrade-to=$PWD/plain/current --generator=own"
)

# measure_steps LABEL STEPS POINT FLAG... The steps N and N-short offer N rows per second and node, the latter with pages of five rows.
measure_steps() {
  ((MACHINE_INDEX < store_index)) || return 0
  local label=$1 step flags steps=() machines
  for step in $2; do
    flags=${step_flags[$step]:---rate-per-node=${step%-short} $ramp}
    [[ $step != *-short ]] || flags+=" --page-rows=5"
    [[ $flags == *" -- "* ]] || flags+=" --"
    # Reading a cloned tenant takes minutes. The generator of 0.13.0 lacks the flag.
    [[ $step == upgrade ]] || flags+=" --read-back=2s"
    steps+=("--step=$flags")
  done
  machines=$(printf "%s:$base_port\n" "${hosts[@]:0:store_index}" | paste -sd,)
  ./measure "$3" --nodes="$SERVER_COUNT" --machines="$machines" --machine-index="$MACHINE_INDEX" --report-dir="$OUTPUT_DIRECTORY/$label" \
    --generator="$PWD/plain/current" --node-memory-mib="${NODE_MEMORY_MIB:-0}" --report-timeout=10s --preload=12s --warm-up=8s --duration=20s "${steps[@]}" "${@:4}" \
    -- --tenants=$((320 * SERVER_COUNT)) --older-page-share=0 --max-checked-rate=1500 --max-checked-rows=150000 \
    >"$OUTPUT_DIRECTORY/$label.md" 2>"$OUTPUT_DIRECTORY/$label.log"
}

# phase_prepare creates the machine's certificates. On the last machine, it starts the S3 server and the ageing of the templates.
phase_prepare() {
  cp -rT authority "$TIDEMARK_CERTS_DIR"
  plain/baseline cert create-node --overwrite "$host" >/dev/null
  plain/baseline cert create-client --overwrite admin >/dev/null
  ((MACHINE_INDEX == store_index)) || return 0
  { [[ -e templates.done ]] || { ./make-templates && touch templates.done; }; } >"$OUTPUT_DIRECTORY/templates.log" 2>&1 &
  start_s3_server
}

# copy_part INDEX sends every fourth file of the templates from the last machine through a binary tree of all servers.
copy_part() {
  local port=$((template_port + $1)) child next=()
  if ((MACHINE_INDEX == store_index)); then
    find {current,baseline}/template -type f | sort | awk "NR % 4 == $1" | tar --create --sparse --files-from - | ./relay.py --to "${hosts[0]}:$port" >/dev/null
  elif ((MACHINE_INDEX < SERVER_COUNT)); then
    for child in $((2 * MACHINE_INDEX + 1)) $((2 * MACHINE_INDEX + 2)); do
      ((child >= SERVER_COUNT)) || next+=(--to "${hosts[child]}:$port")
    done
    ./relay.py --listen "$listen_host:$port" "${next[@]}" | tar --extract
  fi
}

phase_copy() {
  local part process_id process_ids=()
  until ((MACHINE_INDEX < store_index)) || [[ -e templates.done ]]; do sleep 1; done
  mkdir -p {current,baseline}/template
  for part in 0 1 2 3; do
    copy_part "$part" &
    process_ids+=($!)
  done
  for process_id in "${process_ids[@]}"; do wait "$process_id" || return; done
  sync
}

phase_current() { measure_steps current "${*:-backup rate peak burst faults partition 25000 36000-short 48000-short}" fleet-rate --servers=plain/current; }

phase_baseline() { measure_steps baseline "${*:-rate peak burst upgrade}" fleet-rate --servers=plain/baseline --shards-per-node=75; }

# A replica with clones must not move, so no snapshot may finish.
phase_cloned-current() {
  measure_steps cloned-current "${*:-rate peak burst outages}" cloned --servers=current/tidemark --merge-rates=4.5 --server-flag=--snapshot-rate=2MiB
}

phase_cloned-baseline() {
  measure_steps cloned-baseline "${*:-rate peak burst}" cloned --servers=baseline/tidemark --merge-rates=11.9 --server-flag=--snapshot-rate=2MiB
}

phase_stop() { ((MACHINE_INDEX < store_index)) || kill -KILL "$(<"$DATA_DIRECTORY/s3.pid")"; }

# shellcheck source=benchmarks/fleet/s3-server.sh
source ./s3-server.sh
if (($# > 0)); then
  "phase_$1" "${@:2}"
else
  for phase in prepare current baseline copy cloned-current cloned-baseline stop; do "phase_$phase" || exit_code=$?; done
  exit "${exit_code:-0}"
fi
