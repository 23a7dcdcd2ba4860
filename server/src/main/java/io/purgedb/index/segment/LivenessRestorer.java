package io.purgedb.index.segment;

import io.purgedb.index.segment.IndexConsumer.Commit;
import io.purgedb.index.segment.Segment.Section;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Finds the live documents of the committed segments, in many short event loop tasks. */
final class LivenessRestorer {
  private record Slice(Segment segment, Section section, int start, int end) {}

  private final IndexResources resources;
  private final PartSet parts;
  private final Map<Integer, Commit> commits;
  private final ArrayDeque<Slice> slices = new ArrayDeque<>();
  private final CompletableFuture<Void> restored = new CompletableFuture<>();

  LivenessRestorer(IndexResources resources, PartSet parts, Map<Integer, Commit> commits) {
    this.resources = resources;
    this.parts = parts;
    this.commits = commits;
  }

  CompletableFuture<Void> restoreMembers() {
    for (IndexMember member : parts.members.values()) {
      Commit commit = commits.get(member.shard);
      if (commit != null) {
        member.tryResume(commit);
      }
    }
    int sliceSize = 64 * resources.config.maxBatchDocumentCount();
    for (Segment segment : parts.segments) {
      for (Section section : segment.sections) {
        for (int start = section.start(); start < section.end(); start += sliceSize) {
          slices.add(
              new Slice(segment, section, start, Math.min(section.end(), start + sliceSize)));
        }
      }
    }
    restoreNextSlice();
    return restored;
  }

  private void restoreNextSlice() {
    Slice slice = slices.poll();
    if (slice == null) {
      restored.complete(null);
      return;
    }
    IndexMember member = parts.findMember(slice.section);
    // The commit is validated again, because the copy may have lost records since the last task.
    if (member != null && member.tryResume(Objects.requireNonNull(commits.get(member.shard)))) {
      for (int number = slice.start; number < slice.end; number++) {
        int ordinal = slice.segment.getOrdinal(number);
        if (member.isCurrent(ordinal, slice.section)
            && !PartSet.isLiveElsewhere(member, ordinal, slice.segment)) {
          parts.markLive(member, slice.segment, number);
        }
      }
    }
    resources.loop.execute(this::restoreNextSlice);
  }
}
