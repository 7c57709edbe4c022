# Shared by the scripts beside it, which source it: finds or installs the tools, and builds the checkout.
# Everything that it prints goes to stderr, and everything that it makes, but Debian packages, is in .cache/.
# It also runs in a release's archive, which has its own Java in runtime/, and the build and OpenSearch in lib/.
#
#   need_java, need_maven, need_postgres    make that tool available, or exit with a message
#   need_pgbouncer                          the same for PgBouncer, which only tests use
#   need_drivers                            the same for psycopg, Node.js and node-postgres, which only tests use
#   need_browser, need_prometheus           the same for Chromium and its driver, and for Prometheus and promtool
#   need_openssl, need_tutorial_tools       the same for OpenSSL, and for jq and curl
#   try_newest_postgres                     finds or installs the newest release that we test; sets NEWEST_PG_BIN, or fails
#   need_python                             the same for Python and Pyflakes; sets PYFLAKES
#   need_spin                               the same for Spin and a C compiler; sets SPIN and C_COMPILER
#   need_build                              builds if the sources changed, and sets BUILD
#   exec_cli ARGS...                        becomes the switchback command
#   exec_lab [JVM_FLAGS] CLASS ARGS...      becomes a class of lab/

ROOT=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd -P)
CACHE=$ROOT/.cache
JAVA_MAJOR=25
OLDEST_POSTGRES=15
NEWEST_POSTGRES=18
NODE_POSTGRES=8.16.3
# Netty uses both, and without these flags Java warns about them at every start.
JAVA_FLAGS=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)
# By default Java compiles only the paths that traffic has taken, in large pieces, and throws a piece away when another is
# taken. A migration's first step takes many at once in an agent, and stalls clients. These compile all paths, in small pieces.
STEADY_CODE=(-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:MaxInlineLevel=3 -XX:FreqInlineSize=80 -XX:InlineSmallCode=600)

say() { echo "switchback: $*" >&2; }
die() { say "$@"; exit 1; }

# Runs a command while no other script of this checkout installs or builds.
locked() {
  mkdir -p "$CACHE" 2>/dev/null && [[ -w $CACHE ]] || return 1
  (flock 9 && "$@" 9>&-) 9>"$CACHE/lock"
}

# Runs a command, and shows the end of its output only if it fails.
quietly() {
  "$@" </dev/null >"$CACHE/setup.log" 2>&1 || { tail -n 40 "$CACHE/setup.log" >&2; return 1; }
}

as_root() { if ((EUID == 0)); then "$@"; else sudo -n "$@"; fi; }
update_debian() { command -v apt-get >/dev/null && as_root true 2>/dev/null && quietly as_root apt-get update; }

install_debian() {
  update_debian || return 1
  apt-cache show "$1" >/dev/null 2>&1 || return 1
  say "installing the package $1"
  quietly as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends "$1"
}

# install_conda FOLDER PACKAGE
install_conda() {
  command -v micromamba >/dev/null || return 1
  say "installing $2 from conda-forge into $CACHE/$1"
  quietly micromamba create -y -p "$CACHE/$1" -c conda-forge "$2"
}

# provide TOOL MESSAGE: find_TOOL, with install_TOOL if that fails. Another script may install it while we wait.
provide() {
  "find_$1" && return
  locked install_unless_found "$1" || true
  "find_$1" || die "$2"
}
install_unless_found() { "find_$1" || "install_$1"; }

find_java() {
  local home on_path
  on_path=$(readlink -f "$(command -v javac)" || true)
  for home in "${JAVA_HOME:-}" "${on_path%/bin/javac}" /usr/lib/jvm/* "$HOME"/.sdkman/candidates/java/* "$CACHE/jdk/lib/jvm"; do
    if [[ -x $home/bin/javac && -r $home/release && $(<"$home/release") == *JAVA_VERSION=\"${JAVA_MAJOR}[.\"]* ]]; then
      export JAVA_HOME=$home
      return
    fi
  done
  return 1
}
install_java() { install_debian "openjdk-$JAVA_MAJOR-jdk-headless" || install_conda jdk "openjdk=$JAVA_MAJOR"; }
need_java() { provide java "JDK $JAVA_MAJOR was not found; install it, and point JAVA_HOME at it"; }

# On the PATH, because the fleet fetches OpenSearch with it.
export PATH=$PATH:$CACHE/maven/bin
find_maven() { MAVEN=$(command -v mvn); }
install_maven() { install_debian maven || install_conda maven maven; }
need_maven() { provide maven "Maven was not found; install it, and put mvn on the PATH"; }

# The fleet makes the choice among these places; this only tells whether there is something to choose.
find_postgres() {
  local initdb
  [[ -n ${SWITCHBACK_PG_BIN:-} ]] && return
  for initdb in $(command -v initdb) /usr/lib/postgresql/*/bin/initdb /usr/pgsql-*/bin/initdb /usr/local/pgsql*/bin/initdb; do
    [[ -x $initdb && $("$initdb" --version) =~ \)\ ([0-9]+) ]] && ((BASH_REMATCH[1] >= OLDEST_POSTGRES)) && return
  done
  [[ -x $CACHE/postgresql/bin/initdb ]] && export SWITCHBACK_PG_BIN=$CACHE/postgresql/bin
}
install_postgres() { { install_debian postgresql && find_postgres; } || install_conda postgresql postgresql; }
need_postgres() {
  provide postgres "PostgreSQL $OLDEST_POSTGRES or later was not found; install it, or set SWITCHBACK_PG_BIN to the folder that holds initdb"
}

find_newest_postgres() {
  for NEWEST_PG_BIN in "/usr/lib/postgresql/$NEWEST_POSTGRES/bin" "/usr/pgsql-$NEWEST_POSTGRES/bin" "$CACHE/postgresql-$NEWEST_POSTGRES/bin"; do
    [[ -x $NEWEST_PG_BIN/initdb ]] && return
  done
  return 1
}
install_newest_postgres() {
  install_debian "postgresql-$NEWEST_POSTGRES" || install_conda "postgresql-$NEWEST_POSTGRES" "postgresql=$NEWEST_POSTGRES"
}
try_newest_postgres() {
  find_newest_postgres || { locked install_unless_found newest_postgres && find_newest_postgres; } || return 1
  # Root runs servers as another user, who may have no right to enter this checkout.
  ((EUID != 0)) || setpriv --reuid=65534 --regid=65534 --clear-groups "$NEWEST_PG_BIN/initdb" --version >/dev/null
}

# conda-forge has none.
find_pgbouncer() { [[ -x /usr/sbin/pgbouncer ]] || command -v pgbouncer >/dev/null; }
install_pgbouncer() { install_debian pgbouncer; }
need_pgbouncer() { provide pgbouncer "PgBouncer was not found; install it, and put pgbouncer on the PATH"; }

find_psycopg() { /usr/bin/python3 -c 'import psycopg' 2>/dev/null || [[ -x $CACHE/psycopg/bin/python3 ]]; }
install_psycopg() { install_debian python3-psycopg || install_conda psycopg psycopg; }
find_node() (PATH=$PATH:$CACHE/node/bin && command -v node >/dev/null && command -v npm >/dev/null)
install_node() { install_conda node nodejs || install_debian npm; }
find_node_postgres() { [[ -r $CACHE/node-postgres/node_modules/pg/package.json ]]; }
install_node_postgres() (
  PATH=$PATH:$CACHE/node/bin
  say "installing node-postgres from npm into $CACHE/node-postgres"
  quietly npm install --prefix "$CACHE/node-postgres" --ignore-scripts --no-audit --no-fund "pg@$NODE_POSTGRES"
)
need_drivers() {
  provide psycopg "psycopg 3 was not found; install it for /usr/bin/python3"
  provide node "Node.js was not found; install it, and put node and npm on the PATH"
  provide node_postgres "node-postgres could not be installed with npm"
}

find_openssl() { [[ $(openssl version 2>/dev/null) == 'OpenSSL '[3-9]* ]]; }
install_openssl() { install_debian openssl; }
need_openssl() { provide openssl "OpenSSL 3 was not found; install it, and put openssl on the PATH"; }

find_jq() { command -v jq >/dev/null; }
install_jq() { install_debian jq; }
find_curl() { command -v curl >/dev/null; }
install_curl() { install_debian curl; }
need_tutorial_tools() {
  provide jq "jq was not found; install it"
  provide curl "curl was not found; install it"
}

find_python() { python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))' 2>/dev/null; }
install_python() { install_debian python3; }
find_pyflakes() { PYFLAKES=$(export PATH=$PATH:$CACHE/pyflakes/bin && { command -v pyflakes3 || command -v pyflakes; }); }
install_pyflakes() { install_debian pyflakes3 || install_conda pyflakes pyflakes; }
need_python() {
  provide python "Python 3.10 or later was not found; install it, and put python3 on the PATH"
  provide pyflakes "Pyflakes was not found; install it, and put pyflakes on the PATH"
}

find_browser() { command -v chromium >/dev/null && command -v chromedriver >/dev/null; }
install_browser() { install_debian chromium-driver; }
need_browser() { provide browser "Chromium was not found; install it, and put chromium and chromedriver on the PATH"; }

find_prometheus() (
  PATH=$PATH:$CACHE/prometheus/usr/bin
  command -v prometheus >/dev/null && command -v promtool >/dev/null
)
# Unpacked and not installed, because installing would start a server. Later releases of Debian keep promtool apart.
install_prometheus() {
  local package
  command -v apt-get >/dev/null && mkdir -p "$CACHE/prometheus" || return 1
  update_debian || true
  say "unpacking the package prometheus into $CACHE/prometheus"
  (cd "$CACHE/prometheus" && quietly apt-get download $(apt-cache search --names-only '^prom(etheus|tool)$' | cut -d' ' -f1)) || return 1
  for package in "$CACHE"/prometheus/*.deb; do dpkg -x "$package" "$CACHE/prometheus" && rm "$package"; done
}
need_prometheus() { provide prometheus "Prometheus was not found; install it, and put prometheus and promtool on the PATH"; }

find_compiler() { C_COMPILER=$(export PATH=$PATH:$CACHE/compiler/bin && { command -v gcc || command -v cc; }); }
install_compiler() { { install_debian gcc && install_debian libc6-dev; } || install_conda compiler c-compiler; }

# Other programs are called spin too. conda-forge's is one of them, so only Debian's is installed.
find_spin() { SPIN=$(command -v spin) && [[ $("$SPIN" -V 2>&1) == 'Spin Version'* ]]; }
install_spin() { install_debian spin; }
need_spin() {
  provide compiler "a C compiler was not found; install gcc, which Spin needs"
  provide spin "the Spin model checker was not found; install it, and put spin on the PATH"
}

# By content, so that a copied checkout or a branch switched and switched back needs no build.
source_digest() {
  (cd "$ROOT" && find . \( -name target -o -name '.?*' -o -path '*/src/test' \) -prune -o \
    -type f \( -name pom.xml -o -path '*/src/main/*' -o -path './examples/*' \) -print0 | LC_ALL=C sort -z | xargs -0 md5sum | md5sum | cut -c1-16)
}

# copy_jars MODULE FOLDER
copy_jars() {
  local jars
  IFS=: read -ra jars <<<"$(<"$ROOT/$1/target/classpath")"
  mkdir -p "$2" && cp "$ROOT/$1/target/switchback-$1.jar" "${jars[@]}" "$2"
}

# copy_build FOLDER: the command's jars in cli/, and those that only the lab needs in lab/.
copy_build() {
  local jar
  copy_jars cli "$1/cli" && copy_jars lab "$1/lab" || return 1
  for jar in "$1"/cli/*; do rm -f "$1/lab/${jar##*/}"; done
}

# Each build gets its own copy of the jars, because Maven overwrites them under the nodes that are still running.
build() {
  local old partial=$CACHE/builds/.partial
  [[ -d $BUILD ]] && return
  say "building"
  quietly "$MAVEN" -B -q -T 1C -f "$ROOT/pom.xml" -Dmaven.test.skip=true package || return 1
  rm -rf "$partial"
  copy_build "$partial" || return 1
  for old in "$CACHE"/builds/*; do
    grep -qsFf <(echo "$old/") /proc/[0-9]*/cmdline || rm -rf "$old"
  done
  mv "$partial" "$BUILD"
  make_aot_cache || true
}

# Java starts faster from a record of the classes that an earlier run used. A router that calls itself as its
# controller uses most of what any command or node needs.
make_aot_cache() {
  local address=127.0.0.1:$((9000 + RANDOM % 1000)) log=$CACHE/aot.log pid tenths
  echo rehearsal >"$BUILD/rehearsal-token"
  : >"$log"
  "$JAVA_HOME/bin/java" "${JAVA_FLAGS[@]}" -XX:+UseSerialGC -XX:AOTCacheOutput="$BUILD/partial.aot" -cp "$CLI_CLASSPATH" \
    dev.switchback.cli.Main router --name rehearsal --listen "$address" --controllers "$address" \
    --token-file "$BUILD/rehearsal-token" </dev/null >>"$log" 2>&1 &
  pid=$!
  for ((tenths = 0; tenths < 200; tenths++)); do
    if grep -q 'out of touch' "$log" || ! kill -0 "$pid" 2>/dev/null; then break; fi
    sleep 0.1
  done
  kill "$pid" 2>/dev/null
  wait "$pid"
  rm "$BUILD/rehearsal-token"
  [[ -f $BUILD/partial.aot ]] && mv "$BUILD/partial.aot" "$BUILD/classes.aot"
}

use_release() {
  export JAVA_HOME=$ROOT/runtime SWITCHBACK_OPENSEARCH_HOME=${SWITCHBACK_OPENSEARCH_HOME:-$ROOT/lib/opensearch}
  BUILD=$ROOT/lib
}

need_build() {
  if [[ -d $ROOT/runtime ]]; then
    use_release
  else
    need_java
    BUILD=$CACHE/builds/$(source_digest)
  fi
  CLI_CLASSPATH="$BUILD/cli/*"
  LAB_CLASSPATH="$BUILD/cli/*:$BUILD/lab/*"
  if [[ -d $BUILD ]]; then
    :
  elif [[ -w $ROOT ]]; then
    need_maven
    locked build || die "the build failed"
  elif [[ -r $ROOT/lab/target/classpath ]]; then
    # Read-only, and built by Maven alone.
    CLI_CLASSPATH=$ROOT/cli/target/switchback-cli.jar:$(<"$ROOT/cli/target/classpath")
    LAB_CLASSPATH=$ROOT/lab/target/switchback-lab.jar:$(<"$ROOT/lab/target/classpath")
  else
    die "$ROOT is read-only and not built; run bin/switchback once as its owner"
  fi
  # Java ignores a cache that no longer fits, but says so on stdout, where results go.
  JAVA_FLAGS+=(-Xlog:disable '-Xlog:all=warning,aot*=off,cds*=off:stderr')
  [[ ! -r $BUILD/classes.aot ]] || JAVA_FLAGS+=(-XX:AOTCache="$BUILD/classes.aot")
}

exec_cli() {
  local flags=()
  need_build
  case ${1:-} in
    controller | router) ;;
    # A thread that wakes for one request finds little in the processor's caches, and huge pages make that cheaper.
    agent | serve) flags=("${STEADY_CODE[@]}" -XX:+UseTransparentHugePages) ;;
    # A command that ends in a second is quicker without the optimising compiler and a parallel collector.
    *) flags=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC) ;;
  esac
  exec "$JAVA_HOME/bin/java" "${JAVA_FLAGS[@]}" "${flags[@]}" -cp "$CLI_CLASSPATH" dev.switchback.cli.Main "$@"
}

exec_lab() {
  need_postgres
  need_build
  exec "$JAVA_HOME/bin/java" "${JAVA_FLAGS[@]}" -Dstdout.encoding=UTF-8 -cp "$LAB_CLASSPATH" "$@"
}
