package io.purgedb.storage.registry;

import io.netty.buffer.ByteBuf;
import io.purgedb.storage.ColdEntry;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a damaged file from its intact blocks of entries. The result has fewer entries than the
 * input exactly if one of those blocks was damaged, and may have none.
 */
public final class RegistryRepair implements RegistryRewrite {
  private final RegistryFile input;
  private int page = RegistryFormat.FIRST_ENTRY_PAGE;

  public RegistryRepair(RegistryFile input) {
    this.input = input;
  }

  @Override
  public @Nullable RegistryFile runStep(RegistryWriter writer) throws IOException {
    for (int endPage = page + STEP_PAGE_COUNT; page < endPage; ) {
      if (page >= input.getPageCount()) {
        return writer.finishEntries(input.getDescriptor().lastSequence());
      }
      ByteBuf block;
      try {
        block = input.readEntryBlock(page, PageReader.BLOCKING);
      } catch (DamagedFileException _) {
        // The page is damaged, continues a damaged block, or belongs to a later section.
        page++;
        continue;
      }
      page += RegistryFormat.countBlockPages(block.readableBytes());
      for (ColdEntry entry : RegistryFormat.readEntries(block)) {
        writer.appendEntry(entry);
      }
    }
    writer.syncOutput();
    return null;
  }
}
