package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.scenario.ScenarioCommand;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/scenario release-upgrade} from a build of the previous release. */
@Order(2)
class ReleaseUpgradeTest {
  /** Release 0.6.0. */
  private static final String PREVIOUS_RELEASE_COMMIT = "403b79331d97a5a01065ba8df2f55ddddf232ee7";

  @Test
  void previousReleaseUpgradesUnderLoad(@TempDir Path checkout) throws Exception {
    assumeTrue(
        runScript("git cat-file -e " + PREVIOUS_RELEASE_COMMIT, checkout) == 0,
        "The Git history lacks the commit " + PREVIOUS_RELEASE_COMMIT);
    String buildScript =
        "git archive %s | tar -x -C \"$1\" && PURGEDB_SKIP_BUILD= \"$1/bin/purgedb\" --version"
            .formatted(PREVIOUS_RELEASE_COMMIT);
    assertThat(runScript(buildScript, checkout)).as("exit status of the build").isZero();

    assertThat(
            ScenarioCommand.runCommand(
                "release-upgrade",
                checkout.toString(),
                "--documents=5000",
                "--shards=8",
                "--rate=200",
                "--connections=32",
                "--warmup-seconds=1",
                "--heap-megabytes=1024",
                "--report-only"))
        .as("exit status of bin/scenario release-upgrade")
        .isZero();
  }

  private static int runScript(String script, Path argument)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder("bash", "-c", script, "bash", argument.toString())
            .directory(Launcher.CURRENT_CHECKOUT.toFile())
            .redirectErrorStream(true)
            .start();
    process.getInputStream().transferTo(System.out);
    return process.waitFor();
  }
}
