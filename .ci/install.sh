# Sourced by .ci/run. Installs the programs that the stages need, and builds the earlier releases.
cache_directory="${XDG_CACHE_HOME:-$HOME/.cache}/lagbound"
export PATH="$PATH:/usr/sbin:/sbin:$cache_directory/seaweedfs/bin:$cache_directory/prometheus/usr/bin"
mkdir -p "$cache_directory"

install_debian_packages() {
  command -v apt-get >/dev/null && [[ $EUID == 0 ]] || return 0
  ! hash chromium promtool ip nft strace mkfs.ext4 mkfs.xfs qemu-aarch64 2>/dev/null ||
    [[ ! -d /usr/share/snowball || ! -f /usr/share/unicode/UnicodeData.txt ]] || return 0
  apt-get update -qq
  # Chromium is for the browser tests, and QEMU for the arm64 kernels. The known bugs' scripts inject faults with the other programs.
  # The two data packages are for the text analyzers' tests.
  DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends \
    chromium iproute2 nftables strace e2fsprogs xfsprogs qemu-user snowball-data unicode-data >/dev/null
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

# build_release COMMIT writes source-COMMIT and lagbound-COMMIT to cache_directory, unless they exist.
build_release() {
  local source_directory=$cache_directory/source-$1 binary=$cache_directory/lagbound-$1
  [[ ! -x $binary || ! -d $source_directory ]] || return 0
  mkdir -p "$source_directory"
  git archive "$1" | tar -x -C "$source_directory"
  go -C "$source_directory" build -buildvcs=false -tags faults -o "$binary" ./cmd/lagbound
}

installer_pids=()
start_installer() {
  ("$@") &
  installer_pids+=($!)
}

start_installer install_debian_packages
start_installer install_conda_packages
# The upgrade tests run beside the previous release, and open the data of the earlier ones.
declare -A release_commits=(
  [LAGBOUND_BINARY_0_3_0]=f2340481f9eff037a781d4d2487bdb387e5dbdcf
  [LAGBOUND_BINARY_0_4_0]=0eefa7a6545b06b481ad237965569be5553bb800
  [LAGBOUND_BINARY_0_5_0]=c303037af105a1c9d54b75fb9af1186a6b4a0105
  [LAGBOUND_PREVIOUS_BINARY]=d40c564e2cafc26c261746fea12b80cdd9d7ef9a # 0.6.0
)
if git cat-file -e "${release_commits[LAGBOUND_BINARY_0_3_0]}^{commit}" 2>/dev/null; then
  for variable in "${!release_commits[@]}"; do
    start_installer build_release "${release_commits[$variable]}"
    export "$variable=$cache_directory/lagbound-${release_commits[$variable]}"
  done
  export LAGBOUND_PREVIOUS_SOURCE=$cache_directory/source-${release_commits[LAGBOUND_PREVIOUS_BINARY]}
fi
for pid in "${installer_pids[@]}"; do
  wait "$pid"
done
if [[ ${CI:-} == true ]]; then
  # Fails if one is missing, so that CI skips no test.
  hash chromium promtool weed ip nft strace mkfs.ext4 mkfs.xfs qemu-aarch64
fi
