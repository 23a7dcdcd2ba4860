package io.purgedb.model;

/**
 * Names the hidden documents that belong to the purge registry: suppression entries and erasure
 * receipts. They hold no document id and no content, and they go wherever the covers go.
 */
public final class RegistryRecords {
  public static final String SUPPRESSION_PREFIX = "suppression/";
  public static final String RECEIPT_PREFIX = "erasure/receipt/";

  /**
   * With the hash of a partition and the id of an order: an empty document that lists that receipt.
   */
  public static final String PARTITION_ENTRY_PREFIX = "erasure/partition/";

  /**
   * Starts the unlisted id of a device, which names its partition, so no registry export holds it.
   */
  public static final String DEVICE_PREFIX = "device/";

  private static final byte[] DEVICE_ID_PREFIX = HiddenIds.createUnlistedId(DEVICE_PREFIX);

  private static final byte[] JOB_ID_PREFIX = HiddenIds.createId("job/");
  private static final byte[] SUPPRESSION_ID_PREFIX = HiddenIds.createId(SUPPRESSION_PREFIX);
  private static final byte[] RECEIPT_ID_PREFIX = HiddenIds.createId(RECEIPT_PREFIX);

  private static final byte[] PARTITION_ENTRY_ID_PREFIX =
      HiddenIds.createId(PARTITION_ENTRY_PREFIX);
  private static final byte[] ERASURE_ID_PREFIX = HiddenIds.createId("erasure/");

  private RegistryRecords() {}

  /** Returns whether {@code document} is a receipt or a document of an unfinished order. */
  public static boolean isErasureRecord(Document document) {
    return Document.hasPrefix(document.id(), ERASURE_ID_PREFIX);
  }

  /** Returns whether {@code document} is job state, which is valid only in its own database. */
  public static boolean isJobRecord(Document document) {
    return Document.hasPrefix(document.id(), JOB_ID_PREFIX);
  }

  public static boolean isDevice(Document document) {
    return Document.hasPrefix(document.id(), DEVICE_ID_PREFIX);
  }

  public static boolean isPermanent(Document document) {
    return isSuppressionRecord(document)
        || isReceipt(document)
        || Document.hasPrefix(document.id(), PARTITION_ENTRY_ID_PREFIX);
  }

  public static boolean isSuppressionRecord(Document document) {
    return Document.hasPrefix(document.id(), SUPPRESSION_ID_PREFIX);
  }

  /** Returns the id of the order that {@code receipt} belongs to. */
  public static String getOrderId(Document receipt) {
    return HiddenIds.getName(receipt.id()).substring(RECEIPT_PREFIX.length());
  }

  public static boolean isReceipt(Document document) {
    return Document.hasPrefix(document.id(), RECEIPT_ID_PREFIX);
  }
}
