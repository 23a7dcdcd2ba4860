package io.purgedb.cli;

import io.purgedb.node.HeapSizer;
import io.purgedb.node.Node;
import io.purgedb.node.NodeConfig;
import io.purgedb.node.NodeConfigFile;
import io.purgedb.node.WarmUpMonitor;
import io.purgedb.runtime.linux.CoreDumps;
import io.purgedb.runtime.linux.NativeLibraries;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until the process receives SIGINT or SIGTERM. */
@Command(name = "server", description = "Run one node in the foreground.")
final class ServerCommand implements Callable<Integer> {
  private static final int HALT_EXIT_CODE = 70;
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerCommand.class);

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The node's node.yaml.")
  Path configFile = Path.of("node.yaml");

  @Override
  public Integer call() throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    CoreDumps.disableDumps();
    // A recreated container has a new address, and for a moment none.
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
    NodeConfig config = NodeConfigFile.read(configFile);
    NativeLibraries.loadLibraries();
    HeapSizer.start(config.cluster().workerCount());
    WarmUpMonitor warmUp = new WarmUpMonitor();
    Node node =
        Node.start(
            config,
            configFile.toAbsolutePath().resolveSibling(""),
            ServerCommand::haltProcess,
            warmUp::isWarmingUp);
    warmUp.startSampling();
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    Thread.currentThread().join();
    return 0;
  }

  /** Ends the process as a crash would: after a defect, nothing more may be written or answered. */
  private static void haltProcess(Throwable cause) {
    try {
      LOGGER.error("stopping the node after an unrecoverable failure", cause);
    } finally {
      Runtime.getRuntime().halt(HALT_EXIT_CODE);
    }
  }
}
