# A machine on which `shoal` is installed already, and whose brokers end with the test.
set -e

cargo() { :; }

shoal() {
  case $1 in
    broker) exec setpriv --pdeathsig KILL shoal "$@" ;;
    *) command shoal "$@" ;;
  esac
}
