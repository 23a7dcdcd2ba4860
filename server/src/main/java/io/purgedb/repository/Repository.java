package io.purgedb.repository;

import io.purgedb.repository.Manifest.StoredObject;
import io.purgedb.runtime.linux.LinuxFileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/**
 * The latest version of a repository. Its objects are {@code config} (the format and a random id,
 * in plain text), {@code manifest-<version>}, {@code table-<id>} and {@code pack-<id>}.
 * Thread-safe.
 *
 * <p>The highest manifest that a key decrypts is the committed one. A backup reserves its version
 * by a key, and aborts unfinished backups by destroying theirs, so a late upload has no effect.
 */
public final class Repository implements Closeable {
  private static final String CONFIG_NAME = "config";
  private static final String CONFIG_PREFIX = "PurgeDB repository, format 5, id ";
  private static final String MANIFEST_PREFIX = "manifest-";
  private static final Pattern OBJECT_NAME =
      Pattern.compile("(table|pack)-[0-9a-f-]+(\\.partial)?");
  private static final Pattern MANIFEST_NAME =
      Pattern.compile(MANIFEST_PREFIX + "([0-9]{1,9})(\\.partial)?");

  final ObjectStore store;

  private final KeyDirectories keys;
  private volatile Root root;

  private record Root(Manifest manifest, byte[] key) {}

  private Repository(ObjectStore store, KeyDirectories keys, Root root) {
    this.store = store;
    this.keys = keys;
    this.root = root;
  }

  /** Creates a repository without backups in the empty {@code store}. */
  public static void create(ObjectStore store, List<Path> keyDirectories) throws IOException {
    // An interrupted creation leaves only its manifest.
    if (!store.listNames().stream().allMatch(name -> name.matches("manifest-0.*|lost\\+found"))) {
      throw new IOException("the location of the repository is not empty");
    }
    for (Path directory : keyDirectories) {
      new LinuxFileSystem().createDirectories(directory.toAbsolutePath());
    }
    String id = UUID.randomUUID().toString();
    Manifest empty =
        new Manifest(0, keyDirectories.size(), "", 0, null, List.of(), List.of(), null);
    try (Repository repository =
        new Repository(
            store, new KeyDirectories(keyDirectories, id), new Root(empty, new byte[0]))) {
      repository.createKey(0);
      repository.commitManifest(empty);
    }
    store.writeObject(CONFIG_NAME, (CONFIG_PREFIX + id + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Locks the repository, and reads its manifest. */
  public static Repository open(ObjectStore store, List<Path> keyDirectories) throws IOException {
    List<String> names = store.listNames();
    if (!names.contains(CONFIG_NAME)) {
      throw new IOException("there is no repository at that location; run repository init");
    }
    KeyDirectories keys = new KeyDirectories(keyDirectories, readId(store));
    try {
      return new Repository(store, keys, readRoot(store, keys, listVersions(names)));
    } catch (IOException failure) {
      keys.close();
      throw failure;
    }
  }

  public Manifest getManifest() {
    return root.manifest;
  }

  public String getId() {
    return keys.getRepositoryId();
  }

  public StoredObjects getObjects() {
    return openObjects(store);
  }

  public KeyTable readTable(int shardIndex) throws IOException {
    return getObjects().readTable(getManifest().shards().get(shardIndex).table());
  }

  /** Returns the id of the repository in {@code store}. */
  public static String readId(ObjectStore store) throws IOException {
    String config = new String(store.readObject(CONFIG_NAME), StandardCharsets.UTF_8).strip();
    if (!config.matches(CONFIG_PREFIX + "[0-9a-f-]{36}")) {
      throw new IOException("config in the repository is damaged, or has a later format than 5");
    }
    return config.substring(CONFIG_PREFIX.length());
  }

  /** Aborts every unfinished backup, and returns a version that none has used. */
  public int beginVersion() throws IOException {
    int version =
        Math.max(keys.findHighestVersion(), listVersions(store.listNames()).getFirst()) + 1;
    createKey(version);
    keys.destroyKeysExcept(Set.of(getManifest().version(), version));
    return version;
  }

  /**
   * Makes {@code next}, whose version is that of {@link #beginVersion}, the latest one, and
   * destroys all other keys.
   */
  public void commitManifest(Manifest next) throws IOException {
    if (next.version() > 0 && listVersions(store.listNames()).getFirst() >= next.version()) {
      throw new IOException("another command has changed the repository; run the backup again");
    }
    byte[] key = keys.readKeys(next.version()).getFirst();
    try (BlockCipher cipher = new BlockCipher()) {
      getObjects()
          .writeAndVerify(
              cipher,
              new StoredObject(MANIFEST_PREFIX + next.version(), key),
              JsonMapper.shared().writeValueAsBytes(next));
    }
    root = new Root(next, key);
    keys.destroyKeysExcept(Set.of(next.version()));
  }

  /**
   * Deletes the objects that neither the manifest nor {@code usedPackNames} name. Call it only
   * after {@link #beginVersion}, and not after a failed commit.
   */
  public void deleteUnusedObjects(Set<String> usedPackNames) throws IOException {
    Manifest manifest = getManifest();
    Set<String> usedNames = new HashSet<>(usedPackNames);
    if (manifest.preamble() != null) {
      usedNames.add(manifest.preamble().name());
    }
    manifest.shards().forEach(shard -> usedNames.add(shard.table().name()));
    for (String name : store.listNames()) {
      Matcher manifestName = MANIFEST_NAME.matcher(name);
      if (manifestName.matches()
          ? Integer.parseInt(manifestName.group(1)) < manifest.version()
          : OBJECT_NAME.matcher(name).matches() && !usedNames.contains(name)) {
        store.deleteObject(name);
      }
    }
  }

  public Set<String> selectMissingObjects(Set<String> names) throws IOException {
    Set<String> missingNames = new HashSet<>(names);
    store.listNames().forEach(missingNames::remove);
    return missingNames;
  }

  public int getKeyDirectoryCount() {
    return keys.getDirectoryCount();
  }

  /** Returns the number of copies of the current key that the next backup would not destroy. */
  public int countUnreachableKeys() throws IOException {
    return Math.max(
        0, getManifest().keyDirectoryCount() - keys.readKeys(getManifest().version()).size());
  }

  /** Returns the key directories whose copy of the current key is missing or wrong. */
  public List<Path> listDirectoriesWithoutKey() throws IOException {
    return keys.listDirectoriesWithoutKey(getManifest().version(), root.key);
  }

  @Override
  public void close() throws IOException {
    keys.close();
  }

  private void createKey(int version) throws IOException {
    try (BlockCipher cipher = new BlockCipher()) {
      keys.writeKey(version, cipher.createKey());
    }
  }

  /** Returns the versions of the manifests among {@code names}, descending. */
  private static List<Integer> listVersions(List<String> names) throws IOException {
    List<Integer> versions =
        names.stream()
            .map(MANIFEST_NAME::matcher)
            .filter(matcher -> matcher.matches() && matcher.group(2) == null)
            .map(matcher -> Integer.valueOf(matcher.group(1)))
            .sorted(Comparator.reverseOrder())
            .toList();
    if (versions.isEmpty()) {
      throw new IOException("the repository has no manifest");
    }
    return versions;
  }

  /**
   * Skips aborted and damaged manifests. That undoes no backup that reported success, because such
   * a backup has destroyed all earlier keys.
   */
  private static Root readRoot(ObjectStore store, KeyDirectories keys, List<Integer> versions)
      throws IOException {
    IOException failure =
        new IOException(
            "no key directory has %s; if this is a copy of the repository, a later backup has destroyed that key"
                .formatted(keys.formatKeyName(versions.getFirst())));
    int highestKeyVersion = keys.findHighestVersion();
    // Without a key as high, a backup that did not know these key directories may have committed.
    for (int version : highestKeyVersion < versions.getFirst() ? List.<Integer>of() : versions) {
      for (byte[] key : keys.readKeys(version)) {
        try {
          byte[] json =
              openObjects(store).readObject(new StoredObject(MANIFEST_PREFIX + version, key));
          return new Root(JsonMapper.shared().readValue(json, Manifest.class), key);
        } catch (DamagedObjectException wrongKey) {
          failure = wrongKey;
        }
      }
    }
    throw failure;
  }

  private static StoredObjects openObjects(ObjectStore store) {
    return new StoredObjects(store, StoredObjects.MemoryAccount.UNLIMITED);
  }
}
