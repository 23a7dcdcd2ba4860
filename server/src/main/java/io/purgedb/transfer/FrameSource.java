package io.purgedb.transfer;

import java.io.IOException;

/** The frames of a backup after its header. */
@FunctionalInterface
public interface FrameSource {
  void readFrames(FrameSink sink) throws IOException, InterruptedException;
}
