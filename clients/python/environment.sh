# Sourced by the checks of Python code. Puts their tools on PATH, and sets scratch to a temporary directory.
packages=(python=3.11 numpy=2.4 orjson=3 urllib3=2 pandas=3 pyarrow pytest=9 mypy=2.3 ruff=0.16 pip setuptools)
environment="${XDG_CACHE_HOME:-$HOME/.cache}/lagbound/python-$(cksum <<<"${packages[*]}" | cut -d' ' -f1)"
if [[ ! -e "$environment/.complete" ]]; then
  rm -rf "$environment"
  micromamba create --yes --quiet --prefix "$environment" --channel conda-forge "${packages[@]}"
  touch "$environment/.complete"
fi
export PATH="$environment/bin:$PATH" PYTHONDONTWRITEBYTECODE=1
# On a busy machine, a node may need longer than the commands' default to respond.
export LAGBOUND_CONNECT_TIMEOUT=30s
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
