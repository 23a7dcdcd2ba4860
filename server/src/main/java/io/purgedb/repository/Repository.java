package io.purgedb.repository;

import io.purgedb.repository.Manifest.StoredObject;
import io.purgedb.runtime.linux.LinuxFileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/**
 * The latest version of a repository. Its objects are {@code config} (the format and a random id,
 * in plain text), {@code manifest-<version>}, {@code table-<id>} and {@code pack-<id>}.
 * Thread-safe.
 */
public final class Repository implements Closeable {
  private static final String CONFIG_NAME = "config";
  private static final String CONFIG_PREFIX = "PurgeDB repository, format 5, id ";
  private static final String MANIFEST_PREFIX = "manifest-";
  private static final Pattern OBJECT_NAME =
      Pattern.compile("(manifest|table|pack)-[0-9a-f-]+(\\.partial)?");

  final ObjectStore store;

  private final KeyDirectories keys;
  private volatile Manifest manifest;

  private Repository(ObjectStore store, KeyDirectories keys, Manifest manifest) {
    this.store = store;
    this.keys = keys;
    this.manifest = manifest;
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
    Manifest empty = new Manifest(0, keyDirectories.size(), "", 0, null, List.of(), List.of());
    try (Repository repository =
        new Repository(store, new KeyDirectories(keyDirectories, id), empty)) {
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
    String config = new String(store.readObject(CONFIG_NAME), StandardCharsets.UTF_8).strip();
    if (!config.matches(CONFIG_PREFIX + "[0-9a-f-]{36}")) {
      throw new IOException("config in the repository is damaged, or has a later format than 5");
    }
    KeyDirectories keys =
        new KeyDirectories(keyDirectories, config.substring(CONFIG_PREFIX.length()));
    try {
      return new Repository(store, keys, readManifest(store, keys, findLatestVersion(names)));
    } catch (IOException failure) {
      keys.close();
      throw failure;
    }
  }

  public Manifest getManifest() {
    return manifest;
  }

  public byte[] readObject(StoredObject object) throws IOException {
    return decryptObject(store, object);
  }

  public KeyTable readTable(int shardIndex) throws IOException {
    return readTable(manifest.shards().get(shardIndex).table());
  }

  KeyTable readTable(StoredObject table) throws IOException {
    return KeyTable.decodeTable(readObject(table));
  }

  /** Stores {@code content} under a new key, and reads it back. */
  public StoredObject writeObject(byte[] content) throws IOException {
    try (BlockCipher cipher = new BlockCipher()) {
      StoredObject object = new StoredObject("table-" + UUID.randomUUID(), cipher.createKey());
      writeAndVerify(cipher, object, content);
      return object;
    }
  }

  /** Makes {@code next} the latest version, and destroys the keys of all earlier ones. */
  public void commitManifest(Manifest next) throws IOException {
    String name = MANIFEST_PREFIX + next.version();
    if (next.version() > 0 && store.listNames().contains(name)) {
      throw new IOException("another command has changed the repository; run the backup again");
    }
    try (BlockCipher cipher = new BlockCipher()) {
      // The manifest of an interrupted run may still arrive, so its key is used again.
      byte[] key = keys.readKeys(next.version()).stream().findFirst().orElseGet(cipher::createKey);
      keys.writeKey(next.version(), key);
      writeAndVerify(
          cipher, new StoredObject(name, key), JsonMapper.shared().writeValueAsBytes(next));
    }
    manifest = next;
    keys.destroyKeysBefore(next.version());
  }

  /** Deletes the objects that neither the manifest nor {@code usedPackNames} name. */
  public void deleteUnusedObjects(Set<String> usedPackNames) throws IOException {
    Set<String> usedNames = new HashSet<>(usedPackNames);
    usedNames.add(MANIFEST_PREFIX + manifest.version());
    usedNames.add(Objects.requireNonNull(manifest.preamble()).name());
    manifest.shards().forEach(shard -> usedNames.add(shard.table().name()));
    for (String name : store.listNames()) {
      if (OBJECT_NAME.matcher(name).matches() && !usedNames.contains(name)) {
        store.deleteObject(name);
      }
    }
  }

  public int getKeyDirectoryCount() {
    return keys.getDirectoryCount();
  }

  /** Returns the number of copies of the current key that the next backup would not destroy. */
  public int countUnreachableKeys() throws IOException {
    return Math.max(0, manifest.keyDirectoryCount() - keys.readKeys(manifest.version()).size());
  }

  @Override
  public void close() throws IOException {
    keys.close();
  }

  private void writeAndVerify(BlockCipher cipher, StoredObject object, byte[] content)
      throws IOException {
    store.writeObject(object.name(), cipher.encryptBlock(object.key(), content));
    decryptObject(store, object);
  }

  private static int findLatestVersion(List<String> names) throws IOException {
    return names.stream()
        .filter(name -> name.matches(MANIFEST_PREFIX + "[0-9]{1,9}"))
        .mapToInt(name -> Integer.parseInt(name.substring(MANIFEST_PREFIX.length())))
        .max()
        .orElseThrow(() -> new IOException("the repository has no manifest"));
  }

  private static Manifest readManifest(ObjectStore store, KeyDirectories keys, int version)
      throws IOException {
    IOException failure =
        new IOException(
            "no key directory has %s; if this is a copy of the repository, a later backup has destroyed that key"
                .formatted(keys.formatKeyName(version)));
    for (byte[] key : keys.readKeys(version)) {
      try {
        return JsonMapper.shared()
            .readValue(
                decryptObject(store, new StoredObject(MANIFEST_PREFIX + version, key)),
                Manifest.class);
      } catch (IOException wrongKey) {
        failure = wrongKey;
      }
    }
    throw failure;
  }

  private static byte[] decryptObject(ObjectStore store, StoredObject object) throws IOException {
    try (BlockCipher cipher = new BlockCipher()) {
      return cipher.decryptBlock(object.key(), store.readObject(object.name()), object.name());
    }
  }
}
