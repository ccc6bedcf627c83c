# Sourced from the repository's root. Installs the missing programs that the tests run, and puts them on the PATH.
# Installing needs apt-get, and root or sudo. On another system, it names what is missing.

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
  "$1" -v &>/dev/null && return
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

missing_packages=()
command -v redis-cli >/dev/null || missing_packages+=(redis-tools)
command -v chromium >/dev/null || missing_packages+=(chromium)
command -v npm >/dev/null || missing_packages+=(nodejs npm)
command -v c++ >/dev/null || missing_packages+=(g++)
command -v curl >/dev/null || missing_packages+=(curl)
command -v openssl >/dev/null || missing_packages+=(openssl)
command -v ip >/dev/null || missing_packages+=(iproute2)
[[ -f /usr/share/i18n/locales/en_US ]] || missing_packages+=(locales)
python3 -c 'import ensurepip' 2>/dev/null || missing_packages+=(python3-venv)
install_packages "${missing_packages[@]}"

provide_server haproxy
provide_server nginx
