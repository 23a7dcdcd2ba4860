package io.purgedb.storage.registry;

import static io.purgedb.storage.registry.RegistryFormat.FIRST_ENTRY_PAGE;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Combines adjacent files: it concatenates their entries and merges their indexes. It drops no
 * entry, and throws {@link DamagedFileException} if an input is damaged.
 */
public final class RegistryMerge implements RegistryRewrite {
  /** A file is merged with all later ones unless it is this many times larger than they are. */
  private static final int SIZE_RATIO = 3;

  /** 2 GiB, which bounds the spare disk space and the memory of one merge. */
  private static final int MAX_OUTPUT_PAGE_COUNT = 1 << 20;

  /** The unread index words of one input, with their pages moved by {@code pageOffset}. */
  private static final class IndexCursor {
    private final RegistryFile input;
    private final int pageOffset;
    private final int endPage;
    private int page;
    private long[] words = {};
    private int index;

    IndexCursor(RegistryFile input, int pageOffset) throws IOException {
      this.input = input;
      this.pageOffset = pageOffset;
      page = input.getSummary().getIndexPage();
      endPage = page + input.getSummary().indexFences().length;
    }

    boolean hasWord() throws IOException {
      if (index == words.length && page < endPage) {
        words = input.readWordPage(page++, PageReader.BLOCKING);
        index = 0;
      }
      return index < words.length;
    }

    long getWord() {
      return words[index] + pageOffset;
    }
  }

  private final List<RegistryFile> inputs;
  private final List<IndexCursor> cursors = new ArrayList<>();
  private int inputIndex;
  private int inputPage = FIRST_ENTRY_PAGE;

  public RegistryMerge(List<RegistryFile> inputs) {
    this.inputs = inputs;
  }

  /**
   * Returns the last of {@code files}, oldest first, that should be merged, or none. A copy then
   * has a number of files that is logarithmic in its entries. Memory only.
   */
  public static List<RegistryFile> selectInputs(List<RegistryFile> files) {
    int firstIndex = files.size();
    long laterEntryCount = 0;
    long pageCount = 0;
    for (int index = files.size() - 1; index >= 0; index--) {
      int entryCount = files.get(index).getDescriptor().entryCount();
      pageCount += files.get(index).getPageCount();
      if (entryCount <= laterEntryCount * SIZE_RATIO && pageCount <= MAX_OUTPUT_PAGE_COUNT) {
        firstIndex = index;
      }
      laterEntryCount += entryCount;
    }
    return files.subList(firstIndex, files.size());
  }

  @Override
  public @Nullable RegistryFile runStep(RegistryWriter writer) throws IOException {
    int endPage = writer.getPageCount() + STEP_PAGE_COUNT;
    while (writer.getPageCount() < endPage) {
      if (inputIndex < inputs.size()) {
        copyEntryBlock(writer);
      } else if (!copyIndexWord(writer)) {
        return writer.finishFile(inputs.getLast().getDescriptor().lastSequence());
      }
    }
    writer.syncOutput();
    return null;
  }

  private void copyEntryBlock(RegistryWriter writer) throws IOException {
    RegistryFile input = inputs.get(inputIndex);
    RegistryFile.Summary summary = input.getSummary();
    if (inputPage == FIRST_ENTRY_PAGE) {
      cursors.add(new IndexCursor(input, writer.getPageCount() - FIRST_ENTRY_PAGE));
    }
    ByteBuf block = input.readEntryBlock(inputPage, PageReader.BLOCKING);
    long firstSequence = summary.entryFences()[inputPage - FIRST_ENTRY_PAGE];
    inputPage += RegistryFormat.countBlockPages(block.readableBytes());
    writer.appendEntryBlock(block, firstSequence);
    if (inputPage == summary.getIndexPage()) {
      inputPage = FIRST_ENTRY_PAGE;
      if (++inputIndex == inputs.size()) {
        writer.beginIndex(
            inputs.stream().mapToInt(each -> each.getDescriptor().entryCount()).sum());
      }
    }
  }

  /** Returns false if no word is left. */
  private boolean copyIndexWord(RegistryWriter writer) throws IOException {
    IndexCursor lowest = null;
    for (IndexCursor cursor : cursors) {
      if (cursor.hasWord() && (lowest == null || cursor.getWord() < lowest.getWord())) {
        lowest = cursor;
      }
    }
    if (lowest == null) {
      return false;
    }
    writer.appendIndexWord(lowest.getWord());
    lowest.index++;
    return true;
  }
}
