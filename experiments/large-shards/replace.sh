#!/usr/bin/env bash
# Runs one step of an upgrade and a replacement under load on this machine. README.md has the variables and the order of the steps.
set -uo pipefail
read -ra hosts <<<"$HOSTS"
host=${hosts[MACHINE_INDEX]} port=${PORT:-7420} generator_index=$((MACHINE_INDEX - SERVER_COUNT - 1)) generator_count=$((${#hosts[@]} - SERVER_COUNT - 1))
TIDEMARK_ENDPOINTS=$(printf "%s:$port\n" "${hosts[@]:0:5}" | paste -sd,)
export TIDEMARK_ENDPOINTS
mkdir -p "$DATA_DIRECTORY" "$OUTPUT_DIRECTORY"
is_server=$((MACHINE_INDEX < SERVER_COUNT)) is_operator=$((generator_index == generator_count - 1))

start_node() {
  "$1" start --insecure --data-dir "$DATA_DIRECTORY/node" --listen "${LISTEN_HOST:-0.0.0.0}:$port" --advertise "$host:$port" --zone "zone-$(($2 % 3))" \
    --join "$TIDEMARK_ENDPOINTS" --memory "${NODE_MEMORY:-8GiB}" >>"$OUTPUT_DIRECTORY/node.log" 2>&1 &
  echo $! >"$DATA_DIRECTORY/pid"
}

kill_node() { kill -KILL "$(<"$DATA_DIRECTORY/pid")" && tail -s 0.05 --pid="$(<"$DATA_DIRECTORY/pid")" -f /dev/null; }

run_workload() {
  "$TIDEMARK" workload run -o json --shards 1 --tenants 6000 --skip-cpu --max-checked-rate 500 --generator-count $((2 * generator_count)) --seed "$RANDOM" "$@"
}

record_event() { echo "$EPOCHSECONDS $1" | tee -a "$OUTPUT_DIRECTORY/events.log"; }

case $1 in
create) # The old release, with 24 shards per node.
  ((!is_server)) || start_node "$OLD_TIDEMARK" "$MACHINE_INDEX"
  ((is_operator)) || exit 0
  "$OLD_TIDEMARK" init
  until (($("$OLD_TIDEMARK" node list | wc -l) > SERVER_COUNT)); do sleep 0.5; done
  for ((index = 1; index < 24 * SERVER_COUNT; index++)); do printf 'load-%06d\n' $((index * 6000 / 24 / SERVER_COUNT)); done |
    "$OLD_TIDEMARK" shard pre-split --tuple - 2>/dev/null
  ;;
fill) # SECONDS. Other tenants than those of the load get large rows.
  ((generator_index < 0)) || run_workload --generator-index $((generator_count + generator_index)) --profile ingest --skew 0 --value-size 8KiB --incompressible \
    --one-row-calls --rows-per-range-delete 0 --concurrency 512 --duration "$2s" 2>/dev/null | grep -m 1 rows_per_second
  ;;
upgrade)
  ((!is_server)) || { kill_node && start_node "$TIDEMARK" "$MACHINE_INDEX"; }
  ((!is_operator)) || until "$TIDEMARK" status --check >/dev/null 2>&1; do sleep 0.5; done
  ;;
load) # SECONDS ROWS_PER_SECOND, and the seconds of the finalization and of the failure. The operator's short runs give the latencies.
  end_time=$((EPOCHSECONDS + $2))
  if ((MACHINE_INDEX <= SERVER_COUNT)); then
    while ((EPOCHSECONDS < end_time)); do
      echo "$EPOCHSECONDS $(curl -sm 1 "http://$host:$port/metrics" |
        awk '/^(process_cpu_seconds_total|tidemark_(store_sent_snapshot_bytes|merge_copied_bytes|store_engine_table_bytes)) / { printf "%s=%s ", $1, $2 }')"
      sleep 1
    done >"$OUTPUT_DIRECTORY/metrics.log" &
    sleep "$5"
    ((MACHINE_INDEX != SERVER_COUNT - 1)) || kill_node
    ((is_server)) || start_node "$TIDEMARK" $((SERVER_COUNT - 1))
  elif ((is_operator)); then
    node_id=$("$TIDEMARK" node list | awk -v address="${hosts[SERVER_COUNT - 1]}:$port" '$0 ~ address { print $1 }')
    { sleep "$4" && record_event finalize && "$TIDEMARK" upgrade finalize --yes; } &
    { sleep $(($5 + 10)) && record_event replace && "$TIDEMARK" node declare-destroyed "$node_id" --yes; } &
    while ((EPOCHSECONDS < end_time - 5)); do
      echo "$EPOCHSECONDS $(run_workload --generator-index "$generator_index" --skew 0 --rate 2000 --warm-up 300ms --duration 3s --rows-per-range-delete 0 2>/dev/null |
        grep -E '^  "((write|read)_p(50|99)_ms|error_count|violation_count)"' | tr -d ' \n"') shards:$("$TIDEMARK" shard list | wc -l)"
    done >"$OUTPUT_DIRECTORY/latencies.log"
  else
    run_workload --generator-index "$generator_index" --skew 0 --rate $(($3 / (generator_count - 1))) --clients 4 --duration "$2s" 2>/dev/null |
      tee "$OUTPUT_DIRECTORY/load.json" | grep -E '^  "(rows_per_second|write_p99_ms|read_p99_ms|error_count|violation_count)"' | tr -d ' \n"'
  fi
  ((!is_operator)) || cat "$OUTPUT_DIRECTORY/latencies.log"
  ;;
stop) ((MACHINE_INDEX > SERVER_COUNT)) || kill_node 2>/dev/null ;;
esac
