package io.purgedb.cli;

import java.io.IOException;

/** The frames of a backup after its header. */
@FunctionalInterface
interface FrameSource {
  @FunctionalInterface
  interface FrameConsumer {
    void acceptFrame(BackupFile.Frame frame) throws IOException, InterruptedException;
  }

  void readFrames(FrameConsumer consumer) throws IOException, InterruptedException;
}
