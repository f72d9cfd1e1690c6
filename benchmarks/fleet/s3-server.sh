# shellcheck shell=bash disable=SC2154 # The sourcing script sets host, listen_host and s3_port.

# start_s3_server runs $WEED with the bucket "backups", and writes its process ID to $DATA_DIRECTORY/s3.pid.
start_s3_server() {
  mkdir -p "$DATA_DIRECTORY/s3"
  (cd "$DATA_DIRECTORY/s3" && exec "$WEED" -logtostderr server -s3 -dir=. -ip=127.0.0.1 -s3.ip.bind="$listen_host" -master.telemetry=false -master.peers=none \
    -master.volumeSizeLimitMB=1024 -s3.port.iceberg=0 -filer.localSocket=filer.socket -s3.localSocket=s3.socket -s3.port="$s3_port" \
    -master.port=$((s3_port + 1)) -volume.port=$((s3_port + 2)) -filer.port=$((s3_port + 3)) -s3.port.grpc=$((s3_port + 4)) \
    -master.port.grpc=$((s3_port + 5)) -volume.port.grpc=$((s3_port + 6)) -filer.port.grpc=$((s3_port + 7)) >../s3.log 2>&1) &
  echo $! >"$DATA_DIRECTORY/s3.pid"
  curl -sf --retry 30 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 --user fleet:fleet -X PUT "http://$host:$s3_port/backups"
}
