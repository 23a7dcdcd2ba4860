package io.purgedb.cluster;

import java.util.List;

/**
 * An index that every copy of a database keeps.
 *
 * @param id unique in the cluster and never reused; a definition with other terms gets a new id
 * @param designDocumentId the design document that defines it, such as {@code _design/search}
 * @param fields dotted field paths; for a text index, {@code *} is every string value
 */
public record IndexDefinition(
    long id,
    String designDocumentId,
    String name,
    Type type,
    List<String> fields,
    TextIndexOptions textOptions,
    Role role) {
  public IndexDefinition(
      long id,
      String designDocumentId,
      String name,
      Type type,
      List<String> fields,
      TextIndexOptions textOptions) {
    this(id, designDocumentId, name, type, fields, textOptions, Role.CURRENT);
  }

  public IndexDefinition(
      long id, String designDocumentId, String name, Type type, List<String> fields) {
    this(id, designDocumentId, name, type, fields, TextIndexOptions.NONE);
  }

  /** The index that each copy of a partitioned database keeps for the feeds of its partitions. */
  public static final IndexDefinition TOMBSTONES =
      new IndexDefinition(-2, "", "tombstones", Type.TOMBSTONES, List.of());

  public IndexDefinition withLanguage(LanguageOptions language) {
    return new IndexDefinition(
        id, designDocumentId, name, type, fields, textOptions.withLanguage(language), role);
  }

  IndexDefinition withId(long newId) {
    return new IndexDefinition(newId, designDocumentId, name, type, fields, textOptions, role);
  }

  IndexDefinition withRole(Role newRole) {
    return new IndexDefinition(id, designDocumentId, name, type, fields, textOptions, newRole);
  }

  public boolean isCurrent() {
    return role == Role.CURRENT;
  }

  /** Returns whether {@code other} has the same name, and gives each document the same terms. */
  boolean hasSameTerms(IndexDefinition other) {
    return name.equals(other.name)
        && type == other.type
        && fields.equals(other.fields)
        && getTermOptions().equals(other.getTermOptions());
  }

  private TextIndexOptions getTermOptions() {
    return textOptions.withLanguage(textOptions.language().withoutSynonyms());
  }

  public boolean isValidation() {
    return type == Type.VALIDATION || type == Type.SCRIPT_VALIDATION;
  }

  public boolean hasScript() {
    return type == Type.VIEW || type == Type.SCRIPT_VALIDATION;
  }

  /** The step of a replacement; see {@link IndexReplacements}. */
  public enum Role {
    /** It is the definition in the design document. */
    CURRENT,
    /** It answers in place of the current index of its name, which is being built. */
    FORMER,
    /** It only answers the requests and bookmarks from before the switch to the current index. */
    RETIRED
  }

  /** How the index derives its terms from a document. */
  public enum Type {
    TEXT,
    JSON,
    /** Has the entries of {@link #JSON}. A query applies the filter in the design document. */
    PARTIAL_JSON,
    /** The ids of the deleted documents. */
    TOMBSTONES,
    /** Has no terms. Its only field is the selector that every write must match, as JSON. */
    VALIDATION,
    /**
     * Has no terms. Its fields are a JavaScript function that tests every write, and its modules.
     */
    SCRIPT_VALIDATION,
    /** The rows that a JavaScript function emits. */
    VIEW
  }
}
