#!/usr/bin/env bash
# Starts one node of each system on the same cores and the loopback interface, runs each phase of textbench against them
# in turn, and removes them.
#
#   tools/peerbench/text/measure.sh lagbound,opensearch PORT SERVER_CORES DRIVER_CORES PHASE,... [TEXTBENCH_FLAG...]
#
# Each node uses three ports from PORT on. PATH must have lagbound, conda-forge's opensearch, and textbench, which is
# the output of `go -C tools/peerbench build -o DIRECTORY/textbench ./text`. MEMORY_LIMIT is that of Lagbound.
set -euo pipefail
IFS=, read -ra systems <<< "$1"
IFS=, read -ra phases <<< "$5"
first_port=$2 server_cores=$3 driver_cores=$4
shift 5
root=$(mktemp -d)
chmod 755 "$root"
pids=()
trap 'for pid in "${pids[@]}"; do kill -9 "$pid"; wait "$pid" || true; done 2>/dev/null; rm -rf "$root"' EXIT

start_lagbound() {
  exec taskset -c "$server_cores" lagbound node --name n1 --data-dir "$state/data" --run-dir "$state/run" \
    --memory-limit "${MEMORY_LIMIT:-2GiB}" --http-addr "127.0.0.1:$port" --grpc-addr "127.0.0.1:$((port + 1))" \
    --peer-addr "127.0.0.1:$((port + 2))"
}

start_opensearch() {
  local prefix home as_user=()
  prefix=$(dirname "$(dirname "$(command -v opensearch)")")
  home=$prefix/libexec/opensearch
  mkdir -p "$state"/{data,logs,tmp} "$home"/{plugins,extensions}
  cp -rL "$home/config" "$state/config"
  sed -i "s#logs/#$state/logs/#; s#^-Xms.*#-Xms4g#; s#^-Xmx.*#-Xmx4g#; /HeapDump/d" "$state/config/jvm.options"
  cat > "$state/config/opensearch.yml" <<YAML
discovery.type: single-node
network.host: 127.0.0.1
http.port: $port
transport.port: $((port + 1))
path.data: $state/data
path.logs: $state/logs
cluster.routing.allocation.disk.threshold_enabled: false
search.concurrent_segment_search.mode: none
YAML
  # OpenSearch refuses to run as root.
  if ((EUID == 0)); then
    chown -R nobody "$state"
    as_user=(setpriv --reuid nobody --regid nogroup --clear-groups)
  fi
  export OPENSEARCH_JAVA_HOME=$prefix/lib/jvm OPENSEARCH_PATH_CONF=$state/config OPENSEARCH_TMPDIR=$state/tmp TMPDIR=$state/tmp
  exec taskset -c "$server_cores" "${as_user[@]}" "$home/bin/opensearch"
}

for index in "${!systems[@]}"; do
  state=$root/${systems[index]} port=$((first_port + 3 * index))
  mkdir "$state"
  "start_${systems[index]}" > "$state/console.log" 2>&1 &
  pids+=($!)
  if ! curl --silent --output /dev/null --retry 90 --retry-delay 1 --retry-connrefused "http://127.0.0.1:$port/"; then
    cat "$state/console.log" >&2
    exit 1
  fi
done
for phase in "${phases[@]}"; do
  for index in "${!systems[@]}"; do
    taskset -c "$driver_cores" textbench -system "${systems[index]}" -http "127.0.0.1:$((first_port + 3 * index))" \
      -pid "${pids[index]}" -phases "$phase" "$@"
  done
done
