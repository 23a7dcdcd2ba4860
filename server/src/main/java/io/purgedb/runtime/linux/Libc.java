package io.purgedb.runtime.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.purgedb.runtime.io.DescriptorLimitException;
import io.purgedb.runtime.io.DiskFullException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The file functions of the C library on 64-bit Linux. {@link java.nio.channels.FileChannel} offers
 * neither {@code RWF_NOWAIT} nor the {@code errno} that tells a full disk from a failed one. Each
 * {@code path} parameter of a function that takes a descriptor is used in error messages only.
 */
final class Libc {
  static final int O_RDONLY = 0;
  static final int O_RDWR = 2;
  static final int O_CREAT = 0x40;
  static final int O_DIRECT = 0x4000;
  static final int POSIX_FADV_RANDOM = 1;
  static final int POSIX_FADV_WILLNEED = 3;
  static final int POSIX_FADV_DONTNEED = 4;
  static final int SYNC_FILE_RANGE_WRITE = 2;
  static final int SYNC_FILE_RANGE_WRITE_AND_WAIT = 7;

  private static final int O_CLOEXEC = 0x80000;
  private static final int OWNER_ONLY_FILE_MODE = 0600;
  private static final int OWNER_ONLY_DIRECTORY_MODE = 0700;
  private static final int SEEK_END = 2;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int FALLOC_FL_ZERO_RANGE = 0x10;
  private static final int RWF_DSYNC = 2;
  private static final int RWF_NOWAIT = 8;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED = 1;
  private static final long MAP_FAILED = -1;
  private static final int MADV_RANDOM = 1;
  private static final int MADV_COLLAPSE = 25;

  private static final int PR_SET_DUMPABLE = 4;
  private static final long FS_IOC_GETFLAGS = 0x80086601L;
  private static final int ENOENT = 2;
  private static final int EINTR = 4;
  private static final int EACCES = 13;
  private static final int EEXIST = 17;
  private static final int ENFILE = 23;
  private static final int EMFILE = 24;
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  private static final Linker.Option CAPTURE_ERRNO = Linker.Option.captureCallState("errno");
  private static final long ERRNO_OFFSET =
      Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final ThreadLocal<MemorySegment> CALL_STATE =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));
  private static final ThreadLocal<MemorySegment> IO_VECTOR =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

  private static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT),
          CAPTURE_ERRNO,
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle CLOSE = linkWithErrno("close", JAVA_INT, JAVA_INT);
  private static final MethodHandle FSYNC = linkWithErrno("fsync", JAVA_INT, JAVA_INT);
  private static final MethodHandle FDATASYNC = linkWithErrno("fdatasync", JAVA_INT, JAVA_INT);
  private static final MethodHandle SYNCFS = linkWithErrno("syncfs", JAVA_INT, JAVA_INT);
  private static final MethodHandle SYNC_FILE_RANGE =
      linkWithErrno("sync_file_range", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final MethodHandle PREAD =
      linkWithErrno("pread", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle PWRITE =
      linkWithErrno("pwrite", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle PWRITEV2 =
      linkWithErrno("pwritev2", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final MethodHandle LSEEK =
      linkWithErrno("lseek", JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT);
  private static final MethodHandle FTRUNCATE =
      linkWithErrno("ftruncate", JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle FALLOCATE =
      linkWithErrno("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MKDIR = linkWithErrno("mkdir", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle RENAME = linkWithErrno("rename", JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle POSIX_FADVISE =
      linkFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle PRCTL =
      linkFunction(
          "prctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
          CAPTURE_ERRNO,
          Linker.Option.firstVariadicArg(1));
  private static final MethodHandle SYSCALL =
      linkFunction(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
  private static final MethodHandle IOCTL =
      linkFunction(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle PREADV2 =
      linkFunction(
          "preadv2",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MMAP =
      linkFunction(
          "mmap",
          FunctionDescriptor.of(
              ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MADVISE =
      linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MUNMAP =
      linkFunction("munmap", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG));
  private static final MethodHandle MINCORE =
      linkFunction("mincore", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS));
  private static final MethodHandle GETPAGESIZE =
      linkFunction("getpagesize", FunctionDescriptor.of(JAVA_INT));
  private static final MethodHandle STRERROR =
      linkFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));

  private static final long PAGE_BYTES = callOnce(_ -> (int) GETPAGESIZE.invokeExact());
  private static final int MAX_RESIDENCY_PAGE_COUNT = 256;
  private static final ThreadLocal<MemorySegment> RESIDENCY_VECTOR =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(MAX_RESIDENCY_PAGE_COUNT));

  /** One invocation of a function that returns -1 and sets {@code errno} when it fails. */
  private interface NativeCall {
    long invoke(MemorySegment callState) throws Throwable;
  }

  private Libc() {}

  /** Waits at the limit of open files; see {@link DescriptorWait}. */
  static int open(Path path, int flags) throws IOException {
    return DescriptorWait.runWithDescriptor(() -> openWithoutWaiting(path, flags));
  }

  static int openWithoutWaiting(Path path, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(path.toString());
      return (int)
          callChecked(
              "open",
              path,
              state ->
                  (int) OPEN.invokeExact(state, name, flags | O_CLOEXEC, OWNER_ONLY_FILE_MODE));
    }
  }

  static void close(int descriptor, Path path) throws IOException {
    // Linux releases the descriptor even when close fails with EINTR, so there is no retry.
    if (callOnce(state -> (int) CLOSE.invokeExact(state, descriptor)) < 0 && getErrno() != EINTR) {
      throw createException("close", path);
    }
  }

  static void fsync(int descriptor, Path path) throws IOException {
    callChecked("fsync", path, state -> (int) FSYNC.invokeExact(state, descriptor));
  }

  static void fdatasync(int descriptor, Path path) throws IOException {
    callChecked("fdatasync", path, state -> (int) FDATASYNC.invokeExact(state, descriptor));
    flushIfSkipped(descriptor, path);
  }

  /** Unlike the sync of a file, {@code syncfs} always flushes the device of an ext4 file system. */
  private static void flushIfSkipped(int descriptor, Path path) throws IOException {
    if (OverwriteSupport.maySkipFlush(descriptor)) {
      callChecked("syncfs", path, state -> (int) SYNCFS.invokeExact(state, descriptor));
    }
  }

  /**
   * Writes the dirty pages of a range to the device, without flushing its cache or any metadata. A
   * {@code length} of 0 reaches the end of the file.
   */
  static void syncFileRange(int descriptor, long offset, long length, int flags, Path path)
      throws IOException {
    callChecked(
        "sync_file_range",
        path,
        state -> (int) SYNC_FILE_RANGE.invokeExact(state, descriptor, offset, length, flags));
  }

  /** Makes a range read as zeros, without a write to it and without extending the file. */
  static void zeroRange(int descriptor, long offset, long length, Path path) throws IOException {
    int mode = FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE;
    callChecked(
        "fallocate",
        path,
        state -> (int) FALLOCATE.invokeExact(state, descriptor, mode, offset, length));
  }

  /** Calls {@code posix_fadvise}. A {@code length} of 0 reaches the end of the file. */
  static void adviseAccess(int descriptor, long offset, long length, int advice, Path path)
      throws IOException {
    int errno =
        (int) callOnce(_ -> (int) POSIX_FADVISE.invokeExact(descriptor, offset, length, advice));
    if (errno != 0) {
      throw new FileSystemException(
          path.toString(), null, "posix_fadvise failed: " + describeErrno(errno));
    }
  }

  static void clearDumpableFlag() throws IOException {
    if (callOnce(state -> (int) PRCTL.invokeExact(state, PR_SET_DUMPABLE, 0L)) < 0) {
      throw new IOException("prctl(PR_SET_DUMPABLE, 0) failed: " + describeErrno(getErrno()));
    }
  }

  /**
   * Makes a {@code sched_*attr} system call for the calling thread, and returns whether it
   * succeeded.
   */
  static boolean trySchedulerCall(long callNumber, MemorySegment attributes, long sizeOrFlags) {
    return callOnce(_ -> (long) SYSCALL.invokeExact(callNumber, 0L, attributes, sizeOrFlags, 0L))
        == 0;
  }

  /** Returns whether {@code request} succeeded. */
  private static boolean tryIoctl(int descriptor, long request, MemorySegment argument) {
    return callOnce(_ -> (int) IOCTL.invokeExact(descriptor, request, argument)) == 0;
  }

  /** Returns the attributes that {@code lsattr} shows, or 0 if the file system has none. */
  static int getInodeFlags(Path path) throws IOException {
    int descriptor = open(path, O_RDONLY);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment flags = arena.allocate(JAVA_LONG);
      tryIoctl(descriptor, FS_IOC_GETFLAGS, flags);
      return flags.get(JAVA_INT, 0);
    } finally {
      close(descriptor, path);
    }
  }

  static long pread(int descriptor, MemorySegment target, long offset, Path path)
      throws IOException {
    return callChecked(
        "pread",
        path,
        state -> (long) PREAD.invokeExact(state, descriptor, target, target.byteSize(), offset));
  }

  static long pwrite(int descriptor, MemorySegment source, long offset, Path path)
      throws IOException {
    return callChecked(
        "pwrite",
        path,
        state -> (long) PWRITE.invokeExact(state, descriptor, source, source.byteSize(), offset));
  }

  /** Like {@link #pwrite} followed by an fdatasync of the written range only. */
  static long pwriteAndSync(int descriptor, MemorySegment source, long offset, Path path)
      throws IOException {
    MemorySegment vector = toIoVector(source);
    long byteCount =
        callChecked(
            "pwritev2",
            path,
            state -> (long) PWRITEV2.invokeExact(state, descriptor, vector, 1, offset, RWF_DSYNC));
    flushIfSkipped(descriptor, path);
    return byteCount;
  }

  /** Reads from the page cache only. Returns the byte count, or -1 for any failure. */
  static long preadWithoutWaiting(int descriptor, MemorySegment target, long offset) {
    MemorySegment vector = toIoVector(target);
    try {
      return (long) PREADV2.invokeExact(descriptor, vector, 1, offset, RWF_NOWAIT);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot invoke preadv2", failure);
    }
  }

  /** Maps a file read-only and without readahead. Returns an empty segment if that is refused. */
  static MemorySegment mapForRandomReads(int descriptor, long sizeBytes) {
    long address =
        callOnce(
            _ ->
                ((MemorySegment)
                        MMAP.invokeExact(
                            MemorySegment.NULL, sizeBytes, PROT_READ, MAP_SHARED, descriptor, 0L))
                    .address());
    if (address == MAP_FAILED) {
      return MemorySegment.NULL;
    }
    MemorySegment mapping = MemorySegment.ofAddress(address).reinterpret(sizeBytes);
    callOnce(_ -> (int) MADVISE.invokeExact(mapping, sizeBytes, MADV_RANDOM));
    return mapping;
  }

  /** Returns whether the page cache holds the mapped {@code range}; false above 256 pages. */
  static boolean isResident(MemorySegment range) {
    long address = range.address() & -PAGE_BYTES;
    long length = range.address() + range.byteSize() - address;
    long pageCount = Math.ceilDiv(length, PAGE_BYTES);
    MemorySegment vector = RESIDENCY_VECTOR.get();
    if (pageCount > MAX_RESIDENCY_PAGE_COUNT
        || callOnce(_ -> (int) MINCORE.invokeExact(address, length, vector)) < 0) {
      return false;
    }
    for (long index = 0; index < pageCount; index++) {
      if ((vector.get(JAVA_BYTE, index) & 1) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Moves a range of memory to huge pages, and returns whether all of it is there. */
  static boolean tryCollapsePages(long address, long sizeBytes) {
    MemorySegment start = MemorySegment.ofAddress(address);
    return callOnce(_ -> (int) MADVISE.invokeExact(start, sizeBytes, MADV_COLLAPSE)) == 0;
  }

  static void unmap(MemorySegment mapping) {
    if (mapping.byteSize() > 0) {
      callOnce(_ -> (int) MUNMAP.invokeExact(mapping, mapping.byteSize()));
    }
  }

  static long getSize(int descriptor, Path path) throws IOException {
    return callChecked(
        "lseek", path, state -> (long) LSEEK.invokeExact(state, descriptor, 0L, SEEK_END));
  }

  static void ftruncate(int descriptor, long sizeBytes, Path path) throws IOException {
    callChecked(
        "ftruncate", path, state -> (int) FTRUNCATE.invokeExact(state, descriptor, sizeBytes));
  }

  /** Creates {@code directory}, unless an entry of that name exists. */
  static void mkdir(Path directory) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(directory.toString());
      if (callOnce(state -> (int) MKDIR.invokeExact(state, name, OWNER_ONLY_DIRECTORY_MODE)) < 0
          && getErrno() != EEXIST) {
        throw createException("mkdir", directory);
      }
    }
  }

  static void rename(Path source, Path target) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment sourceName = arena.allocateFrom(source.toString());
      MemorySegment targetName = arena.allocateFrom(target.toString());
      callChecked(
          "rename", source, state -> (int) RENAME.invokeExact(state, sourceName, targetName));
    }
  }

  /** Returns the thread's {@code iovec}, set to the native {@code buffer}. */
  private static MemorySegment toIoVector(MemorySegment buffer) {
    MemorySegment vector = IO_VECTOR.get();
    vector.setAtIndex(JAVA_LONG, 0, buffer.address());
    vector.setAtIndex(JAVA_LONG, 1, buffer.byteSize());
    return vector;
  }

  private static long callChecked(String function, Path path, NativeCall call) throws IOException {
    while (true) {
      long result = callOnce(call);
      if (result >= 0) {
        return result;
      }
      if (getErrno() != EINTR) {
        throw createException(function, path);
      }
    }
  }

  private static long callOnce(NativeCall call) {
    try {
      return call.invoke(CALL_STATE.get());
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot invoke a C library function", failure);
    }
  }

  private static int getErrno() {
    return CALL_STATE.get().get(JAVA_INT, ERRNO_OFFSET);
  }

  private static IOException createException(String function, Path path) {
    int errno = getErrno();
    String reason = function + " failed: " + describeErrno(errno);
    return switch (errno) {
      case ENOSPC, EDQUOT -> new DiskFullException(path);
      case ENFILE, EMFILE -> new DescriptorLimitException(path, reason);
      case ENOENT -> new NoSuchFileException(path.toString(), null, reason);
      case EACCES -> new AccessDeniedException(path.toString(), null, reason);
      default -> new FileSystemException(path.toString(), null, reason);
    };
  }

  /** Returns whether {@code reason} is the C library's text for EMFILE or ENFILE. */
  static boolean describesDescriptorLimit(String reason) {
    return reason.equals(describeErrno(EMFILE)) || reason.equals(describeErrno(ENFILE));
  }

  private static String describeErrno(int errno) {
    try {
      return ((MemorySegment) STRERROR.invokeExact(errno))
          .reinterpret(Integer.MAX_VALUE)
          .getString(0);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot invoke strerror for errno " + errno, failure);
    }
  }

  private static MethodHandle linkWithErrno(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    return linkFunction(name, FunctionDescriptor.of(result, parameters), CAPTURE_ERRNO);
  }

  static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }
}
