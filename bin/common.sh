# Sourced by the scripts in this directory. Sets PURGEDB_HOME and JAVA_HOME.

PURGEDB_HOME=$(cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.." && pwd)

exit_with_error() {
  echo "purgedb: $1" >&2
  exit 1
}

# A release archive has its jars in lib/, so it needs no compiler.
is_release() {
  [[ -f $PURGEDB_HOME/lib/purgedb-server.jar ]]
}

# Prints the first Java 25 with the program $1, in JAVA_HOME, on PATH or in the usual install directories.
find_java_home() {
  local directory path_program
  path_program=$(readlink -f "$(command -v "$1")" || true)
  for directory in "${JAVA_HOME:-}" "${path_program%/bin/"$1"}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* /opt/*jre* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $directory/bin/$1 ]] && grep -qs '^JAVA_VERSION="25[."]' "$directory/release"; then
      echo "$directory"
      return
    fi
  done
  return 1
}

# Updates target/run/ of the module $1 from its sources, unless PURGEDB_SKIP_BUILD is set.
# The build runs once for concurrent callers.
build_jar() (
  [[ -z ${PURGEDB_SKIP_BUILD:-} ]] || return 0
  command -v flock >/dev/null || exit_with_error "missing prerequisite: flock (package util-linux)."
  module=$1
  jar=$module/target/run/purgedb-$module.jar
  built_jar=$module/target/purgedb-$module.jar
  cd "$PURGEDB_HOME"
  exec 9<pom.xml
  flock 9
  if [[ ! -f $built_jar || -n $(find pom.xml "$module/pom.xml" "$module/src/main" -newer "$built_jar" -print -quit) ]]; then
    echo "Building $built_jar" >&2
    bin/mvn --quiet --projects "$module" --also-make -Dmaven.test.skip package >&2 || {
      rm -f "$built_jar"
      exit_with_error "the build of $module failed."
    }
  fi
  # Maven overwrites its jar in place, which would break the nodes that are running from it.
  if [[ $built_jar -nt $jar ]]; then
    mkdir -p "$(dirname "$jar")"
    cp "$built_jar" "$jar.tmp"
    mv "$jar.tmp" "$jar"
  fi
)

[[ $(uname -sm) == "Linux x86_64" ]] ||
  exit_with_error "missing prerequisite: Linux on x86_64 (this system is $(uname -sm))."
java_hint="Install it (for example Temurin 25), or set JAVA_HOME to its directory."
if is_release; then
  JAVA_HOME=$(find_java_home java) || exit_with_error "missing prerequisite: a Java 25 runtime. $java_hint"
else
  JAVA_HOME=$(find_java_home javac) || exit_with_error "missing prerequisite: JDK 25. $java_hint"
fi
export JAVA_HOME
