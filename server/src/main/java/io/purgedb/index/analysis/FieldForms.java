package io.purgedb.index.analysis;

import io.purgedb.cluster.LanguageOptions;
import io.purgedb.cluster.TextIndexOptions;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The {@link WordForm} of each {@link FieldFilter scope} of a text index. Immutable. */
final class FieldForms {
  final WordForm defaultForm;
  private final Int2ObjectMap<WordForm> formsByScope = new Int2ObjectOpenHashMap<>(0);
  private final Set<WordForm> forms;

  FieldForms(List<String> indexedPaths, TextIndexOptions options) {
    defaultForm =
        options.language().defaultAnalyzer().isEmpty()
            ? options.foldsAccents() ? WordForm.SIMPLE_ASCIIFOLDING : WordForm.STANDARD
            : getByName(options.language().defaultAnalyzer());
    formsByScope.defaultReturnValue(defaultForm);
    for (LanguageOptions.PathAnalyzer field : options.language().fieldAnalyzers()) {
      WordForm form = getByName(field.analyzer());
      new FieldFilter(field.path(), indexedPaths)
          .containedScopes.forEach((int scope) -> formsByScope.put(scope, form));
    }
    forms = EnumSet.of(defaultForm);
    forms.addAll(formsByScope.values());
  }

  private static WordForm getByName(String name) {
    return Objects.requireNonNull(WordForm.findByName(name), name);
  }

  WordForm getForm(long fieldHash) {
    return formsByScope.isEmpty()
        ? defaultForm
        : formsByScope.get((int) (fieldHash >>> Integer.SIZE));
  }

  boolean isUniform() {
    return forms.size() == 1;
  }

  boolean hasCodes() {
    return forms.contains(WordForm.PHONETIC) || forms.contains(WordForm.PHONETIC_GERMAN);
  }

  /** Returns the forms that the fields of {@code filter} may have, in a fixed order. */
  Set<WordForm> listForms(@Nullable FieldFilter filter) {
    if (filter == null || isUniform()) {
      return forms;
    }
    Set<WordForm> found = EnumSet.noneOf(WordForm.class);
    filter.containedScopes.forEach((int scope) -> found.add(formsByScope.get(scope)));
    filter.enclosingScopes.forEach((int scope) -> found.add(formsByScope.get(scope)));
    return found;
  }

  /** Gives each tokenized word from {@code start} on the form of its field. */
  void normalizeTerms(TermList terms, int start) {
    if (defaultForm != WordForm.STANDARD || !isUniform()) {
      for (int index = start; index < terms.count; index++) {
        getForm(terms.getFieldHash(index)).normalizeTerm(terms, index);
      }
    }
  }
}
