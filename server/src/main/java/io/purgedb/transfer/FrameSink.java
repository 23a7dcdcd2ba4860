package io.purgedb.transfer;

import java.io.IOException;

/** Receives the frames of a {@link FrameSource} in order. */
@FunctionalInterface
public interface FrameSink {
  void acceptFrame(TransferFrame frame) throws IOException, InterruptedException;
}
