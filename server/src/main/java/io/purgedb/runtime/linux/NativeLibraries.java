package io.purgedb.runtime.linux;

import com.github.luben.zstd.util.Native;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;

/** Extracts the native libraries of the jar into one directory, and loads them before their use. */
public final class NativeLibraries {
  /** Netty reads it, and {@code bin/purgedb} sets it from {@code PURGEDB_NATIVE_DIRECTORY}. */
  private static final String DIRECTORY_PROPERTY = "io.netty.native.workdir";

  private NativeLibraries() {}

  /** Loads Zstandard and Netty's transport. The TLS library loads with the first certificate. */
  public static void loadLibraries() throws IOException {
    String directory = System.getProperty(DIRECTORY_PROPERTY, System.getProperty("java.io.tmpdir"));
    System.setProperty("ZstdTempFolder", directory);
    try {
      Native.load();
      Epoll.ensureAvailability();
    } catch (LinkageError failure) {
      throw new IOException(
          ("cannot load a native library from %s. Set PURGEDB_NATIVE_DIRECTORY to a writable"
                  + " directory that is not mounted noexec")
              .formatted(directory),
          failure);
    }
  }
}
