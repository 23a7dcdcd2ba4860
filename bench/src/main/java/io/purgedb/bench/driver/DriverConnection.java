package io.purgedb.bench.driver;

/** A connection that carries one request at a time. */
public interface DriverConnection {
  /** Sends a request. The listener then receives {@code onResponse} or {@code onClosed}. */
  void send(DriverRequest request);

  /** Closes the connection; the listener receives {@code reason}. */
  void close(String reason);

  /** Receives the events of one connection, never from within {@link #send}. */
  interface Listener {
    /** The connection accepts a request: it was established, or has delivered a response. */
    void onReady();

    void onResponse(DriverResponse response);

    /** The server has announced the close that follows, in the response before it. */
    default void onCloseAnnounced() {}

    /** The last event: the connection was closed or could not be established. */
    void onClosed(String reason);
  }
}
