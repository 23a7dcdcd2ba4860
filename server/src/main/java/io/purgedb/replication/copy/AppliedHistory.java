package io.purgedb.replication.copy;

import io.netty.buffer.Unpooled;
import io.purgedb.cluster.MetadataHistory;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.storage.Store;
import java.util.List;

/** The store attribute with the last timelines of the metadata that the store has applied. */
final class AppliedHistory {
  private static final String ATTRIBUTE = "metadata_timelines";
  private static final int MAX_TIMELINE_COUNT = 64;

  private AppliedHistory() {}

  static MetadataHistory readHistory(Store store, long appliedVersion) {
    byte[] saved = store.getAttribute(ATTRIBUTE);
    return new MetadataHistory(
        appliedVersion,
        saved == null
            ? MetadataHistory.INITIAL_TIMELINES
            : MetadataHistory.readTimelines(Unpooled.wrappedBuffer(saved)));
  }

  static void writeHistory(Store store, MetadataHistory history) {
    List<MetadataHistory.Timeline> timelines =
        history.retainTimelines(MAX_TIMELINE_COUNT).timelines();
    if (!timelines.equals(readHistory(store, history.version()).timelines())) {
      store.setAttribute(ATTRIBUTE, Codecs.encode(MetadataHistory::writeTimelines, timelines));
    }
  }
}
