package io.purgedb.transfer;

import java.io.IOException;

/** An operation that may block its thread. */
@FunctionalInterface
public interface BlockingOperation<T> {
  T call() throws IOException, InterruptedException;
}
