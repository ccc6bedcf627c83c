# Sourced from the repository's root. Installs the missing programs that the tests run, and puts them on the PATH.

source scripts/package-functions.sh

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
provide_connector_packages
