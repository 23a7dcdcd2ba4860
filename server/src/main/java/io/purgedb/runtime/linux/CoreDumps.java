package io.purgedb.runtime.linux;

import java.io.IOException;

/** Keeps the memory of this process, which holds documents and keys, out of core dumps. */
public final class CoreDumps {
  private CoreDumps() {}

  /** Unlike {@code RLIMIT_CORE}, this also stops a dump that the kernel pipes to a program. */
  public static void disableDumps() throws IOException {
    Libc.clearDumpableFlag();
  }
}
