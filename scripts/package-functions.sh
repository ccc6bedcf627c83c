# Sourced from the repository's root. Defines the functions that install missing programs, and put them on the PATH.
# Installing needs apt-get, and root or sudo. On another system, they name what is missing.

# Installs the packages in its arguments, if there are any.
install_packages() {
  (($# > 0)) || return 0
  require_apt "$@"
  run_apt_get update
  run_apt_get install --yes --no-install-recommends "$@"
}

# Unpacks package $2 into target/$1. Unlike installing a server's package, that starts no service.
unpack_package() {
  mkdir -p "target/$1"
  (cd "target/$1" && rm -f ./*.deb && apt-get -qq download "$2" && dpkg-deb --extract ./*.deb .)
}

# Puts the server $1 on the PATH. If it is missing, unpacks the package of that name, and installs only its libraries.
provide_server() {
  export PATH="$PATH:$PWD/target/$1/usr/sbin"
  { "$1" -v || "$1" --version; } &>/dev/null && return
  require_apt "$1"
  run_apt_get update
  unpack_package "$1" "$1"
  local libraries
  libraries="$(dpkg-deb --field "target/$1"/*.deb Depends | tr ',' '\n' | grep '^ *lib' | paste --serial --delimiters ,)"
  run_apt_get satisfy --yes --no-install-recommends "$libraries"
}

require_apt() {
  command -v apt-get >/dev/null && return
  echo "apt-get is not available. Install the equivalent of these Debian packages: $*" >&2
  exit 1
}

run_apt_get() {
  local command=(env DEBIAN_FRONTEND=noninteractive apt-get -qq "$@")
  ((EUID == 0)) || command=(sudo "${command[@]}")
  "${command[@]}"
}

# What latchdb-connect needs to build.
provide_build_packages() {
  { pkg-config --exists openssl zlib && command -v make && command -v c++; } &>/dev/null ||
    install_packages pkg-config libssl-dev zlib1g-dev make g++
}

# Those, and the servers for its example and tests.
provide_connector_packages() {
  provide_build_packages
  compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || command -v initdb >/dev/null || install_packages postgresql
  provide_server nats-server
}

# What the checks of deploy/ and of S3 backups need. Debian 12 has no helm, and its rclone cannot serve S3, so those two come
# from conda-forge.
provide_deployment_tools() {
  export PATH="$PATH:$PWD/target/prometheus/usr/bin:$PWD/target/promtool/usr/bin"
  # In Debian 12, the first package has both programs.
  for program in prometheus promtool; do
    command -v "$program" >/dev/null || { run_apt_get update && unpack_package "$program" "$program"; }
  done

  export PATH="$PWD/target/conda-programs:$PATH"
  if ! helm version &>/dev/null || ! rclone serve s3 --help 2>&1 | grep -e --auth-key >/dev/null; then
    command -v micromamba >/dev/null || { echo "Install helm and rclone 1.65 or later, or micromamba." >&2 && exit 1; }
    micromamba create --quiet --yes --prefix "$PWD/target/conda" --channel conda-forge kubernetes-helm rclone
    # The environment also has programs that must not replace those of the system.
    mkdir -p target/conda-programs
    ln -sf "$PWD"/target/conda/bin/{helm,rclone} target/conda-programs/
  fi
}
