# Sourced by the scripts in this directory. Sets PURGEDB_HOME and JAVA_HOME.

PURGEDB_HOME=$(cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.." && pwd)

exit_with_error() {
  echo "purgedb: $1" >&2
  exit 1
}

# Prints the first JDK 25 in JAVA_HOME, on PATH or in the usual install directories.
find_jdk() {
  local directory path_javac
  path_javac=$(readlink -f "$(command -v javac)" || true)
  for directory in "${JAVA_HOME:-}" "${path_javac%/bin/javac}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $directory/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$directory/release"; then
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

[[ $(uname -s) == Linux ]] || exit_with_error "missing prerequisite: Linux (this system is $(uname -s))."
JAVA_HOME=$(find_jdk) ||
  exit_with_error "missing prerequisite: JDK 25. Install it (for example Temurin 25), or set JAVA_HOME to its directory."
export JAVA_HOME
