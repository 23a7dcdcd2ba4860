package io.purgedb.coordinator.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StubResolutionCostTest {
  private static final long MAX_ALLOCATED_BYTES_PER_STUB = 50_000;

  private final QueryCluster cluster = new QueryCluster(3, 1);
  private final DocumentService documents =
      cluster.createPipeline(0).bindCaller(EditCaller.UNNAMED_ADMIN);

  /** All simulated nodes run on the test's thread, so its allocation counts their work. */
  @Test
  void updateAllocatesABoundedNumberOfBytesForEachStub() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Revision parent = writeRevision(null, new Attachment.Inline(new byte[1]));
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    Revision updated = writeRevision(parent, new Attachment.Stub());

    long bytesPerStub =
        (threads.getCurrentThreadAllocatedBytes() - initialBytes) / Attachment.MAX_COUNT;
    assertThat(updated.generation()).isEqualTo(2);
    assertThat(bytesPerStub).isLessThan(MAX_ALLOCATED_BYTES_PER_STUB);
  }

  private Revision writeRevision(@Nullable Revision parent, Attachment.Location location) {
    List<Attachment> declared =
        IntStream.range(0, Attachment.MAX_COUNT)
            .mapToObj(index -> new Attachment("photo" + index, "a/b", 0, "", false, -1, location))
            .toList();
    Content content = QueryCluster.createContent("{}").withAttachments(declared);
    Edit edit = new Edit.Update("scan".getBytes(UTF_8), parent, content);
    return cluster.await(documents.edit(cluster.getDatabase(), edit)).revisions().getFirst();
  }
}
