package io.purgedb;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import io.purgedb.shard.ShardMethod;
import io.purgedb.transport.Method;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Enforces the direction of dependencies, and the rules that let a seed reproduce a simulation. */
@AnalyzeClasses(packages = "io.purgedb", importOptions = ImportOption.DoNotIncludeTests.class)
class ArchitectureTest {
  /** From the top down. A package may depend only on those that follow it. */
  private static final List<String> LAYERS =
      List.of(
          "cli",
          "node",
          "metrics",
          "http",
          "repository",
          "accesslog",
          "pipeline",
          "users",
          "standby",
          "backup",
          "transfer",
          "erasure",
          "migration",
          "coordinator",
          "admin",
          "shard",
          "replication",
          "index",
          "script",
          "storage",
          "cluster",
          "transport",
          "runtime",
          "rule",
          "selector",
          "model");

  private static final String[] PROTOCOL_PACKAGES = {
    "io.purgedb.pipeline..",
    "io.purgedb.migration..",
    "io.purgedb.standby..",
    "io.purgedb.backup..",
    "io.purgedb.transfer..",
    "io.purgedb.erasure..",
    "io.purgedb.coordinator..",
    "io.purgedb.admin..",
    "io.purgedb.shard..",
    "io.purgedb.replication..",
    "io.purgedb.index..",
    "io.purgedb.storage..",
    "io.purgedb.cluster..",
    "io.purgedb.rule..",
    "io.purgedb.model..",
    "io.purgedb.script",
    "io.purgedb.transport",
    "io.purgedb.runtime"
  };

  private static final String OLD_FORMAT_READER = ".*\\.(Legacy\\w+|FenceHistory)(\\$.*)?";

  private static final Pattern NONDETERMINISTIC_METHOD =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|getProperty)\\(.*",
              "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.util\\.(Date|Random|SplittableRandom)\\.<init>\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.util\\..*\\.parallel\\w*\\(.*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*",
              "java\\.util\\.concurrent\\.Complet\\w+\\.\\w+Async\\((?!.*Executor).*"));

  @ArchTest
  static final ArchRule PACKAGES_HAVE_NO_CYCLES =
      slices().matching("io.purgedb.(**)").should().beFreeOfCycles();

  @ArchTest
  static final ArchRule STORAGE_KNOWS_NO_OTHER_NODES =
      noClasses()
          .that()
          .resideInAPackage("io.purgedb.storage..")
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage("io.purgedb.cluster..", "io.purgedb.transport..");

  /**
   * Stored digests include some fields of formats 1 to 4, so {@code model} must interpret those.
   */
  @ArchTest
  static final ArchRule READERS_OF_OLD_FORMATS_ARE_CONFINED =
      noClasses()
          .that()
          .resideOutsideOfPackages("..migration..", "io.purgedb.model")
          .should()
          .haveNameMatching(OLD_FORMAT_READER);

  @ArchTest
  static final ArchRule ONLY_MIGRATIONS_USE_THE_OLD_FIELDS_OF_THE_MODEL =
      noClasses()
          .that()
          .resideOutsideOfPackages("..migration..", "io.purgedb.model")
          .should()
          .dependOnClassesThat(
              resideInAnyPackage("io.purgedb.model").and(nameMatching(OLD_FORMAT_READER)));

  /** Each of these decodes stored bytes, or carries old records into another database. */
  @ArchTest
  static final ArchRule MIGRATIONS_HAVE_ONLY_THE_KNOWN_CALLERS =
      noClasses()
          .that()
          .resideOutsideOfPackage("..migration..")
          .and()
          .haveNameNotMatching(
              ".*\\.(MetadataCodec|MetadataRules|MetadataStateMachine|RestoreRules|ServerUuid|LocalCopies"
                  + "|OrderRecords|EditPipeline|BackupProtocol|BackupContext|BackupService|DeletionJob"
                  + "|RegistryTransfer|ReshardCopy|RestoreJob|RestoreService)(\\$.*)?")
          .should()
          .dependOnClassesThat()
          .resideInAPackage("io.purgedb..migration..");

  @ArchTest
  static final ArchRule PROTOCOL_CODE_USES_NO_FILES_SOCKETS_THREADS_OR_ENTROPY =
      noClasses()
          .that()
          .resideInAnyPackage(PROTOCOL_PACKAGES)
          .should()
          .dependOnClassesThat(
              resideInAnyPackage(
                      "io.purgedb.runtime.linux..",
                      "io.purgedb.transport.tcp..",
                      "io.netty.channel..",
                      "java.net..",
                      "java.nio.channels..")
                  .or(
                      belongToAnyOf(
                          java.io.File.class,
                          java.io.FileInputStream.class,
                          java.io.FileOutputStream.class,
                          java.io.RandomAccessFile.class,
                          java.nio.file.Files.class,
                          Thread.class,
                          java.util.Timer.class,
                          java.util.concurrent.Executors.class,
                          java.util.concurrent.ForkJoinPool.class,
                          java.util.concurrent.ThreadPoolExecutor.class,
                          java.util.concurrent.ScheduledThreadPoolExecutor.class,
                          java.util.concurrent.ThreadLocalRandom.class,
                          java.security.SecureRandom.class)));

  @ArchTest
  static final ArchRule PROTOCOL_CODE_CALLS_NO_NONDETERMINISTIC_METHOD =
      noClasses()
          .that()
          .resideInAnyPackage(PROTOCOL_PACKAGES)
          .should()
          .accessTargetWhere(
              describe(
                  "the target uses a clock, a random source or a thread pool",
                  (JavaAccess<?> access) ->
                      NONDETERMINISTIC_METHOD.matcher(access.getTarget().getFullName()).matches()));

  @ArchTest
  static void dependenciesPointDownward(JavaClasses classes) {
    List<String> higherPackages = new ArrayList<>();
    for (String layer : LAYERS) {
      String pattern = "io.purgedb." + layer + "..";
      noClasses()
          .that()
          .resideInAPackage(pattern)
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(higherPackages.toArray(String[]::new))
          .allowEmptyShould(true)
          .check(classes);
      higherPackages.add(pattern);
    }
  }

  /**
   * A node refuses a method without routing if the caller has another worker count. The methods of
   * {@code cluster} run on the one metadata loop and need none.
   */
  @ArchTest
  static void workerMethodsHaveRouting(JavaClasses classes) throws IllegalAccessException {
    List<Field> fields =
        classes
            .that(resideOutsideOfPackages("io.purgedb.cluster..", "io.purgedb.transport.."))
            .stream()
            .filter(type -> !type.isEquivalentTo(ShardMethod.class))
            .flatMap(type -> type.getFields().stream())
            .filter(
                field ->
                    field.getRawType().isEquivalentTo(Method.class)
                        || (field.getRawType().isEquivalentTo(ShardMethod.class)
                            && field.getModifiers().contains(JavaModifier.STATIC)))
            .map(JavaField::reflect)
            .toList();
    assertThat(fields)
        .isNotEmpty()
        .allMatch(field -> Modifier.isStatic(field.getModifiers()), "is static");
    for (Field field : fields) {
      field.setAccessible(true);
      Object value = field.get(null);
      Method<?, ?> method =
          value instanceof ShardMethod<?, ?> shardMethod
              ? shardMethod.method()
              : (Method<?, ?>) value;
      assertThat(method.routing()).as("routing of %s", field).isNotNull();
    }
  }
}
