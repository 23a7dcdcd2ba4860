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

[[ $(uname -s) == Linux ]] || exit_with_error "missing prerequisite: Linux (this system is $(uname -s))."
JAVA_HOME=$(find_jdk) ||
  exit_with_error "missing prerequisite: JDK 25. Install it (for example Temurin 25), or set JAVA_HOME to its directory."
export JAVA_HOME
