package io.purgedb.runtime.io;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file system that opens files in its own way, and leaves the rest to {@code delegate}. */
public abstract class ForwardingFileSystem implements FileSystem {
  protected final FileSystem delegate;

  protected ForwardingFileSystem(FileSystem delegate) {
    this.delegate = delegate;
  }

  @Override
  public boolean exists(Path path) throws IOException {
    return delegate.exists(path);
  }

  @Override
  public long getFileId(Path path) throws IOException {
    return delegate.getFileId(path);
  }

  @Override
  public List<Path> list(Path directory) throws IOException {
    return delegate.list(directory);
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    delegate.createDirectories(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    delegate.rename(source, target);
  }

  @Override
  public void delete(Path path) throws IOException {
    delegate.delete(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    delegate.syncDirectory(directory);
  }

  @Override
  public boolean hasFreeDescriptor() throws IOException {
    return delegate.hasFreeDescriptor();
  }

  @Override
  public long getFreeBytes(Path directory) throws IOException {
    return delegate.getFreeBytes(directory);
  }

  @Override
  public @Nullable String findOverwriteLimitation(Path directory) throws IOException {
    return delegate.findOverwriteLimitation(directory);
  }

  @Override
  public Marker openMarker(Path directory) throws IOException {
    return delegate.openMarker(directory);
  }
}
