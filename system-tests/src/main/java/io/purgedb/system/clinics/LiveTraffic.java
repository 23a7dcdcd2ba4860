package io.purgedb.system.clinics;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjLongConsumer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Live feeds of the first clinics, open-loop writes to those clinics, and reads of all. A latency
 * starts when its read or write is due, and includes all retries.
 */
public final class LiveTraffic {
  public static final int FAILING_NODE_INDEX = 2;

  /**
   * Latencies in nanoseconds, of the requests that were due in one period.
   *
   * @param otherNodeReads the reads of the clients that did not start on {@link
   *     #FAILING_NODE_INDEX}
   * @param echoes the control: one byte through a loopback connection within this process
   */
  public record Phase(
      Histogram reads,
      Histogram otherNodeReads,
      Histogram writes,
      Histogram deliveries,
      Histogram echoes,
      LongAdder repeatedRowCount) {
    Phase() {
      this(
          new ConcurrentHistogram(3),
          new ConcurrentHistogram(3),
          new ConcurrentHistogram(3),
          new ConcurrentHistogram(3),
          new ConcurrentHistogram(3),
          new LongAdder());
    }
  }

  /** One write, and the indexes of its clinic's feeds that have received it or a later one. */
  private record Write(
      int generation, long dueNanos, Phase phase, BitSet receivers, @Nullable Write previous) {}

  private static final long ECHO_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int REQUESTS_PER_CONNECTION_SECOND = 16;

  private final LoadClient client;
  private final ClinicRecords records;
  private final int clinicCount;
  private final int feedsPerClinic;
  private final Map<Integer, Write> lastWritesByNumber = new ConcurrentHashMap<>();
  private final LongAdder missingDeliveryCount = new LongAdder();
  private final CompletableFuture<Void> feedFailure = new CompletableFuture<>();
  private CompletableFuture<Void> requests = completedFuture(null);
  private volatile Phase phase = new Phase();
  private volatile boolean isStopped;

  public LiveTraffic(
      LoadClient client, ClinicRecords records, int clinicCount, int feedsPerClinic) {
    this.client = client;
    this.records = records;
    this.clinicCount = clinicCount;
    this.feedsPerClinic = feedsPerClinic;
  }

  /** Starts each feed at the current end of its clinic. */
  public void openFeeds(int longpollPercent) {
    int openerCount = 24;
    VirtualThreads.startEach(
            openerCount,
            firstClinic -> {
              try (LoadClient.Connection connection = client.createConnection()) {
                for (int clinic = firstClinic; clinic < clinicCount; clinic += openerCount) {
                  String since =
                      connection
                          .fetchJson(
                              HttpMethod.GET,
                              ClinicRecords.formatClinicPath(clinic) + "/_changes?since=now",
                              "")
                          .required("last_seq")
                          .stringValue();
                  for (int index = 0; index < feedsPerClinic; index++) {
                    boolean isLongpoll =
                        (clinic * feedsPerClinic + index) * longpollPercent % 100 < longpollPercent;
                    new Feed(clinic, index, isLongpoll ? "longpoll" : "continuous", since)
                        .sendRequest();
                  }
                }
              }
            })
        .join();
  }

  /** The rates are per second. */
  public void startRequests(int writeRate, int readRate) {
    int writerCount = Math.ceilDiv(writeRate, REQUESTS_PER_CONNECTION_SECOND);
    int documentsPerWriter = records.getFirstNumber(clinicCount) / writerCount;
    int readerCount = Math.ceilDiv(readRate, REQUESTS_PER_CONNECTION_SECOND);
    requests =
        CompletableFuture.allOf(
            VirtualThreads.startEach(1, _ -> repeatEcho()),
            VirtualThreads.startEach(
                writerCount,
                writer ->
                    repeatRequest(
                        (double) writeRate / writerCount,
                        (connection, dueNanos) ->
                            writeDocument(
                                connection,
                                writer
                                    + writerCount
                                        * ThreadLocalRandom.current().nextInt(documentsPerWriter),
                                dueNanos))),
            VirtualThreads.startEach(
                readerCount,
                _ -> repeatRequest((double) readRate / readerCount, this::readDocument)));
  }

  public Phase startPhase() {
    phase = new Phase();
    return phase;
  }

  /** Waits for the requests in flight, and throws the failure of any request. */
  public void stopRequests() {
    isStopped = true;
    requests.orTimeout(2, TimeUnit.MINUTES).join();
  }

  /** Counts each write once for each feed that lacks it. Throws the failure of any feed. */
  public long countMissingDeliveries() {
    feedFailure.getNow(null);
    return missingDeliveryCount.sum();
  }

  private void repeatRequest(double rate, ObjLongConsumer<LoadClient.Connection> request) {
    long periodNanos = (long) (1e9 / rate);
    try (LoadClient.Connection connection = client.createConnection()) {
      for (long dueNanos = System.nanoTime() + ThreadLocalRandom.current().nextLong(periodNanos);
          !isStopped;
          dueNanos += periodNanos) {
        sleepUntil(dueNanos);
        request.accept(connection, dueNanos);
      }
    }
  }

  private void repeatEcho() {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket sender = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket receiver = listener.accept()) {
      Thread.startVirtualThread(
          new FutureTask<>(() -> receiver.getInputStream().transferTo(receiver.getOutputStream())));
      for (long dueNanos = System.nanoTime(); !isStopped; dueNanos += ECHO_PERIOD_NANOS) {
        sleepUntil(dueNanos);
        sender.getOutputStream().write(0);
        sender.getInputStream().readNBytes(1);
        phase.echoes.recordValue(System.nanoTime() - dueNanos);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void sleepUntil(long dueNanos) {
    while (dueNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
  }

  private void readDocument(LoadClient.Connection connection, long dueNanos) {
    Phase duePhase = phase;
    records.readDocument(
        connection, ThreadLocalRandom.current().nextInt(records.getDocumentCount()));
    long latencyNanos = System.nanoTime() - dueNanos;
    duePhase.reads.recordValue(latencyNanos);
    if (connection.firstNodeIndex != FAILING_NODE_INDEX) {
      duePhase.otherNodeReads.recordValue(latencyNanos);
    }
  }

  private void writeDocument(LoadClient.Connection connection, int number, long dueNanos) {
    Write write =
        new Write(
            records.getSavedGeneration(number) + 1,
            dueNanos,
            phase,
            new BitSet(),
            lastWritesByNumber.get(number));
    lastWritesByNumber.put(number, write);
    missingDeliveryCount.add(feedsPerClinic);
    records.updateDocument(connection, number);
    write.phase.writes.recordValue(System.nanoTime() - dueNanos);
  }

  /** One device. After a failure it resumes from the last token that it received. */
  private final class Feed {
    private final LoadClient.Connection connection = client.createConnection();
    private final int clinic;
    private final int index;
    private final String path;
    private String since;
    private String partialLine = "";

    Feed(int clinic, int index, String type, String since) {
      this.clinic = clinic;
      this.index = index;
      this.since = since;
      path =
          ClinicRecords.formatClinicPath(clinic)
              + "/_changes?style=all_docs&heartbeat=10000&feed="
              + type
              + "&since=";
    }

    void sendRequest() {
      connection
          .sendRequest(HttpMethod.GET, this::startAttempt, "", this::receiveContent)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  sendRequest();
                } else {
                  feedFailure.completeExceptionally(failure);
                }
              });
    }

    private String startAttempt() {
      partialLine = "";
      return path + since;
    }

    /** Both types of feed have one row on each line. */
    private void receiveContent(ByteBuf content) {
      String[] lines = (partialLine + content.toString(US_ASCII)).split("\n", -1);
      partialLine = lines[lines.length - 1];
      for (String line : Arrays.asList(lines).subList(0, lines.length - 1)) {
        if (line.startsWith("{\"seq\"")) {
          receiveRow(JsonMapper.shared().readTree(line.substring(0, line.lastIndexOf('}') + 1)));
        }
      }
    }

    private void receiveRow(JsonNode row) {
      since = row.required("seq").stringValue();
      int number = records.parseNumber(clinic, row.required("id").stringValue());
      int generation = ClinicRecords.parseGeneration(number, FirstSyncs.getRevision(row));
      boolean isRepeated = true;
      for (Write write = lastWritesByNumber.get(number); write != null; write = write.previous) {
        synchronized (write.receivers) {
          if (write.receivers.get(index)) {
            break;
          }
          write.receivers.set(index, write.generation <= generation);
        }
        if (write.generation <= generation) {
          isRepeated = false;
          write.phase.deliveries.recordValue(System.nanoTime() - write.dueNanos);
          missingDeliveryCount.decrement();
        }
      }
      phase.repeatedRowCount.add(isRepeated ? 1 : 0);
    }
  }
}
