#!/usr/bin/env bash
# Starts one node of Lagbound or OpenSearch on the loopback interface, runs textbench against it, and removes it.
#
#   tools/peerbench/text/measure.sh lagbound|opensearch PORT SERVER_CORES DRIVER_CORES [TEXTBENCH_FLAG...]
#
# The node uses PORT and the next two. PATH must have lagbound or conda-forge's opensearch, and textbench, which is
# the output of `go -C tools/peerbench build -o DIRECTORY/textbench ./text`.
set -euo pipefail
system=$1 port=$2 server_cores=$3 driver_cores=$4
shift 4
state=$(mktemp -d)
pid=
trap 'if [[ -n $pid ]]; then kill -9 "$pid"; wait "$pid" 2>/dev/null || true; fi; rm -rf "$state"' EXIT

start_lagbound() {
  exec taskset -c "$server_cores" lagbound node --name n1 --data-dir "$state/data" --run-dir "$state/run" \
    --memory-limit 2GiB --http-addr "127.0.0.1:$port" --grpc-addr "127.0.0.1:$((port + 1))" --peer-addr "127.0.0.1:$((port + 2))"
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

"start_$system" > "$state/console.log" 2>&1 &
pid=$!
if ! curl --silent --output /dev/null --retry 90 --retry-delay 1 --retry-connrefused "http://127.0.0.1:$port/"; then
  cat "$state/console.log" >&2
  exit 1
fi
taskset -c "$driver_cores" textbench -system "$system" -http "127.0.0.1:$port" -pid "$pid" "$@"
