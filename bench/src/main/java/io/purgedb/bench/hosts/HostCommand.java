package io.purgedb.bench.hosts;

import io.purgedb.bench.report.Report;
import java.io.BufferedWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.SerializationFeature;

/** Writes one {@link HostSample} a second, each as a line of JSON. */
@Command(
    name = "purgedb bench host",
    description = "Samples this machine each second, for 'purgedb bench table'.",
    sortOptions = false,
    usageHelpWidth = 100,
    mixinStandardHelpOptions = true)
public final class HostCommand implements Callable<Integer> {
  static final class AddressConverter implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      URI uri = URI.create("tcp://" + text);
      if (uri.getHost() == null || uri.getPort() < 0) {
        throw new TypeConversionException(text + " must be HOST:PORT");
      }
      InetSocketAddress address = new InetSocketAddress(uri.getHost(), uri.getPort());
      if (address.isUnresolved()) {
        throw new TypeConversionException("the host of " + text + " is unknown");
      }
      return address;
    }
  }

  @Parameters(paramLabel = "FILE", description = "Receives the samples.")
  private Path outputFile = Path.of("");

  @Option(names = "--name", required = true, description = "This machine's name in the table.")
  private String hostName = "";

  @Option(names = "--pid-file", paramLabel = "FILE", description = "That of the server, if any.")
  private @Nullable Path pidFile;

  @Option(names = "--device", description = "The block device with the data, such as nvme0n1.")
  private @Nullable String deviceName;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Answer echoes at this address.")
  private @Nullable InetSocketAddress listenAddress;

  @Option(
      names = "--echo",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = AddressConverter.class,
      description = "Send 20 echoes a second to each of these addresses.")
  private List<InetSocketAddress> echoAddresses = new ArrayList<>();

  @Option(names = "--seconds", description = "End after this time. Default: ${DEFAULT-VALUE}.")
  private int secondCount = 3600;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (EchoNetwork echoes = new EchoNetwork();
        BufferedWriter output = Files.newBufferedWriter(outputFile)) {
      if (listenAddress != null) {
        echoes.startListening(listenAddress);
      }
      echoAddresses.forEach(echoes::startSending);
      HostSampler sampler = new HostSampler(hostName, pidFile, deviceName, echoes);
      for (int index = 0; index < secondCount; index++) {
        Thread.sleep(1000 - System.currentTimeMillis() % 1000);
        output.write(
            Report.MAPPER
                .writer()
                .without(SerializationFeature.INDENT_OUTPUT)
                .writeValueAsString(sampler.takeSample()));
        output.newLine();
        output.flush();
      }
    }
    return 0;
  }
}
