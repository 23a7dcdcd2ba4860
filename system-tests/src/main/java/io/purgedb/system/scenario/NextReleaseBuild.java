package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Builds this checkout's server with a further feature level, at which every request between nodes
 * and every document record has a form that the unpatched server cannot read.
 */
final class NextReleaseBuild {
  static final int LEVEL = 8;

  /** A node logs these when it first reads the new forms. */
  static final List<String> LOG_LINES =
      List.of("Read a request of level 8", "Read a record of level 8");

  /**
   * Replaces {@code text}, which must occur once, with {@code template}, where it is {@code %s}.
   */
  private record Patch(String sourceName, String text, String template) {}

  private static final String IS_RAISED = "io.purgedb.model.FeatureLevels.isRaised";
  private static final String REPORT = "io.purgedb.model.FeatureLevels.report";
  private static final List<Patch> PATCHES =
      List.of(
          new Patch(
              "model/FeatureLevels",
              "new FeatureLevels(LEVEL_6, LEVEL_7);",
              """
              new FeatureLevels(7, 8);
              public static volatile boolean isRaised;
              private static final java.util.Set<String> KINDS = java.util.concurrent.ConcurrentHashMap.newKeySet();
              public static <T> T report(String kind, T value) {
                if (KINDS.add(kind)) System.err.println("Read a " + kind + " of level 8");
                return value;
              }
              """),
          new Patch(
              "cluster/FeatureLevelService",
              "rpc.register(PREPARE,",
              "metadata.addListener(state -> " + IS_RAISED + " = state.hasFeatureLevel(8)); %s"),
          new Patch(
              "transport/MessageSender",
              "long fenceVersion =",
              "if (kind == REQUEST && " + IS_RAISED + ") buffer.writeByte(127); %s"),
          new Patch(
              "transport/Rpc",
              "int kind = message",
              "if (message.getByte(message.readerIndex()) == 127) "
                  + REPORT
                  + "(\"request\", message).skipBytes(1); %s"),
          new Patch(
              "storage/log/RecordFormat",
              "writeByte(type.code",
              "writeByte(type == RecordType.DOCUMENT && " + IS_RAISED + " ? -11 : type.code"),
          new Patch(
              "storage/log/RecordFormat",
              "boolean isTypeCode(byte code) {",
              "%s if (code == -11) return true;"),
          new Patch(
              "storage/log/RecordFormat",
              "TYPES[bytes[typeOffset]",
              "bytes[typeOffset] == -11 ? " + REPORT + "(\"record\", RecordType.DOCUMENT) : %s"));

  private NextReleaseBuild() {}

  /** Writes a release into the new directory {@code home}. */
  static void buildRelease(Path home) throws IOException {
    Path checkout = Launcher.CURRENT_CHECKOUT;
    Files.createDirectories(home.resolve("bin"));
    for (String script : List.of("bin/purgedb", "bin/common.sh")) {
      Files.copy(
          checkout.resolve(script), home.resolve(script), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Path jar = Files.createDirectory(home.resolve("lib")).resolve("purgedb-server.jar");
    Files.copy(checkout.resolve("server/target/run/purgedb-server.jar"), jar);
    Path classDirectory = home.resolve("classes");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none", "-nowarn", "-cp", jar.toString(), "-d", classDirectory.toString()));
    for (Patch patch : PATCHES) {
      Path original =
          checkout.resolve("server/src/main/java/io/purgedb", patch.sourceName() + ".java");
      Path patched = home.resolve(original.getFileName());
      if (!Files.exists(patched)) {
        arguments.add(Files.copy(original, patched).toString());
      }
      String source = Files.readString(patched);
      assertThat(source).withFailMessage("update %s", patch).containsOnlyOnce(patch.text());
      Files.writeString(
          patched, source.replace(patch.text(), patch.template().formatted(patch.text())));
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .as("exit status of the compiler")
        .isZero();
    try (FileSystem archive = FileSystems.newFileSystem(jar);
        Stream<Path> paths = Files.walk(classDirectory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.write(
            archive.getPath(classDirectory.relativize(file).toString()), Files.readAllBytes(file));
      }
    }
  }
}
