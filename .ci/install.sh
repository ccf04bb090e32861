# Sourced by .ci/run. Installs the programs that the stages need, and builds the earlier releases.
cache_directory="${XDG_CACHE_HOME:-$HOME/.cache}/lagbound"
export PATH="$PATH:/usr/sbin:/sbin:$cache_directory/seaweedfs/bin:$cache_directory/prometheus/usr/bin"
mkdir -p "$cache_directory"

install_debian_packages() {
  command -v apt-get >/dev/null && [[ $EUID == 0 ]] || return 0
  ! hash chromium promtool ip nft strace mkfs.ext4 mkfs.xfs 2>/dev/null || return 0
  apt-get update -qq
  # Chromium is for the browser tests. The known bugs' scripts inject faults with the others.
  DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends \
    chromium iproute2 nftables strace e2fsprogs xfsprogs >/dev/null
  # The alert rules' tests need promtool. Installing its package would start a Prometheus server.
  cd "$cache_directory"
  apt-get download -qq prometheus
  dpkg --extract prometheus_*.deb prometheus
  rm prometheus_*.deb
}

install_conda_packages() {
  # The S3 test needs SeaweedFS.
  command -v weed >/dev/null ||
    micromamba create --yes --quiet --prefix "$cache_directory/seaweedfs" --channel conda-forge seaweedfs=4.18
  source clients/python/environment.sh
}

# build_release COMMIT builds "$cache_directory/lagbound-COMMIT", unless it exists.
build_release() {
  [[ ! -x $cache_directory/lagbound-$1 ]] || return 0
  source_directory=$(mktemp -d)
  git archive "$1" | tar -x -C "$source_directory"
  go -C "$source_directory" build -buildvcs=false -tags faults -o "$cache_directory/lagbound-$1" ./cmd/lagbound
  rm -r "$source_directory"
}

installer_pids=()
start_installer() {
  ("$@") &
  installer_pids+=($!)
}

start_installer install_debian_packages
start_installer install_conda_packages
# The upgrade tests start from the previous release, and require that the one before it is refused.
previous_commit=c303037af105a1c9d54b75fb9af1186a6b4a0105 # 0.5.0
outdated_commit=0eefa7a6545b06b481ad237965569be5553bb800 # 0.4.0
if git cat-file -e "$outdated_commit^{commit}" 2>/dev/null; then
  start_installer build_release "$previous_commit"
  start_installer build_release "$outdated_commit"
  export LAGBOUND_PREVIOUS_BINARY=$cache_directory/lagbound-$previous_commit
  export LAGBOUND_PREVIOUS_BINARY_0_4_0=$cache_directory/lagbound-$outdated_commit
fi
for pid in "${installer_pids[@]}"; do
  wait "$pid"
done
if [[ ${CI:-} == true ]]; then
  hash chromium promtool # Fails if either is missing, so that CI skips no test.
fi
