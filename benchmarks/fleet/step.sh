#!/usr/bin/env bash
# Runs one step of the trial of a large cluster on this machine. README.md has the variables and the order of the steps.
set -uo pipefail
read -ra hosts <<<"$HOSTS"
base_port=${BASE_PORT:-7420} nodes_per_machine=${NODES_PER_MACHINE:-8} shard_count=${SHARD_COUNT:-100000}
host=${hosts[MACHINE_INDEX]} generator_index=$((MACHINE_INDEX - SERVER_COUNT)) generator_count=$((${#hosts[@]} - SERVER_COUNT - 1))
ports=$(seq "$base_port" $((base_port + nodes_per_machine - 1)))
listen_host=0.0.0.0
[[ $host == 127.* ]] && listen_host=$host
TIDEMARK_ENDPOINTS=$(printf "%s:$base_port\n" "${hosts[@]:0:5}" | paste -sd,)
export TIDEMARK_ENDPOINTS AWS_ACCESS_KEY_ID=fleet AWS_SECRET_ACCESS_KEY=fleet
mkdir -p "$DATA_DIRECTORY" "$OUTPUT_DIRECTORY"

# time_command LABEL COMMAND... keeps the command's output in a file, and prints its duration and last line.
time_command() {
  local label=$1 start_time=$EPOCHREALTIME output=$DATA_DIRECTORY/output-$$ exit_code
  timeout -s INT -k 5 "${STEP_TIMEOUT:-60}" "${@:2}" >"$output" 2>&1
  exit_code=$?
  { date -u "+== %T $label"; head -c 3000 "$output"; echo; tail -c 6000 "$output"; } >>"$OUTPUT_DIRECTORY/commands.log"
  echo "$(date -u +%T) $label: $(((${EPOCHREALTIME/./} - ${start_time/./}) / 1000)) ms, exit $exit_code: $(tail -1 "$output" | cut -c-200)" |
    tee -a "$OUTPUT_DIRECTORY/times.log"
}

# get_tenant_prefix DIGITS prints, in hexadecimal, the prefix of the workload's tenants whose six digits begin with DIGITS.
get_tenant_prefix() { printf '\2load-%s' "$1" | od -An -tx1 | tr -d ' '; }

server_start() {
  date -u "+%T.%3N start" >>"$OUTPUT_DIRECTORY/faults.log"
  for port in $ports; do
    "$TIDEMARK" start --insecure --data-dir "$DATA_DIRECTORY/node-$port" --listen "$listen_host:$port" --advertise "$host:$port" \
      --zone "zone-$((MACHINE_INDEX % 3))" --machine "$host" --join "$TIDEMARK_ENDPOINTS" --memory "${NODE_MEMORY:-1GiB}" "$@" >>"$DATA_DIRECTORY/node-$port.log" 2>&1 &
    echo $! >"$DATA_DIRECTORY/node-$port.pid"
  done
}

server_signal() {
  date -u "+%T.%3N $1" >>"$OUTPUT_DIRECTORY/faults.log"
  cat "$DATA_DIRECTORY"/node-*.pid | xargs kill "-$1"
}

# server_kill [reboot] also removes the witnesses with "reboot".
server_kill() {
  local witnesses
  witnesses=$(sed 's|.*|/proc/&/maps|' "$DATA_DIRECTORY"/node-*.pid | xargs grep -ho '/dev/shm/tidemark-.*\.witness')
  server_signal KILL
  for port in $ports; do tail -s 0.05 --pid="$(<"$DATA_DIRECTORY/node-$port.pid")" -f /dev/null; done
  [[ ${1:-} != reboot ]] || xargs rm -f <<<"$witnesses"
}

# server_sample LABEL sums the metrics of this machine's nodes.
server_sample() {
  for port in $ports; do curl -sm 5 "http://$host:$port/metrics"; done |
    awk -v time="$EPOCHREALTIME" '/^(tidemark_|process_cpu|process_resident)/ && (!/_bucket/ || /loop/) { value = $NF; $NF = ""; sums[$0] += value }
      END { print "time", time; for (name in sums) if (sums[name]) printf "%s%.9g\n", name, sums[name] }' | gzip >"$OUTPUT_DIRECTORY/metrics-$1.gz"
  head -1 /proc/stat >"$OUTPUT_DIRECTORY/ticks-$1"
}

# server_profile LABEL SECONDS profiles the first node of the first eight machines, which include the directory's first voters.
server_profile() {
  ((MACHINE_INDEX >= 8)) || curl -sm $(($2 + 10)) -o "$OUTPUT_DIRECTORY/profile-$1" "http://$host:$base_port/debug/pprof/profile?seconds=$2"
}

# server_trace SECONDS records how many replicas of the machine's first node have no leader.
server_trace() {
  for ((end_time = EPOCHSECONDS + $1; EPOCHSECONDS < end_time; )); do
    echo "$(date -u +%T) $(curl -sm 3 "http://$host:$base_port/metrics" | awk '/^tidemark_.*leaderless_replicas/ { print $2 }')"
    sleep 1
  done >>"$OUTPUT_DIRECTORY/leaderless.log"
}

server_logs() {
  for port in $ports; do
    grep -v 'msg="\(no connection\|slow request\|peer is\|moving shard\|split shard\)' "$DATA_DIRECTORY/node-$port.log" | cut -c-400 | tail -1000 |
      gzip >"$OUTPUT_DIRECTORY/node-$port.log.gz"
  done
}

# generator_load LABEL TOTAL_RATE SECONDS [FLAG...]
generator_load() {
  timeout -s INT -k 40 $(($3 + 50)) "$TIDEMARK" workload run --output json --shards 1 --generator-index "$generator_index" --generator-count "$generator_count" \
    --rate $(($2 / generator_count)) --clients 2 --skip-cpu --max-checked-rate 1500 --max-checked-rows 150000 --duration "$3s" "${@:4}" \
    >"$OUTPUT_DIRECTORY/load-$1.json" 2>"$OUTPUT_DIRECTORY/load-$1.log"
  echo "exit $?" "$(grep -m 6 -E '^  "(rows_per_second|write_p99_ms|longest_write_ms|error_count|cutoff_timeout_count|violation_count)"' "$OUTPUT_DIRECTORY/load-$1.json" |
    sed -E 's/.*: ([0-9]+).*/\1/' | xargs)"
}

generator_clients() { "$CLIENTSTART" -endpoints "$TIDEMARK_ENDPOINTS" -clients $(($1 / generator_count)) | tail -1 | tee -a "$OUTPUT_DIRECTORY/clients.log"; }

operator_create() {
  time_command init "$TIDEMARK" init "$@"
  # shellcheck disable=SC2016 # The inner shell expands the variables.
  time_command join bash -c 'until (($("$0" node list | wc -l) > $1)); do sleep 0.5; done' "$TIDEMARK" $((SERVER_COUNT * nodes_per_machine))
  "$TIDEMARK" workload split-keys --shards "$shard_count" >"$DATA_DIRECTORY/keys"
  STEP_TIMEOUT=180 time_command pre-split "$TIDEMARK" shard pre-split --hex "$DATA_DIRECTORY/keys"
}

operator_status() { time_command status "$TIDEMARK" status --check; }

operator_inspect() {
  for _ in 1 2 3; do operator_status; done
  time_command console curl -sfo /dev/null -w '%{size_download} bytes' "http://${hosts[0]}:$base_port/console/state"
  time_command scrape curl -sfo /dev/null -w '%{size_download} bytes' "http://${hosts[0]}:$base_port/metrics"
  time_command "shard list" "$TIDEMARK" shard list
}

# Without TLS no role is enforced, but every shard still logs the revocation.
operator_revoke() {
  { "$TIDEMARK" role grant trial read,write --all && "$TIDEMARK" role assign trial user; } >/dev/null 2>&1
  time_command revocation "$TIDEMARK" role revoke trial write --all
}

# shellcheck disable=SC2016 # The inner shell expands the variable.
operator_wait() { time_command available bash -c 'until "$0" status --check >/dev/null 2>&1; do sleep 0.2; done' "$TIDEMARK"; }

# Each feed ends once it has resolved a time SECONDS after its start, so the rest of its duration is its lag.
operator_feed() {
  time_command "feed of all keys, from a timestamp" "$TIDEMARK" watch --all --from "$EPOCHSECONDS"000000000 --until "$((${EPOCHREALTIME/./} + $1 * 1000000))000"
  time_command "feed of all keys" "$TIDEMARK" watch --all --until "$((${EPOCHREALTIME/./} + $1 * 1000000))000"
}

# operator_offboard FIRST END SECONDS purges a span of tenants, because one tenant has only about eight channels.
operator_offboard() {
  local span=(--hex --start "$(get_tenant_prefix "$1")" --end "$(get_tenant_prefix "$2")")
  echo "$("$TIDEMARK" shard list "${span[@]}" | wc -l) shards" | tee -a "$OUTPUT_DIRECTORY/times.log"
  time_command offboarding "$TIDEMARK" delete-range "${span[@]}" --seal --allow-large --name "offboard-$1" --yes
  STEP_TIMEOUT=$3 time_command erasure "$TIDEMARK" purge wait "offboard-$1" --require-empty
  time_command receipt "$TIDEMARK" purge status "offboard-$1"
}

operator_backup() {
  local s3_port=$((base_port + 100))
  # shellcheck source=benchmarks/fleet/s3-server.sh
  source "$(dirname "$0")/s3-server.sh"
  start_s3_server
  local url="s3://backups/fleet?endpoint=http://$host:$s3_port"
  STEP_TIMEOUT=${1:-120} time_command "backup create" "$TIDEMARK" backup create "$url"
  echo "the object store has used $(ps -o cputimes= -p "$(<"$DATA_DIRECTORY/s3.pid")") s of CPU time" | tee -a "$OUTPUT_DIRECTORY/times.log"
  time_command "backup list" "$TIDEMARK" backup list "$url"
  time_command "backup detach" "$TIDEMARK" backup detach "$url"
  kill -KILL "$(<"$DATA_DIRECTORY/s3.pid")"
}

# Without --yes, the command ends after its survey.
operator_recover() { STEP_TIMEOUT=${1:-120} time_command recover /usr/bin/time -f '%M KiB' "$TIDEMARK" recover "${@:2}" </dev/null; }

# A step is skipped on the machines of the other roles. The operator is the last machine.
step=$1
shift
if declare -F "server_$step" >/dev/null; then
  ((generator_index >= 0)) || "server_$step" "$@"
elif declare -F "generator_$step" >/dev/null; then
  ((generator_index < 0 || generator_index == generator_count)) || "generator_$step" "$@"
elif declare -F "operator_$step" >/dev/null; then
  ((generator_index != generator_count)) || "operator_$step" "$@"
else
  echo "unknown step: $step" >&2
  exit 2
fi
