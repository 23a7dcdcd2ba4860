package io.purgedb.bench.search;

import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.NumericUtils;

/** Counts the matches of one Lucene search, on one thread, by department or by range of ages. */
final class FacetCounter implements CollectorManager<Collector, Map<String, Long>> {
  private final boolean countsAges;
  private final Map<String, Long> counts = new TreeMap<>();

  FacetCounter(boolean countsAges) {
    this.countsAges = countsAges;
  }

  private LeafCollector createLeafCollector(LeafReaderContext context) throws IOException {
    SortedDocValues departments = DocValues.getSorted(context.reader(), "department");
    SortedNumericDocValues ages = DocValues.getSortedNumeric(context.reader(), "age");
    long[] leafCounts =
        new long[countsAges ? Search.AGE_BOUNDS.size() : departments.getValueCount()];
    return new LeafCollector() {
      @Override
      public void setScorer(Scorable scorer) {}

      @Override
      public void collect(int document) throws IOException {
        if (countsAges && ages.advanceExact(document)) {
          leafCounts[(int) NumericUtils.sortableLongToDouble(ages.nextValue()) / Search.AGE_STEP]++;
        } else if (!countsAges && departments.advanceExact(document)) {
          leafCounts[departments.ordValue()]++;
        }
      }

      @Override
      public void finish() throws IOException {
        for (int index = 0; index < leafCounts.length; index++) {
          if (leafCounts[index] > 0) {
            String label =
                countsAges
                    ? Search.AGE_BOUNDS.get(index).toString()
                    : departments.lookupOrd(index).utf8ToString();
            counts.merge(label, leafCounts[index], Long::sum);
          }
        }
      }
    };
  }

  @Override
  public Collector newCollector() {
    return new Collector() {
      @Override
      public LeafCollector getLeafCollector(LeafReaderContext context) throws IOException {
        return createLeafCollector(context);
      }

      @Override
      public ScoreMode scoreMode() {
        return ScoreMode.COMPLETE_NO_SCORES;
      }
    };
  }

  @Override
  public Map<String, Long> reduce(Collection<Collector> collectors) {
    return counts;
  }
}
