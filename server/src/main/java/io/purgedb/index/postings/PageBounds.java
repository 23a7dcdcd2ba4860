package io.purgedb.index.postings;

/** The ranges of the pages of a posting list, and an upper bound of their {@link Shares}. */
public interface PageBounds {
  /** For a list without stored bounds: one page that covers all numbers. */
  PageBounds NONE =
      new PageBounds() {
        @Override
        public int getPageCount() {
          return 1;
        }

        @Override
        public int getEndNumber(int page) {
          return page < 0 ? 0 : PostingCursor.END;
        }

        @Override
        public double getMaxShare(int page) {
          return 1;
        }

        @Override
        public int findPage(int startPage, double minShare, int number) {
          return startPage;
        }
      };

  int getPageCount();

  /** Returns the number after the last one of {@code page}, or 0 for page -1. */
  int getEndNumber(int page);

  double getMaxShare(int page);

  /**
   * Returns the first page from {@code startPage} on that may reach {@code minShare} or that ends
   * beyond {@code number}, or else the page count.
   */
  int findPage(int startPage, double minShare, int number);
}
